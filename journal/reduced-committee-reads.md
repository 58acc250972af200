# A bare quorum of a reduced committee served no client

**Found by** a model tester. The genesis had n = 7, f = 0 and k = 3. After two removals, n = 5, k = 1 and q = 3. With two more stopped, which exceeds k, `/status` said `settling`, but commands ended `unknown` without sending.

**Cause.** A client needs f + k + 1 answers by the bounds of the genesis, here 4, because it cannot trust a later committee's bounds before it knows that this one is current.

**Open, and not attempted.** Fewer answers would let stale validators give an old read, which is worse than no read. With the default bounds at n = 120, it takes over 33 vacant indexes.

**Test.** `known_issue_bare_quorum_of_a_reduced_committee_may_serve_no_client`.
