# Returns that named their originals by location took gigabytes

**Found** by a model tester, with the reproduction script `returns_by_location_exhaust_memory`. Of 10,000 returns, 4,000 stayed PDNG, and the connector used 4.4 GB.

**Cause.** Each transaction read the whole block, and its entry kept that copy in memory.

**Fix.** A stated reference is looked up first, and suffices if its entry is at the location. Otherwise a submission reads each block once, and keeps only the member's ids. Four times as many look-ups of other members' ids now run at once.

**Test.** `returns_that_name_only_locations_read_each_block_once` counts the reads, which needs no limit on time or memory. A return costs 32, and a block of its own would add 128.
