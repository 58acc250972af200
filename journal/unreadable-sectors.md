# An unreadable sector stopped every start

**Found by** a model tester reading the code. The simulated disk can now fail the reads of one byte with `EIO`. Doing that in each file showed that these failed every start, although the data had a second source:
the first copy of the catalog, the copy of the checkpoint, the ID index, and the history at the checkpoint. So did a certificate of the last 1,024 heights, even after a pass had restored it.
An unreadable chunk location, or summary at the checkpoint, stopped the validator in each pass.

**Cause.** Those paths matched only a failed checksum.

**Fix.** They treat `EIO` as damage. On a log, its format file or a progress file it still stops the start: the remedy sets files aside, and the error may be transient.

**Tests.** `unreadable_sector_in_either_catalog_does_not_stop_a_start` and `unreadable_sector_in_the_history_the_index_or_the_chunk_locations_is_restored` failed before. `io_error_on_a_log_stops_the_start_and_sets_nothing_aside` pins the rest.

**Cost.** None.

## On a real file system

A second model tester put ext4 on a device with one failing sector, and found two bugs.

| script | cause | fix |
| --- | --- | --- |
| `unreadable_sector_crash_loop`: every start exited | a pass corrects the ID chain and the chunk locations with writes of less than a page, for which the kernel reads that page | a direct write first clears the page, if a direct read fails too. A second pass follows, for the page's other heights |
| `unreadable_segment_stops_archiving`: the directory outgrew `max_hot_bytes`, and `/readyz` passed | only the upload reads a history segment's pages, and its error was no damage | the upload is repeated with zeros for those pages, and reports the segment |

**Tests.** `history_segment_with_an_unreadable_sector_is_reported_and_moves` fails without its fix. The simulated disk accepts partial writes, so only the script failed without the other.
`only_an_unreadable_page_is_cleared` and `pass_overwrites_a_whole_unreadable_page_and_restores_all_its_data` show that clearing loses nothing. The scripts pass.

**Not covered.** An incomplete last page is never cleared, because a direct write would lengthen the file beside its writer. A write to it stops the validator.
`known_issue_unreadable_sector_at_the_end_of_a_growing_file_stops_the_validator` shows that, on a simulated disk that now can refuse partial writes to such a page.
