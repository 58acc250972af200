# An answer by `DbtrAgt` made a look-up for each member

**Found by** a model tester of [the fix for forwarded payments](bug-forwarded-payment-gets-another-status.md), which caused it. With 120 accounts, most of 3,000 instant payments expired if their answers named only `OrgnlTxRef/DbtrAgt`.

**Cause.** Such an answer must know that no other member has forwarded a payment with its id. Each of the 119 absences was a request of its own to f + 2k + 1 validators.

**Fix.** `MemberPresence` asks which members have an id, for all ids of 10 ms at once, under the rule for a member's own ids. Only a member that has the id is searched, as before. So the selection is the same.

With four validators and 120 accounts on four cores of a busy machine, 471 of 3,000 instant payments settled before the fix, and the answers took 116 s. Now all settle in 1.1 s, against 1.2 s with `InstdAgt`. It is not measured with 120 validators.

| option | why not |
| --- | --- |
| skip the search while the named member's payment is open | ids are public, so a forwarded copy with a larger amount can arrive in that time, and its answer gets the other payment's ACSC |
| search only the reservations that the process has streamed | the bank can stream through another connector |
| refuse such answers | release 0.7.0 documents them |

**Cost.** A validator makes one index look-up, and sends one byte, for each member and id.

**Tests.** `an_answer_by_the_debtor_bank_makes_no_lookup_for_a_member_without_its_id`, the other tests of `answer_selection.rs`, and `member_presence_names_each_debtor_of_an_id`.
