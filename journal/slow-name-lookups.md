# Offline DNS servers stalled healthy gateways

**Found by** a model tester. With host names in the genesis, and 10 of 24 banks offline together with their DNS servers, an unaffected bank's payments and reads stopped for 9 s of every 10.

**Cause.** `lookup_host` runs `getaddrinfo` on Tokio's blocking pool, and cannot be cancelled. A validator's pool has 32 threads, which also run admission and reads. Each offline peer took four.

**Fix.** Each look-up gets its own thread, with at most 8 for a name. The mesh already did so, and the archive has its own pool and only one name. Clients use the same code.
An asynchronous resolver was rejected, because it would ignore the system's name service configuration.

**Test.** `stalled_lookups_block_neither_the_blocking_pool_nor_another_name`. The old code had no replaceable resolver, so the test was seen to fail with the look-up moved back to the pool.

**Cost.** One short-lived thread for each connection to a host name.
