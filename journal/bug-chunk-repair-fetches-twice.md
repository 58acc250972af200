# A chunk repair fetched twice its payloads

**Found by** a model tester, and traced in [the slow catch-up](slow-link-catch-up.md).

**Cause.** The collector asked the validator's own store first. That always denies a chunk that is being repaired, and the collector took the denial for a rate of 100%, so it asked twice as many holders.

**Fix.** A repair excludes its own validator.

| 25 MB of payloads, 10 validators, one run each | before | after |
| --- | --- | --- |
| 2 Gbit/s | 50 MB | 26 MB |
| 10 Mbit/s | 38 MB | 38 MB |

**Test.** `repair_asks_only_as_many_holders_as_a_bundle_needs`.

**Still open.** On a slow link the requests become overdue before saturation is measured, so further holders are asked. `known_issue_requests_become_overdue_before_saturation_is_measured` shows that on a simulated link.
