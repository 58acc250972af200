# A backfill stopped once its peers had rotated their keys

**Found by** a model tester.

**Cause.** A download's connection pool had the keys and addresses of the process's start.

**Fix.** The driver replaces its pool whenever the committee or an address changes. That covers the snapshot, the backfill and the restoration of archive objects.

**Test.** `download_follows_the_addresses_that_it_learns_after_its_start`. The tester's reproduction script is `backfill_misses_committee_changes`.
