# A reused `--id` was `unknown` instead of `conflict` on an upgraded network

**Found by** a model tester (`reused_id_is_unknown_on_upgraded_network`). It is a regression of [an earlier fix](repeated-rename-conflicts-after-upgrade.md).

**How it showed.** On a network of 0.3.0, `member rename --bic` with the ID of a suspension exited with 2. So did `committee change --remove 5` with the ID of an earlier epoch's start.

**Cause.** `rename_member` took any later change of the configuration as a reason for doubt. `change_committee` can refute only the change that started the current epoch.

**Fix.** An account keeps every identifier that it had. An applied entry is therefore not this rename if the account lacks a given identifier.

**Open.** The committee change, a rename to an identifier that the member has or had, and the ID of a rejected change. The ledger keeps no earlier committees, no former display names,
and not which release submitted an entry, so `conflict` would be a guess. The script still fails for its committee change.

**Tests.** `reused_id_is_a_conflict_for_a_rename_to_an_identifier_that_the_member_never_had`, and two `known_issue_reused_id_*`. **Cost.** None.
