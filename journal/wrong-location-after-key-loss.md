# The location of an unreadable payment stopped the return of another

**Found** by a model tester, with the script `wrong_location_stops_readable_return`. A return had a readable payment's `UETR` and the location of an unreadable, returned one. It got AM05, and its corrected copy AB03, although nothing was resolved.

**Cause.** [An earlier fix](settled-return-pending-after-key-loss.md) selected such a payment without proof, because every return of it gets AM05. But that refusal wrote closures under all stated references.

**Fix.** The refusal closes only the selected payment. An unproven location selects nothing if a stated reference is another payment's id.

The reverse guess gave AG09 to a settled return with the debtor's own `ClrSysRef`, once that could no longer be read. It now gets PDNG.

**Tests.** `the_location_of_an_unreadable_payment_stops_no_return_of_another_payment`, `a_settled_return_with_the_debtors_clearing_reference_is_not_rejected_after_a_key_loss` and `model/selection.rs` failed before the fix.

**Cost.** Those returns get PDNG until they state the right location or none.

**Wrong guess.** The first attempt also gave PDNG for every `UETR` that is no guard of the payment. The model test found payments with such a `UETR`. An interrupted or conflicting first attempt can record it before the payment, so its settled return would have changed from AM05 to PDNG.

**Open.** For the same reason, that `UETR` does not confirm the location for a first return, as in 0.4.0. The creditor cannot read which payment the record names. The location with only the registered element works. `known_issue_a_uetr_selects_no_unreadable_payment_that_took_two_attempts` shows it.
