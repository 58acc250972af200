# A stream never learned new addresses

**Found by** a model tester, with the reproduction script `watch_misses_committee_changes`. After six replacements, a running `watch` knew no validator.

**Cause.** Configurations were pushed only on the connections for submissions, which a reading client never opens.

**Fix.** Each page of a stream already ends with a certified state, which has the configuration's digest. If that differs from the known one, a background task reads the configuration.
Pages of whole blocks have no state, so they start that read after 256 blocks without a proof.

**Test.** `a_watch_follows_the_validators_to_new_addresses`.

**Cost.** One read for each change.
