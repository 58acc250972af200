# The connector's queue stays

**Problem.** [The queue](bug-connector-backlog.md) (7f69c4ed) caused four bugs, and did not lower the 429s on 120 machines. After their fixes (65e95e10), an overloaded connector seemed to settle 8 to 19% less.

## Method

Alternating runs on the busy machine differed by up to a quarter, even for each CPU second. So two connectors ran **on one core at the same time**, each with its own open-loop generator. Two copies of one build then differed by 0.3%.
The builds were 741b92e2, and the same with those commits reverted, both without LTO. Four validators had two other cores. Callers had 4 HTTP/2 connections, or 5,000 for HTTP/1.1 (250 for batches).
Loads are approximate, because the capacity varied from run to run.

## Results

Three runs for each row. The third column compares the payments that settled for each CPU second.

| requests | load | with the queue | p99 of the admitted, s: with; without | refusals: with; without |
| --- | --- | --- | --- | --- |
| pacs.008, HTTP/2 | 0.9 | +0 to +1% | 0.2-0.3; 0.2-0.3 | none; 0 to 1.3% of the load |
| | 2 | **-12 to -18%** | 1.0-1.5; 0.4-0.5 | under 5% late in both |
| | 10 | +19 to +20% | 2.6-4.3; 4.5-5.1 | over 95% late in both |
| JSON, HTTP/2 | 2 | **-9 to -10%** | 1.0-1.3; 0.8-1.0 | 7 to 17% late; 11 to 39% |
| | 10 | +31 to +39% | **2.2-2.4**; 1.6-1.7 | all late in both |
| pacs.008, HTTP/1.1 | 2 | **-5 to -8%** | 1.4-1.6; 1.3-1.5 | 7% of the load; none |
| | 10 | **-6 to -9%** | 1.4-1.8; 1.3-1.6 | all late; none |
| 100 in a batch, HTTP/1.1 | 2 | **-5 to -11%** | 0.8-1.3; 1.2-2.1 | under 1% late; 21 to 93% |
| | 10 | -2 to -7% | 2.7-3.3; 1.8-2.3* | 48 to 67% late; 84 to 98% |

\* Its parser threads took 60% of the shared core.

With a core for each connector, at about 0.6 of the capacity, in three alternating runs:

| three stalls | refused with the queue | without |
| --- | --- | --- |
| all validators, 750 ms | 7 to 9% | 7 to 9% |
| the connector, 250 ms | 0 to 2% | 5 to 11%, half of them late |

A stall of the network fills the client's window, which no queue for CPU time can change. That may be why the 429s on 120 machines did not fall.
Without the queue, a closed loop of JSON payments also had a p99 of 14 s in three of three runs, once an open load followed it. With the queue it had 1.0 to 1.2 s.

**65e95e10 costs 0.6 to 1.5%**, in two runs at a twofold load. The 8 to 19% were noise.

## Decision

The queue stays unchanged. It removes refusals below the capacity, which plain use causes, and its losses need an overload.
Neither build reaches all of 90%, 2 s and 100 ms. A refusal took 20 to 37 us against about 120 for a payment, and refusing a twofold load would allow 12. Its profile is flat: HTTP/2 has a sixth, and so has the log line.

## What failed

The loss at a twofold load has no single function. Cache misses are the likely cause, because each payment's task runs two more times.

| change, at a twofold load of pacs.008 | gain | why not |
| --- | --- | --- |
| a queue of 30 ms | 2% | it refuses the backlog of a stall again |
| 128 scheduled requests in place of 32 | 1.5% | 61% of the refusals were late |
| a refusal in its connection's task, as before the queue | 2 to 8% | it recovers under half of the loss, and a long pacs.002 would be parsed in that task too |
