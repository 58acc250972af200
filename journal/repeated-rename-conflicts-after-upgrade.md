# A repeated change of an earlier release got `conflict`

**Found by** a model tester (`repeated_rename_conflicts_after_upgrade`).

**How it showed.** After the upgrade, a repeat of a `member rename --id` that 0.2.0 or 0.3.0 had applied got `conflict`. So did a `committee change --id` of 0.2.0.

**Cause.** The command built only `ChangeNames`, and the entry has the digest of a `RenameMember`. `committee change` recognizes a repeat by its plan's id, which was random in 0.2.0.

**Fix.** `member rename` compares the entry with each `RenameMember` that has the given names and a known value for the others. The ledger keeps no former display names and no plans.
Where the comparison needs one, on a network that an earlier release may have used, the command exits with 2 and shows the id's outcome and height.

**Test.** `repeated_change_of_an_earlier_release_is_no_conflict`. **Cost.** On such a network, some real conflicts of these two commands also exit with 2.
