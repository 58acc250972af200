# A directory entry was ignored, or taken for another

**Found by** model testers, on running clusters.

**How it showed.**
- The operators assigned the branch `BKABZZ00LON` of member 1 to member 2. `/v1/directory` answered member 2, and payments went to member 1.
- A removed member became an indirect participant. Payments went to its removed account, and got AC04.
- The directory had `021000021` and `21000021`. A spreadsheet dropped the zero, and the row paid the other bank's member.

**Cause.** Routing asked the directory only if no account matched, while the look-up of `/v1/directory` never asked the accounts. The test for dropped zeros ran only if the text named a member, and stopped at the first width.

**Fix.** `Routing::precedes_account` is the one rule for JSON, CSV, messages and the look-up: an entry precedes a removed account, and a member's BIC that only covers its branch. A number is refused if any padded form is another entry.

Refusing an entry for a current member's identifier was considered and dropped. Such an entry is how the operators prepare a removal, and it is what remains when a participant joins. The look-up no longer returns it.

**Test.** `crates/iso20022/tests/iso20022/routing.rs`.
