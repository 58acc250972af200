# The key against a copy of the other type refused other payments

**Found by** a model tester of [the copy keys](bug-copy-without-a-common-key.md), which caused it. A bank had registered `UETR` for pacs.008 and `EndToEndId` for pacs.009.
Two of its customers paid 100.00 with the `EndToEndId` `RENT`, each with its own `UETR` and `TxId`. The second got AM05 with `ORIGINAL-ACSC`, so the bank could book a payment that it had not made.
The new attempt of a rejected instant payment got AM05 too.

**Cause.** That key has no message type, so it also stopped payments of one type, which their registered element tells apart.

**Fix.** If another payment has the key, the client leaves the id unused. The holder's entry shows which element gave its id. With the same element the payment is sent again without the key, and otherwise its id is closed as a duplicate.
The first entry of a key is final, so all connectors decide alike. A look-up before the submission would miss a holder in the same message.

**Cost.** Such a payment takes two submissions and a look-up. A copy of the other type named the first of the equal payments, and a link's leg stayed a duplicate of one. [Successive keys](bug-copy-names-a-rejected-original.md) fix both.

**Test.** `payments_of_one_type_are_no_copies_under_any_two_elements`.
