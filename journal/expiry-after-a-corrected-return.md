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

That fix left AB03 for a wrong `OrgnlUETR`, for a wrong receiver without the payment's id, and for a copy in flight. [A later fix](no-expiry-without-a-selected-original.md) covers those, and keeps this search only for an AB03 of 0.4.0.
