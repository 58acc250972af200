# A copy of the other type paid again if a third payment had its content id

**Found** by a model tester, with the reproduction script `copy_pays_if_content_id_is_taken`. All three had one `MsgId`, `EndToEndId` and values.

**Cause.** If a `UETR` or `TxId` told a transaction from the holder of its content id, it recorded no content at all. So its copy was compared only with that holder.

**Fix.** Only a holder with both references lets both a payment with only a `TxId` and its copy with only a `UETR` pass. Those now share a second id.
An unbounded chain would cost a bank with a constant `MsgId` one read for each earlier payment.

**Test.** `a_copy_of_the_other_type_pays_nothing_although_a_third_payment_has_its_content` and `a_copy_of_the_other_type_repeats_no_payment_of_0_3_that_shares_its_content` failed before the fix.

**Cost.** One more look-up and record in that case. The migration of contents writes it for earlier payments, and reads one more record for each.

**Wrong guess.** At first a refused copy recorded the second id too, and then stopped a distinct payment. A model tester showed that (`refused_copy_blocks_distinct_payment`), and `a_refused_copy_stops_no_other_payment_with_its_content` failed before.
A transaction whose id was resolved must still close it: that fix first omitted this, which a model tester saw in the code. `a_transaction_with_a_resolved_id_stops_its_copy_although_a_third_payment_has_its_content` failed before.
