# Huge pages, and reusing the last freed block

This supersedes the choice in [the allocator](runtime.md#allocator), and answers the open lead of [the disk's entry](one-machine-disk.md#fresh-memory).

## Problem

120 validators under attack took 6 to 9 million page faults in a run of 7 s, and a quarter of their CPU time was in the kernel. In a profile of 31 validators, page faults had 3.3% and the allocator 6.5%.
Huge pages had been rejected because they doubled the memory, and a virtual machine pays for each new page.

That waste has one source. mimalloc gives each thread a page of 4 MiB for each size class from 84 to 512 KiB, and most hold one or two blocks. In pages of 4 KiB the rest is never touched.
Built with `MI_ENABLE_LARGE_PAGES=0`, it takes such blocks from the shared arena.

## Options

Virtual machines of 32 EPYC cores without AVX-512, `pelham-bench main-job --duration 7 --rate 24000`, with switches. Each list has every run in which the host took under 1% of the cores.
Six runs lost 35 to 56% and are omitted. The builds with switches also wrote to each zeroed block, which the chosen one does not.

| 4 MiB pages | huge pages | last freed block | p50 ms | rounds/s | validators' cores in the kernel | all processes' memory, GB |
| --- | --- | --- | --- | --- | --- | --- |
| yes | no | no | 1,512 | 2.9 | 6.5 | not read |
| yes | no | yes | 1,475 | 3.1 | 6.6 | 26 |
| no | no | no | 1,544; 1,489 | 3.1; 3.0 | 6.6; 6.6 | 24; 24 |
| yes | yes | no | 1,317; 1,446 | 3.4; 3.2 | 5.6; 5.6 | 48; 52 |
| no | yes | no | 1,347 | 3.3 | 5.5 | 31 |
| **no** | **yes** | **yes** | 1,192; 1,151 | 3.6; 4.1 | 5.4; 5.5 | 31; 31 |

With 3 to 6% of the cores stolen, huge pages alone had a p50 of 1,706, 1,595 and 1,607 ms against 2,030 and 2,023. Two runs of the last row had 9 and 11% stolen, and 1,808 and 2,021 ms.

The cache of freed blocks is the simulator's. mimalloc reuses a block only after the other free blocks of its page, so a short-lived one is usually a cache miss.
Its own gain is 2% without huge pages and 13% with them, each from one or two runs. A thread now keeps at most 2 MiB, and frees that when it ends.

## Result

Both changes against their parent, alternately, with `pelham-bench main-job --duration 7` at 30,000/s. Every transfer was answered.

| | before | after |
| --- | --- | --- |
| p50 ms | 1,910; 1,805; 2,396 | 1,808; 1,576; 1,564 |
| p99 ms | 3,281; 3,136; 4,223 | 3,314; 2,695; 2,548 |
| rounds/s | 2.6; 2.7; 2.4 | 2.9; 3.1; 3.4 |
| validators' cores in the kernel | 7.0; 7.1; 7.1 | 5.8; 5.7; 5.5 |
| page faults, millions; the first run also prefaulted | 8.3; 8.9 | 0.34; 0.31; 0.31 |
| all processes' memory, GB | 31; 33 | 36; 35; 35 |

The main job of 20 s gains nothing, because [the disk decides it](main-job-limits.md).

## On 120 machines

One run of 14 s each under `mixed` and `random`, with switches, on memory that the hosts had partly not backed yet. The shares are of the validators' samples in seconds 2 to 10, while their heaps grow.

| | neither | huge pages | both |
| --- | --- | --- | --- |
| the median frame thread, ms a round | 55.8 | 54.6 | 52.4 |
| all validators, cores | 85.3 | 85.0 | 84.3 |
| page faults, % | 2.7 | 6.1 | 5.5 |
| p50 ms | 804 | 815 | 792 |
| highest peak memory, MB | 392 | 489 | 552 |

So clearing fresh huge pages takes back nearly all of the gain in a validator's first seconds. That cost should end with the heap's growth, which was not measured.
The p99 was 3.7, 12.1 and 2.8 s. It tells nothing here, because runs without either change had up to 10 s on those machines.

## Costs

- A nearly idle validator takes 75 MB in place of 50, and a process starts 1 ms later.
- `cargo install --git` ignores `.cargo/config.toml`. Such a build keeps the 4 MiB pages, and a loaded validator then takes 0.6 to 1.2 GB of the 4 GiB that the manual asks for.
- On a machine without free huge pages, the kernel may compact memory during a fault. That was not measured. `MIMALLOC_ALLOW_THP=0` turns them off.
