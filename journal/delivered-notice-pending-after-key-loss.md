# A delivered notice changed to PDNG

**Found** by a model tester, with the script `delivered_notice_becomes_pending`. A camt.056 about an unreadable payment got ACTC, and PDNG after another payment reused the `TxId`.

**Cause.** [An earlier fix](reused-transaction-id-after-key-loss.md) left that search without an answer, and only a return then looked for its own entry.

**Fix.** A notice does so too.

**Test.** `a_notice_stays_delivered_after_its_unreadable_original_becomes_ambiguous` failed before the fix.

**Cost.** One look-up after a search without an answer.
