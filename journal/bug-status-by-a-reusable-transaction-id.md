# A pacs.028 by a reusable `TxId` got AB03, and its payment then settled

**Found by** the payment model, in seed 552105, one of 60,000.

**Steps.** A bank with `unique_transaction_id = false` has registered no element. It resolves the id `TX-2`, and a pacs.028 by that `TxId` gets AB03. It then registers `UETR`, and a pacs.008 with that `TxId` settles.

**Cause.** Without a registration, a close is final if every stated reference gives its id, because each is then the id or a key under any element. A reusable `TxId` is no key.

**Fix.** Such a request gets PDNG, as it does after the registration.

**Test.** `a_closed_reusable_transaction_id_gives_no_final_status_before_a_registration`.
