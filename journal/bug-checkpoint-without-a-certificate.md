# A store that restarted at an uncertified height had no certified state

**Found by** two model testers. After a crash, `account --observer` exited with 3 until the observer reached a validator. And after `--accept-lost-history`, a single surviving disk offered no snapshot.

**Cause.** A checkpoint saved only the last executed state. If that height had no certificate of its own, the newest certified state was gone, and only other validators could certify a later one.

**Fix.** Such a checkpoint also saves the newest certified state, without the parts that both share. It is the snapshot after a start, and account reads use it in place of their own copy of the checkpoint's accounts.

| other option | why not |
| --- | --- |
| a checkpoint only at a certified height | the ID index cannot be saved at an earlier height, a busy validator is rarely at a certified one, and a shutdown cannot wait for one |
| a snapshot with a chain of headers to a later certificate | a single survivor has no later certificate |

**Tests.** `restarted_validator_offers_the_certified_state_before_an_uncertified_checkpoint` and `store_proves_accounts_after_a_crash_although_its_checkpoint_has_no_certificate` replace two expected failures.

**Cost.** The checkpoint can end with one more field, which holds the configuration, the balances and the changed parts again: at most twice its size. The background job encodes it, and a start builds the indexes of its open payments too. A checkpoint of an earlier release lacks it.
