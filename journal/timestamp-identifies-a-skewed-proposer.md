# A timestamp can identify a past proposer

**Found by** a model tester. With one clock 4 s ahead, which is permitted, 138 of 1,222 blocks could be attributed to that validator, and 0 of 241 without the offset.

**Cause.** A block's timestamp is its proposer's clock. Whole seconds hide only offsets well below one second.

**Open, and not attempted.** A member reads the header only after its certificate, and tags are independent, so this tells nothing about an open or a later round.
A fix would date each proposal by the peers' proposals. Those are also what the rules for wrong clocks measure a clock against, so the proposals would feed back into
each other, and every argument about ledger time would need to be redone.

**Test.** `known_issue_timestamp_identifies_a_proposer_whose_clock_is_ahead`.
