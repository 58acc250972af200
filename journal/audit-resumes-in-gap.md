# A resumed audit kept reporting a filled gap of certificates

**Found by** a model tester, as a lead.

**Cause.** An audit saves its state inside a gap, before it reaches the end and fails. The validator then fetches certificates for heights that this state has passed, so no resumed audit saw them.

**Fix.** The audit starts from the genesis if a height between the state's last certificate and its end has a fetched one.

**Test.** `fetched_certificates_prove_a_long_gap_and_complete_its_audit` resumes from the failed audit's state.

**Cost.** One full audit.
