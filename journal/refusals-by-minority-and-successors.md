# The key search counted the wrong refusals, or none

**Found by** a model tester. The reproduction scripts are named below.

## `cut_off_minority_refuses_rotated_key`

**How it showed.** Two of five validators were cut off from the mesh. After `key rotate`, connectors with a valid key exited, because those two refused it.

**Cause.** f + k + 1 refusals sufficed, which is a minority of some committees. Reads already needed n - q + 1.

**Fix.** The search uses the same count. **Test.** `refusals_of_a_minority_do_not_make_a_key_unusable`. Its first version passed without the fix, because paused validators held all the probe's slots.

## `slow_links_refuse_rotated_key`

**How it showed.** The same exit, within the fault bounds: three of six validators executed the rotation 2 s before the others.

**Cause.** Those refused the old key and the others the new one, and the first refusals ended each probe. I had missed that when I raised the count.

**Fix.** Another key counts as refused only if all validators that refused the key in use, in the probe before, refuse it too.
That alone left the script failing: once the client had switched, the lagging validators refused the key in use, and the old one was no candidate any more. So a validator that still accepts a key's predecessor does not count.

**Tests.** `different_validators_that_refuse_each_key_do_not_make_both_unusable` and `validators_that_lag_behind_a_rotation_do_not_make_the_new_key_unusable`, which failed before.

**Cost.** A Byzantine validator that refuses one key of a file quickly and ignores the others can keep the search undecided. The program then reports an outage, not a refusal.

## `revoked_key_unknown_after_validator_rotations`

**How it showed.** Once most validators had rotated their keys, a program that started with a revoked key saw only an outage. Commands exited with 3, and a connector ran for ever.

**Cause.** A refusal counts only from a known validator key, and a refused client cannot read the configuration that has the new ones.

**Fix.** After a mismatch, the probe asks the same listener for its committee proof, which any key gets. It verifies it, and counts a refusal by the key that this later epoch lists for that index.
Counting the mismatch itself was rejected: any listener could then end a connector.

**Test.** The last step of `a_replaced_key_is_found_after_every_validator_has_rotated_its_keys`, which timed out before.

**What remains.** A refused client still learns no new address, so it reports an outage if most validators have moved from those of its `genesis.json`.
