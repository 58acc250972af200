# Early header shares

## Problem

A transfer took seven all-to-all steps, and the last two did the same job twice: q finalize votes,
then execution, then q header shares. If the header is known when the finalize vote leaves, one
quorum can be both. [The protocol](../docs/internals/protocol.md#certificates) has the rules and the safety argument.

## Options

| question | options | choice |
| --- | --- | --- |
| Replace finalize votes by shares? | One message fewer, but finalization would then wait for execution, and for missing batches. | Keep both. The old path is the fallback. |
| What do f + 1 shares prove? | They proved finalization. With early shares, f Byzantine ones and one honest finalize vote would make everyone co-sign a block that can be abandoned: the model forks with a threshold of f + 1, and also of q - 1. | A kind on the wire. f + 1 shares of any kind give the header, and only f + 1 final ones give finality. |
| Only early shares after a finalize vote? | A validator that missed the finalize votes could then not co-sign. | The same signature is sent again as final if no certificate has come. |
| Undo log, or two phases? | The ID index has lock-free readers, and flushes a full memtable in the middle of a block, so an undo would have to reach into runs. | Two phases. IDs are staged outside the index. Every block takes this path, so there is one. |
| A tree of prepared blocks, or one branch? | A tree saves work only if a validator returns to a block that it left. | One branch of at most 12 blocks, and at most 2 preparations per height. |
| A share that misses its frame | Waiting would make the proposal's time depend on execution, and the next frame is a step later. | A frame of its own. Counted at n = 120: 61 such frames in 4,699 steps under attack, and 354 in 4,391 without faults. Its gain alone was not measured. |

The step's wait for the executor now ends as soon as the header is known. That was not measured alone either.

## Latency in the simulator

n = 120, 30 ms round trip, in steps of 40 ms; d42ea03 against 8a4676b. Attacked rows have 3 seeds of 10 s.

| scenario | before: p50 / p99 / max | after |
| --- | --- | --- |
| no faults, one seed of 4 s | 4.7 / - / 5.2 | 4.1 / - / 4.6 |
| `static`, `silent` | 5.5 / 6.2 / 6.2 | 4.7 / 5.4 / 5.4 |
| `static`, `mixed` | 6.1 / 14.7 / 19.9 | 5.2 / 13.7 / 19.1 |
| `moving`, `mixed` | 6.9 / 17.3 / 20.5 | 5.8 / 15.4 / 19.4 |
| `alternate`, `mixed` | 6.4 / 15.5 / 20.8 | 5.5 / 15.4 / 19.7 |

## Latency of real processes

One 32-core machine that builds and other jobs kept at a load of 50 to 150, so differences of 10% in
one pair mean little. Old and new ran alternately. Each cell lists p50 / p99 in ms, by pair.

| run | before | after |
| --- | --- | --- |
| n = 40, 10,000/s | 107 / 147; 102 / 131 | 91 / 120; 97 / 316 |
| n = 120, 5,000/s | 446 / 588; 401 / 528 | 365 / 507; 339 / 456 |
| the same, 33 `mixed`, `alternate` | 900 / 1,707; 558 / 1,041; 548 / 995 | 803 / 1,431; 564 / 1,040; 494 / 1,246 |
| n = 6, 450,000/s of 64 bytes | 82 / 113; 79 / 99 | 84 / 129 (with the first set below); 59 / 82 |

Both versions certified 444,000 to 445,500/s in the last row. Two earlier pairs ran while the machine
was busier still: 228 / 855 against 254 / 493 at n = 40, and 1,371 / 2,662 against 827 / 1,842 under attack.
Under attack these runs show no reliable change of p99, and the new version used 10 to 27% more CPU in
all. The executors explain 0.2 to 0.3 of those 2 to 4 cores; the rest was not separated from the noise.

## Cost of staging

CPU time per transfer in `cargo bench -p pelham-store --bench execution`, the three builds running at once:

| staged IDs | time-ordered IDs | random IDs | six executors at 450,000/s |
| --- | --- | --- | --- |
| none: direct insertion | 306-323 ns | 490-592 ns | 0.55 and 0.57 cores |
| a set of 24-byte keys | 375-413 ns | 555-689 ns | 0.98 cores |
| a table of 4-byte indexes (chosen) | 363-371 ns | 481-644 ns | 0.68 cores |

The guess was 30 to 40 ns for any set. The first one cost far more on large blocks, where the set and
the staging loop took 37% of the executor's profile.

## A side effect

A lightly loaded network now had its certificate before the next round's votes, so it held those votes
as idle. They carry the certificate and the final shares to validators that lack them, so that round is
now never slow. A catch-up test found this, by passing 1,904 rounds where it needs 2,100.

## Checks

4,000 seeds of eight families passed, in which honest validators signed 491 headers that were then
abandoned. So did 360 seeds of `false-finality`, with 138. The model has no new state for shares: it
takes every finalize vote as an early share, and checks that no certifiable block conflicts with a
notarized one. That the code sends no other early share is the simulator's check.
