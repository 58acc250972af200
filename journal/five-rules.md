# One limit, one queue and standby gateways

## Problem

In 0.2.0 five mechanisms reacted to one backlog: inferred debtor limits, a surcharge for rejections, diversion from busy gateways, overload reports, and the client's congestion window.
Attackers used their seams. Copies that honest gateways queued and then withdrew counted as load, so all of them diverted the large banks. The client had witnesses, probes and a copy budget.
`admission.md`, `debtor-admission.md`, `load-control.md`, `overload.md`, `gateway-routing.md`, `availability-reports.md` and `bundle-timing.md` describe that design. Its last commit is 3d2f359.

Unless stated, a figure is one seed of the simulator, with transfers that have no payload, in ms:

    PELHAM_TRAFFIC="VALIDATORS RATE SECONDS SEED CASE" cargo test --release -p pelham-simulator --test simulation -- --ignored --nocapture print_traffic_table

## Old against new, rule by rule

24 validators, 30,000/s, 9 s, seed 0. New is 88e3cd1. Cells are p50 / p99 / the worst bank's p99.

| rule | case | old | new |
| --- | --- | --- | --- |
| | 6, no faults | **189** / 251 / 282 | 219 / 256 / 268 |
| author limit | 11, flooding authors | **273** / 554 / 799 | 303 / 540 / 570 |
| queue | 20, a settling flood beyond capacity, after 3 s of history | 700 / 2,296 / 3,364 | 361 / 1,055 / 1,075 |
| credit | 7, junk | 260 / 424 / 645 | 262 / 413 / 429 |
| no diversion | 18, withdrawn copies | 275 / 745 / 820 | 265 / 417 / 430 |
| | the same with 30 validators, 5 s | 291 / 973 / 1,150 | 269 / 459 / 470 |
| | the same with 48, 5 s and 6 s | 332 / 1,776 / 1,925 | 278 / 478 / 544 |
| standbys | 15, `mixed` and random cut-offs | 670 / 1,305 / 1,544 | 631 / 1,066 / 1,184 |
| standbys | 17, `mixed` and rotating pauses | 516 / 1,110 / 1,545 | 503 / 800 / 855 |

The new design is kept for every rule, but it has costs. The median without faults is 30 ms worse here, although on 120 machines it was the same (299 against 303). The cause was not isolated; the old client timed its bundles to the gateway's seal.
It signs 1.4 to 1.8 times as many bundles, and seals 113% of the load in case 15, against 106%.

For case 18 the old commit got the new flood: a bundle every 5 ms, copied after 60 ms. With its own flood, a third as heavy, it shows no harm up to 48 validators, and the first test of this fault, at 13 validators, passed on it with either.
`withdrawn_copies_do_not_divert_large_banks` is the 30-validator row.

## Each mechanism alone

Each row removes one mechanism from 88e3cd1. The validators' rows have 13 validators, 20,000/s and 10 s.

| without | case | with it | without it |
| --- | --- | --- | --- |
| the author limit (W is `max_batch_weight`) | 20; 11 | p99 1,012; 458 | 1,466; 512 |
| shares (first come, first served) | 20 | worst bank 1,035, 17 refusals | 1,621, 2,032 refusals |
| credit | 7 | 29,000 weight/s of junk sealed | 581,000 |
| the client's backpressure | 12, three times the capacity, callers wait | 273,000 answered | 262,000 |

The router's rows are the failures of `testing/simulator/tests/routing`, a model of 120 gateways.

| without | result |
| --- | --- |
| copies on request | transfers stay unanswered behind a gateway that drops them |
| waiting for a second request | short cut-offs copy 10.7% of the largest bank's bundles |
| the second copy for unproven gateways | p99 2,380 against withholding gateways |
| each standby's credit | p99 2,020 against lying ones |
| the limit on all copies | congestion multiplies the load by 5.5 |
| further standbys at a timeout | transfers stay unanswered against lying gateways |
| the failure rate | p99 2,620 against dropping gateways, and 3,340 against defecting ones |
| the lower rank of an overtaken primary | p99 7,900 against lying gateways |
| the limit on resubmissions | 180,939 refusals in 37 s, where the test allows 450 beyond the bundles |
| a discount for failures during a cut-off | no test failed, so it was deleted |

## The congestion window

Once gateways refuse what their next batch cannot hold, the delay-based window was a second controller for the same queue. It was deleted in 88e3cd1: the tenfold burst still passes whole, and tenfold overload is still shed with
normal latency 2 s later. The rule that replaces it stops the client while much weight is late or refused. It does not bound the delay of callers that wait: when it ends, up to `max_pending_bytes` enter at once.
In case 12 that backlog outlives the 6 s after which copies are free, so the client sends about one copy for each bundle, and the network keeps 76% of its capacity.

## Shortening the client's stages

`pelham-attack measure --cpu-percent 100 --rate 12000 --duration 9`: random cut-offs at 24 validators with 4 seeds, and the rotations at 30 with `--silenced 7` and 2 seeds. Cells are the mean / p99 from the scheduled time to the seal.
The total p99 varies by about 50 ms between variants that should be equal.

