# Output files were written in place

**Found by** a model tester (`rerun_erases_outcomes`, `concurrent_submits_garble_outcomes`, `receipt_pipe_hangs`; a truncated statement was seen once).

**How it showed.** A second `submit` in an outage replaced five certified outcomes with `unknown`. Two overlapping runs left one file with repeated and missing
rows. `statement --output` on a full disk destroyed the earlier statement. `--receipt` on a named pipe hung after paying, and ignored signals.

**Cause.** Every output was truncated and then written. The check that it is writable opened and closed the pipe, which ended its reader, and the real
write then waited for another.

**Fix.** One `OutputFile` writes outcomes, reports, statements, receipts, payloads and the audit's state to a temporary file and renames it. It follows a
symbolic link, keeps the mode, and syncs only if there is an earlier file to lose, so that `watch` does not sync each payload. A pipe is opened once, and gets 10 s for a reader.
A run with unknown outcomes first copies an earlier file with final ones to a numbered name. A file with only unknown outcomes is not kept, so
a scheduler that retries through an outage makes one copy.

Merging the earlier outcomes into the new file was rejected: the command would report outcomes that it has not verified, perhaps of another input with the same name.

My first version lost the file's owner and group, and failed after paying if the file was a mount point (`output_replacement_changes_owner`, by a model tester). The replacement now takes
the owner. Where no replacement is possible, the finished content is copied in place under a lock, which is whole but not atomic.

**Tests.** `crates/cli/tests/connector/output_files.rs`. **Cost.** A replaced file loses its access control list and its other hard links. A killed run leaves a hidden temporary file, and no partial outcomes.
