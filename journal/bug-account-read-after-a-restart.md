# A restarted observer refused account reads until the next block

**Found by** a model tester.

**How it showed.** An observer restarted while no validator ran. `account --observer` exited with 3, although balances, blocks and statements worked.

**Cause.** Only a block that the running process had executed held the accounts. Validators had the same gap, but they execute a block before they are ready.

**Fix.** A store keeps the accounts of the checkpoint that it has opened, until a later height is certified.
A checkpoint above the certified height still gives a refusal, because nothing stores the accounts of earlier heights.

**Test.** `reopened_store_proves_accounts_before_it_executes_another_block` in `crates/execution/tests/execution/scheme/mod.rs`.
