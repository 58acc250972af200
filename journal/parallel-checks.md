# The checks run in parallel

Supersedes `ci-time.md`.

**Problem.** `.ci/run` took 34 minutes on 32 cores. `cargo test` runs one test program at a time, so each of the 73 integration programs
waited for its slowest test. The script also built five earlier releases, and ran most other steps in sequence.

**Measured** on 4436a9e6 with the test programs merged, under nextest with 12 threads. Other builds kept the load of the 32 cores between 60 and 170.
All 1,636 tests passed, in 585 s.

| tests | count | sum of durations | CPU time |
| --- | --- | --- | --- |
| all | 1,636 | 6,783 s | 4,863 s |
| `connector` | 298 | 2,121 s | 1,731 s |
| `simulation` | 79 | 1,203 s | 1,240 s |
| `processes` | 82 | 1,001 s | 711 s |
| `governance` | 111 | 933 s | 473 s |
| `named_attacks_keep_the_deadline` alone | 1 | 82 s | 794 s |

The longest test took 98 s. So 32 threads should need about 212 s, which is a quotient and not a measurement.

| option | decision |
| --- | --- |
| one test program for each crate | Done. It saves links and disk space. `pelham` keeps four, and the simulator two. |
| `cargo test` on the merged programs | It remains the fallback, because users may lack nextest. Every program still waits for its slowest test. |
| nextest with a group that limits clusters | Rejected. A group's limit is a constant, so it suits either 2 cores or 32. |
| nextest with thread weights | Chosen. A test with a cluster uses about one core, and weights are capped at the number of cores. |
| one target directory for all steps | Rejected, because Cargo's lock would make the test build wait for clippy. |
| only the latest release as a program | Chosen, without LTO. Golden files cover the earlier ones. |

The builds that the tests don't need run at the lowest priority. The black-box check and 120 validators run alone, at the end.
The run at 30,000 transfers/s moved to `--long`: it writes 10 GB, and checks only safety, as the run at 2,000 also does.

**Wrong guesses.** I expected three hazards, and found little.

- Ports. A cluster already reserves its block with a listener, which works across processes. Only `pelham cluster start` drops that
  when it exits, so the test that stops and restarts such a cluster now holds the listener itself. I found that by reading, and saw no failure.
- Shared fixtures. No static holds a cluster. The benchmark's tests share a mutex, which has no effect under nextest, so they have a weight too.
- Time limits. None failed under that load, and none was changed.
