# A validator in a restart loop fired no alert

**Found by** a model tester, with a real Prometheus. A disk filled during an outage of the S3 archive. Each start then waited 3 s for the archive and stopped, and the unit restarted it after 2 s.
For 100 s neither `PelhamValidatorDown` nor `PelhamValidatorNotReady` fired at a scrape interval of 2 s. At 5 s and 15 s they came over a minute late, and flapped. `/readyz` said that the validator was waiting to join the validator set.

**Cause.** Scrapes alternated between `up == 0` and `pelham_ready == 0`. A failed scrape makes `pelham_ready` stale, so each rule's `for` clause kept starting again.
The status had one flag for "has its keys", and described all that precedes it as joining.

**Fix.** `PelhamValidatorNotReady` holds under either condition, as the observer's rule already did. So it now also fires a minute after a validator goes down.
The status names each stage of a start. The four time gauges, which were 0 during a start, are now omitted like the other unknown values.

**Tests.** The alternating series in `packaging/tests/alerts.yml`, `start_on_a_full_disk_is_not_described_as_joining` and `metrics_omit_the_times_during_a_start`.
