# An action was not signed again after its key was replaced

**Found** by a model tester as a lead, without a script. Funding or a change stayed `unknown` until its timeout, although the client had switched to the new key.

**Cause.** `submit_action` signed one bundle, and sent those bytes to every gateway.

**Fix.** Each attempt signs with the key in use. The transfer id stays the same, so the action executes once.

**Test.** `library_signs_an_action_again_after_a_rotation_that_it_has_missed` failed before the fix. A first test used the gateway fixture, whose listeners accept only the keys of the genesis.
