# A copy of a settled payment gets `ORIGINAL-RJCT`

**Found by** a model tester of [the shared type key](bug-copy-key-refuses-another-payment.md), which made it possible. Before that fix, step 3 was refused.

**Steps.** Start a cluster of four with `--unregistered`. Member 0 registers `UETR` for pacs.008 and `EndToEndId` for pacs.009. Each message below pays member 1 EUR 100.00, with the `EndToEndId` `RENT`, today's `IntrBkSttlmDt` and no `TxId`.

1. Member 0 sends an instant pacs.008, with `wait=false`.
2. Member 1 rejects it with AC06, in a pacs.002 with `OrgnlMsgNmId`.
3. Member 0 sends the new attempt, a pacs.008 with a new `UETR`. It gets ACSC.
4. Member 0 sends a copy of that as a pacs.009 without a `UETR`.

The copy gets AM05 with `ORIGINAL-RJCT-AC06` and the location of the rejection, although its original has settled. A bank that trusts this would pay again under a new reference.
It showed in two of two runs. Without steps 1 and 2, the copy gets `ORIGINAL-ACSC`.

**Cause.** The first attempt keeps the type key. `handle_type_key` sends the second without any such key, so nothing leads from the copy to it.

**Fix.** The type key has three successors. A payment whose key is held by its own type takes the next one, unless a holder has settled. `follow_links` passes a holder that has failed, so the copy, its resend and a pacs.028 all name the first attempt that has not failed. If all four have failed, the answer names no original.
A link is sent only once, so its legs select their keys by look-ups first. Before, a leg got AM05 if an equal payment of its own type existed, or was in the same link.

| other option | why not |
| --- | --- |
| unlimited successors | n concurrent equal payments would take n commits |
| no original for any type key | the close of a copy does not tell a type key from another, so a pacs.028 would still name the rejection |
| a link without the key, after a look-up | a concurrent copy of the other type would pay again |

**Cost.** One more look-up for a conflict with a failed payment, and one for each leg that has a type key.

**A race that remained.** A leg got AM05 with `ORIGINAL-ACSC` if an equal payment of its type was certified between that look-up and the link, so its bank could book a payment that it had not made.
The leg's key is now shared like any type key: a conflict leaves the id unused, and the holder decides how it is closed. It is a duplicate only of the other type, and otherwise gets AB03, while the other legs get ED05.
The link still fails, because the ledger fails it for good once it skips one leg's group. Tests: `a_leg_that_an_equal_payment_of_the_other_type_overtakes_is_a_duplicate` and `known_issue_a_link_fails_if_an_equal_payment_of_its_type_overtakes_a_leg`.

**Tests.** `a_copy_of_the_other_type_names_no_rejection_once_a_later_attempt_has_settled` and `a_leg_is_a_duplicate_only_of_a_payment_of_the_other_type`.
