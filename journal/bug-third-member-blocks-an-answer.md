# Any member could block the answers to a bank that has moved

**Found by** a model tester of [the tombstones](directory-tombstones.md), whose change caused it.

**Steps.** Add the directory entry `SAVEZZ00,Bank,0,,,`, remove it, and give member 2 that BIC.

1. Member 2 reserves a payment to member 1.
2. Member 3 reserves 0.01 to member 1 under the same `UETR`, which is public, with itself as `InstgAgt` and `SAVEZZ00` as `DbtrAgt`.
3. Member 1 accepts with `SAVEZZ00` in `InstdAgt`, or sends such a pacs.028.

Both get PDNG and the advice to name the paying member in `InstdAgt`, which they do. So an instant payment expires. Without step 1, the acceptance settles member 3's payment. Without the removed entry, or before that change, both get the status of member 2's payment.

**Cause.** To stop a former member from hiding its own payment, a message to a bank with several members searched for forwarded payments. That search covered every member, as for a message that names only `DbtrAgt`.

**Fix.** If a message names the payment's sender, `list_forwarded_payments` searches only that sender's current and former members.

**Test.** `a_third_members_payment_has_no_effect_on_a_message_that_names_a_moved_sender`.
