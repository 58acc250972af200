# An unreadable sector stopped every start

**Found by** a model tester reading the code. The simulated disk can now fail the reads of one byte with `EIO`. Doing that in each file showed that these failed every start, although the data had a second source:
the first copy of the catalog, the copy of the checkpoint, the ID index, and the history at the checkpoint. So did a certificate of the last 1,024 heights, even after a pass had restored it.
An unreadable chunk location, or summary at the checkpoint, stopped the validator in each pass.

**Cause.** Those paths matched only a failed checksum.

**Fix.** They treat `EIO` as damage. On a log, its format file or a progress file it still stops the start: the remedy sets files aside, and the error may be transient.

**Tests.** `unreadable_sector_in_either_catalog_does_not_stop_a_start` and `unreadable_sector_in_the_history_the_index_or_the_chunk_locations_is_restored` failed before. `io_error_on_a_log_stops_the_start_and_sets_nothing_aside` pins the rest.
No real disk was tried. There, a partial write to an unreadable page fails too, which stops the validator.

**Cost.** None.
