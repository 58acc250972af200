# The manual misstated the end of the first business day

**Found by** a model tester, who ran the examples of the payments page in order. The page said that the first business day starts with the next block and ends at the cut-over.
After its `cutover set` for tomorrow, a payment got today's business date.

**Cause.** A cut-over applies from its date on, and earlier dates end at midnight UTC. The ledger does what [payment rules](../docs/concepts/payment-rules.md) specifies, and the summary was wrong for any later date.

**Fix.** The page states that rule. No code has changed, so there is no new test.
