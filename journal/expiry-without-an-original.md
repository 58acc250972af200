# AB03 for a return without an original was not final

**Found** by a model tester. Release 0.4.0 has all of these.

| script | effect | cause |
| --- | --- | --- |
| `settled_return_resolves_as_expired` | AB03 after a copy had settled, so a new `RtrId` paid again | an unused location counted as proof that the original was absent |
| `resolved_return_of_fallback_id_pays`, `resolved_return_of_other_type_pays` | a copy paid after AB03 and a key loss | [an earlier fix](resolved-return-after-key-loss.md) predicted the original's id, and omitted the closure for unreadable payments |
| `resolved_return_changes_to_ch21` | the same bytes got AB03, then CH21 | each submission derived the answer again, from registrations and entries that change |

An unused `TxId` or `EndToEndId` was no proof either, if 0.2.0 had sent the original with a `UETR`.

**Fix.** One rule replaces the cases. Without a selected original, AB03 needs a stated reference that every original with it records, no entry under any stated name, and closures under that reference and for all unreadable payments. Whoever gives the answer first commits those closures, searches again, and stores the outcome in a marker that every later copy reads.

The markers of 0.4.0 are ignored, because they may hold a wrong AB03, with [one exception](released-expiry-after-upgrade.md). Its closures keep their ids and their effect. So a return that it resolved without such a reference now gets AG09, and is still stopped.

**Tests.** Five tests in `crates/cli/tests/connector/return_selection.rs`, and `model/selection.rs`, failed before the fix.

**Cost.** Each return makes one more look-up, and each early resolution writes up to three more entries. A resolved `RtrId` is stopped for every unreadable payment of that debtor. More resolutions end in AG09.

**Limit.** A return whose every reference is wrong names another payment, so its AB03 says nothing about a corrected copy.

**Open.** A resolution by 0.4.0 may lack the closure for unreadable payments, and a closure's id is a hash of the reference that the lost key hides. The ids of the original's guards would give its `TxId`, for a block read, but not the `EndToEndId` of a fallback id; this was not attempted. Resolving the return again while the original is absent or readable closes the gap. `known_issue_closures_for_later_payments_of_the_program_0_4_may_miss_an_unreadable_original` shows it.
