# Added validators answer polls where a quorum needs them

Closes what [reads from a reduced committee](reduced-committee-reads.md) left.

**Problem.** The genesis had n = 7, f = 0 and k = 3. One validator was removed and one added. With three others stopped, the ledger settled on a quorum of 4, of which 3 had indexes of the genesis. A client needed 4 claims from those, so every command ended `unknown`.

**Options.** Counting added validators toward the usual f + 2k + 1 claims was rejected: the ledger limits replacements to k only among the indexes of the genesis, so more stale validators could answer.
Any q validators of the known committee include an honest signer of its handover, whatever their indexes. That is the argument of a [tight committee](tight-committee-reads.md), and it needs no count from the genesis.

**Choice.** If a quorum can have fewer indexes of the genesis than a poll needs, the committee counts as tight, and a poll or an absence takes q claims from all of its validators. A poll is repeated if any validator's key has changed, not only one of the genesis.

**Cost.** Only such committees pay: a strict poll for each read. With the bounds of 120 validators it takes over 33 vacant indexes.

**Test.** `bare_quorum_with_an_added_validator_serves_clients_and_fewer_validators_do_not`.
