# Reading every payload after its holders are lost

## Problem

A payload must survive 33 validators that delete it and 10 more that are silenced. Only the simulator and mock peers had tested that.

## Choice

An ordinary run proves little: all 120 validators hold a chunk, authors still have the payloads in memory, and a wiped validator that restarts repairs its chunks.
So `--deleted-holders` first restarts every validator, keeps the deleters down, and takes explicit indexes. With `silent` and `static`, only validators 10 to 86 store chunks during
the load, and losing 43 of those leaves the 34 that the code needs. Validators 0 to 9 may repair a few chunks between the load and the reads, at 1% of a core.

    pelham-bench run --validators 120 --rate 5000 --duration 10 --byzantine 33 --strategy silent --attacker static \
        --deleted-holders 54-86 --silenced-holders 44-53
    pelham-bench run --validators 120 --rate 5000 --duration 10 --byzantine 33 --strategy withhold --attacker alternate \
        --deleted-holders 87-119 --silenced-holders 77-86

Each read all 50,000 payloads with no violation, in one run on a shared machine. A test with 6 validators passes with 2 holders left and fails with 1.

## Wrong guess

The first version read through all remaining validators in turn, 16 pages at a time. Both runs then had a read time out, after 42,932 and 47,845 payloads. Holders slow down
with the square of the number of busy peers, which is the defense against floods of requests. The check now reads through one validator. The limit remains:
when dozens of validators reconstruct old payloads at once, a read of 128 payloads can take over 10 s and must be retried.

In 0.4.0 the check [reads through all of them again](tests-that-avoided-failures.md).
