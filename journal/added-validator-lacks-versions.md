# An added validator does not know its peers' versions

**Found by** a model tester: `peers[].version` is `null` on a validator beyond the genesis's indexes.

**Cause.** Only the connecting side names its release, and peers connect only to the holders of chunks.

**Fixed** by [the status in packet headers](status-in-packet-headers.md).

**Test.** `added_validator_reports_the_versions_of_its_peers`.
