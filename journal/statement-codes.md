# A camt.053 had wrong codes

**Found** by a model tester, without a script. A proprietary return reason of four characters became `Rsn/Cd`, and a customer's payment had the sub-family FICT.

**Cause.** The element was guessed from the reason's length, and the sub-family knew only returns.

**Fix.** A reason keeps its element. A pacs.008 has OTHR, because nothing tells whether it is domestic, cross-border or in a scheme.

**Test.** `a_statement_keeps_a_proprietary_reason_and_calls_no_customer_payment_a_banks_own` failed before the fix.
