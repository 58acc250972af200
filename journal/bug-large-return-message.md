# A large pacs.004 never gets its final answer

**Found by** a model tester. Of 50,000 returns with `--timeout 10`, 31,110 were paid after the third attempt, and still after the eighth.

**Cause.** Each attempt starts at the first transaction, and reads one receipt for each settled return, which uses up the timeout.

**Fix.** A message of 64 or more returns first asks which ids have an entry, in batches and without receipts. The other returns start at once. Each used id is sent as a close, which the ledger can only skip, and which a gateway answers with ranges of entries, as for a resent pacs.008.

With 100,000 returns and `--timeout 10` on four cores of a busy machine, the old program stopped at 52,050 paid returns from its second attempt to its eighth. The new one paid more at each attempt, and its seventh answer had all 100,000 statuses.
The first attempt waits for those batches, and paid fewer returns in each of three noisy comparisons: 38,876 against 47,968, 19,722 against 22,843, and 17,628 against 46,049. A complete answer needs a timeout in which the gateways can prove all entries, about 10 s for 100,000.

**Limit.** On a network from before 0.7.0, each return still looks its original up first, to find a return of an earlier release. The new returns no longer wait behind all of those look-ups.

**Test.** `settled_returns_of_a_large_message_do_not_use_up_its_timeout`.
