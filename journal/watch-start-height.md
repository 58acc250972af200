# `watch` seemed to lose one payment around a key rotation

**Found by** a rerun of a model tester's script, `rotation_streams_missing_key`, after [its fix](missing-key-after-rotation.md). It failed once on a busy machine, with `watch 1, connector 0`. The log was lost.

**Cause.** A race in the script. It spawns `watch` without `--from` and pays at once. `watch` starts after the block that is the latest once it has connected, so the first payments can precede
its start height. The connector's stream starts at the first block, so it has no such race.

**Evidence.** A copy of the script printed the height of each missing transfer and the start height of `watch`, and compared every payload file. It ran on the unchanged d3da2a61, with 3 or 4 clusters of 6 validators on 2 cores.

| variant | runs | failed | rotations of the reader | payments | missing below the start height | missing from it on, duplicated, or without payload |
| --- | --- | --- | --- | --- | --- | --- |
| original timing | 52 | 35 | 312 | 28,842 | 226 | 0 |
| control: the reader never rotates | 16 | 7 | 0 | 6,787 | 50 | 0 |
| pays after `watching from height` | 16 | 0 | 96 | 5,321 | 0 | 0 |
| the same, with 40 consecutive rotations | 9 | 0 | 360 | 11,471 | 0 | 0 |

One run had the reported result: the first payment settled at height 37, and `watch` started at 38. The connector missed nothing in any run.
Another 22 runs are not counted, because a bug in the copy had stopped its load.

**Fix.** A script waits for `watching from height`, or passes `--from`. `docs/integration/cli.md` now says so.

**Wrong guesses.** A dropped payload, and a last line that was not yet printed. The script waits 20 s for that line.

## A key switch could discard a newer key

**Found by** a model that read the code for this failure. No run showed it.

**Cause.** The key follower copies the keys before its probes, and `replace_credentials` installed that copy. A read may meanwhile have loaded the key of a second rotation. If the switch fell between that
read's reload and its decryption, the read failed with `KeyRefused` or returned `MissingKey`. That needs two close rotations, and a follower thread that is preempted just before the switch.

**Fix.** The new credentials inherit all loaded keys, under the lock that a reload now holds while it adds keys.

**Test.** `replacing_the_credentials_keeps_a_key_that_a_read_has_loaded` performs the steps in that order on an `Endpoint`.

**Cost.** One merge of the key lists for each switch.
