# A regenerated copy got AM05

**Found** by a model tester, with the reproduction script `regenerated_copy_is_rejected`. It omitted `InstrId`, or had a new `MsgId` where `EndToEndId` was registered.

**Cause.** `InstrId` was part of the compared content, and the comparison never accepted `EndToEndId` as proof.

**Fix.** `InstrId` is compared only if both have it. A registered `EndToEndId` counts like a `UETR`.

**Test.** `a_copy_without_optional_references_gets_the_status_of_the_original` failed before the fix.
