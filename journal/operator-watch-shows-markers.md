# The operator's stream showed its markers as rejected transfers

**Found by** a model tester, with the reproduction script `operator_watch_shows_markers`. [Markers](overlapping-approvals.md) had caused it.

**How it showed.** The operator's `watch` printed a transfer of 0.00 with `unknown_creditor` before each funding.

**Cause.** A stream omitted aliases only among outgoing entries, and the operator is also their creditor.

**Fix.** The operator's own aliases with that outcome are not incoming. Its changes and closed ids have other outcomes, and stay, as does an expired marker.

**Test.** `operators_watch_omits_the_markers_of_funding`, which failed before.
