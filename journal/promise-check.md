# Checking the promises from outside

Model-written, by a model that wrote none of the code under test before this check. The harness is
`tests/promises/`. It uses only the command line, the connector and the benchmark's files, and its
ledger model was written from `docs/ledger.md`. Every check must also report deliberate changes to
the record that it has just accepted: 27 or 28 for a cluster run, and 11 for a benchmark run (12 in the
[second check](#second-check)).

All runs of the first check used 6 cores of a shared 32-core machine whose load average was between 50 and 950.

## Claims

A cluster run has 13 faults, 4,000 to 7,000 entries, and 22 (n = 6) or 38 (n = 13) restarts. Nine
were checked (five at n = 6, four at n = 13), and 34 benchmark runs at n = 6 to 24, with seeds 1 to 3.
Four of the cluster runs and 12 benchmark runs had their data in tmpfs. Three more runs ended early with
the errors under [Defects](#defects). Only the last 14 runs had the fixes.

| claim | source | check | result |
| --- | --- | --- | --- |
| A certified transfer is never reverted or reordered | promise 1 | every answer against the final ledger; a transfer sent after a receipt is in a later block | held |
| A receipt verifies offline | promise 1, receipts | every Merkle path and header; 3 certificates a run with `py_ecc` | held |
| All validators apply the same blocks; a read is a certified prefix with its height | promise 2 | blocks, lookups and balances from each validator during faults, against the hash chain and the model | held |
| `min_height` is respected, and absence is never false | cli, connector | every read | held |
| An ID is applied at most once; a retry gets the first outcome, a change gets `conflict` | promise 3, connector | 21% of submissions reuse an ID, half of them a recent one, also across connector kills | held |
| Outcomes follow the rule table; nothing is invented | ledger | replay of all 8 outcomes; every entry matched with a submission | held |
| Without a quorum nothing is certified or forked | promise 4 | q - 1 running, by pause, kill and cut-off | held |
| A restarted, wiped or restored validator never answers from below an earlier receipt | protocol | its first read after the start, and all later ones | held |
| No second vote, also without `--recover` | protocol | no evidence file, and `pelham audit` of every directory | held |
| A stream has each transfer exactly once, in order | connector, client | pages and events resumed across connector kills; `watch` on each validator | held |
| Payloads are exact, reach only their two parties, and survive f + k lost validators | ledger | 22,000 to 63,000 reads a run; the last with empty caches, after repair (four runs) | held |
| Exit codes, HTTP statuses, CSV formats and report figures are as specified | cli, connector, bench | every answer; counts, rate and percentiles recomputed from the outcomes file | held, but see defect 2 |
| Transfers expire after 10 minutes | client | a clock 11 minutes behind; once, a real outage of 619 s | held; the client reports `unknown` until a retry fetches `expired` |
| Certificates resume within 2 s of the q-th validator | testing | exactly q running after a pause | 0.09 to 0.62 s in 7 runs; **3.98 and 2.12 s** in 2 |
| Every transfer is final in under 2 s | promise 6 | every attempt outside an outage | held in 7 of 9 cluster runs, and 24 of the 28 benchmark runs within the fault bounds |
| Throughput under attack; the hidden proposer | promises 5, 7 | not checked here | see `docs/attacks.md` |

The late runs had maxima of 2.5 and 2.8 s (cluster), and 2.2 to 11.6 s (benchmark). The machine is
the likely cause, but that is not proved for each of them. Two independent clusters stalled in the
same 2.4 s. A probe, added for this reason, saw single fsyncs of up to 2.3 s and wake-ups that
were 2.4 s late. The 11.6 s run got 1.1 cores for 24 validators. The seed that resumed after 3.98 s resumed after 0.09 s on tmpfs, and 12 more outages there resumed
after 0.05 to 0.45 s. The [second check](#second-check) had no late run.

## Defects

**1. Slow fsyncs stopped finalization.** While the shared disk needed 1 to 2 s for an fsync, a
benchmark cluster was not ready after 120 s, and a `watch` did not end within 180 s. (On a copy in
tmpfs the same `watch` took 1 s.) My first guess was plain starvation. But with a delay injected
into every fsync, rounds advanced and none finalized: the stall timeout, 84 ms in a local cluster,
expired during the fsync of a validator's own vote, so everyone voted twice in every round.

| fsync | one transfer, before | after |
| --- | --- | --- |
| 50 ms | 1.2 s | not run |
| 100 ms | none in 15 s | 4.5 s |
| 200 ms | none in 15 s | 9.0 s |
| 300 ms | none in 45 s; 7.3 s in a second run | 15.3 s |
| 800 ms | none in 45 s | none in 40 s |

These are single runs at n = 6. "After" is commit 24518c3, which doubled the stall timeout after 10 rounds
without a finalization. A fixed floor has [replaced it](core-state-machine.md#slow-disks-and-the-stall-timeout).
Above 600 ms the links also drop in every fsync, and that is not fixed.

**2. `pelham transfer` could abort after printing its outcome.** It happened once in a harness run,
and in 2 of 1,500 commands under `faketime`, against 0 of 1,500 without. The command exited while
its runtime's threads still ran, and now joins them. The harness also used the single-threaded
`faketime` library. Both are changed, so the cause is not isolated, and the 1,500 were not repeated.

## The docs, from an empty directory

With `cargo install --git` from a local URL, the commands of the cli, files, connector and ceremony
pages worked, and so did the README's `pelham` commands. The systemd steps of the operations page were read, not run. These were corrected:

- The connector refuses a batch that repeats an id, which was not stated.
- The ceremony ended without funding, never defined a card, and did not say that validators on one
  machine need different status addresses.
- The installation steps mixed two working directories, and the sample files' source was not given.
- `--balances` keeps the four default currencies, so they appear in `final_balances`.
- The ledger page suggested that a client can see a height fall after a crash.

## Second check

Commit 75d3365, after early header shares, log records with references, parity packets, the admission
budget and availability reports. The checking model wrote none of that code. No run was repeated.

| new or changed claim | what a client sees | coverage |
| --- | --- | --- |
| A header certified by early shares is on the final chain | receipts | new: `false-finality` with `alternate`, kills, power loss on k and on all, packet loss with a cut-off, and q - 1 reachable |
| No read or receipt shows a tentative block | receipts, reads | the same six runs; reads during faults are checked only in the cluster runs, which have no Byzantine validator |
| Payloads survive f deleted disks and k paused validators | payload reads | new: `--deleted-holders`; the count of recovered payloads must equal the count from the trace and the outcomes |
| A repeated bundle is logged as a reference | reads and audits after restarts | the existing cluster checks; they do not count references |
| An availability report cannot change a result; honest authors pass the admission budget | outcomes, latency | the existing `censor`, `withhold`, `flood` and `mixed` runs, all far below the budget |
| Parity repairs random loss | latency | the runs with 1% loss; they do not show whether parity was sent |
| Bundle timing, the bundle log, rejoin times, the budget's rates | | not checked here |

`tests/promises/run` passed 21 of 21 runs with seed 1 (151 s) and with seed 7 (155 s), latency checks
included. Both ran at once, beside the model check, builds and the fuzzers, on 32 cores with a load average up to 37.

| runs | highest latency outside outages | resumption with q validators |
| --- | --- | --- |
| 4 cluster runs | 0.32 s | 0.06 to 0.10 s |
| 30 benchmark runs within the fault bounds | 0.39 s | |

Two runs at n = 120 had 33 Byzantine validators and the `alternate` attacker. They used the harness with
`ROW_INTERVAL_US` = 200 and `TRACE_DURATION_US` = 20,000,000: 5,000 submissions/s for 20 s, with about
14,000 retries and 8,000 conflicts. Three validators crashed at 3 s, one was wiped at 9 s, and two were killed at
13 s. Both records passed all 7 checks, so the model gave every outcome and final balance.

| strategy | crash at 3 s | packet loss | transfer IDs | unanswered | p50 / p99 / max, ms | slowest restart |
| --- | --- | --- | --- | --- | --- | --- |
| `mixed` | kill | none | 77,918 | 0 | 494 / 1,042 / 1,887 | 1.1 s |
| `false-finality` | power loss | 1% | 77,926 | 0 | 488 / 719 / 1,068 | 1.4 s |

The first of them exposed a defect in the harness. The "late receipt" mutation set a fixed time of 9 s,
which is not late in a 20 s trace. It now sets exactly 2 s after the submission, and the saved record
was checked again.

The model check found no fork, with the state counts of `docs/testing.md`: 42,234,251 (3 rounds with disk
loss) and 24,302,378 (4 rounds). In 90 s each, the fuzzers found no failure in 3,405,565 (`wire`), 257,225
(`disk`) and 15,481 (`inputs`) executions. No target gives malformed entries to the decoder of batch
records: `wire` decodes only their prefix, and the edits of `disk` fail the log's checksum first.

`audit_accepts_a_stopped_validator_and_detects_damage` is at least as strict with its LEB128 pattern as at
ba274ad. It still changes 725 to 726 and requires exit code 1 with `valid` false, and it now also
requires a match. In a real data directory the pattern occurs once, in the log segment, and the
transfer's ID occurs in no other file. The log's checksum reports the damage, so this test does not reach the audit's replay.

`--short` passed three times in 48 to 50 s, against 25 s in the first check. In one timed run, 26 s of
that was the wait for chunk repair after the last fault.

## Third check

Commit be3c339, after the overload changes. The checking model wrote none of that code. Every run used the new
seed 4107, on a shared 32-core machine. None of the checked runs failed or was repeated.

| new or changed claim | check | result |
| --- | --- | --- |
| A gateway skips or withdraws a bundle that is available elsewhere, and no transfer is lost | every submission has one certified outcome, with 3,507 hedges in the overload run | held; a client cannot see a withdrawal |
| Up to 18 empty blocks do not stop sealing; the pending cache drops executed batches | outcomes, balances and reads in all runs | no wrong answer; neither mechanism was observed directly |
| The connector answers 429 after a 2 s wait for the window, and such a request sends nothing | the connector run | held |
| Above capacity the network runs at capacity, and admitted transfers take about the target latency | the overload run | **missed when the load has retries** |
| Promises 5 and 7; the gateway's memory of 64 rounds | not checked here | |

`tests/promises/run --seed 4107` passed 21 of 21 runs in 132 s. The cluster runs' highest latency outside outages
was 0.32 s, and certificates resumed within 0.08 s. The two runs at n = 120, set up as in the second check, passed all 7 checks:

| strategy | crash at 3 s | packet loss | transfer IDs | unanswered | p50 / p99 / max, ms | slowest restart |
| --- | --- | --- | --- | --- | --- | --- |
| `mixed` | kill | none | 78,027 | 0 | 470 / 747 / 1,241 | 1.2 s |
| `false-finality` | power loss | 1% | 77,941 | 0 | 462 / 680 / 1,051 | 1.8 s |

**Connector.** A one-off script sent 70 batches of 1,000 transfers, five a second, to a cluster of 6 with one validator
killed and two paused for 13 s. The first 429 came 2.2 s after the first request that waited, and each of the 43 took at most 40 ms.
The ledger had none of 129 IDs sampled from those. Of the 27,000 admitted transfers 11,367 got `unknown`, and 5,130 were in
no block until they were sent again. A retry of all batches gave exactly 70,000 entries and the expected balance.
A request that waits for the window outlasts `--timeout`: up to 11.5 s against 3 s.

**Overload.** Six validators and the generator shared 2 cores, with `ROW_INTERVAL_US` = 20 for 10 s: 500,000 submissions of
387,589 IDs. Validator 0 was down from 3 to 8 s, and validator 1 from 12 s on. All 6 safety checks passed, and every
submission got a certified answer. But throughput fell while the cores stayed busy. The other four single runs, each on 2 cores, isolate the cause:

| trace and faults | IDs/s, first 15 s | IDs/s, 30 to 45 s | highest latency | p99 after admission |
| --- | --- | --- | --- | --- |
| the checked run | 11,600 | 3,200 | 59.5 s | 7.4 s |
| the same, profiled | 12,300 | 4,800 | 47.0 s | 17.3 s |
| no faults | 14,500 | 3,300 | 59.7 s | 43.3 s |
| without the 112,411 repeated IDs | 34,900 in the first 10 s | finished | 1.9 s | 1.4 s |
| commit 8a8fb9d | 18,600 | 3,500 | 39.6 s | not reported |

So retries and conflicts cause it, not the kills, and it predates the overload changes. The profile is led by the `service`
threads: copies, hashing, checksums and `decode_record`. That suggests that answering an old ID reads and decodes
whole batch records again. It is not proved, and not fixed.
