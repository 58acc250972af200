# Eight-lane curve kernels

## Problem

With 120 validators on 32 cores, each has 266 ms of CPU a second. At 10 rounds a second it proves 10 tickets, verifies
10, signs 20 shares, combines 20 certificates and checks 2,400 bundle signatures. The first version, on the libraries'
defaults, needed about 160 ms/s for that.

## Measurements

Medians in microseconds from `examples/benchmark.rs`, for three alternating runs, sorted. The machine was shared and
busy (load average 15 to 57), which explains the slow third runs. Caches were warm.

| operation | A: libraries | B: A + dalek's AVX-512 | C: B + short weights, lines, encoded points | D: C + kernels |
| --- | --- | --- | --- | --- |
| prove ticket | 2114 / 2470 / 3243 | 1393 / 1829 / 2017 | 2559 / 2624 / 3379 | 563 / 567 / 764 |
| verify ticket | 1233 / 1447 / 1895 | 766 / 1024 / 1170 | 1459 / 1499 / 2132 | 400 / 401 / 529 |
| sign share | 152 / 157 / 219 | 170 / 230 / 256 | 152 / 154 / 154 | 149 / 150 / 212 |
| verify certificate | 910 / 970 / 1328 | 1069 / 1388 / 1660 | 870 / 914 / 1368 | 450 / 450 / 607 |
| combine random 77, verify | 3580 / 3747 / 5560 | 3687 / 3692 / 3736 | 2559 / 2563 / 3547 | 1177 / 1502 / 2089 |
| 200 Ed25519 signatures | 2425 / 3548 / 3645 | 1632 / 1661 / 2176 | 2089 / 2147 / 2675 | 673 / 844 / 1049 |
| ms/s at the rates above, middle runs | 160 | 127 | 121 | 53 |

A and B are the commit "Test and benchmark the primitives, and enable dalek's AVX-512 backend", without and with
`.cargo/config.toml`. They run the same BLS code, so their BLS rows show the noise. C is the `library-arithmetic` feature.

## Each change alone

- **dalek's AVX-512 backend** (A to B): about a third off tickets and Ed25519. It spreads one point operation over four
  lanes. It stays on, since single signatures still use it.
- **Short interpolation weights**: see [interpolation.md](interpolation.md).
- **Precomputed pairing lines**: no gain beyond the noise in `blst` (910 against 870 at best), because two separate
  loops give up the shared squarings. They stay because the kernel needs them.
- **Encoded points in the ring and batch code** (B to C): a loss of 0.5 to 1 ms a ticket on the fallback, which now
  decodes every key on each call. `curve25519-dalek` hides its coordinates, so encodings are the only interface that both
  backends share. We accept the loss: a validator on its own machine has a whole core for it.
- **Kernels** (C to D): 4.6 times on proving, 3.7 on verifying, 2.5 on Ed25519, 2 on the pairing check.
- **Karatsuba and in-place accumulators in the pairing kernel**: verifying a certificate went from 919 to 682 us in
  adjacent runs. `perf` had shown 14% of a combination in `memmove`, copying arrays of operands.

The multiscalar kernel puts eight windows of one scalar in the lanes, so that a table look-up is one register
permutation. It is therefore constant-time at no extra cost, and the prover and the verifiers share it.

## Should the kernels be opt-in?

The library path was first made faster: ring keys, generators and Ed25519 keys now stay decoded beside their encodings. Medians in
microseconds of three simultaneous runs on a saturated machine, the middle one of each:

| operation | library, before | library, decoded points | kernels |
| --- | --- | --- | --- |
| prove ticket | 3209 | 1801 | 805 |
| verify ticket | 1986 | 967 | 539 |
| combine random 77, verify | 3571 | 4013 | 1473 |
| 200 Ed25519 signatures | 2887 | 2175 | 948 |

The second column also tried one Miller loop for both pairings, which gained nothing and was reverted. A round with one proof, one
verification, two combinations and 240 signatures takes 13.4 ms in the libraries and 5.4 ms in the kernels. At 10 rounds a second the
difference is 8% of a core for each validator, nearly all on the frame thread. CPU time limits the 2-core machines, so the kernels stay on by default.

## Roofline

