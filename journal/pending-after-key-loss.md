# Transactions stayed PDNG after a lost key

**Found** as a documented limit, and reproduced by a model tester's script `k15_pending_after_key_loss`.

**Cause.** An unreadable payload, record or alias was treated like an unreachable ledger, although no retry could help.

**Fix.** Each case has a final answer that needs no key.

| case | answer |
| --- | --- |
| the entry's id is the transaction's `UETR` or `TxId`, and its values are equal | its status, as a pacs.028 already gave |
| the entry's id is an `EndToEndId`, or its values differ | AM05 with the original's outcome |
| an unreadable record or alias holds a reference | AM05, or `conflict`; a message also uses up its own id |
| an earlier return of the payment is unreadable | AM05; the return is [closed](resolve-before-due.md) |

The last two write to the ledger so that the same bytes cannot pay if the key is found again.

**Test.** `each_transaction_is_final_after_a_lost_key` failed before the fix. An existing test expected PDNG for a second return, and now expects AM05; both pay nothing.

A record's payment follows it in the block, so its values could be read without a key. Other values do not prove another payment, though: it may be an amended copy.
