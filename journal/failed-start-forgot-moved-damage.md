# A failed start forgot the damage that its moves had found

**Found by** a model tester, in the code.

**Cause.** On a nearly full disk, segments move before the store opens. Their damage stayed in memory until then, and no scan decodes an archived segment.

**Fix.** `free_space_for_start` saves the damage report after its moves.

**Test.** `damage_found_by_an_offline_move_survives_a_failed_start` runs the archiver with and without that step. No test covers the runtime's call.

**Still open.** A crash between a move and the report, or a failed start on a disk that is too full for the report.

**Cost.** One small write for each damaged segment.

**Incomplete at first.** A model tester sent SIGTERM during the later moves, before the one save at their end. Each move now saves. Only that tester's script, `sigterm_during_offline_moves`, covers this call.
