# A transaction that got AM05 paid when its message was sent again

**Found** by a model tester, with the reproduction script `rejected_transaction_pays_on_resend`. Two transactions shared a `TxId`. Once the first one's deadline had passed, the second settled.

**Cause.** A transaction reserved its ids within the message only if it passed all checks, and those read the clock and the configuration.

**Fix.** Every transaction but an advice reserves its ids first, from the message's bytes alone. An advice is exempt because it shares its references with its cover payment.

**Test.** `a_repeated_id_is_refused_whatever_the_clock_and_the_configuration_say_of_its_first_use` failed before the fix. The script's message has a time of day and an old `CreDtTm`, which now [give TM01](undated-times.md) at once, so it was run with a current `CreDtTm`.

**Cost.** A valid transaction after an invalid one with the same id gets AM05. It used to pay.
