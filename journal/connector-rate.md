# The connector's rate

The target is 10,000 pacs.008 a second into one connector and 12,000 out of another, with a p99 under 2 s, also under attack.

## Changes

Release 0.2.0 took two commits for a message; [one identity](payment-identity.md) takes one. In HTTP/1.1 each pending payment holds a connection, so 10,000 a second at 2 s exhaust
the limit of 20,000, and the connector now also speaks HTTP/2. Neither change was measured alone.

## Results

[The manual](../docs/connector.md#performance) has the commands. Without faults one connector takes 30,000 a second, of which another delivers 12,000.

Under attack the target is **missed** on one machine. With 13 validators and 37,500 messages a second, which are 75,000 entries, the three runs had a median of 2.3, 2.1 and 1.1 s and a p99 of
6.0, 6.7 and 6.8 s, with no violation. The connectors and the generator averaged 10 to 11 of their 14 threads, drain included. The runs do not show whether they or the ledger fell behind, and no lower rate was tried.

## Profile

Both connectors and the generator, at a load average above 150: allocation takes about 15%, the two XML tokenizers and the tree 9%, BLAKE3 5% and copying 4%. No other symbol exceeds 2.1%.
Nothing was changed for it: dropping the first tokenizer, which enforces the limits, would save about 3%.

## Earlier releases

With 6 validators at a load average of 45 to 70, 0.2.0 took 12,000 messages a second in two connectors, with a p99 of 810, 206 and 190 ms, and streamed them with one of 1,050, 256 and 204 ms.
Long polling had a p99 of 2.2 to 5.8 s. For JSON at 10,000 transfers a second, the connector added up to 10 ms to the library's median.
