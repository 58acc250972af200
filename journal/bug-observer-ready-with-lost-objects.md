# An observer was ready while it lacked archived objects

**Found by** a model tester.

**How it showed.** After the deletion of an archived object, `/readyz` gave 200 with 126 damaged heights and 2 lost segments, so the observer's alert could not fire.

**Cause.** `describe_damage` said nothing while a segment was lost, because the validator's readiness checked that in a second step. The observer had copied only the first step.

**Fix.** `describe_damage` covers lost segments, and the validator's second step is gone.

**Test.** `lost_archived_segment_is_described_as_damage` in `crates/runtime/src/archiving.rs`.
