# A bare quorum of a reduced committee served no client

**Found by** a model tester. The genesis had n = 7, f = 0 and k = 3. After two removals, n = 5, k = 1 and q = 3. With two more stopped, which exceeds k, `/status` said `settling`, but commands ended `unknown` without sending.

**Cause.** A client needs f + k + 1 answers by the bounds of the genesis, here 4, because it cannot trust a later committee's bounds before it knows that this one is current.

**Wrong first guess.** Fewer answers would let stale validators give an old read. They would in a plain poll, but not in the strict one of a [tight committee](tight-committee-reads.md).

**Fix.** A poll and an absence need at most the quorum of the known committee, which shares an honest validator with the signers of its handover, by that committee's own bounds. If stale validators can be that many, the committee counts as tight, and each read makes a strict poll.
Subtracting the vacant indexes from the genesis's quorum was rejected: two such sets can share only f0 + 1 - v validators, and f need not have been lowered.

**What remains.** Clients ask only the indexes of the genesis, so a bare quorum that includes added validators can still be too few. That takes more than f + k faults.

**Test.** `bare_quorum_of_a_reduced_committee_serves_clients_and_fewer_validators_do_not`, which was expected to fail before.
