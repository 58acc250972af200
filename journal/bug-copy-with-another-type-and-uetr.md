# A copy with another type and `UETR` paid again

**Found** by a model, as a gap in [the copy keys](bug-copy-without-a-common-key.md). It was a known issue without a test. No recent change caused it.

**Steps.** A bank has `UETR` for pacs.008, `TxId` for pacs.009, and `unique_transaction_id = false`. It pays a pacs.008, and sends that again as a pacs.009 with a regenerated `UETR`. Both pay.

**Cause.** A pacs.009 with a `UETR` had no copy key, because its original was assumed to share that `UETR`. The original's `TxId` was no key.

**Fix.** That pacs.009 also takes the copy key that covers its `TxId`. A type key would have refused payments with different `TxId`s too.

**Cost.** A third entry for such a payment, only under those two elements.

**What stays open.** Of the 36 combinations of two elements and two settings, one still pays a pacs.009 after its pacs.008: `EndToEndId` for pacs.009, with the setting at the original's connector and not at the copy's. The copy's `UETR` and `TxId` fill its group, and a copy key in place of either would let a more likely copy through.

**Tests.** `a_copy_of_the_other_type_with_a_regenerated_uetr_is_a_duplicate` and `known_issue_a_copy_with_another_type_uetr_and_setting_pays_again`.
