# A return to a branch pays its head office's member, or is refused

**Found by** a model tester of [the fix for returns after a move](bug-return-after-a-bank-has-left.md), which caused it.

**Steps.** Start a cluster of four with `--unregistered`, and register `TxId` for members 0, 1 and 2.

1. Add the directory entry `BKAAZZ00LON,Branch,2,2020-01-01,,`. It is a branch of member 0 that settles through member 2.
2. Member 0 pays member 1 EUR 100.00 with a pacs.008 that has the `TxId` `TX-1` and its own BIC in `DbtrAgt`.
3. Member 2 pays member 1 EUR 100.00 with the same `TxId`, another `UETR`, and the branch in `DbtrAgt`.
4. Member 1 sends a pacs.004 for 100.00 with a `RtrId`, `OrgnlTxId` `TX-1` as its only reference, and the branch in `InstdAgt`.

| the branch's payment | expected, and the result before that fix | actual |
| --- | --- | --- |
| has settled | ACSC, to member 2 | RJCT CH21, "payments of members 2 and 0 have these references" |
| was instant, and member 1 has rejected it | RJCT AG09 | **ACSC, to member 0**, as a return of the payment of step 2 |

Each showed in two of two runs, and neither with a bank that is no branch. A branch whose entry has no `first_date` did not reach member 0 either.

**Cause.** `Routing::list_former_routings` now has the date before an entry's `first_date`, on which a branch's BIC leads to its head office. So that member is a former creditor for ever.
`select_original` searches it, and accepts any payment with the stated references, without checking that this payment names the bank or is from that period. Its success also replaces the rejection for the current member's unpaid payment.
A `TxId` is unique only for one debtor.

**Fix.** That part of the earlier fix is undone, because a refusal is less harmful than a payment to the wrong member. So a return to a branch gets AG09 if its head office's member made the payment, before the branch had an entry. Naming that member in `InstdAgt` works.

Both cases could be right if a former member's payment counted only when its business date is in a period in which the named bank led to that member, and its payload names that bank. That is not tried.

**Test.** `a_return_to_a_branch_of_another_member_selects_no_payment_of_its_head_office` in `crates/payments/tests/payments/business_dates.rs`.
