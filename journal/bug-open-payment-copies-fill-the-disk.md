# The copies of open payments filled the disk

**Found by** a model tester, in the [fix](bug-archived-first-entry.md) that introduced those copies. No release has the bug.
With 6 validators and one reservation in each bundle, data directories reached 30 to 84 MB under a `max_hot_bytes` of 6 MiB. On disks of 48 to 68 MiB, validators kept stopping with a full disk although their archive worked, and the network halted.

**Cause.** A copy has the chunk of its whole bundle, and only the number of open payments bounded the copies. So a bank whose bundles each have one open payment kept all of its payloads on every disk.
A start moved segments off the full disk, and the periodic update then copied them back.

**Fix.** No height is copied while the copies take a quarter of `max_hot_bytes`. That replaces the flag for a nearly full disk, whose limit is now 0.

**Cost.** Beyond that limit, an open payment needs the archive again. The limit is shared, so other banks can use it up: with 120 validators and the default, that takes over 370,000 bundles, or three banks' open payments.

**Tests.** `copies_of_many_open_payments_stay_within_max_hot_bytes`, and `known_issue_open_payments_beyond_the_limit_on_copies_need_the_archive` for the cost.
