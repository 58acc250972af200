# An open payment needed its archived first entry

**Found by** a model tester. In an outage of a shared archive, a cancellation and an acceptance got `unknown`, and the payment settled later. The stream of its creditor stopped at the completion.
On a network from 0.6.0, even the answer to a new payment stayed PDNG.

**Cause.** `find_payment` and `attach_first_entries` need the receipt of the first entry, and a stream also needs its payload. Both moved to the archive although the payment was open.
Reading the code found three more reads of the same kind:

- An answer reads its debtor's registration. Only the member's own was taken from the ID index.
- The search for an id's height probes summaries up to four times as old as its result, so a look-up of a *local* entry failed too.
- An answer that states only a location read that whole block.

**Fix.** Before a segment moves, the validator copies each of its bundles that has an open payment: the proof of the entries and their keys, the payloads' locations, and its own chunk.
Receipts, entries, slices and chunks come from that copy first. It expires once the completions' heights have moved too.
A periodic update adds what is missing from the archive, which covers data of earlier releases, moves from a nearly full disk, chunks that are repaired later, and damaged copies. Backfilled segments move like any others.

Other members' registrations come from their summaries in the ID index. The search skips a summary that the archive fails to provide. A location whose block takes over 1 s is also requested alone.

| option | why not |
| --- | --- |
| keep all segments from the oldest open payment on | one payment with a deadline of 7 days would keep 7 days of history |
| keep the heights of open payments | one payment in each block would keep all of it |
| prove the payment from the state | that has no references and no payload, so a stream would deliver a completion without them because of an outage |
| keep whole payloads | each validator would download 2 KB for each payment, and a move would wait for its peers |
| keep only slices of the chunk | a false slice is identified from whole chunks, so one Byzantine holder could stop the read |

None of these was built.

**Cost.** A copy has about 500 bytes, the entries with their Merkle proof, and the chunk. That is at most 45 KB a bundle with 120 validators, and counts toward `max_hot_bytes`. The index takes about 200 bytes of memory for each bundle.
On four validators, 4,000 queued payments of 300 bytes took 1.2 MB. After an upgrade from 0.7.0 and a wipe of each disk, a stream read their completions in an outage in 0.7 s, and the copies expired afterwards.
Each committed block clones the ledger's handles once more. A start reads the directories of the copies. Neither was timed.

**What remains.**

- A payment that had ended before its first entry moved gets no copy. A stream that is still behind that completion needs the archive.
- A member that registered with 0.3.0, and has sent no message since, has no summary.
- If an answer has used up its id without effect, as by expiring in a halt, the next one needs the receipt of that entry.

**Tests.** `crates/archive/tests/archive/open_payments.rs`, and `archived_reservations_are_answered_by_reference_and_by_location_during_an_outage` with the files of 0.6.0.
