# Batches of old rounds did not count as usage

**Found by** a model-made review of the [fix for catch-ups](catch-up-charges-rate-limit.md), which caused it. It was not reproduced on real processes.

**How it would show.** A gateway ignored a batch that was over 8 rounds old, but a block may include one of 32. A Byzantine author could so keep a flooding bank's weight out of its usage, and that bank at the front of honest queues.

**Fix.** Every batch that a block may still include counts as recent weight. A catch-up then adds at most 32 rounds of every bank's load, which decays within seconds. Such a batch still causes no debt, and a Byzantine gateway could always ignore a rate limit.

**Test.** `batch_of_an_old_round_counts_as_usage_while_a_block_may_include_it`, which fails without the fix.
