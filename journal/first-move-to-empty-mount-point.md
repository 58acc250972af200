# A replaced disk refuses its archive after a late mount

**Found by** a model tester, with the reproduction script `first_move_goes_to_empty_mount_point`. A replaced disk started while its `file://` archive was unmounted, and moved segments into the mount point.
The mount then hid them. The validator refused the real archive from then on, and its audit exited 3. Release 0.3.0 has it too.

**Cause.** With an empty catalog any writable directory is accepted. Afterwards only this disk's objects identified the archive.

**Failed attempt (c1df5700, undone).** An archive that listed generations of this validator, but none of the catalog, counted as that of its earlier disks. The scanner or the archiver created the probe there,
so that the hidden segments counted as lost and were restored from the peers. A model tester's script `stale_archive_copy_is_adopted` showed that a stale copy of the archive meets the same condition.
With such a copy below the mount point, an unmount of 20 s declared 27 intact segments lost and wrote 15 objects there, while `/status` showed a full margin and no error.
That is worse than a visible refusal. The objects cannot distinguish the two cases: each location has only earlier disks' generations.

**Fix for a replaced disk.** The evidence must outlive the disk, and cannot be in the archive. So the file `archive.used` beside the key file names the directory to which segments have moved.
A data directory without a catalog refuses that directory while it has no segment of this validator. Both set-ups below have no such record.

**Still open.** The very first move of a validator, or of one whose key file has moved without that record, goes to the mount point, and after the mount the operator must create the object that `archive_error` names. Requiring an earlier disk's objects or a marker would stop two documented set-ups:
an archive that is added after a disk replacement, and a new validator. Both also have a snapshot, an empty catalog and an empty directory. See also `unlisted-generation-after-late-mount.md`.

**Test.** `stale_copy_of_an_earlier_disks_archive_is_an_outage_and_no_loss` fails with the attempt. `replaced_disk_moves_no_segment_to_an_empty_mount_point` covers the fix.
`known_issue_first_move_of_a_new_validator_accepts_an_empty_mount_point` and
`known_issue_archive_is_refused_after_a_late_mount` show the rest.
The first of those had no `MountCheck`, so a working archive made it fail too. It now has the check of a production validator, and an empty directory on a third file system, which still receives segments.
