# Merkle hashing across SIMD lanes

## Problem

Every validator hashes one leaf and one node per transfer, and each bundle's 120 chunks are hashed by its client and its
gateway. BLAKE3 uses SIMD only within long inputs, so short ones run a single compression at a time.

## Options

Medians of three runs in microseconds, on a shared machine.

| work | one input at a time | 16 inputs at a time |
| --- | --- | --- |
| 2,000 leaves of 75 bytes | 515 / 550 / 583 | 41 / 50 / 52 |
| the nodes above them | not measured | 25 / 32 / 34 |
| encoding 50 KB as 120 chunks, with the tree | 376 / 382 / 383 | 60 / 60 / 103 |

`blake3::platform::Platform::hash_many` hashes 16 inputs at once, but only whole blocks. So the format pads each leaf to
a multiple of 64 bytes, and separates leaves, nodes and roots by key instead of by prefix, which keeps a node to one block.
The results are ordinary keyed BLAKE3, as a test checks. The function is outside the crate's stable API, so the manifest
pins the minor version.

## Wrong guess

We first batched only leaves under 256 bytes, assuming that Reed-Solomon coding dominated an encoding. Hashing the
1.5 KB chunks was five sixths of it.

## A trap

The same encoding took 280 us in one build of the benchmark and 60 us in another. Raising glibc's
`MALLOC_TRIM_THRESHOLD_` and `MALLOC_MMAP_THRESHOLD_` gave 60 us in the slow build: the allocator had returned the buffers to the kernel
after each call. The last row above is from the build that did not trim.
