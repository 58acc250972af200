# A payment that was submitted in time was certified long after its deadline

**Known** from `ledger-time.md`. Model testers reproduced it with one halt, and with two in a row.

**Symptom.** Payments with deadlines of 2 s were certified after a halt of 8 s, with a ledger time before their deadlines.

**Causes, and what is fixed.**

| cause | state |
| --- | --- |
| The client signed an old submission time during the halt | [Fixed](bug-settled-after-deadline.md) |
| Proposers omitted bundles after a halt at most once in 12 rounds, so that slow rounds still settle | Fixed for a second and a third halt. A round that lasts twice as long as the one before it tells a halt from slow rounds. Without a limit, a halt in every fourth round would settle nothing |
| The block was proposed before the halt | No fix is possible |
| A Byzantine proposer includes old batches right after the halt | Open |

**Why the rest stays.** Some last message makes a payment final, and the network can delay it for any time. Its recipient cannot then refuse the payment, because another validator may have received it in time and certified the block.
Completing a payment one block later, against newer readings, only moves the problem to that block.

A Byzantine proposer's block is one that would have been valid just before the halt, so no ledger rule can refuse it. Only a vote that reads a clock could, and such votes split rounds and identified proposers (`ledger-time.md`). It would not improve the bound, which the third cause already sets.
In every case the receipt's time is before the deadline, and no rejection was reported, because an absent entry is never final.

**Tests.** `second_and_third_halt_defer_bundles_again_but_frequent_halts_leave_rounds_with_bundles` in `crates/validator/src/resumption.rs`, and `known_issue_block_proposed_before_a_halt_is_certified_after_its_deadlines` in the simulator.
