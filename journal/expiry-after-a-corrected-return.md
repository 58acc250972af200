# A return got AB03 after its corrected copy had settled

**Found** by a model tester. AB03 asks for a new `RtrId`, which paid again. Release 0.4.0 has both cases.

| script | cause |
| --- | --- |
| `wrong_receiver_resolves_as_expired` | only the stated receiver's payments and returns were read |
| `payload_uetr_resolves_as_expired` | a plain transfer whose payload is a pacs.008 has no entry under its `UETR` |

**Fix.** Before its first AB03, a return reads the member's returns to every other member under each stated reference, and those of the payment that the return index holds for the `UETR`. A settled one that is the same return, or is unreadable, gives AG09.

Looking up the `UETR` at every member was rejected: each leg of a payment chain has it, so such a return would never get AB03.

**Tests.** The two `*_does_not_expire_after_its_corrected_copy_has_settled` tests failed before the fix.

**Cost.** The first AB03 of an early return makes up to four look-ups of the member's own ids for each other member. This was not measured on a network with many members.

**Open.** AB03 is still given in these cases:

- The `OrgnlUETR` is wrong, and no other stated reference is the payment's id (the first script's `--uetr`). A return by a `UETR` has no index entry under its `RtrId`, so nothing leads to the copy. A fix needs such entries and a migration, and was not attempted. `known_issue_a_return_with_a_wrong_uetr_expires_after_its_corrected_copy_has_settled` shows it.
- The receiver is wrong, and no stated reference is the payment's id.
- In either script's case, the corrected copy is in flight during the resolution. In the second, also if the copy has no index entry.
