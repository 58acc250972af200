# A skipped `Submit` counted as an acknowledgement

**Found** by a model tester, as a lead. It was reproduced in the router, not on real processes.

**Symptom.** A gateway that had not acknowledged one bundle stayed its primary past the acknowledgement timeout, if a later bundle in the same queue finished elsewhere. No result was wrong.

**Cause.** The connection reported a skipped `Submit` as `Received`. The router applied that to the oldest unacknowledged upload, and added its age to the median delay of acknowledgements, which lengthens the timeout.

**Fix.** The connection reports `GatewayEvent::Skipped` with the index of the `Submit`. The router removes that upload, and takes no sample.

**Tests.** `a_skipped_submit_acknowledges_no_earlier_one` failed while the event was handled as an acknowledgement. `a_skipped_submit_is_reported_with_its_index_among_the_submits` covers the connection.

**Cost.** A map replaces each gateway's queue of upload times.
