# A removed member's participant could not move under rule version 4

**Found by** a model tester of [the refusal of a removal without a trace](directory-tombstones.md), whose change caused it.

**Steps.** On a network of 0.7.0, remove a member that settles for `SAVEZZ00`, and upgrade. `directory change` refuses to move that bank, unless it adds the old entry again. The ledger refuses that entry, because its member is removed.
Payments to the bank get AC04 until rule version 5 is active. Release 0.7.0 moved it.

**Cause.** The command demanded a trace that the ledger cannot hold.

**Fix.** A removed member's entries may be removed. No copy in flight can settle with that member, so none follows a rejection.

**Cost.** Such a removal leaves no trace, like one by 0.7.0. So the retry of a link that paid that bank can be refused.

**Test.** `an_entry_of_a_removed_member_can_be_removed_under_rule_version_4`.
