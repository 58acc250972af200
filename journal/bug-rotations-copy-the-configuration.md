# Each valid key rotation copied and encoded the configuration

**Found by** a review of [the fix for invalid rotations](bug-invalid-operations-delay-payments.md), and then measured.

**How it showed.** With 16,000 accounts and a configuration of about 5.5 MiB, 33 members rotated their keys as fast as honest gateways admitted. Each rotation took 13 ms of the executor, at the weight of 273 transfers.
Their 4,191 rotations are thus 54 s, and Byzantine authors can put about 500 into one block. Once the configuration had 6.5 MiB, each refused rotation cost as much, without any bound on their number.

**Cause.** `apply_operation` built a new configuration for each operation, and encoded it to learn its size.

**Fix.** `check_member_operation` decides a member's operation completely, and computes the next size from a cached one. The ledger then changes its configuration in place, so a block makes at most one copy. No outcome changes.

| CPU time at 5.4 MiB | before | after |
| --- | --- | --- |
| each rotation | 13 ms | 0.3 ms, for its signature and the search for its key |
| each block with a change | 8 ms for the digest | 14 ms for the digest and the copy |

On real processes with rounds of 20 ms, the flood through honest gateways puts only one or two rotations into a block. It took 13 ms of the executor for each rotation before, and 8.3 ms after. Another bank's median was 0.24 and 0.32 s, and its maximum 0.64 and 1.4 s, on cores that other programs shared.
So that run shows no gain in latency. The fix bounds the cost of a block.

**What stays.** A header commits to the hash of the whole encoding, so a block with a change costs those 14 ms, and each client decodes the result. A member can cause that 127 times in its life. A tree of accounts would remove it, and would change every header's format.

**Tests.** `rotations_share_one_copy_of_the_configuration` and `rotation_is_refused_exactly_above_the_size_limit_and_without_a_copy` count allocations.
