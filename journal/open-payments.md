# Open payments and derived entries

## Problem

A reserved or queued payment needs a second, final entry that no instruction causes, and a table of up to 600,000 payments. The code assumed that each entry
comes from an instruction of its block, that each has one new id, and that the whole ledger is cheap to clone. A `BTreeMap` of 600,000 takes 33 ms to clone and drop.

## Decisions

**Derived entries are ordinary entries in id ranges for which nobody can sign** (`debtor ^ 0x8000`, and `^ 0x4000` for reports). The id chain, the index, receipts and streams needed no new concept.
A derived UUID in the debtor's own range could be taken in advance. Reports have their own range because a debtor could give a payment a report's id.

**Completions take effect after the bundles.** Settling inside an `Accept` would let a later transfer spend a credit whose entry follows it, so a replay in entry order would see overdrafts.
The price is that such a credit is usable one block later.

**An answer names its reservation's first entry.**

| table | cost of 3,000 insertions and removals at 600,000 | verdict |
| --- | --- | --- |
| persistent maps by id and by deadline (`imbl`) | 6.8 ms in a microbenchmark, and 2.0 ms at 30,000, without any hashing | no: random ids touch a node each |
| pages in ledger order, found by the answer's cursor | a whole two-phase block takes 6.7 to 8.3 ms, against 6.1 to 6.7 with a nearly empty table | chosen |

A creditor has the cursor from its stream, and cannot answer before the reservation is certified. The deadline index has one lower bound for each page, so an acceptance does not touch it.
Sparse pages merge, or 32 million answers could leave a page for each of a million payments.

The small indexes use a two-level sorted map of our own, of 100 lines. `imbl` has a licence that `deny.toml` excludes. `immutable-chunkmap` does not merge chunks on removal, so an
adversary could leave one item in each.

**Caps are static and for each debtor.** A shared pool with a dynamic threshold was the first idea. 33 Byzantine banks can drain it in turn, and the largest honest bank needs about 12,000 open payments.
Within one debtor the dynamic threshold is right: a creditor gets a third of what is free. A deadline is at most 7 days ahead, or a bank could block its own defunding for ever.

**Checkpoints wait instead of being incremental.** A file of changed chunks was designed and dropped: one answer dirties a chunk of 56 KB, so 1,000 answers would rewrite everything, and the file would be one more that can be damaged.
Now a checkpoint waits until the entries since the last one, plus 128 for each block, equal the open payments, and the job's thread encodes it. A restart replays at most that much.

**A large snapshot comes in parts from one peer.** Peers are at different heights, so only the sender has the newest pages. Each part is verified by itself, and a sender that stalls is dropped after a timeout.

## Fair expiry

Expiries were in deadline order, 16,384 a block. So a million equal deadlines of Byzantine banks delayed the release of all others' funds by 70 blocks.

| option | verdict |
| --- | --- |
| no budget | a block of a million completions takes about a second on every validator, and its streams more |
| an index by debtor and deadline, with an item for each payment | two more map updates for every two-phase payment, and a copied chunk for each debtor in each block |
| the pages' bounds as before, and an index by debtor of only the payments that a sweep has found overdue | chosen: a payment that is answered in time costs nothing more |

The debtor that has used the least of the budget goes next, and pays for all legs of its link. The price is one sweep over a burst in a single block. Which payments were swept earlier is not committed, so the selection reads only deadlines before the block's time.
