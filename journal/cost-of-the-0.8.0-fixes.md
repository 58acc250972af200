# What the fixes of 0.8.0 cost

The fixes were timed together, and not one by one. Most are off the path of a plain transfer.

## The main job on one machine

The two commits of each pair ran alternately on an idle machine with 32 AMD EPYC cores, after one warm-up run each. Each pair had a machine of its own. Every timed run answered every transfer.

```sh
pelham-bench run --validators 120 --byzantine 33 --strategy mixed --attacker traffic --rate 30000 --duration 6 --drain-timeout 10 --random-ids
```

| earlier commit | its p99 in ms | later commit | its p99 in ms | CPU time, later over earlier |
| --- | --- | --- | --- | --- |
| 297c3496, before the fixes | 2,802; 2,613; 2,568 | 16090689, with most of them | 2,613; 2,368; 2,316 | 0.94 |
| 297c3496 | 3,072; 2,603; 2,945; 3,205 | 91a6f2c3, with all but one | 2,503; 2,511; 2,488; 3,054 | 1.00 |
| 9c6aa7fa, release 0.7.0 | 4,293; 3,957; 4,313 | ead9ca51, the same code | 3,320; 2,701; 3,099 | 0.88 |

So the fixes cost this job nothing that these runs can show. The ranges of the first two pairs overlap, and no fix explains a gain.

One `pelham-bench main-job` of ead9ca51 answered all 600,000 transfers, delivered every payload and had no violation. It broke the promises of latency (p99 19.1 s) and throughput (2,494/s in the worst 5 s). The disk fell to 458 MB/s from second 14, as [before](one-machine-disk.md).

## Costs elsewhere

None of these is measured at 120 validators, and neither is the path of pacs.008 or of two phases.

| fix | cost |
| --- | --- |
| [second proposals](bug-round-without-a-valid-proposal.md) | after a round of two stall timeouts, batches may wait one more round for 32 rounds |
| [deadlines by a quorum's clocks](bug-settled-after-deadline.md) | two-phase, queued and near-deadline traffic needs f + k + 1 validators, and one more round trip after 30 s without any |
| answers that select one debtor | one that names only `DbtrAgt` makes a look-up for each member: about 22 answers a second with 120 members on a loaded machine. It is a known issue |
| checked attachments | the debtor parses an XML or JSON payload once |
| proved open payments | one look-up for each payment that is open when its wait ends, and up to 5 s after `--timeout` in an outage |
| copy keys | one more entry for a CSV row with an intact id, and for a payment under `unique_transaction_id = false` or different elements |
| revocations | a block scans up to 65,536 open payments, and ends up to 16,384 |
| late legs | each block hashes up to 4,096 failed legs, for 7 days after a link of several debtors has failed |
| rule version 4 restored | until the activation, a partitioned stream downloads as much as in 0.7.0 |
| mutual TLS | a full handshake for each connection |
| page reads | with over f + k silent validators, up to half a read timeout more: 13.2 s against 7.3 s with 11 of 13 paused |
| formats | a joint restart, and no way back to 0.7.0 |
