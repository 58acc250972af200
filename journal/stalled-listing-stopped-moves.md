# A stalled listing stopped the moves to the archive

**Found by** a model tester (`stalled_listing_stops_moves`), in the fix of `lost-generation-object.md`.

**How it showed.** With an S3 server that answered everything but listings, the disk filled and the validator exited.

**Cause.** The check of the `generations/N` objects ran on the thread that moves segments, and a listing's timeout doubles up to 16 minutes.

**Fix.** The check has its own thread. If it and a move write the same `generations/N`, the one that reads back other content tries again, and the next check restores an overwritten one.

**Test.** `segments_move_while_a_listing_is_stalled`. **Cost.** One thread.

**Still open,** from the same tester, and also in 0.4.0. Downloads that break after a few KB pass the control read of one byte, so intact segments are marked as lost until they can be read again
(`interrupted_downloads_mark_segments_lost`). One object whose download hangs stops the import of all later ones (`import_from_s3 stalled`). Neither has had an attempt.
