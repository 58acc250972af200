# The sample for old IDs misses them on large ledgers

**Known since** the [index was bounded](bounded-id-index.md#the-sample-for-old-ids). **Superseded** by [cold filters](cold-filters.md#old-ids), where the look-ups suspend such an author.

**How it shows.** Beyond about 500 million random IDs, the filters of the largest runs no longer fit their 384 MiB. The sample omits those runs, so a Byzantine author can repeat their IDs without being suspended. Each repeat costs disk reads, and changes no outcome.

**Why sampling them would not help.** In those runs a new random ID costs disk reads too. An author that wants reads would send new IDs instead, which no validator can tell from honest ones, and every ACK would wait for the disk.
Only memory that grows with history, or IDs in time order, avoid the reads. Admission bounds their number.

**Test.** `known_issue_sample_misses_old_ids_once_the_filters_exceed_their_memory` is expected to fail.

**Review.** A second model reviewer agrees: a repeat changes no outcome, and suspending its author would not stop the same reads by new IDs. That shows that the sample cannot end the cost, not that no other index could.
