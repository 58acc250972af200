# A stream called a payload lost while the archives were unmounted

**Found by** a model tester, on six processes, in a test of [the earlier fix](bug-lost-before-import.md).

**Symptom.** Five validators lost their disks, and restarted with empty mount points. `archive_error` said to mount the archive, but a stream delivered a completion with `lost`. After the mount, the same cursor gave the payload.

**Cause.** Only the archiver ran the `MountCheck`. The import listed no generation, and counted that as a complete pass.

**Fix.** A pass that finds no generation fails unless the archive passes that check. The stream then answered 503, and the payload after the mount.

**Cost.** If the archives are lost too, the stream waits at that completion until the operators create `local-archive`, as `archive_error` says.

**Test.** `import_from_an_empty_mount_point_reports_no_loss_until_it_is_confirmed`.
