# A simulator test interrupted a snapshot only by chance

**How it showed.** After the changes to the choice of a snapshot and to a store's first files, `both_downloads_survive_power_loss_and_false_responses` failed its check that some run had interrupted a snapshot download. No run had a violation.

**Cause.** Power fails after 0 to 399 disk operations, and a snapshot takes few. In the ten seeds, all 12 power losses now hit the backfill. I did not find out which change moved them.

**Fix.** The ten seeds and all assertions stay. An eleventh run loses power after two operations.

**Every count.** `snapshot_download_survives_a_power_loss_after_each_number_of_disk_operations` interrupts one validator's downloads after 0, 1, 2 and more operations, until the snapshot is installed. That takes 91 power losses.
One run for each count was tried first, and took minutes.
