# Dividing a bank's stream

**Problem.** The largest creditor gets 40% of the load, so its one link capped the network near 200,000/s. Several clients of one bank each got every payload.

| divide by | verdict |
| --- | --- |
| height | rejected: it would divide the entries too, but a payload is pushed before its height is known |
| debtor | rejected: one debtor sends 27% |
| the id's last byte, in 64 buckets | chosen |

A partition is a set of buckets, so a client with several streams subscribes to their union, and a partition can be halved at its cursor. A cursor stays a position in the ledger, and any connector resumes it.

Two limits of the validators assumed one reader. A member had four subscriptions, and now has four times 64 buckets. Its live reads were tracked by one page end and by ranges of cursors, so a second partition's reads counted as repeats.
They are now tracked by partition, and by cursor. A flooding member can thereby read a page of entries 64 times as live, within its share of a budget that it could already exhaust.

## Counts by bucket

At first each reader downloaded and verified all of the bank's entries, because the certified count covered no subset. A bank with 40% of the entries gets nearly whole blocks, which at 600,000/s is 42 MB/s for each of 16 readers.
The largest debtor's readers of incoming transfers got all its outgoing ones too.

| where the counts are | verdict |
| --- | --- |
| running totals in each account's activity | rejected: 512 bytes more for each account that a block touches, in the tables, the history and snapshots |
| a Merkle tree over one block's counts | rejected: the path of an old block needs all of its entries |
| the digests of one block's counts, listed in its state | chosen: the account's own entries give the counts, in memory and on disk |

Only an account with at least 128 entries and 1/64 of the block is listed, so the list has at most 128 items. The sum of its counts replaces its entries in the check against the running count, which still proves that no block is omitted.
Counting takes the executor about 12 ns an entry.

A range proof for each scattered entry would have cost 480 bytes in a block of 37,000, so up to 64 entries now share one proof. More would save little, and a client that keeps one entry keeps all that share its proof.

c1597999 and 3a497b56 ran alternately on a quiet machine of 32 cores, with 13 validators at 120,000/s, payloads of 100 bytes, `--split-rate 4000` and all creditors reading. The first run was on cold memory.

| | before | after |
| --- | --- | --- |
| traffic for each validator, MB/s | 64; 67; 68 | 26; 26; 26 |
| clients' cores | 8.7; 8.8; 8.8 | 4.6; 4.8; 4.6 |
| validators' service threads, cores | 9.8; 6.0; 5.9 | 3.7; 3.9; 3.6 |
| executors, cores | 3.0; 1.3; 1.3 | 1.3; 1.4; 1.3 |
| delivery p99, ms | 6,128; 324; 338 | 289; 289; 291 |

`split_bank_failover.rs` kills one of the debtor's two connectors and one of the creditor's under load. The callers repeat their batches, and resume from cursors inside blocks, on the other. Each of 7,200 payments settles and is booked once.
