# A correct AB03 of 0.4.0 became AG09

**Found** by a model tester, with the script `released_expiry_changes_after_upgrade`. Release 0.4.0 resolved a return with an `OrgnlUETR`, and another payment then used its `OrgnlTxId`.

**Cause.** [An earlier fix](expiry-without-an-original.md) ignored every marker of 0.4.0, and derived the answer again.

**Fix.** The marker counts if the stated `UETR` still has no entry. The closures are completed first, as for any other AB03.

**Test.** `an_expiry_before_payments_of_the_program_0_4_is_permanent_for_an_unused_uetr` failed before the fix.

**Cost.** One look-up for such a return.

**Open.** The AB03 can still become another rejection for other bytes, without an `OrgnlUETR`, or once a payment that does not match has that `UETR`. The marker does not prove there that no copy has settled. `known_issue_an_expiry_before_payments_of_the_program_0_4_changes_without_a_uetr` shows it.
