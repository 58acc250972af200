# The cost of batches and their ACKs

This supersedes the sync delay in [the vote log](vote-log.md#when-acks-leave), and the hash in [short ACKs](shorter-rounds.md#control-bytes).

## Problem

At n = 120, the work that follows batches took about 17 ms of a validator's round, and 40 under attack. A round has 14,400 ACKs to send and as many to count, and had six syncs of the batch log, each with its own signature check.

## ACKs

The plan was a bitmap and one hash for each peer, with a fallback to single hashes.

| option | bytes for 120 batches | verdict |
| --- | --- | --- |
| SipHash of each digest, after its author's index | 1,229 | before: 19 ns for each, on both sides |
| one hash of all digests | 65 | a recipient that lacks one batch can count none of the ACKs. Under attack a third of the recipients do, and one Byzantine author causes it for all of them in every round, at the price of a round trip |
| the same, with single hashes for the recipients that ask for them | 65, or 1,025 under attack | it saves nothing where CPU time is scarce, and makes each ACK wait for the recipient's slowest batch |
| erasure syndromes of the hashes | 8 for each missing batch | 43 can be missing, and an equivocation needs decoding with errors on the path that safety depends on |
| one key for all recipients | 1,985, encoded once | the author learns the key, so the hashes need 128 bits, and the recipients' work stays |
| **a bitmap, and a universal hash of each digest** | 1,025 | chosen: three multiplications, no key schedule and no fallback. Each ACK counts by itself |

All but the first and the last were reasoned, not built. A universal hash suffices because the key is fresh, and neither it nor the hashes leave the encrypted link.
Shorter hashes do not: the equivocating authors get about 2^46 tries a year.

An ACK that precedes its batch's verification stays in its message. The first version copied it into its slot, a cache miss for each: handling ACKs and READYs took 1.00 ms a round on a shared machine, and 0.68 after, in one run each.

Counting changed too. A slot has its stored digest inline, with the counts of its sets. The names with bundles are a set, where each poll had scanned all unsettled names: 0.8 ms a round in an idle network.

## Syncs and signature checks

An ACK leaves only with a step, and no step comes before its tick. So verification and the sync start at the next tick, less their recent peak latency and an eighth of a tick.
Once that time has passed, as while a step waits for the network, the earlier rule applies. One sync a round was the plan, but a batch that arrives shortly before a step would then miss it.

With the adaptive tick, a saturated machine had 2 syncs of the vote log and 4.5 of the batch log in a round, against 9 in all before. **The target of 3 is missed.** ACKs now leave with the vote of their batch's round,
so any longer wait is on the critical path.

A batch whose digest is already available gets no signature check, like a fetched one. That was not measured. A check with an invalid signature is repeated for each batch. That bans the author, so each Byzantine validator causes it once, and bisection was not worth building.

## Bytes from packet to log: not built

The executor needs decoded instructions, so one decoding stays. Keeping the received bytes would save two encodings, for the digest and for the log, and add a copy.
In the optimized build under attack, the log's encoder took about 0.3 ms of a round's 66, and the digest's was below the profile's cutoff of 0.2. The log would also lose its [compact integers](log-and-frame-bytes.md), 6% of a disk that is near its limit.
A profile without link-time optimization had shown 2.9 ms for the two, and was misleading.

## Measurements

A quiet machine of 32 cores without AVX-512, alternating runs, in ms for each validator and round. The first run of the parent was on a [cold machine](fresh-memory.md), and took 330.

    pelham-bench run --validators 120 --rate 15000 --duration 10 --random-ids --byzantine 33 --strategy mixed --attacker random

| commit | all | frame thread | verifier | log thread | kernel | rounds/s | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| c14c855d | 77.3, 73.9 | 34.7, 33.3 | 14.6, 13.9 | 1.9, 1.8 | 19.2, 17.7 | 2.7, 2.8 | 1,952, 1,833 | 3,414, 3,052 |
| f208cc1e, with the memory changes | 66.7, 65.3, 66.8 | 30.0, 29.9, 30.9 | 11.8, 11.5, 11.5 | 0.9, 1.0, 1.1 | 15.7, 15.1, 15.8 | 3.1, 3.2, 3.1 | 1,719, 1,681, 1,574 | 2,798, 2,937, 2,925 |

The flood is limited by time, so faster rounds alone lower its share of each. Only the memory changes were also [timed alone](fresh-memory.md#measurements). By thread and symbol, the fewer syncs explain the log thread, and SipHash and the search for a version had taken 0.7 ms.
On a shared machine without faults, SIMD lanes took the chunks' verification from 0.64 to 0.38 ms. They gained nothing for the bundles' digests there (0.70 against 0.87), whose bundles of 50 transfers already fill four lanes.

Three quarters of the verifier's time is now Ed25519, mostly for the flood's bundles. Only less admitted junk, shorter random weights or the AVX-512 kernels reduce that.
