# After a key loss, a settled return by location stayed pending

**Found** by a model tester, with the script `settled_return_stays_pending_after_key_loss`. The same bytes got PDNG instead of AM05, and the documents advised a pacs.009, which would have paid again.

**Cause.** [An earlier fix](return-by-location-after-key-loss.md) ended the search before the payment's returns were read.

**Fix.** A location needs no proof if the payment's first return is unreadable, because every return of it then gets AM05. The documents warn that a pending return may have settled.

**Test.** `a_settled_return_by_location_is_final_after_a_lost_key` failed before the fix.

**Cost.** One look-up and one payload read, only after a key loss. A return by a `TxId` with a reuse marker still gets PDNG: the first return of the wrong payment could suggest a wrong outcome.

**Open.** `known_issue_a_settled_return_by_a_reused_transaction_id_is_pending_after_a_lost_key` shows that PDNG. ACSC is impossible: the return's `RtrId` and both payments' references are only in payloads under the lost key,
so a history in which the message is an unsent return of the second payment looks the same. No final refusal was attempted.
