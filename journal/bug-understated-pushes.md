# A Byzantine gateway exhausted the memory of a client

**Found by** a model tester. A gateway pushed 4 MiB payloads whose instructions state a length of 0, and `pelham watch` grew to 3 GiB.

**Cause.** `get_cost_bytes` charged the stated `payload_length`, and `Instruction::check_payloads` accepted any longer payload as an envelope.
An announcer could do the same with its responses.

**Fix.** A bundle states each envelope's overhead in one byte, in every release. So `check_payloads` refuses a payload that exceeds its `payload_length` by more than 255 bytes, and the cache charges those 255 bytes for each payload.
Charging the stored length alone would not have covered announcers, which pay when a payload is requested.

With the fix the watcher peaks at 41 MiB, against 3,107 before and 248 with true lengths.

**Cost.** A payload of 2 KB takes 11% more of its gateway's credit.

**Test.** `pushes_with_an_understated_payload_length_stay_within_the_credit`. It fails without either half of the fix.
