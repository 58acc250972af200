# An honest connector skipped an indirect participant's limit

**Found** by two model testers. EUR 50,000,000 settled against a limit of 200, if a pacs.009 had the participant as `Dbtr` and its member as `DbtrAgt`, or if an agent had a BIC beside the listed clearing id.

**Cause.** The limit used the look-up that routes a payment, which takes one bank and one identifier.

**Fix.** Each identifier of each `Dbtr`, `DbtrAgt`, `PrvsInstgAgt` and sender is looked up, also in a return's chain, and every limit that is found applies.

**Test.** `the_lowest_limit_of_any_earlier_bank_applies`.

**Validators still cannot enforce the limit**, and no fix exists. The member signs, pays from its own balance, and alone states on whose behalf. Whatever carried that statement, a field of the instruction or the payload,
a dishonest member or a thief omits it and pays the same amount in its own name. A check at the creditor reads the same statement. It could stop only a reservation, and only of a member that admits the breach.
A member's own window limits are what the ledger enforces against a stolen key. Test: `known_issue_a_payment_that_omits_its_participant_has_no_limit`.
