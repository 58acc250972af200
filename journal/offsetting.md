# The queue and offsetting

## Problem

With each bank holding its net debit plus 1% of its outflow, immediate payments settled 57% to 79% of the value of three synthetic days of 1,200 lognormal payments among 12 banks, and 91% of one of 30,000.

## Decision

One mechanism: take the head of every queue, and drop the last payment of each overdrawn debtor until none is. The result is the unique largest set of prefixes, so a naive model can check it exactly.
It settles 100% of all four days, when deadlines are at the end of the day. Shorter deadlines were not measured.

| option | verdict |
| --- | --- |
| release on each credit, and offsetting once a second | two mechanisms, and the first needs its own budget and fairness. Offsetting finds every payment that it would |
| a fixed interval | a cycle could wait for two idle rounds. Instead a run pays 1 ms of pause for each 128 steps, so short queues run in every block |
| the first 64 of each queue | a deadlock behind the 64th payment never clears. Queues share 65,536 steps equally, and a short one gives its rest to the others |
| letting a payment pass an unfunded one | more settles early, but the result depends on the order of the search, and banks lose their order |

A run over full queues takes about 7 ms, every 512 ms. The first version copied whole payments and searched for each creditor's queue twice; without that, the slowest block on a busy machine fell from 31 to 36 ms to 17 to 26 ms.

## A wrong guess

The first design cut a queue where its creditor's gross inflow would overflow. A bank without funds could then queue 2^63 - 1 to a victim, and block every queued payment to it.
Overflow is now checked on the net result, which only real money can reach.