| variant | random | rotating pauses | moving rotation |
| --- | --- | --- | --- |
| before | 130 / 416 | 119 / 394 | 166 / 641 |
| rank a gateway lower while its acknowledgement is overdue | 126 / 402 | | |
| and submit to another one | 120 / 386 | 114 / 240 | 141 / 520 |
| the same, with acknowledgements of `Await` too | 121 / 410 | | |
| two copies through unproven gateways, alone | 131 / 416, with 117% sealed instead of 109% | | |
| prefer proven gateways, alone | 130 / 412 | | |

The third row is kept, with a timeout that follows the usual delay. Unlimited, it copied 10.8% of a small bank's bundles under short cut-offs, so it is limited to one in 16; the table predates that limit.
Most of what remains is the wait for the gateway's next seal, which only shorter rounds reduce. Receipts from all five standbys instead of two cut that stage from 13 / 38 to 9 / 30, and removed a protocol field.
A third copy in the second hedge gained nothing (0.78% late against 0.75% with defecting gateways), and failed the test with lying ones.

On 120 machines of 2 cores the largest bank's client was starved, and still copied 83 of 454 bundles in a healthy run: standbys got its digests before the primary got the bundles. Ignoring requests until the acknowledgement's timeout
did not suffice: under random cut-offs the clients sent 36,098 bundles and 6,851 hedges, where 0.2.0 sent 20,956 and 571, and that bank's p99 was 9.6 s. So the interval between bundles now follows the actual round.
In case 15 that halves the bundles (about 2,030 at 20,000/s, from 4,245 at 30,000/s), and the mean time to the seal stays at about 140. Later hedges were then tried, with seeds 0 and 1:

| requests | ignored until this share of the median latency | hedges | p99 | routing tests |
| --- | --- | --- | --- | --- |
| 2 | 0 | 334, 315 | 1,000, 943 | pass |
| 2 | 50%, chosen | 337, 302 | 1,026, 1,067 | pass |
| 2 | 65% | 250, 211 | 1,011, 1,026 | two limits of 2 s fail |
| 2 | 80% | 215, 170 | 1,069, 1,036 | two fail |
| 3 | 0 | 282, 254 | 1,025, 1,048 | one fails |

The chosen delay gains nothing here. It is meant for starved machines, where the median latency is seconds, and is not measured there yet.

## Does the limit oscillate?

W at 13 validators, every 400 ms, under a settling flood. Within capacity (case 8) it rises from its minimum of about 1,900 to `max_batch_weight` in 1.6 s, and stays there. Beyond capacity (case 20) it stays at its minimum, about 1,600,
except for a rise to 2,800 that lasts under a second, every 3 s. So it does oscillate, within a factor of 1.8.

By calculation, W doubles in about 11 rounds while every gateway is full. 1,000,000 transfers/s of 2 KB need about 1,200 a round at 120 validators, which is two or three doublings, and under a third of the default `max_batch_weight`.
A member's credit allows 260,000 such transfers in flight, so 27% of that load fits while latency is under 0.9 s; it must raise `max_pending_bytes`. W falls while finalization takes over 600 ms, which may cap the rate under attack.

## Real processes

072263a on one 32-core machine, one run of each case: `pelham-bench run --validators 40 --rate 30000 --watchers 40 --duration 10 --link-delay-ms 15 --random-ids`, with `--byzantine 11 --attacker random` except in the first row.
Times are those of `honest_members`. The floods of settling transfers use `--strategy split`.

| case | p99 | max | payload p99 | worst 5 s | cores |
| --- | --- | --- | --- | --- | --- |
| validators 0 to 2 killed at second 5 | 389 | 524 | 395 | 28,346 | 22 |
| `mixed` | 860 | 1,172 | 930 | 27,242 | 23 |
| `withdrawn-copies` | 795 | 1,024 | 881 | 25,671 | 21 |
| `fair-rate-flood` | 979 | 1,237 | 999 | 26,557 | 23 |
| `--flood settling --rate-limits` | 1,401 | 1,917 | **11,338** | 21,469 | 26 |
| `--flood settling --flood-from 4` | **5,997** | 6,455 | 6,029 | **11,328** | 27 |
| `--flood settling` | **5,472** | 9,306 | 6,062 | **17,940** | 29 |

The settling floods fail here even with history. The likely cause is that the minimum of the author limit, 360,000 a second, exceeds what 40 validators execute on one machine, so W cannot fall far enough. Neither that nor the late payloads under rate limits was traced.

Four more cases failed while the machine's CPUs waited 390 to 610 s for their host, so they show nothing either way: junk (p99 12.3 s), retries (6.2 s), a tenfold burst (7.4 s), and an overload of 64 KB payloads (10.9 s, without recovery in 5 s).

With `--validators 24 --single-debtor --rate 100000 --duration 5`, the client and the load generator took 2.52 cores for 94,838 transfers/s: 27 µs each, or 8 cores at 300,000/s. That rate was not run.
The profile is flat: the kernel has 29%, BLAKE3 8%, copying 6%, and the erasure code and AES about 5% each.
