# Damage in a record of no block failed the audit for ever

**Found by** a model tester reading the code. The audit verifies every log record, and a validator reported only what it read. So nothing short of an empty disk ended exit code 1.

**Fix.** After each start, and then weekly, the validator verifies the local segments of its batch log and its repair log at 5 MiB/s. A report starts a pass, after which the audit skips that segment.
Letting the audit ignore such records was rejected: a rebuild needs them, and would replace the whole log.

**Test.** `damage_in_a_log_record_of_no_block_is_found_and_then_passes_the_audit`. It shows that the reads find nothing and that the audit fails, before it runs the scan.

**Cost.** Up to 10 MiB/s of disk reads, for 3.6 hours with 64 GiB of local log.
