# A return was refused after some changes of the directory

**Found by** a model tester, on a running cluster.

**How it showed.** A pacs.004 to the bank that had paid got CNOR after that bank's entry had ended, and AG01 after it had moved to the returning member. Both closed the return's id. It got AG09 after the bank had become a member, or after a branch had got its own entry.

**Cause.** Former members were searched only for a return that today's routing accepts. And the former routings omitted the date before an entry starts, and let a new member's account precede its old entry.

**Fix.** A return that today's routing refuses uses a former one. `Routing::list_former_routings` has both missing cases. The original payment must still exist, so a wider search cannot pay a member that has not paid.

**Test.** `a_return_reaches_the_paying_member_however_the_directory_has_changed` in `crates/payments/tests/payments/business_dates.rs`.