A combination of 77 random shares is about 2.0 million IFMA instructions for the sum and 0.85 million for the pairing,
by count. At one instruction a cycle and 2.8 GHz that is 1.0 ms, and the best run took 1.18 ms, including the scalar work
in `blst`. Further gains need fewer operations or fewer combinations, not better code.

## Wrong guesses

- From an assumed two IFMA instructions a cycle we predicted 175 us for a proof and 600 us for a combination. The
  kernels take two to three times as long.
- We expected the ticket prover to be the largest item. Combining certificates was, before and after.

## Not built

- Tables for the fixed ring keys would save decoding and table building, at most about 3 ms/s, but take 180 KB in each of
  120 processes that share 32 MB of L3.
- A cache of hash-to-curve results would save under 2 ms/s by estimate, and would add hidden state.

## Risk

The kernels are hand-written arithmetic in a safety path. They use complete formulas and unsaturated limbs with stated
bounds, so no rare carry or special point takes its own branch. Differential tests cover non-canonical encodings, torsion,
the identity and points outside G1. `library-arithmetic` removes them from a build.

## Reversed in 0.3.0

The kernels are now behind the feature `avx512-kernels`, and `library-arithmetic` is the default build. They have had no audit, and in a
validator they decide whether a certificate is valid, which outweighs 8 ms of CPU time a round.

## On by default again in 0.7.0

Curve arithmetic is the largest cost of a round that no change of the frame path can remove, and dead code that only an option runs is not tested by use. The choice was to turn the kernels on or to delete them.

**Evidence of correctness.** No outside party has audited them.

| check | cases | mismatches |
| --- | --- | --- |
| field and group operations against `num-bigint`, `blst` and `curve25519-dalek`, with the bounds asserted | 1,000 times the usual: 12 million field operands, 300,000 pairing checks, 2 million encodings | 0 |
| whole schemes in both backends: proofs must be equal byte for byte, and each verdict on a flipped bit too | 20,000 rings of 2 to 130, 20,000 signature batches, 10,000 committees | 0 |
| 16 planted bugs in the kernels: a lost carry, a skipped validity test, a wrong exponent | the usual tests | 14 caught |

The two that survived remove either half of the test for the identity after a multiplication by 8. In the subgroup of prime order each half implies the other, so they change no result.
We did not use a coverage-guided fuzzer: the kernels have no branch on data, so coverage gives it nothing to follow.

**Gain.** Milliseconds for each validator and round, at 120 validators and 5,000 transfers/s on 16 Xeon cores with IFMA. These are single runs on a busy machine.

| thread | libraries | kernels |
| --- | --- | --- |
| prover | 3.9 | 1.6 |
| certifier | 2.8 | 1.9 |
| verifier | 4.4 | 2.9 |

On a quiet EPYC machine without IFMA, three alternating runs showed no change, as expected: 24.3 to 25.6 cores before, and 24.4 to 24.9 after. The development tick no longer shortens with the kernels, because it shortened by 25% where they save 10%.

**Processors without IFMA** keep about 13 ms of curve arithmetic in a round. We looked for savings that keep the formats, by counting terms, and built none:

| idea | estimate | why not |
| --- | --- | --- |
| second differences of the key matrix, since each half of the masks sums to 0 | 100 terms in place of 121, of 218 in a proof: 0.3 ms | 1% of a round |
| `C` from `A` and two terms | 20 terms fewer in the libraries | a second pass in the kernels costs more than it saves there |
| tables for the fixed keys in the verifier | 40% of the additions | 1.4 MB of cold memory in each process |
| no proof under a high own tag | almost the whole prover | CPU time would depend on the tag (I1) |
| one ring proof for several rounds, with a short proof for each | 3 ms | a member's proposals become linkable |
| a plain sum of shares as the notarization | 0.5 to 1.2 ms | it is no threshold signature, and [can be forged](forgeable-partial-certificates.md) at some sizes |

We did build Ed25519 batch weights of 63 bits in place of 127. A check of 600 signatures went from 6.18-6.23 to 5.60-5.65 ms in the libraries, and from 2.30-3.12 to 1.97-1.99 ms in the kernels (tenth percentiles of three runs).
That is under 1% of a round, which does not pay for half of the security margin, so the weights keep 127 bits.
