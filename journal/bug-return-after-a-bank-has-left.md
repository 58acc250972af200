# A return was refused after some changes of the directory

**Found by** a model tester, on a running cluster.

**How it showed.** A pacs.004 to the bank that had paid got CNOR after that bank's entry had ended, and AG01 after it had moved to the returning member. Both closed the return's id. It got AG09 after the bank had become a member, or after a branch had got its own entry.

**Cause.** Former members were searched only for a return that today's routing accepts. And the former routings omitted the date before an entry starts, and let a new member's account precede its old entry.

**Fix.** A return that today's routing refuses uses a former one. `Routing::list_former_routings` lets an old entry precede a new member's account.

**A wrong guess.** It also got the date before an entry starts, on the argument that a wider search cannot pay a member that has not paid. But references are unique only for one debtor, so that [paid a branch's head office](bug-return-to-a-branch-selects-the-head-office.md), and is undone.

**Test.** `a_return_reaches_the_paying_member_however_the_directory_has_changed` in `crates/payments/tests/payments/business_dates.rs`.
