# A member's requests made validators offer an old snapshot

**Found by** a review, and shown on real processes by a model tester. [The longer retention](bug-snapshot-restarts-on-slow-link.md) caused it.

**How it showed.** A member started an empty observer every second. Within a minute, a wiped validator loaded a snapshot that was 131 heights old. By the code, requests for parts could make that hours, which the validator must execute before it votes.

**Cause.** Each retained snapshot multiplied by 4 the time for which the next one was offered, and any member's request extended a retention.

**Fix.** A snapshot is offered for 64 heights, and retained for 512. Only the oldest two are retained longer, and only by requests whose parts they all have.

**Tests.** `requests_make_a_peer_retain_few_snapshots_and_offer_no_old_one` failed before. It replaces a test that expected the old offers. `a_download_extends_the_retention_of_no_other_snapshot` guards the last condition.

**Cost.** A peer holds up to two old ledgers, and eight of the last 512 heights. While other requesters occupy both extensions, a slow download chooses again every 512 heights with its verified parts.
It then finishes only if its link is faster than the parts change. `known_issue_other_requesters_occupy_both_extended_snapshots` shows the dropped snapshot.
