# Checking the promises from outside

Model-written, by a model that wrote none of the code under test before this check. The harness is
`tests/promises/`. It uses only the command line, the connector and the benchmark's files, and its
ledger model was written from `docs/concepts/ledger.md`. Every check must also report deliberate changes to
the record that it has just accepted: 27 or 28 for a cluster run, and 11 for a benchmark run (12 in the
[second check](#second-check)).

All runs of the first check used 6 cores of a shared 32-core machine whose load average was between 50 and 950.

## Claims

[Testing](../docs/concepts/overview.md#the-promises) lists the numbered promises. A cluster run has 13 faults, 4,000 to 7,000 entries, and 22 (n = 6) or 38 (n = 13) restarts. Nine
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
| Throughput under attack; the hidden proposer | promises 5, 7 | not checked here | see `attack-tables.md` |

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

The model check found no fork, with the state counts of `docs/internals/testing.md`: 42,234,251 (3 rounds with disk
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

## Fourth check

Commits 07e753e to 1738ac3, after the restart mirror, `--attest-current`, `restart-network`, guarded clocks, chunk repair,
the datagram mesh and payload slices. The checking model wrote none of that code. All seeds were drawn at random. The
shared 32-core machine had a load average of 23 to 110.

### Claims

The claims of the earlier checks still apply, with one change: a slow client clock no longer expires a transfer. That was
the harness's only source of `expired`, so it now resolves IDs, often while their transfer is in flight, and any other `expired` is a violation.

| new claim | source | fault or check |
| --- | --- | --- |
| Exactly q validators resume after a kill, and after a reboot with one attestation | operations | `restart_exact_quorum`, `reboot_exact_quorum`; `kill_below_quorum` now starts q, not q + 1 |
| The network resumes by itself after n - q lost disks and a restart | operations | `wipe_spare_validators_and_restart` |
| `--attest-current` withdraws `--recover`, and `/readyz` says so | operations | `withdraw_recovery` |
| `restart-network` keeps every certified transfer | protocol | `restart_network`, without presenting a receipt, and then with exactly q validators |
| Replacing each disk in turn loses no payload | operations | `replace_every_disk`, `check_payloads` |
| Peers expose a restored directory whose mirror is gone | protocol | `restore_after_reboot`. The mirror had made the old restore fault trivial |
| Ledger time is monotonic, and ignores steps of running clocks | protocol | `step_clocks`, `check_ledger_time` |
| A resolved ID has its final outcome | cli | `check_finality`, `check_retries`, `check_outcomes` |
| Reads are monotonic for each client, and fresh | client | `check_monotonic_reads`, `check_freshness` |
| New strategies and attackers break no promise | bench | three more benchmark runs |

Not checked here: promises 5 and 7, `already_settled`, payment files and ISO 20022, the archive, and the status page.

| seed | form | result |
| --- | --- | --- |
| 414154 | short | 1 of 2 runs passed: mistake (a) |
| 103448 | full | 19 of 24: (a) twice, (b), (c), and one late run |
| 806116 | short | 2 of 2 in 59 s |
| 940788 | full | 24 of 24 in 453 s; highest latency 0.36 s (n = 6) and 0.74 s (n = 13), with 51 and 94 restarts |
| 269414 | the cluster of 13 | passed in 154 s |

The harness's mistakes: (a) It expected `conflict` for a transfer whose ID was resolved. The command line and the connector answer
`expired` on purpose, which the manual now says. (b) It divided by 4 s where the load ends at the last row, 2.5 ms earlier, and 25
receipts fell in between. (c) It counted the flooding bank, which the report lists apart. In the late run, 24 validators with `mixed`
and the traffic attacker, 2 of 1,252 transfers took 2.3 s. The load average was near 100 and rounds ran at 6 a second; the cause is not proved.

**Unexplained.** With seed 940788, one of the 13 final `watch --validator` commands needed 130 to 160 s for 9,105 payloads, and returned the right ones. The run
passed, so its logs were deleted. In 105 later timed commands of that kind, also through replaced disks and under libfaketime, the slowest took 6.9 s.
The harness fails such a command after 180 s, and then keeps the logs.

### Known faults, repeated on real processes

One run each, at n = 6 unless stated. Lost quorums and disks are also in the harness above.

| steps | result |
| --- | --- |
| 400 ms fsyncs on all of 16 validators for 26 minutes | 35 of 35 transfers settled in 4.6 to 8.9 s, and the next in 0.5 s once fsyncs were fast. Rounds now finalize at that speed, so this was no stall, and covered 900 rounds |
| Each disk replaced in turn under 3,000/s of 2 KiB | ready after 4 to 24 s; p99 0.32 s; 253,200 of 253,200 payloads read back with two validators down. The audit was cancelled to free the machine |
| 25 random kills and starts of exactly q, with wipes in between | a transfer settled within 1.4 s each time |
| 3 idle clocks 3 h back; 4 clocks 3 h ahead for 5 s; all a year ahead; 20 random steps | all settled, with the right ledger time |
| 4 validators *started* 3 h ahead | ledger time jumped, as documented; transfers and funding settled, also after restarts |
| A client 11 minutes behind | settled |
| No quorum for 637 s with 39 unknown transfers | `resolve` gave 1 `settled` and 38 `expired`, and later lookups and retries agreed |
| 50 ms fsyncs on two validators; 40 lookups and balances 6 s and 0 s after their receipts | none stale. With 300 ms and 1 s, only reads pinned to a slow validator were old |
| A move with 5 s of stale names; a name without an address; three addresses; an own name of 127.0.1.1 | rejoined within 0.3 s of the correction or the start |
| A peer of 0.1.0 | logged after 10 s, with both wire versions |
| Another network's directory; a foreign `logbook.txt` during recovery | refused; untouched |
| 0.1.0 stuck after `--recover` on three, killed, upgraded and attested | resumed in 0.7 s |
| 21 network restarts by the runbook under load: a paused survivor, a backup, absent members, exactly q started | each applied and settled again, the 7 with exactly q running within 6.3 s. One exposed the second defect below |

A link delay was not tried, because the kernel has no `netem`. A bad encoding needs a Byzantine author, and only the `sync` tests cover it.

### Defects in the restart procedure

**1. Backups counted as intact logs.** The runbook replaces a lost disk with its backup, and a report called any log intact that nothing
had refuted. With six backups from one instant, the plan had "6 intact logs" and omitted a later certified transfer, without asking for `--receipts-complete`.
That is beyond the guarantee, but it is the case that the question exists for. An option that marks a backup would have left the default
unsafe, so a log now needs the same evidence as at a start: a current mirror or `--attest-current`. The cost is one more flag after a reboot.

**2. One lost payload failed `/readyz` for ever.** After a restart with three lost disks and a paused survivor, one batch had one chunk left,
and needed two. The manual allows that loss. But five validators then waited for its repair, the margin stayed 0, and no
rolling restart or disk replacement could ever have finished. Now a failed repair asks every peer for that one bundle. If the peers that do not deny
having it are too few, the height is logged and no longer awaited. A silent peer counts as a holder, so within the fault bounds this cannot happen.
The verdict is only in memory and repair keeps trying, so a wrong one loses no chunk. On real processes, all six were then ready in 2.3 s.
Still open: a stream with payloads stops at that height with "retry later", until its consumer reads past it without payloads.

**3. The upgrade steps omitted the wire version.** Following the rolling restart from 0.1.0, the first validator never became ready. Going on anyway
stopped settlement from the third upgrade to the fifth. The changelog now says to upgrade together. A 0.1.0 connector worked throughout,
and its 14,460 payloads were read back after five disks had been replaced. 0.1.0 refused the upgraded directory without harming it.

### Model-made review

- **Restart rules.** No unsafe sequence was found. A mirror is also stale if the key has since run on another machine or under another user. The threat model now says so.
- **Votes without digests.** The first honest one follows f + k + 1 votes with digests, so one honest log has them after k lost disks. A recovering
  validator signs only after it has executed past R, so losses in turn do not add up. `blocks_with_votes_without_digests_are_executed_after_lost_disks`
  lets only three of six learn digests, and wipes one, two or all three. It fails if the replay drops voted and partial blocks.
- **Changed tests.** None is weaker, with one exception that a rule change explains: the invalid timestamp in `invalid_lowest_proposals_are_passed_over` moved from
  5 to 10 s, and a new test covers 5 s. The slow-executor test still fails without the wait, with 291 pending bundles. The payload audit is skipped only
  beyond k lost disks, where its old subtraction would have underflowed. `RestoreDirectory` derives its expectation from the mirror itself, so a
  mirror that is never written would escape it; `each_schedule_needs_exactly_the_documented_intervention` and the command-line tests depend on the mirror instead. The
  firewall tests now skip silently without a namespace. The amplification test kept its limit, and passed 6 runs of 204 random seeds each.
- 400 simulator seeds from 554515575 (`restarts`, `chaos`, `restore`) passed, with 72 attestations and 57 network restarts.

## Fifth check

Commit 50e5c3c, after the vote log, snapshots, the bounded ID index, encryption, governance and committee changes. The checking
model wrote none of that code, apart from the first fix below. All seeds were drawn at random. The claims of the earlier checks still apply.

| new claim | source | fault or check |
| --- | --- | --- |
| After a snapshot start, an old ID is unavailable or has its first entry. It is never absent or paid again | snapshots | every wipe; `read_history` during the backfill; `kill_during_backfill` |
| A lost vote log, or a batch log without its ACKed batches, causes no second vote | storage | `delete_vote_log`, which also removes the mirror; `truncate_batch_log` |
| Archived heights keep their receipts and payloads, and an archive outage stops no new payment | operations | the cluster of 7, with a directory archive and `max_hot_bytes` of 1 MiB; `interrupt_archive` |
| A killed 0.1.0 network migrates with its IDs, receipts and payloads | changelog | that cluster, with `--upgrade-from` |
| A statement omits none of its member's settled transfers | ISO 20022 | `check_statements`, from single validators during faults |
| A handover loses and repeats no transfer | committee | `reshare_key` under load |

The three clusters and the benchmark half ran at once, at a load average of 12 to 40 on 32 cores. All 22 benchmark runs passed (seed 21181).
Each cluster passed all 22 checks, which reported all 36 mutations:

| validators | seed | entries | restarts | snapshot starts | statements | payload reads | highest latency | resumption |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 6 | 164037 | 18,079 | 54 | 13 | 194 | 99,373 | 0.65 s | 0.10 s |
| 7, upgraded, with 1,037 archive objects | 109110 | 17,964 | 60 | 14 | 189 | 107,548 | 0.56 s | 0.10 s |
| 13 | 197400 | 22,793 | 97 | 22 | 285 | 205,048 | 0.52 s | 0.08 s |

Seven cluster runs and 44 benchmark runs on earlier commits showed no wrong answer, but six of them failed. One ended with the second defect below,
before its record was checked; the last row repeats its seed with the missing step. Four cluster runs and one benchmark run missed the 2 s deadline, with maxima of 2.5 to 10.3 s,
at load averages of 100 to 390. Wake-ups were up to 4.4 s late, and two independent clusters were late at the same instant. So the
machine is the likely cause, which is not proved for each late answer.

Not checked here: promises 5 and 7, S3, an interrupted migration, false snapshots, a replaced seat, member key rotations, and encryption's secrecy.
No ledger had over 38,000 IDs, so each snapshot had one piece, and the ID index never reached its memory limit.

### Defects

**1. A revoked key could get `unknown`.** A client fell back to the genesis after 2 s, even while validators were refusing its key. Confirming a
refusal takes f + k + 1 handshakes and 700 ms, so on a loaded machine a transfer waited 60 s and exited with 3, not 2. A governance test failed once
that way. Pausing four of six validators for 3 s reproduced it. After any refusal, the client now waits up to its read timeout.
If no validator answers within 2 s, the result is still `unknown`.

**2. The restart procedure omitted a step.** After a committee change, `restart-network` refuses an empty data directory until it has a peer's
`epoch` file. Its error said so, and now the manual does.

## Sixth check

Release programs of commit ad56559, for 0.3.0, with seed 33335, drawn at random. The checking model wrote none of that code. Each run was made once, and all 33 passed.
The full runs on earlier commits of 0.3.0, none of which finished, are in [the protocol review](protocol-review.md#the-black-box-check).

`--only cluster` (850 s) and `--only bench` (222 s) started together on 24 of 32 cores, at a load average of 10 to 126.
Each cluster passed all 22 checks, which reported all 36 mutations:

| validators | entries | restarts | snapshot starts | statements | payload reads | highest latency | resumption |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 6 | 21,217 | 54 | 13 | 216 | 117,469 | 1.06 s | 0.28 s |
| 13 | 29,179 | 97 | 21 | 358 | 263,371 | 0.67 s | 0.10 s |
| 7, upgraded from 0.2.0, with 1,052 archive objects | 14,985 | 60 | 14 | 220 | 90,398 | 0.42 s | 0.05 s |

The latencies omit outages and the 2 s after them. The machine's longest stall, an fsync of 8.1 s, came after a cluster had stopped.

The 30 benchmark runs passed all 7 checks. The highest latency within the fault bounds was 1.48 s, at 24 validators with `mixed` and the traffic attacker.
Six runs exceed the bounds and have no deadline. One of them, with no quorum for 1.5 s, had a maximum of 2.04 s.

be9285a then changed how `pelham fund` submits. A debug build of c7eec44, which includes it, passed `--short` with seed 235580: 2 of 2 runs in 51 s.

Not checked here: promises 5 and 7, ISO 20022 messages, and more than 24 validators.

### Model-made review

- **Skipped batches (4e441c6).** No other divergence was found. A skip is safe because each group's first ID exists after one execution, a revoked key
  is never added again, and every applied operation sets the configuration's height. 0.2.0 never skipped an incomplete batch, so it lacks the defect.
  The random chains were only committed in order. `skips_match_full_execution_across_branches_restarts_and_snapshots` adds the other cases, and passed
  1,080 seeds. It fails without 4e441c6. It also fails if a prepared block or the backfill counts an incomplete batch as complete, which the other tests of that file miss.
- **Audit state.** A state file of 0.2.0 has no incomplete batches. If such a batch straddles the upgrade, the resumed audit could reject a valid skip.
  An audit from the genesis is not affected. A plain upgrade cannot cause it, because the new executor starts above the audited height with no recent batches.
  A test later reproduced it with a backup whose checkpoint is older than the state file. Such a state is no longer resumed. Rebuilding the missing batches
  from the last 32 records would be inexact: 0.2.0 counts a batch with a revoked key as incomplete, and 0.3.0 skips it even after a change.
- **Routing.** It affects no result. After 16 repeated bundles, new ones have no standbys until a timeout of at least 440 ms or the first new outcome.
  A primary that drops them then costs more than usual, which was not measured.
- **Erasure coding 1 (10161c0).** A gateway encodes only in coding 2, so no client can make an honest author send a batch that its peers refuse.
- **Replay sources (83439dc).** The replay still verifies every height. But on separate machines, a validator that never catches up used to fail the
  run by blocking the replay. It now appears only in `checks.lagging_validators`, as on one machine, so read that list beside the violations.
- **Delivery figures (dc92a3c).** They now omit the same debtors as the latency figures, and none under `mixed`. No violation depends on them.
  The delivery of those debtors' payloads is no longer timed.

## Seventh check

Release programs of commit 3bceeca, with seed 168552, drawn at random. The checking model wrote only 6f75db2 of that code. The full form ran once, in 1,012 s,
on 16 cores that a seed sweep shared at niceness 19, at a load average of 32 to 71 on 32 cores. **32 of 33 runs passed. No answer was wrong, and one was late.**

| promise | checked by |
| --- | --- |
| 1, a certified transfer stays | every answer and receipt against the final chain, and the order of transfers that follow a receipt |
| 2, one sequence, and reads of a certified prefix | blocks, lookups, balances, streams and statements from single validators during faults |
| 3, an ID is applied once | retries, conflicts and resolutions, also across connector crashes and the upgrade |
| 4, nothing without a quorum | q - 1 validators, by pause, kill and cut-off |
| 6, under 2 s | every request outside outages, and every transfer of a benchmark run within the fault bounds |
| an old or empty disk catches up before it answers | each restart's reads, `pelham audit` and the absence of evidence |
| payloads are exact, encrypted, and survive f + k lost validators | every read, and the runs `holders` and `fewest-holders` |
| 5, 7, ISO 20022 messages, S3, and more than 24 validators | not checked here |

| validators | entries | restarts | snapshot starts | statements | payload reads | highest latency | resumption | result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 6 | 27,098 | 54 | 12 | 253 | 150,799 | **2.12 s** | 0.24 s | 21 of 22 checks pass, so no mutation ran |
| 13 | 34,539 | 97 | 22 | 382 | 311,095 | 1.14 s | 0.09 s | all 22 pass, and report all 36 mutations |
| 7, upgraded from 0.2.0, with 1,722 archive objects | 23,655 | 60 | 14 | 250 | 141,923 | 0.69 s | 0.05 s | the same |

The 30 benchmark runs passed all 7 checks. Their highest latency within the fault bounds was 0.82 s, at 24 validators with `mixed` and the traffic attacker.

An earlier run on b1df32f, with seed 654559, ended when its programs were replaced. Its one finished cluster, of 6 validators, passed all 22 checks.

### The late answer

It was one of 69,194 timed requests: a `resolve` of a rejected transfer, under 4 s after its connector's restart. The machine had not stalled, and that cluster's next slowest request took 0.83 s.
A rejected ID may also be a message's reference, so `resolve` must know whether the member has ever sent a message. Without a registered element, a process finds that out
by reading the member's entries and payloads from the genesis, and keeps the result only in memory.

On the same ledger of 7,103 blocks, a new `pelham resolve` of that ID took 1.22 to 1.36 s in three runs, and 0.08 to 0.10 s with `--transfer-id`. The time grows with the history,
and the answer at the timeout is `unknown`, which is safe. It is not fixed: the manual now names the cost and both ways to avoid it. The check is unchanged, so it can fail this way again.
Saving the scan's cursor would remove the cost from all but the first process.
