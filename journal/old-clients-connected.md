# An earlier release's program could still destroy the committee key

**Found by** a model tester (`old_operator_program_skips_share_check`).

**How it showed.** With upgraded validators, `approve` of 0.3.0 submitted an activation without asking who holds the new shares, and the key was lost as before.

**Cause.** That check is in the command, like the fixes of wrong payments in the client. I had raised the mesh and peer versions, and left the client's, to keep old programs working.

**Fix.** The client wire version is 3, so an earlier program cannot connect, as the runbook says. The protocol has changed anyway: it carries a new operation.

**Test.** `an_earlier_release_cannot_use_upgraded_validators`. **Cost.** A bank cannot pay between the validators' upgrade and that of its own clients.
