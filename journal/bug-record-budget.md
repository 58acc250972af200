# A large history record made a block's payloads unreadable

**Found by** model testers, with three triggers: a cut-over with about 110,000 nonzero balances, the acceptances after a 7 s halt, and six banks' links.

**How it showed.** Once the chunk caches had turned over, each payload of that block got 503, and its creditor's stream stopped there for good. A validator that had missed the block never executed it.
A replaced disk logged `payloads are lost`. All validators reported ready, and all had the chunks on disk.

**Cause.** Two mistakes met.

1. A peer's request may read 8 MiB, and "the first item is always allowed". But the budget took each *read* for an item, and the first read is the height's record, which holds the derived entries. Nothing bounds those. So the record used up the budget, and the batch behind it was refused.
2. A refusal was sent as `None`, which also means "I do not hold this chunk". Repair counts such denials as proof of loss.

**Fix.** `crates/execution/src/budget.rs` has the rule. A budget decides only between items, and an item is a batch with everything that finding and reading it takes. At a limit, a response ends; it never holds a `None` for that reason.
So the collector no longer guesses which `None` is a denial. Nothing on disk changes, and a ledger that has such a block heals by the upgrade alone.

The testers proposed to store the batch references apart from the derived entries. That needs a new format, and would not help the records that exist. Instead a validator caches the batch list of each record of 1 MiB or more, so it reads a 60 MB record once, and not for each request.

**The other limits,** against the largest value that the rules can produce:

| limit | largest value | verdict |
| --- | --- | --- |
| a peer's response, 4 MiB | 2 MiB of batches and one more, which its comment put at 600 KB. A batch of operations has 2.0 MB, and 3.9 MB under the highest `max_batch_weight` | **too small** under that weight: the same request would fail for ever. A response now takes a further item only if it fits in 2 MiB |
| chunks in a response, 2 MiB | any number | **sent as denials**; now omitted |
| a snapshot's head for an observer, 8 MiB | 6.5 MiB of configuration beside up to 6 MiB of balances, and 2.5 MB of parts | **too small.** The observer now has the validators' 16 MiB |
| snapshot parts, 4 MiB | 1 MiB and 32 accounts with 256 currencies and 256 window limits each: 2.5 MB | fits |
| headers, 4 MiB | 16,512 of 197 bytes | fits |
| a request for slices, 40 KiB; their response, 2 MiB | 512 queries of 64 bytes; 1 MiB of payloads | fits |
| a page of entries, 8 MiB | 16,384 entries, at any position of a block | fits; a block of any size takes several pages |
| an account's page | over 16,384 own entries in a block | falls back to pages of entries |
| balances, or the configuration, 8 MiB | 6 and 6.5 MiB, and a header proof | fits unless over 10,000 consecutive heights lack a certificate, and validators [fetch those](../docs/internals/repair.md) |
| a record's length, 4 GiB | 448,000 day totals or 4 million completions, with 16,000 bitmaps: under 600 MB | fits |
| block caches | any block | each keeps its newest value, whatever its size |

**Tests.** `crates/execution/tests/execution/largest_items.rs` closes a day of 16,000 accounts in 28 currencies, and reads that block as chunks, slices, batches, bodies, entries, balances and an account's page, from the original and from a backfilled and repaired disk, and audits it.
Its two other tests cover the first two rows. The observer's limit has no test of its own.
