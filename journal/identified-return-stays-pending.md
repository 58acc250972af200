# A pacs.028 that identified the returned payment got PDNG

**Found** by a model tester that reviewed [the fix of the return index](incomplete-return-index.md).

## An `EndToEndId` that one message type has registered

Release 0.4.0 answered ACSC. With `UETR` registered for the other type, the request stayed PDNG after the upgrade.

**Cause.** That fix accepted `OrgnlEndToEndId` only if no type had another element.

**Fix.** One registration suffices, because it declares the member's `EndToEndId` values unique. The other type does not enforce that, so the index is still read, and a second match or a shared name under that `EndToEndId` gives PDNG.

**Test.** `an_end_to_end_id_that_one_message_type_has_registered_identifies_a_returned_payment` failed before the fix.

**Limit.** If the debtor repeats that `EndToEndId` in a payment whose id is its `UETR`, the return of that payment has no index entries. A request without `OrgnlUETR` then means the first payment, as in 0.4.0.
`known_issue_a_status_request_misses_a_return_by_uetr_with_a_registered_end_to_end_id` shows it.

## A `UETR` that is not registered

The request got PDNG if an earlier return of another payment had its `RtrId`, in 0.4.0 too.

**Cause.** The `UETR` was only tried as a transfer id, and the index holds only the first payment of a name.

**Wrong guess.** The creditor cannot follow the record under the `UETR`, because it has no key for that payload.

**Fix.** A payment directly follows its guards, so the record's location leads to it, also for returns of earlier releases. A payment that needed a second attempt, as one with a reused `TxId` does, is in a later block. Its return writes an index entry under the `UETR`; for a return of an earlier release, sending it again does.

**Test.** `an_unregistered_uetr_identifies_a_returned_payment` failed before the fix.

**Cost.** A return of a payment with such a `UETR` takes one more look-up, and in the second case one more record. A request that nothing else answers reads one block. No existing format changed.
