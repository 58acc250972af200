# A network restart could not continue from a snapshot

**Found by** a model tester, with the script `restart_refuses_recoverable_snapshot`. The two surviving disks had a snapshot and an unfinished backfill, and every `restart-network` run exited 1.
That gave up every balance. Before 6075fe81 the restart applied, and settlement resumed once the empty validators had loaded the snapshot.

**Cause.** The refusal in `restart-with-unfinished-backfill.md` assumed that only validators that have passed the missing height can continue.

**Fix.** The refusal stays the default. `--accept-lost-history` skips that one check, and `docs/operations/recovery.md` has the procedure. The option does not change the plan.

**Test.** `network_restart_continues_from_a_snapshot_if_lost_history_is_accepted` follows the procedure with two surviving disks of six, up to a new transfer. With the option, the script settles a new transfer.

**Still open** on [networks of earlier releases](payments-needed-block-1.md). A member's payment stays `unknown` if block 1 is lost, and it has no upgrade marker. No validator sealed a batch, so the validators were suspected first.
But the command sends nothing: `needs_upgrade` reads block 1 to rule out payments of 0.1.0. With the marker, which 1,024 transfers in one process write, the same cluster settles.
`known_issue_new_transfer_does_not_settle_after_lost_history` shows it. With one surviving disk of six, [no peer offered a snapshot](survivor-offers-no-snapshot.md).

**Cost.** The procedure is manual and serial, and has run only with six validators. The backfill never finishes, so the validators stay unready.
