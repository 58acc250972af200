# Open payments could exceed a checkpoint

**Found by** a calculation in a review. No run has shown it.

**How it would show.** The operators can raise each member's limit on open payments to 1,048,576, and nothing bounded the sum. A checkpoint holds every open payment, at 52 to 91 bytes, and a state file has at most 1 GiB.
Every validator would fail to write the same checkpoint, also after a restart.

**Fix.** From rule version 5, a payment that would stay open gets `too_many_open_payments` while the ledger has 8,388,608. That is twice the sum of the default limits, and under 0.9 GB with the pages' own bytes.

| other option | why not |
| --- | --- |
| refuse a limit that takes the sum above the bound | a lowered limit ends no payment, and new members lower the default, so the sum does not bound the count |
| larger checkpoints | [4.2 million](largest-states-and-messages.md) already take 2.6 GiB of memory, so the bound would only move to the memory |

**Cost.** One counter. At the bound, debtors with raised limits can take the capacity of others. Rule version 4 must replay as before, and keeps the bug.

**Test.** `known_issue_only_rule_version_5_bounds_the_total_of_open_payments` opens that many on the real ledger. It was not run on real processes, where each validator would take over 5 GiB.
