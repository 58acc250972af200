# The copies of open payments filled a disk that was smaller than `max_hot_bytes`

**Found by** a model tester, in the [limit on those copies](bug-open-payment-copies-fill-the-disk.md). No release has the bug.
A validator had a disk of 160 MiB, a `max_hot_bytes` of 512 MiB and one reservation in each bundle. Its copies reached 79 MiB, and it kept stopping with a full disk although its archive worked.

**Cause.** The limit followed only from `max_hot_bytes`. Whenever a move had freed space, the periodic update used it for copies, until none was left for the open segments. A disk that the ID index has nearly filled is in the same state.

**Fix.** The limit is a quarter of `max_hot_bytes`, or of the directory's size plus the free space if that is less.

**Cost.** On such a disk, fewer open payments have a copy. Existing copies stay until they expire, even if other files then take the free space.

**Test.** `copies_leave_space_on_a_disk_that_is_smaller_than_max_hot_bytes`.
