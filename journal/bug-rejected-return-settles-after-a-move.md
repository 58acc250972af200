# A return got RJCT after an undated move, and its earlier copy settled

**Found by** a model tester of [the tombstones](directory-tombstones.md). Release 0.7.0 has it too.

**Steps.** Member 0 settles for `SAVEZZ00`, and pays member 1 for it.

1. Member 1 sends a pacs.004 to `SAVEZZ00`. Its connector is paused after it has routed the message.
2. The operators move that bank to member 2, without dates.
3. Member 1 resends the message through another connector, and gets RJCT AG09.
4. The first connector continues, and the return settles.

Without step 2 it settles once, and both get ACSC. A bank that trusts the rejection returns the amount again under another `RtrId`, up to the original's amount.

**Cause.** A tombstone closed an id only if the message's banks no longer resolved. Here they resolve to the new member, and only the search for the original fails.

**Fix.** If no original is selected, the members of the bank's tombstones are searched too. If one has it, the refusal closes the return's id. The return is not paid to that member, because the removed entry may have been a mistake.

**Cost.** After an undated move, a return that names only the bank uses up its `RtrId`, as it does after a removal. Name the paying member in `InstdAgt`. Rule version 4 has no tombstones, and keeps the bug.

**Test.** `a_return_in_flight_never_settles_after_its_receiver_has_moved_without_dates`.
