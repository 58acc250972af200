# The backlog of a stall counted as a burst

**Found by** a model tester. Release 0.3.0 has it too.

**How it showed.** A bank with a limit of 200 transfers a second sent 190. After a network-wide stall of 10 s, its transfers took up to 8 s for minutes. Every answer was right, and other banks were not affected.

**Cause.** The backlog is sealed at once, and was charged to a bucket that holds one second. The spare 10 a second repay that slowly.

**Fix.** From the start of a round that lasts over 2 s, until 15 s plus its length after its end, a bucket keeps the tokens that its bank does not use, for up to 10 minutes' worth. Nothing is granted, so the average holds.

An earlier attempt stopped because a gateway cannot tell a stall from its own pause, after which it [charged nothing for the catch-up](catch-up-charges-rate-limit.md). It need not: the batches of a catch-up now take the kept tokens, and only those.
A bank that has used its limit elsewhere during the pause has none left. A gap in ledger time was also considered as the sign of a stall, but a Byzantine proposer can make one of 5 s.

**Tests.** `backlog_of_a_stall_does_not_count_as_a_burst` was the expected failure before. Two unit tests cover the window's end and a pause. The tester's reproduction script is `stall_charges_rate_limit`.

**Cost.** A bank that was idle during a stall may send its unused allowance at once. The frame thread takes the gateway's lock on the debtors once a round.
