# Figures of components that have since been rewritten

These stood in the manual. They predate [the unified repair](one-scrubber-one-fetcher.md) or the client's [downlink probes](downlink-probes.md), and were not measured again.

## Reading the archive

One run with six validators and cold caches read 400,000 archived CSV transfers from a loopback S3 server that delays each request by 60 ms.
`pelham watch` read 63,000/s, `pelham statement` 51,000/s, and with `--no-references` 154,000/s.

## A lost disk

In three runs on a busy 32-core AMD EPYC, a validator with about 0.7 GB in its archive was wiped under load, and was ready after 11.3 to 12.3 s.
The backfill took 3 s, the import 3.3 to 4.5 s, and repair the rest. That is far from the disk's speed.

    printf '%s\n' at_ms,action,validators 24000,wipe,1 > faults.csv
    pelham-bench run --validators 4 --rate 2000 --duration 42 --payload-bytes 32768 --max-hot-bytes 268435456 --faults faults.csv

## Slow links

These are a validator's downloads, with its downlink limited by `tc`. A backfill asks f + k + 1 peers for the same data before it has measured the link, and a repair fetches about twice the payloads on any link.

| download | validators | link | data | received | time |
| --- | --- | --- | --- | --- | --- |
| catch-up | 6 | 10 Mbit/s | 26 MB | 27 MB | 22 s |
| catch-up | 6 | 2 Mbit/s | 10 MB | 11 MB | 44 s |
| snapshot and backfill | 6 | 10 Mbit/s | 26 MB of history | 39 MB | 34 s |
| snapshot and backfill | 24 | 10 Mbit/s | 12 MB of history | 48 MB | 40 s |
| chunk repair | 6 | 10 Mbit/s | 30 MB | 98 to 128 MB | 80 to 104 s |
| chunk repair | 6 | 2 Mbit/s | 12 MB | 46 MB | 183 s |
| chunk repair | 24 | 10 Mbit/s | 30 MB | 96 MB | 78 s |

These are the times of `pelham watch --from 1 --count COUNT` in a network namespace behind `tc qdisc add dev DEVICE root tbf rate RATE burst 32kb latency 100ms`.
A test build of 0.4.0 ran six validators on one busy machine with 32 AMD EPYC cores.

| link | payloads | their bytes at the link's rate | each run |
| --- | --- | --- | --- |
| 100 Mbit/s | 50,000 of 2,000 bytes | 8 s | 9.5, 9.5 and 9.5 s |
| 10 Mbit/s | 10,000 of 2,000 bytes | 16 s | 21.5, 19.4 and 20.0 s |
| 128 kbit/s | 8 of 64 KiB | 33 s | 82 s |
