# A partial certificate can name validators that have not signed

**Found by** a model's [exhaustive search](attack-search.md) of small committees. It is open, and costs only time.

**How it shows.** At n = 10, f = 1, k = 3, the shares of four validators determine the sum of four others. With its own share, a Byzantine validator can so present five votes for a block that has three honest ones, instead of four.
The default bounds of up to 13 validators have no such relation.

**Why it is not a matter of safety.** A partial certificate only makes a validator vote, or sign a header that an honest validator has computed. Notarizations and settlement certificates need q real shares.
The block has an honest voter that has stored it, but all k of those may be cut off, and execution then waits for one to return.

**Considered, not built.** Weights from a hash of the signers would end it. They need a multi-scalar multiplication of 44 keys in G2 for each summary, on a validator that is reachable for a few milliseconds,
which the latency under rotating attacks depends on. Using them only in small committees would leave n = 120 as unproved as it is now.

**Test.** `known_issue_some_share_sums_follow_from_other_shares` makes the forgery, and is expected to fail.

**Review.** A second model reviewer checked the safety argument, and it holds for every accepted committee. A forgery without any honest share would relate the f Byzantine shares to at most f + k + 1 others.
Those are at most 2f + k + 1 <= q values of a polynomial of degree q - 1, which are independent. That proves only one honest voter, not the k of the example. A fix exists, as above, and was left out for its cost.
