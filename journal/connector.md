# A connector without state

All numbers are from release builds with 6 local validators, on a shared 32-core machine.

## Retries across a crash

A caller whose connection breaks does not know whether it has paid. Options:

1. The connector generates ids and keeps an fsynced outbox. That needs a disk, a recovery path and a second deduplication key, and
   two connectors of one bank would not share it.
2. The caller supplies the id, and the connector adds nothing to the transfer. The ledger's ID index is then the only record.

I chose 2 and did not build 1. So `id` is required, and no payload gets a timestamp or a wrapper. The expiry time differs between
attempts, but it belongs to the bundle, not to the instruction that a retry is compared with. The stream follows the same rule: its
cursor is a ledger position that the caller stores.

An unknown outcome is 504 and a certified rejection is 422, not 202 and 200. A caller that checks only for 2xx then cannot book an
unpaid transfer.

## Measuring the added latency

My first benchmark ran the library and each HTTP mode one after another, at 10,000 transfers/s. Other work on the machine (load
average 77 to 160) decided the result. p99 in ms:

| round | library | single | batch | pacs.008 |
| --- | --- | --- | --- | --- |
| 1 | 119 | 422 | 236 | 896 |
| 2 | 3,539 | did not finish in 12 s | 116 | 108 |
| 3 | 92 | 113 | 427 | 91 |

The benchmark now runs the library's load at the same time as the connector's, so a stall of the ledger affects both. The machine
was also quieter (load average 37 to 50), so the two tables do not isolate the method. Added p99 in three rounds: single 1.4, 1.7,
1.4 ms; batch 4.0, 1.5, 3.0 ms; pacs.008 3.1, 10.4, 2.8 ms.

The connector spends 41-46 µs of CPU on a transfer in a batch, which covers JSON, Base64, hashing, erasure coding and TLS to the
validator. A request of its own raises that to 94-121 µs. So 10,000 single requests a second take about one core, and I stopped there.

## Memory: a wrong guess

The first runs peaked at 580-590 MB. I guessed that the 32 worker threads were the cause. With 4 threads, one run peaked at 226 MB,
but another fell 8 s behind on the overloaded machine and peaked at 808 MB, so I kept one thread per core. The allocator's transparent
huge pages were then turned off for the whole program. Runs that keep up now peak at 116-174 MB.

## Refusing expensive input

Time to the refusal, by curl: 2,000,000 nested elements 15 ms; 8,000,000 nested JSON arrays 11 ms; nested entities 0.8 ms; a 50 MB
body 0.8 ms. The slowest document that I could construct within the limits, 590,000 elements that each declare a namespace under 62
others, takes 0.44 s of one thread.
