# A refusal after a key loss led to another payment

**Found** by a model tester, with the script `lost_key_refusal_gets_other_outcome`. A recurring payment had the unregistered `EndToEndId` and the values of an unreadable payment of 0.2.0, and got AM05.
After the key was restored it got `ORIGINAL-ACSC`, although it was distinct and unpaid.

**Cause.** A regression of [the fix for unreadable payments](unreadable-payment-as-empty.md). The transaction takes the unreadable payment's transfer id for the search, and the refusal's records stored that id as if the match were verified.

**Fix.** `record_lost_key_refusal` stores the id of the registered element, so the records lead to no outcome. With the key, a true copy still finds its original by the `EndToEndId`.

**Test.** `a_refused_recurring_payment_gets_no_outcome_after_a_key_is_restored` failed before the fix.

**Cost.** None. The refusal stays final, so the recurring payment needs new references.
