# Execution and history files

## Problem

Every validator executes every transfer, and 120 validators on 32 cores have 266 ms of CPU a second
each. The target was 0.5 us per transfer, or 15 ms/s at 30,000 transfers/s. Each validator must also
prove any past entry and serve any past batch, with memory and restart time that do not depend on
the length of the history.

## What to store

These options were compared by arithmetic, not built:

| option | bytes per transfer | verdict |
| --- | --- | --- |
| entries and Merkle trees | 132 | writes the instructions a second time |
| entries | 68 | the same |
| one outcome byte, and the batches' log locations | 1, plus 56 per batch | chosen |

The choice makes a read of an old block rebuild it: about 0.5 ms of CPU for 2,000 entries. The
rebuild recomputes `outcomes_root`, so it also detects damage that a checksum would miss.

For past balances, a snapshot per block would be 3.8 KB at 120 members and 4 currencies, but 512 KB
at the genesis limits, and a busy block touches most accounts, so deltas save little. A snapshot is
written after 16,384 entries, or at a multiple of 64 heights if anything changed.

## Measurements

`cargo bench -p pelham-store --bench execution`, with one change at a time for each column of
results. The builds ran alternately, three times each. The machine was shared, with a load average
of 150 to 260 on 32 cores. CPU ns per transfer:

| build | execution, ordered IDs | execution, random IDs | serving old batches |
| --- | --- | --- | --- |
| as committed | 326, 218, 275 | 588, 582, 545 | 155, 129, 149 |
| no prefetch of a bundle's IDs | 440, 409, 416 | 977, 909, 926 | |
| one hash call per leaf, no SIMD | 491, 535, 500 | 683, 796, 891 | |
| one disk read per batch | | | 1,733, 1,509, 1,566 |
| hand-written Borsh code for `Instruction` | 262, 300, 306 | 499, 585, 607 | 105, 134, 131 |

- Reading a block's nearby log records with one direct read is the largest gain: serving a minute
  of batches takes 0.26 s of CPU in place of 2.9 s.
- The hand-written encoding was a wrong guess. The profile showed Borsh near the top, but execution
  did not change beyond the noise, and serving gained little. It was dropped, because it would
  define the format a second time.
- With the 80-110 ns of background jobs, ordered IDs meet the target at about 0.35 us. Random IDs
  miss it at about 0.67 us. The difference is in the index: a filter probe per run, and a disk read
  per false positive.

## Roofline

A 68-byte leaf is two BLAKE3 compressions and its tree node one more. Each transfer also needs one
cache miss in the index's memtable and about 200 bytes of fresh memory for the entry and the tree,
which the gateway then reads. Rebuilding a block does the hashing and the copies but not the index,
and costs about 100 ns more than serving its batches, so hashing is at least a third of execution.
What remains to gain is under 5 ms/s.

## Checkpoints

At first every validator checkpointed at the same heights. On a shared disk, 120 index flushes at
once delay every validator's log sync (see `id-index.md`). Staggering only the first checkpoint does
not last, because the entry counters all start together when load begins. Each validator now
checkpoints whenever `own_index / n + height / 256 + entries / 400,000` passes an integer.

## Audit

An audit with its own set of IDs needs memory or disk in proportion to the history. It uses the
validator's index as an untrusted hint: an ID is new exactly at the sequence number that the index
maps it to. A wrong hint changes the entries, and then the headers no longer match the certificates.
