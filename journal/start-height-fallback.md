# A late repeat was reported as a new payment

**Found by** two model testers, with the reproduction scripts `late_repeat_not_marked` and `repeat_reported_as_new_payment`. An idle connector at 30 to 60 ms from the validators answered a repeat without `already_settled`.

**Cause.** A submission waited 100 ms for the current height and then used the last known one, however old. A failed read also counted as a refresh.

**Fix.** A submission sends nothing until a read of the height has succeeded, or a result of the last 100 ms has raised it.

**Test.** `an_idle_connector_marks_a_repeat_although_its_own_validator_is_silent`.

**Cost.** The first payment after a pause waits for the read, which takes [one round trip](idle-connector-latency.md), and a failover if the bank's own validator is silent.
