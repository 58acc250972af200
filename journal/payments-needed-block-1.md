# No command or connector paid after block 1 was lost

**Found** by a model tester, after [`restart-network --accept-lost-history`](restart-without-history-had-no-override.md). Every new transfer ended `unknown`.

**Cause.** `needs_upgrade` read block 1 to rule out payments of 0.1.0, unless the member had the upgrade marker. It ignored other evidence.

**Fix.** It reads nothing if the genesis has `excludes_old_releases`. Otherwise it first reads the presence of the upgrade marker, of the start marker of the migrations and of the registration summaries, all of which follow a finished upgrade.
Presence needs neither the history nor the archive. Only a member without any of them reads block 1. For an archive outage, validators already [keep a local copy](first-release-references.md) of its balances.

**Tests.** `payments_of_a_network_without_old_releases_settle_after_lost_history` and members 2 and 3 in `network_restart_continues_from_a_snapshot_if_lost_history_is_accepted` failed before the fix.

**Cost.** On a network of an earlier release, 19 more presence reads at a process's start, which the client combines, and one more round trip for a member without a marker.

**Open.** That member still cannot pay once block 1 is lost: `known_issue_new_transfer_does_not_settle_after_lost_history`. A network of 0.2.0 and an upgraded one of 0.1.0 can have the same genesis, and differ only in the lost blocks.
In the second, any id may be the `TxId` of a lost message, so paying could pay twice. Only an operator's statement could decide, and that would be a new feature.
