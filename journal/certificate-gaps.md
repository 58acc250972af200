# Certificates of a long gap were never fetched

**Found by** a model tester reading `find_certificate`. A validator that executes its log again while no peer answers has no certificates for those heights. Beyond 16,384 of them it could never serve a receipt
or a peer's backfill, and the audit called that valid. It was not reproduced on processes.

**Fix.** A task looks for one certificate in each interval of 4,096 heights, from height 1 after each start, and asks the peers in turn for a missing one. The interval's own slots may be archived by then,
so it goes to `store.history.fetched_certificates`. Readiness does not depend on it, because no peer may have one either. The audit verifies those certificates, and exits with 3 while a height has no receipt.

Fetching only when a read fails was rejected: the peers that have the certificates may replace their disks before anybody reads those heights.

**Tests.** `fetched_certificates_prove_a_long_gap_and_complete_its_audit` replaces the expected failure, and `a_gap_gets_a_certificate_from_the_only_peer_that_has_one` runs the task over TLS.

**Cost.** After each start, one read for each 4,096 heights, 20 a second, mostly from the archive. While a gap remains, one request a second.
