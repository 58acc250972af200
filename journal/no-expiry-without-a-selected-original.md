# A return with a wrong `OrgnlUETR` got AB03 after its corrected copy had settled

**Found** by a model tester, with `wrong_receiver_resolves_as_expired --uetr`. AB03 asks for a new `RtrId`, which paid again. [The first fix](expiry-after-a-corrected-return.md) left this case open, and also a wrong receiver without the payment's id and a copy in flight.

**Cause.** A resolution took the absence of a payment with the stated references as proof that no copy settles. If one of them is wrong, nothing leads to the corrected copy.

**Fix.** Only a return with a selected original gets AB03, from its certified entry. Otherwise the resolution writes the same closures as before and answers AG09, whose `AddtlInf` says to keep the `RtrId`. A submission gets AB03 once the original exists. An AB03 that 0.4.0 or 0.5.0 stored stays, with a warning. A marker with a new id lets a repeated resolution skip the search while the named payments have no return. The first attempt lacked that condition, and the randomized test in `model/selection.rs` showed an AB03 that became AG09.

**Rejected.** An index of all returns by `RtrId` needs a migration on every network, and misses a copy in flight. A closure by `RtrId` alone would stop the returns of other payments that share it.

**Tests.** `a_return_with_a_wrong_uetr_or_receiver_gets_no_ab03_before_or_after_its_corrected_copy` and `a_return_by_an_unrecorded_uetr_gets_no_ab03_while_its_corrected_copy_can_settle` failed before the fix.
The tests that expected AB03 without an original now expect AG09 there, and still require AB03 from each copy after the original. The test that such an AB03 is permanent now gets it from the program of 0.5.0.

**Cost.** A bank learns that it needs a new `RtrId` only from a submission after the original, which uses one of that payment's 100 return numbers. A regenerated copy of a return that only 0.4.0 has resolved gets AG09 instead of AB03 until then, because that release's marker follows from the bytes.

**Open.** A stored AB03 of an earlier release stays even if the corrected copy has settled, because a final answer must not change. These tests show it:

- `known_issue_returned_payments_of_the_program_0_4_keep_ab03_for_a_wrong_uetr`
- `known_issue_returned_payments_of_the_program_0_5_keep_ab03_for_a_wrong_uetr`
- `known_issue_returned_payments_of_the_program_0_5_keep_ab03_for_a_wrong_receiver`

The two with 0.5.0 at first failed in 4 of 112 runs on a busy machine: a connector answered AG09 directly after that program's AB03, and AB03 to the next request. An absence rests on f + k + 1 validators, which may not have the marker's certificate yet. The tests now wait until every validator has it.

The AB03 of a submission [becomes AM05 after a key loss](expired-return-after-key-loss.md).

## Review by a model tester

A bare AG09 is also the answer when nothing is closed, so the changed tests had become weaker. They now use `assert_return_closure`, which requires the text "never settles".

**No bug: AM05 for a resolved return without a `RtrId`.** If a return of its amount with another `MsgId` settles before the first has had AB03, that may be its regenerated copy. AB03 would invite a second payment. `a_resolved_return_without_an_id_gets_am05_after_a_possible_copy_has_settled` shows it. An AB03 of 0.5.0 stays, which has its own test.

**No bug: `fuzz_concurrent_returns` paid after a key loss.** Its last phase sends a copy by location for the first time. The run kept no history. With two copies instead of four, 3 of 146 cases paid in that phase, and each had had only CH21 or an AG09 without "never settles". So that was the return's first payment.
