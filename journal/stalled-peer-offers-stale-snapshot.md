# An emptied validator loaded a stalled peer's snapshot

**Found by** a model tester, with the script `stalled_backup_offers_stale_snapshot`. After `--accept-lost-history`, an emptied validator loaded a snapshot below the lost heights, and stayed `recovering`.

**Cause.** The choice ended at f + 1 offers, on the assumption that an old snapshot only lengthens the catch-up. Since [a start offers its checkpoint](survivor-offers-no-snapshot.md), restored backups can make those offers.

**Fix.** That shortcut is removed. The choice ends when all peers have answered, or 1 s after f + 1 have. An offer needs a certificate, so a peer can only understate its height.

**Test.** `the_highest_snapshot_is_loaded_although_stalled_peers_answer_first_and_one_is_silent` fails without the fix.

**Cost.** A silent or lying peer delays the download by 1 s. If every current peer answers later than that, the stale snapshot is still chosen, and the manual says to repeat the step.
