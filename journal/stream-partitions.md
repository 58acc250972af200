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

**Ceiling.** Each reader still downloads and verifies all of the bank's entries, because the certified count covers no subset. At 150 to 750 bytes each, the own validator's budget of 166 MB/s should end near 150,000 incoming transfers a second with four readers.
Certified counts for each bucket would lift that. This is an estimate: no run has used partitions on separate machines.
