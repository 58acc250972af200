# The black-box check passed a release with 127 failing cases

**Found by** comparing the model testers' finds in 0.3.0 with what `tests/promises/` sends.

**How it showed.** The check passed 0.3.0 seven times. It sent only JSON and commands, among the genesis members, over loopback, with fixed keys. It did not record
`already_settled`, and compared answers with the ledger but not with each other.

**Fix.** A third part, `--only messages`. Every pacs.008 goes through two connectors and a command at once, and then once more, with a pacs.028 during and after.
Every third payment gets three concurrent returns of 40%, of which exactly two must settle. A proxy in front of each validator adds 15 ms in each direction.
A member and a currency are added first. Then keys rotate, validators pause or die, connectors die, and the key is reshared.

No two payments have one amount. So the checks find entries by their values, and a second payment under any other ID shows as an entry without an answer.

**Test.** Each of the six checks must report its mutations, ten in all. On 0.3.0 the short form fails `check_final_answers` (10 violations: CNOR and AM03 for settled payments)
and `check_new_payments` (6 violations). It passes on this release.

**What went wrong while writing it.**

- `netem` is missing from the kernel, so the delay is a TCP proxy. Validators listen on 127.0.0.2 with their published port, which needs no new free port. Links between validators have no delay.
- A pacs.028 about a return must name the other bank. Mine did not, and got FF01 with that reason.
- The first stream check expected every entry of the member, but streams omit changes of the configuration. It now expects the entries with an amount.
- With a timeout of 3 s, at a load average of 280, attempts to send a return got no final answer for 90 s. I did not record which interface that was. A command starts from nothing
  at each attempt, so commands now wait 90 s, except the one that starts in the outage. It has not recurred.
