# A transaction with another `UETR` was taken for a copy

**Found** by a model tester, with the script `distinct_uetr_gets_false_duplicate`. With `EndToEndId` registered, the second transaction of a message got AM05 and `ORIGINAL-ACSC`.
It had the first one's values, and that one's `EndToEndId` as its `TxId`.

**Cause.** The [rule for a copy that has moved a reference](transaction-id-as-end-to-end-id.md) ignored the `UETR`, in both orders.

**Fix.** The rule does not apply if both have a `UETR`. If those are equal, the id of that `UETR` stops the copy.

Release 0.4.0 stored no refusal if the transfer id was the `UETR` or was held by the other's record, so the same bytes would settle after the upgrade.
A member that has registered `EndToEndId` therefore commits a marker before its first message, and the old rule applies to entries before it.

**Test.** `different_uetrs_distinguish_a_transaction_id_from_an_equal_end_to_end_id` failed before the fix. `a_transaction_that_0_4_may_have_refused_despite_its_uetr_pays_nothing` covers the marker.

**Cost.** One commit for each such member, and one look-up for each process and message type. The marker does not cover a process of 0.4.0 that still runs after it.
