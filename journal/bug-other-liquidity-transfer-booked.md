# Another camt.050 got ACSC, and was not booked

**Found** by a model tester. A standing order reused its `EndToEndId` and amount, with another `TxId`, `UETR`, date and outside account. It got "booked at" the first one's location.

**Cause.** Its transfer had only the id, the account and the amount.

**Fix.** The entry has reference hashes: of `TxId`, of `UETR`, and of all other elements but `InstrId` and the amount. A difference gives AM05.
I first planned a fingerprint, as a credit transfer has. But the operators have no common key, and a retry from JSON or the command line would have become a conflict.

An approved proposal and an entry of 0.7.0 have no hashes. Such an entry is another transfer if it precedes the message's `SttlmDt`, and otherwise a repeat, which the camt.025 says.

**Cost.** The hash is unkeyed, so members can confirm a guess of the outside account.

**Test.** `another_liquidity_transfer_under_a_used_reference_is_a_duplicate`.
