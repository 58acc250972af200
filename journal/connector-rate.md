# The connector's rate

The target is 10,000 pacs.008 a second into one connector and 12,000 out of another, with a p99 under 2 s, also under attack.

## Changes

Release 0.2.0 took two commits for a message; [one identity](payment-identity.md) takes one. In HTTP/1.1 each pending payment holds a connection, so 10,000 a second at 2 s exhaust
the limit of 20,000, and the connector now also speaks HTTP/2. Neither change was measured alone.

## Results

[The manual](../docs/internals/measurements.md#the-connector) has the commands. Without faults one connector takes 30,000 a second, of which another delivers 12,000.

With 13 validators, 3 of them `mixed`, a `random` attacker and 37,500 messages a second, three runs had a p99 of 6.0 to 6.8 s. One change at a time, with one run of 5 s each on an idle 32-core machine:

| case | p50 | p99 | p99.9 | cores of the clients |
| --- | --- | --- | --- | --- |
| as above, two runs | 568 and 254 ms | 6.4 and 6.2 s | 12.0 and 6.4 s | 11.9 |
| no creditor reads | 208 ms | 2.4 s | 6.4 s | 10.9 |
| no Byzantine validator | 160 ms | 290 ms | 352 ms | 12.9 |
| no attacker either | 121 ms | 185 ms | 218 ms | 13.1 |
| the library in place of the connector | 106 ms | 259 ms | 6.2 s | 3.2 |
| the library at 75,000/s | 134 ms | 925 ms | 6.4 s | 4.5 |

So neither the connector's limits nor the guards cause the tail. It is the 6 s after which a bundle is copied whatever the copy debt. In a bundle log with the library, all 27 late bundles were those of
member 12, which floods under `mixed`. Honest gateways refused it, Byzantine ones dropped its bundles, and its copies used up the debt. The bundles were the last of the load, so none was left to repay.
At 13 validators such a member has enough of the load to set the p99, so read `honest_members`. Its figures for delivery still include what such members pay to honest creditors.

| change | result |
| --- | --- |
| a late bundle repays its copies if the last was timely | congestion multiplied a light load by 1.5 to 1.9, against a limit of 1.5; rejected |
| a bundle keeps the debt limit of its creation, which used to fall to the minimum when the load stopped | kept |
| a load that needs every gateway leaves out the failing ones | kept; in that log, two Byzantine gateways were the first of 235 hedged bundles, and no other of more than 67 |

Each kept change has a test, but no gain was measured: together they left the p99 of all members at 5.2 to 7.2 s, and the honest members' was not recorded before them.
It is now 0.83 and 1.17 s with no late payment, and 0.89 s with 20 client threads. One run **missed** with 4.2 s. Its virtual CPUs waited 21 s for the host, against 2 to 10 s in the others, and its time went
into admission, batching and receipts, while the stages from availability to certification stayed as they were. The clients' threads are nearly saturated without any fault.

## Profile

Both connectors and the generator, at a load average above 150: allocation takes about 15%, the two XML tokenizers and the tree 9%, BLAKE3 5% and copying 4%. No other symbol exceeds 2.1%.
Nothing was changed for it: dropping the first tokenizer, which enforces the limits, would save about 3%.

## Earlier releases

With 6 validators at a load average of 45 to 70, 0.2.0 took 12,000 messages a second in two connectors, with a p99 of 810, 206 and 190 ms, and streamed them with one of 1,050, 256 and 204 ms.
Long polling had a p99 of 2.2 to 5.8 s. For JSON at 10,000 transfers a second, the connector added up to 10 ms to the library's median.
