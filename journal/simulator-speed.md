# The cost of a seed

## Problem

A sweep of 100,000 seeds had to fit into 30 core-hours, and the aim was 0.8 s a seed. Nothing that is simulated or checked could change.

The profile is flat, and the cost has a long tail. Of 315 seeds, the 15 of `stall` took a third of the time, and the other seeds over 5 s another third.
In two such seeds of another range, the ID index and the bundles' signatures cost the most. The slowest seed, a stall at n = 13, took 140 s.

## Changes

The shares are samples of 105 seeds before the change, on a shared machine that was short of memory. The changes were not timed one by one.

| cost | share | change |
| --- | --- | --- |
| allocation | about 10% | the simulator's allocator reuses the small block that was freed last. That halved the share |
| mapping and unmapping ID filters of a few bytes | 6% | a filter under 16 KiB is on the heap |
| each poll scanned 256 blocks for an unsent header share | 5%, and 12% of a stall | `SigningState` indexes them |
| every validator verified each proposal's and bundle's signature | 5% | the simulator caches valid signatures, behind `Cryptography::verify_signatures` |
| deriving one-time keys | 2% | they depend on no seed, and are cached |
| ID ranges of up to 128 retained memtables | 2%, and 10% of one slow seed | the look-up reads the slots, which it has prefetched anyway |

Seeds 60060 to 60374 ran on both builds at the same time, with three threads each: 1,013 core-seconds before and 774 after, or 3.2 and 2.5 s a seed on that loaded machine.
All 315 trace digests were equal. On d297651, 1,626 fresh seeds from 1799500000000 passed in 3,145 core-seconds, or 1.9 s each. **The aim is missed.**

## Not done

| option | why not |
| --- | --- |
| profile-guided optimization | 10% on 60 seeds, with equal traces, for two more builds |
| a model of Ed25519 signing, which takes 9% | it changes what is simulated |
| fewer or shorter stalls and floods | they are two thirds of the cost, but would be a weaker test |
