# After a late mount, the archive did not list the disk's generations

**Found by** a model tester, with the script `adopted_archive_lacks_generation`. A replaced disk moved segments to an empty mount point, and continued in the mounted archive once that had its probe.
After the loss of five of six disks, 0 of 4 sampled payloads from after the mount were readable, although the archive held their chunks. Within f + k lost disks the peers repair those chunks.

**Cause.** The `generations/N` objects were written below the mount point. `archive_segments` lists a generation only if it differs from the catalog's last one, so the import never finds it.

**Fix.** The archiver [writes missing `generations/N` objects again](lost-generation-object.md), and the import [lists the segments](import-past-absent-objects.md), so those below the mount point hide no later one.

**Wrong guess.** That a fix must detect the mount and start a new generation.

**Test.** `generation_is_listed_after_a_manual_probe`, which fails without the fix. The script was not run again.
