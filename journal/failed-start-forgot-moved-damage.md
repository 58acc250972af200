# A failed start forgets the damage that its moves have found

Its open cases are closed by [verified moves](verified-moves.md).

**Found by** a model tester, by reading, and shown by another with SIGTERM during the moves. Release 0.5.0 has the bug.

**Cause.** On a nearly full disk, segments move before the store opens. Their findings stay in memory until it has opened.

**An attempt, undone.** Commits d9dbef9c and 45fcd56d saved the damage report after each such move. A model tester then upgraded from 0.1.0 with a damaged log segment.
The store took the existing report for damage to its own history, which that upgrade cannot restore, and discarded the ledger. That seemed worse than a late report, but [the undo only postpones it](damaged-log-in-upgrade-from-0.1.0.md) in most runs.

**Test.** `known_issue_failed_start_forgets_the_damage_that_an_offline_move_has_found`.
