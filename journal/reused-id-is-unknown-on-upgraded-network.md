# A reused `--id` was `unknown` instead of `conflict` on an upgraded network

**Found by** a model tester (`reused_id_is_unknown_on_upgraded_network`). It is a regression of [an earlier fix](repeated-rename-conflicts-after-upgrade.md).

**How it showed.** On a network of 0.3.0, `member rename --bic` with the ID of a suspension exited with 2. So did `committee change --remove 5` with the ID of an earlier epoch's start.

**Cause.** `rename_member` took any later change of the configuration as a reason for doubt. `change_committee` can refute only the change that started the current epoch.

**Fix.** An account keeps every identifier that it had. An applied entry is therefore not this rename if the account lacks a given identifier.

**The final fix,** which supersedes that one and the earlier entry. The ledger keeps no earlier committees and no former display names, so no search can recognize every old command.
The search is deleted, and one rule remains: an ID whose entry is another operation is a `conflict`. A rename of a release before 0.4.0 and a committee change of 0.2.0 did submit other operations.

**Cost.** Repeating one of those two gets `conflict`, and changes nothing. **Test.** `the_id_of_another_action_is_a_conflict_on_an_upgraded_network`.
