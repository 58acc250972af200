# An added validator does not know its peers' versions

**Found by** a model tester: `peers[].version` is `null` on a validator beyond the genesis's indexes.

**Cause.** Only the connecting side names its release, and peers connect only to the holders of chunks.

**Open, and not attempted.** The answer is unknown, not wrong. The listener would have to name its release, which changes the wire format and rules out a rolling upgrade, or every peer would have to connect only for this.

**Test.** `known_issue_added_validator_does_not_report_the_versions_of_its_peers`.
