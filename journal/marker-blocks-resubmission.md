# A bundle that executed only its marker was never signed again

**Found by** a model tester (`marker_blocks_resubmission`). The [markers](overlapping-submissions.md) had caused it; no release had it.

**How it showed.** With `supervisor set` and `supervisor clear` 0.1 s apart, a few payments ended as `unknown` on a healthy network.

**Cause.** The bundle executed under the supervisor, so only its marker got an entry. When the client learned that, its keys were current again, so it kept the bundle. No gateway queues a bundle with a certified id.

**Fix.** If the marker is certified and the configuration has changed in any way since the signature, the unanswered transfers go into a new bundle. That has the newest configuration, so it cannot loop.

**Test.** `a_transfer_is_signed_again_if_only_its_marker_executes_under_a_brief_supervisor`, which failed before. **Cost.** None.
