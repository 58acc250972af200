# After a key loss, a settled return by a registered `EndToEndId` is pending

**Found** by a model tester's randomized key-loss checker, with the seeds 20 and 398. The same bytes get PDNG instead of AM05, also from a resolution. Nothing pays again.

**Cause.** `is_only_match` never lets an `EndToEndId` select an unreadable payment, because the id may be another payment's `TxId`. The return's own entry is unreadable too.

**Open.** ACSC is impossible, because the `RtrId` is only under the lost key. No final refusal was attempted. AM05 seems possible if a stated `UETR` is one of the payment's guards and its first return is unreadable, as it is [by location](settled-return-pending-after-key-loss.md).

**Test.** `known_issue_a_settled_return_by_a_registered_end_to_end_id_is_pending_after_a_key_loss`.
