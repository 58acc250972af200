# A replaced validator counted toward "newest"

**Found by** a model tester, with the reproduction script `replaced_validator_serves_stale_reads`. A replaced validator that had never learned of its replacement, and two cut-off ones, made `balance` return an old state.

**Cause.** A client starts with the validators of the genesis, and kept its connections and their answers even when other answers showed a later epoch.

**Fix.** A poll ends with the configuration as of its highest header. If that changes any validator's key, the poll is repeated. A read connection is replaced once its validator's key differs from the configuration's.
Claims of an absence need a poll of the last 10 s, which a busy client makes in the background.

That first fix assumed that one of the answers shows the new epoch. A second tester's script, `replaced_validator_with_byzantine_serves_stale_reads`, got all three from before it: the replaced validator, a cut-off one and a Byzantine one.
The second fix waited up to 2 s for n - q + f + 1 answers, and then accepted f + k + 1. That took a timeout for evidence, and left running clients as they were.

A client cannot tell three stale validators of six from an outage in which three run, so it cannot have both right answers and reads in that outage. **A poll and a look-up now need f + 2k + 1 claims.**
One change replaces at most k validators. While the new committee is within its bounds, at most those k and k cut-off ones are honest and unaware of the change, and later changes do not add to them.
So one of the claims reveals it. Requiring n - q + f + 1 was rejected: under full attack that is every validator that can answer, and a connector's payments would wait for the slowest.

**What failed.** With the bounds of the genesis alone, `validators_are_replaced_added_and_removed_under_the_original_genesis` could not pay: after a removal, a running quorum had only three validators that serve clients.
Each vacant index lowers the permitted f + k, so it now lowers the count too. A poll also reads the configuration while it waits, because too few of the known validators may be left to end it.

**Tests.** `three_stale_validators_establish_nothing_although_none_reveals_the_new_epoch` was an expected failure, and `a_replaced_validator_and_two_impaired_ones_do_not_establish_the_newest_height` is its neighbor; in both, listeners replay old certified answers.
`an_idle_client_finds_the_committee_when_half_of_its_validators_are_replaced` guards the new wait. Three tests that need a halted but readable ledger now use f = 0, with unchanged assertions.

**Cost.** A poll asks 54 of 120 validators in place of 44, and a command 77. With three of six validators down, only `--validator` reads work. A new client polls twice after a committee change.

**What remains.** The count is at most q, so that a running ledger always takes payments. It is then too low if q <= f + 2k, which of the default bounds only n = 3 has; there no count can work, because the two validators that may be stale are as many as must suffice.
It is also too low after a change that raises k and replaces more than the genesis's k. For the batched check of a bank's own ids, see `replaced-validator-denies-own-id.md`.

**Review.** A second model reviewer checked the count, and it holds. Of the keys that a client knows, those that deny the next epoch are at most r <= k replaced ones, v removed ones, and the f + k faulty ones of that epoch.
The ledger keeps f + k + v within the genesis's f + k, so f + 2k + 1 claims suffice, and one fewer for each vacancy that the client already knows. Each repeat of the poll applies that to the next epoch.
The README named only the first of the two remaining cases, and now has both.
