# A replaced disk refused its archive after a late mount

**Found by** a model tester, with the reproduction script `first_move_goes_to_empty_mount_point`. A replaced disk started while its `file://` archive was unmounted, and moved segments into the mount point.
The mount then hid them. The validator refused the real archive from then on, and its audit exited 3. Release 0.3.0 has it too.

**Cause.** With an empty catalog any writable directory is accepted. Afterwards only this disk's objects identified the archive.

**Fix.** An archive that lists generations of this validator, but none of the catalog, is that of its earlier disks. The scanner or the archiver creates the probe there.
The hidden segments then count as lost and are restored from the peers, and moves continue. Nothing is deleted.

**Still open.** The first move still goes to the mount point. Requiring an earlier disk's objects or a marker would stop two documented set-ups: an archive that is added after a disk replacement, and a new validator.
Both also have a snapshot, an empty catalog and an empty directory. If the mounted archive lists no generation of this validator, the operator must still create the object that `archive_error` names.
The script ends in that case, and so still fails, because nothing has moved to its volume before the unmount. Its variant `late_mount_of_used_archive` waits for that, and passes only with the fix.

**Test.** `segments_that_a_late_mount_hides_count_as_lost_and_moves_continue` fails without the fix. `partial_copy_that_lists_an_own_generation_is_an_outage_and_no_loss` checks its limit,
and `known_issue_first_move_of_a_replaced_disk_accepts_an_empty_mount_point` shows the rest.

**Cost.** A failed scan step makes one or more further requests. Until the files below the mount point are deleted, it passes for an archive during an unmount, for later disks too.
The mounted archive does not list the generation that started in the mount point, so a later disk takes those chunks from its peers.
