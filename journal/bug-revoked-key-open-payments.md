# Open payments outlived a key's revocation

**Found by** four model testers, independently.

**Symptom.** A thief queued a payment above the balance. After `member revoke-key`, the next incoming payment released it and emptied the account. Likewise a queued payment or a leg settled after its creditor's lost key was replaced, with a payload that nobody could read.

**Cause.** Keys were checked only at a payment's first entry.

**Fix.** From rule version 5, `ReplaceKey` and a removal record their position, and every settlement of an open payment checks it. A scan then writes the completions `debtor_key_revoked`, `creditor_key_revoked` or `creditor_removed`.

| option | why not |
| --- | --- |
| Store each payment's key index and whether it has a payload | Payments from before the activation have neither, and a thief can rotate the key first. So all of the member's payments end, also the rare incoming one without a payload or a reference |
| Compare with the key history at settlement | The history does not tell a rotation from a replacement, and a rotation must fail no payment |
| End them all in the operation's block | A member can be the creditor of over a million |
| Hold them until the new key confirms them | It needs a new instruction, and the bank cannot cancel a reservation |

The activation has only the key history. It treats each earlier retirement as a revocation: a wrong rejection can be sent again, and a thief's payment cannot be undone.
Before the activation no client can help, because the thief's payment needs none. The runbook suspends the member instead.

**Tests.** `terminations.rs` and the rows `ReplacedKey` and `RotatedKey` of `checks.rs` in `crates/ledger/tests`. The table's cells for version 4 show the old behavior.
`known_issue_activation_ends_the_payments_of_a_rotated_key` shows what the activation costs an honest rotation.
