# A copy of a settled payment gets `ORIGINAL-RJCT`

**Found by** a model tester of [the shared type key](bug-copy-key-refuses-another-payment.md), which made it possible. Before that fix, step 3 was refused. It is open.

**Steps.** Start a cluster of four with `--unregistered`. Member 0 registers `UETR` for pacs.008 and `EndToEndId` for pacs.009. Each message below pays member 1 EUR 100.00, with the `EndToEndId` `RENT`, today's `IntrBkSttlmDt` and no `TxId`.

1. Member 0 sends an instant pacs.008, with `wait=false`.
2. Member 1 rejects it with AC06, in a pacs.002 with `OrgnlMsgNmId`.
3. Member 0 sends the new attempt, a pacs.008 with a new `UETR`. It gets ACSC.
4. Member 0 sends a copy of that as a pacs.009 without a `UETR`.

The copy gets AM05 with `ORIGINAL-RJCT-AC06` and the location of the rejection, although its original has settled. A bank that trusts this would pay again under a new reference.
It showed in two of two runs. Without steps 1 and 2, the copy gets `ORIGINAL-ACSC`.

**Cause.** The first attempt keeps the type key. `handle_type_key` sends the second without any such key, so nothing leads from the copy to it.

**Proposed fix.** Number the type key, like a return's slots: a payment whose key is held by one of its own type takes the next number. A copy follows the numbers, and names a settled or open holder before a rejected one.
A smaller fix is to omit `ORIGINAL-RJCT` for a type key, and to say that a later attempt may have settled.

**Test.** None yet.
