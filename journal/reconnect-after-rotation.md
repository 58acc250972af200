# Each rotation of its own key paused a client for a second

**Found** by a model tester as a lead: a rotation every 0.7 s stalled the connector. In my run on a busy machine, a tenth of the messages took over 5.6 s.

**Cause.** The client closes its gateway connections when it changes its key, and each close starts the delay of 1 s that is meant for a failed gateway.

**Fix.** A key change cancels those delays.

**Test.** `closed_gateways_are_connected_at_once_after_a_key_change`. **Cost.** None.

`rotations_of_its_own_key_fail_no_request_of_a_running_connector` also failed once at a load average of 200, with the documented 429 for a submission that has waited 2 s. No test can exclude that wait on a busy machine,
so the tests' caller now repeats a request after exactly that 429. The tests of the 429 itself do not.

**Leads that did not show.** Two connectors got each of 412 messages at once, during 36 changes each of the debtor's key, the creditor's key and the supervisor, and 36 `replace-key` changes. Exactly one reported each payment as new, and no connector exited.
A second model reviewer checked that change: the 429 precedes any sending, the repeats have a deadline, and the test still requires that each answer calls its payment new.
