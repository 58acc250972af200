# One archive timeout skipped the verification before a move

Its open cases are closed by [verified moves](verified-moves.md).

**Found by** a model tester (`slow_archive_skips_verification`), as a gap of an [earlier fix](history-damage-before-move.md). One read of an archived summary took 4 s, and a damaged records segment moved unreported.

**Cause.** After a timeout the backend refuses reads for 500 ms, so the next heights failed too, and nothing repeated them. A failure in the binary search for the segment's heights could skip some without a warning.

**Fix.** `find_history_damage` returns both failures. The archiver waits those 500 ms and repeats the verification, for three attempts in all.
Failing the move was rejected: one object that stays unreadable would fill the disk, and prevent a start on a full one.

**Test.** `move_reports_damaged_records_whichever_read_of_a_summary_fails_once` fails without the fix. Only the script covers the wait.

**Still open.** After three failures the segment moves with a warning. Damage between the verification and the upload moves unreported.
That probably made the script's control miss its damage in one of three runs: in the other two, its byte flipped at most 0.2 s before the end of the move.

**Cost.** A move that needs a stalled object takes three timeouts and 1 s, instead of one timeout.
