# After a late mount, the archive does not list the disk's generations

**Found by** a model tester, with the script `adopted_archive_lacks_generation`. A replaced disk moved segments to an empty mount point, and continued in the mounted archive once that had its probe.
After the loss of five of six disks, 0 of 4 sampled payloads from after the mount were readable, although the archive held their chunks. Within f + k lost disks the peers repair those chunks.

**Cause.** The `generations/N` objects were written below the mount point. `archive_segments` lists a generation only if it differs from the catalog's last one, so the import never finds it.

**Still open.** Listing the generation again is not enough, because the import stops at four absent segments, and the first ones are below the mount point. A fix must detect that the archive lacks the
current generation, and start a new one. The operator creates the probe, so no existing step of the archiver observes that event. No fix was attempted.

**Test.** `known_issue_generation_is_unlisted_after_a_manual_probe`.
