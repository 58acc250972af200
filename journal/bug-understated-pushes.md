# A Byzantine gateway exhausts the memory of a client

**Found by** a model tester. A gateway pushed 4 MiB payloads whose instructions state a length of 0, and `pelham watch` grew to 3 GiB.

**Cause.** `get_cost_bytes` charges the stated `payload_length`, and `Instruction::check_payloads` accepts any longer payload as an envelope.

**Status: open.** No fix has been attempted, for lack of time. The proposal is to charge the stored length, and to bound the overhead of an envelope.

**Test.** `known_issue_pushes_with_an_understated_payload_length_exceed_the_credit`.
