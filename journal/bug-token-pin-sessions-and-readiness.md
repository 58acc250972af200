# A wrong PIN, an idle connector and few sessions in a PKCS#11 token

**Found by** a model tester, with a proxy library in front of SoftHSM.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| a connector tried a wrong PIN 31 times in 10 s | only `CKR_PIN_INCORRECT` was remembered | a PIN that has never worked is remembered after any failure, unless the code shows that the token has not checked it | `pin_is_tried_again_only_if_it_has_worked_or_was_not_checked` |
| an idle connector stayed ready without its token | it probed only after a failure | it signs a probe every second | `idle_connector_becomes_unready_without_its_token` |
| with 2 sessions, 40 of 40 readiness checks failed, and `key rotate` exited with 2 | each `CKR_SESSION_COUNT` failed a request and reset the library, which closed the working sessions | a worker without a session returns its request to the queue and pauses. Only the last worker, or a key generation, resets the library, and then tries again | `request_fails_only_if_no_worker_has_a_session` |
| five commands left 40 sessions open | the process ends without exit handlers | `finalize_libraries` waits for the running calls and calls `C_Finalize`, within 1 s | `command_finalizes_its_library` |

**A trade-off.** A PIN that has worked is tried again after a general error. Otherwise one fault of a remote token during a login would stop all payments until a restart.
So a token that hides `CKR_PIN_INCORRECT` can still be locked if its PIN is changed while a process has the old one. [A later fix](bug-pin-change.md) narrows that.
