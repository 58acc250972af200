# Failures that were seen once, and two leads

No logs of these runs are left, and none was reproduced. A likely cause is no proof.

| observation | source | what is known |
| --- | --- | --- |
| a command with a timeout of 3 s got no answer for 90 s | `protocol-review.md` | Something similar recurred at a load average of 280 (`black-box-check-lacked-messages.md`). The check repeats the command, and each attempt starts from nothing, so this need not be one process that exceeded its timeout |
| 3 of 300,000 transfers had no answer | `staggered-repair.md` | The cause is unknown |
| a pinned `watch` needed 130 to 160 s, and returned the right payloads | `promise-check.md` | The collapse of `backlog-reads.md` had the same symptom, and is fixed |
| validators died by a signal while they exited | `figures-0.3.0.md` | They now exit without the C libraries' exit handlers. That cause is inferred |
| a run with a committee change was stopped after 70 s | `handover.md` | It was already slow before the change. A stall is not excluded |

Model testers also left two leads in the client.

- **Old refusals stay counted, so that a connector with a current key exits.** This was true, and `refusal-by-restarting-validators.md` has the fix and its test. Counted refusals now only start a probe, and only the answers to that probe decide.
- **One of three runs with key changes got a wrong or missing payload, and kept no detail.** A payload is returned only if it matches its certified hash, so it was probably missing.
  `missing-key-after-rotation.md` has a bug with that symptom, which is fixed.
