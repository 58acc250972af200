# A lost `generations/N` object went unnoticed

**Found by** a model tester, with the script `lost_generation_object_is_unnoticed`. No check reported the deleted object, and a later disk imported none of the intact segments.

**Cause.** The object was written once, and the scan covers only segments. It holds the log's salt, without which no frame can be verified. It also holds the segment sizes, so a changed `max_hot_bytes`
outdated it, and the import lost chunks of the later segments.

**Fix.** After each start and every 30 s, the archive thread compares the listed objects with the catalog and the logs' current formats, and appends what is missing. A failure shows in `archive_error`, and stops no move.
The import tries every distinct description of a generation, because the objects have no checksum.

**Tests.** `lost_generation_object_is_written_again_once` and `segments_of_a_resized_log_are_imported` fail without the fix. The script passes.

**Cost.** One listing, and one read for each object, every 30 s. The import reads a resized log once for each description. The archive's format is unchanged.

**If the data directory is lost too,** nothing writes the object again. So the import also lists the logs' directories, which costs two listings in each pass.
For a generation without a description it parses the frames without their checksums, takes each segment's size from its length, and verifies each chunk against its root.
`segments_are_imported_without_their_generation_objects` failed before, and `import_without_generation_objects_stores_no_damaged_chunk` fails without the verification.
