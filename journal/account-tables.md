# A block's cost follows the accounts that it touches

Supersedes the state delta of idle heights, and the balance snapshot at every 64th height for large ledgers.

## Problem

Each block cloned and hashed all balances, and stored 16 bytes of activity and a bitmap for every account. A lone transfer wrote 38 KB at 2,048 accounts.

## Decision

Balances, activity and account states are tables in chunks of 32 rows, which clones share. A chunk is an aligned subtree, so `balances_root` keeps its shape, and old headers and clients' checks are unchanged.
The state has only the root of the activity, and an account page carries one Merkle path.

Pages need activity at any past height. A record holds the rows that changed since its height without the lowest set bit, or all rows if most changed, and at every 1,024th height.
A chain of one-block deltas would need up to 1,024 reads, and this needs 10. Balances use no deltas, because entries already determine them; their snapshot interval grows with their number.

Day totals and alerts are entries instead of state with its own read, so a receipt proves a closed day for ever. A day's reports are all in one block: spreading them needed a second set of totals, and its worst block was nearly as large.

`docs/concepts/ledger.md` has the figures. At 10,000 accounts with all 18 currencies in use, 2,000 random transfers touch every chunk and take 13 ms, against 2 ms at 120. Most of that copies and hashes the 1.3 KB of each account's day totals.

On 24 validators at 20,000/s, with 10,000 idle accounts and 18 currencies, the median latency was 187 to 196 ms against 194 to 199. The p99 was 333 to 469 ms against 267 to 285.
In the one run whose timeline was read, the first second after the last file of members had a p99 of 557 ms, and the next three had 221 to 262 ms.

## A wrong guess

The new checks looked free, but the first version took 633 ns for a plain transfer instead of 516 on a quiet machine of 32 cores. Writing leaves into fixed arrays, building the bitmaps in one pass,
counting a debtor's entries by run and inlining removed that: 882 against 935 ns, in two alternating runs on a busy machine without link-time optimization.
