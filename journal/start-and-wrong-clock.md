# A wrong clock paid early, or rejected a valid transaction

**Found** by a model tester, with the reproduction script `start_time_with_wrong_clock`. A clock 8 s ahead paid 8 s before `FrTm`, and one 60 s behind answered DT01 after it.

**Cause.** The check of a start against the ledger's time allowed 10 s, and only TM01 was compared with that time. Reading the code showed a third case: a clock far ahead gave TM01 if the ledger's time gave any rejection, even DT01, and the same bytes paid on their date.

**Fix.** A transaction is sent only after a certified block has reached its start, for which it waits up to 10 s. DT01 and TM01 are reported only if the ledger's time gives the same reason. Otherwise the status is PDNG.

**Test.** `a_wrong_clock_neither_pays_before_a_start_nor_rejects_what_can_settle` needs faketime, and failed before the fix.

**Cost.** A transaction that is submitted at the moment of its start waits for one more block. Others make no further read.
