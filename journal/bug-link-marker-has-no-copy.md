# The repeat of an open link waited for the archive

**Found by** a model tester. In an outage of a shared archive, each repeat of a link with an old reserved leg got its result only at the connector's timeout.

**Cause.** A repeat also submits the link's marker, and waits for that receipt. The [local copy](bug-archived-first-entry.md) ended after the keys of the bundle's last open payment, and so before the marker.

**Partial fix.** The copy includes the adjacent markers. On real processes, 1 of 5 repeats now waits, instead of all 5.
That one is a new connector's first link, whose marker precedes its leg. Copying the earlier markers too did not help it, so its marker is probably in another bundle.

**What remains.** A marker in another bundle gets no copy. The repeat then has the right result after the same wait. The remedy would be a repeat that needs only the marker's presence, which was not tried for lack of time.

**Tests.** The bundles in `crates/archive/tests/archive/open_payments.rs` have two markers, whose receipts the tests require during an outage. `known_issue_marker_in_another_bundle_gets_no_copy` shows the rest.
