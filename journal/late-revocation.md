# A late approval revoked the key that replaced a stolen one

**Found by** a model tester, by reading. The test below reproduced it on real processes.

**How it showed.** `member revoke-key` was proposed, the operators then installed a new key with `member replace-key`, and a late `approve` of the first proposal revoked the new key, for good.

**Cause.** The operation names a member and no key.

**Why it still names none.** A thief can rotate a stolen key. A revocation of one named key would let it escape each proposal by rotating before the second approval.

**Fix.** `approve` submits nothing if the operators have given the member a key since the proposal. The configuration does not say who added a key, so it reads the block of each newer one.
Like the [check for moves](plan-reverts-move.md), it is a check of the command: a replacement that is certified within the same second, or a submission by the library, passes it. The bank then needs another key, and loses nothing.

**Test.** `pending_revocation_covers_a_rotated_key_but_none_that_the_operators_have_installed`, in which the late approval was applied before the fix.

**Cost.** One block read for each rotation since the proposal, at most 128.
