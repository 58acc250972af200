# After a key loss, `OrgnlMsgId` selected another payment with the same `TxId`

**Found** by a model tester, with the script `lost_key_selects_other_payment`. A command and a later pacs.008 had one `TxId`. A pacs.028 about the pacs.008 got the command's outcome, and one return settled against both. Release 0.3.0 has the bug.

**Cause.** A stated `OrgnlMsgId` or amount skipped the check of the reuse marker, although no reference of an unreadable payload had been compared.

**Fix.** Without a `UETR`, a `TxId` selects an unreadable payment only if it has no reuse marker. The answer is otherwise PDNG: a rejection could be that of a return that has settled under the lost key. A return whose search has no answer now looks for its own earlier entry, so a settled one stays ACSC after a later reuse.

**Test.** `a_reused_transaction_id_selects_no_unreadable_payment` failed before the fix.

**Cost.** Such a payment must be named by its location or `UETR`, even if the amount is stated.
