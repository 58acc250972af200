# A killed observer refuses account reads until it reaches a validator

**Found by** a model tester of [the fix for restarts](bug-account-read-after-a-restart.md), which covers only a clean stop.

**How it shows.** The manual says that a command with `--observer` works while no validator does.

1. Run `pelham cluster start --directory net` and `pelham observer --config net/members/5/client.toml --directory observer`. Add `observer_address = "127.0.0.1:7411"` to member 1's `client.toml`.
2. Send payments until the observer's `/status` has a `certified_height` over 300, so that it has written a checkpoint.
3. Stop all validators. Kill the observer with SIGKILL, and start it again.
4. As member 1, `pelham balance --observer` answers at height 127. `pelham account --observer --timeout 3` exits with 3: `the validator has certified only height 127`.

It showed in 4 of 4 kills, and after none of three stops with SIGTERM. No answer is wrong. The step back from height 303 to the checkpoint is documented.

**Cause.** The follower submitted `ExecutionTask::Block` and then its `ExecutionTask::Certificate`, and the executor starts a periodic checkpoint at the end of the former. So that checkpoint has the state of height 128, but the certified height 127.
`Store::get_account` uses the opened accounts only if their height is the certified one. The earlier fix names that case as an exception, but it was the normal case after a crash.

**Fix.** The follower submits the certificate before its block. The executor keeps an early certificate, and records it before it starts a checkpoint.
Delaying checkpoints until a certificate was rejected, because it changes every validator's checkpoints. So a checkpoint at a block without a certificate of its own still gives the refusal.

**Test.** `store_proves_accounts_after_a_crash` in the follower.
