# A paid message got a bare RJCT after the upgrade

**Found by** a model tester, who sent 51 messages that 0.7.0 had accepted again. 21 got FF01 without their outcome, so a bank could refund a settled payment.

**Cause.** The new rules against ambiguous XML reject a whole message. Its ids were looked up only on networks with entries from before 0.7.0. The rule against comments also applied to notices and camt.050, of which no creditor credits a value.

**Fix.** The transactions of a message that only the new rules reject get the answers of their ids' entries. Doing so for every rejected message was wrong: a camt.056 that quotes a paid pacs.008 got ACSC. The rule against comments applies only to payments.

**A related find.** `</:PmtId>`, `xmlns:p=''` and `<?a:b?>` settled, although `expat` refuses them, and so did an amount beside U+0085. They now get FF01.
The tester proposed to refuse them in the parser, and to trim only XML's white space. The first would repeat the bug above. The second would give a paid message another id. So both are rules for a new message only.

**Test:** `crates/payments/tests/payments/stricter_rules.rs`.
