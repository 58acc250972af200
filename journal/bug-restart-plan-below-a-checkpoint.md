# Five empty validators restarted a network from height 0

**Found by** a model tester, once, in the set-up of another script. Five of six disks were lost. With `--receipts-complete`, the five applied a plan with `recovered_height` 0, although the sixth had executed and certified height 256, and refused that plan.

**Cause.** A reported checkpoint is only a claim, and counts if a reported notarization or receipt leads to it. A log can hold none, as when its validator has followed certificates. The report omitted the store's own certificate.
And only the validator whose checkpoint was above the base refused the plan, so the others could form a quorum without it.

**Fix.** A report presents the highest certificate of its store, like a receipt. Every validator refuses a plan whose base is below any reported checkpoint. No format changes.

**Tests.** `the_certificate_of_a_checkpoint_proves_it_without_a_notarization` and `no_validator_applies_a_plan_below_a_reported_checkpoint`.

**Cost.** A Byzantine validator can stop the procedure with a false checkpoint until it is declared absent, as it could with an invalid report.

**Still open.** If the highest checkpoint has neither a certificate nor a notarized descendant on any disk, the restart is refused, and only a receipt or a later backup helps.
Trusting the claim would let a Byzantine validator name another chain. `known_issue_a_checkpoint_without_a_certificate_or_a_notarization_is_no_base` shows it.
