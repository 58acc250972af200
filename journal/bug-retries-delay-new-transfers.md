# Retries delay new transfers

**Found by** a model tester. With 24 validators at 10,000 transfers/s, 15,000 retries of settled transfers a second raised the p99 of the *new* ones from 0.2 s to 23 s.

**Cause.** Gateways prove old entries within a budget of 5% of a core. Four things made new transfers wait for that budget:

1. A bundle with a used id is never queued, and the client learned which ids were new only after the last proof.
2. A bundle that executed with a skipped group, as with a retry of a pending transfer, got *all* its receipts through that budget, oldest first.
3. Retries held their slots of the window, and their latency shrank it.
4. Five standbys proved the same entries, and each timeout added two more. So the budget served a sixth of its capacity, and less as the queue grew.

**Fix.** [Retries wait by themselves](../docs/internals/admission.md#retries). A gateway that cannot start a proof within 50 ms answers `UsedIds`. The client signs the rest again, and asks for the receipts from a queue of its own, with one request at each gateway. A block's own entries are sent at once.

| option | verdict |
| --- | --- |
| a larger budget | not built: invariant 10 needs some limit, and any limit can be exceeded |
| a cache of recent results in the client | not built: it misses a restart and a second connector, which are when banks retry |
| always `UsedIds`, and look-ups for the receipts | not built: each ordinary retry would take another round trip, and look-ups can be refused |
| follow any gateway's `UsedIds` | rejected: one lying standby would make the client sign every bundle again, outside the copy budget |

**That was not enough on 120 machines.** With 15,000 retries a second beside 30,000 new transfers, the p99 was 4.5 s, against 2.2 s without `UsedIds`, in one run each. Retries took 65 ms at the median, so the budget was not the bottleneck there. The time was in `upload`:
nearly every bundle of a large bank had a retry, and was uploaded for nothing, so its link carried 2.5 times the new load. While over a quarter of its bundles have retries, the client now sends their ids first.
Its run on 120 machines decided nothing: member 1 fell 14 s behind, and on that cluster the starting commit had a p99 of 7 to 10 s under attack without any retry.

A review found that the first version looked ids up after 50 ms even without budget, so a member could have caused unpaid disk reads. A check of ids is now charged like a `Submit`, and skipped groups are reported as used without a look-up.

**Result.** The tester's case on an idle machine of 32 cores, three alternating runs each. Other changes of the release lie between the two commits.

| commit | p99 of new transfers, ms | late, of 199,957 |
| --- | --- | --- |
| afa333ad | 19,497; 18,792; 19,808 | 65,879; 56,543; 61,503 |
| b15c2ffe | 301; 281; 253 | 4; 0; 0 |

**Cost.** A new transfer that shares a bundle with a retry is encrypted twice, and takes one more round trip.

**Tests.** `crates/gateway/tests/service/retries.rs`, and those of `RepeatQueue`.
