# Page faults

This supersedes the purge delay in [the allocator](runtime.md#allocator) and in [the validator's CPU time](validator-cpu.md).

## Problem

With 120 validators on one virtual machine, page faults took 3 to 20 ms of a validator's round. The count of faults hardly varied, but their price did: a page that the host has not backed yet costs several times as much.
The first run on a fresh machine of 32 cores spent 177 of 330 ms a round in the kernel, mostly in `clear_page_erms`. The next two runs of that commit spent 18 and 19.

## Where the pages go

A profile attributes a fault to whoever touches a page first, which is often a short-lived buffer that got fresh memory because a cache had kept the old. So the sum that matters is the growth of the process and of its page cache.

| source | before | now |
| --- | --- | --- |
| mimalloc returns free memory after 1 s | the same buffers fault again | after 60 s |
| the history in the page cache | 118 bytes a transfer, for ever | the last 8 to 12 MiB of each file |
| executed batches, for lagging peers | 64 heights, up to 64 MiB | 16 heights, and older ones up to 8 MiB |
| a log's group | a new buffer, and a copy to an aligned one | two buffers that alternate, written in place |
| received chunks | copied into their cache | shared with it |

`posix_fadvise(DONTNEED)` starts the write-back of dirty pages and drops clean ones, so two calls 2 MiB apart recycle the history's pages. A reader of older history now reads the disk once.

## Measurements

These changes were timed only together with [those for batches](cheap-batches.md#measurements). In the profiles of a shared machine, the executor's writes of the history fell from 0.70 to 0.25 ms a round, in different scenarios, and syncs from 1.36 to 0.83.

**The peak memory of a 10 s run did not fall**: 233 MiB against 234 under attack, at three rounds a second. Caches that count heights do not fill in so few rounds, and retained free memory offsets the rest.
Page faults still took 5 to 9 ms a round on the shared machine, whose free pages return to the host.

What remains, in MiB for each validator, from `perf record -e page-faults` over 23 rounds of 6,700 transfers under attack:

| first touch by | MiB |
| --- | --- |
| executed blocks: entries and their trees | 33 |
| decoded batches and chunks | 23 |
| the gateway's encoded bundles | 21 |
| look-ups and staging of IDs | 18 |
| the author's messages with all chunks | 16 |
| the log's buffers | 11 |
| memtables | 10 |
| everything | 201 |

Most of it is retained for a count of rounds, so it shrinks as rounds get faster.

## Not done

| option | why |
| --- | --- |
| a smaller cache of chunks (32 MiB) or of blocks (16 MiB, at least 24 blocks) | each fills once. They keep creditors' reads and hedged bundles off the disk |
| touching the heap at the start | it moves the cost, and gives idle validators the memory of loaded ones |
| huge pages | [they tripled the kernel's time](runtime.md#allocator) |
| pools of decoded instructions and entries | without purging, the allocator is that pool |
