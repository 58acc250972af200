# In an archive's outage, look-ups of old payments delayed the answers to recent ones

**Found by** a model tester of the batched look-ups.

**How it showed.** During an outage, a bank sent a pacs.028 about 300 archived payments. Its connector's acceptance of a new reservation then took 3.1 s, until that request had ended. Before the look-ups of other debtors' ids were batched, it took 0.1 s.

**Cause.** A client runs 32 direct look-ups and 64 reads of found entries at a time. A look-up of an archived entry kept its permit while it retried, so 96 of them stopped all others. Batching extended that limit from the member's own ids to all ids.

**Fix.** A read of a found entry releases its permit at the first refusal because of an archive, and retries under a separate limit of 32. The acceptance then takes 0.1 s again.

**What stays.** While such retries fill their limit, a Byzantine validator's false refusal can put a recent entry behind them. Each refusal lowers its rank.

**Test.** `lookups_in_an_archive_outage_delay_none_of_a_recent_entry`.
