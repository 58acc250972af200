# Each route assembled its own result

**Found** in a design review, and by model testers:

- The approval that paid out a withdrawal said that it had moved no money, and a repeated answer never did.
- `/v1/answers` gave the `settled` of a payment that had awaited no answer. Only the pacs.002 had that check.
- With several operators, a pacs.002 and a resolution were sent without approvals, and stayed unknown for ever.
- `/v1/funding` and `accept --proposal` proposed what had already ended, and `approve` exited with 0 whatever became of the request.

**Cause.** `already_settled` was an argument that each caller chose, and JSON, XML and the commands each had a copy of these flows.

**Fix.** `submit_answers`, `submit_funding`, `finish_approved_action` and `resolve_id` build the whole result. A completion is a request's own if that request's answer has ended the payment, and the renderers derive `already_settled` from that.

**Tests.** `every_interface_gives_each_request_the_same_result`, `funding_and_answers_need_the_threshold_of_operators`, and `proved_answers.rs` of the payments crate.
