# The audit passed erased certificates

**Found by** a model tester, with the reproduction script `audit_passes_erased_certificates`, on a replaced disk. Two more cases were known: certificates above the checkpoint, and any directory with a restored height.

**Cause.** A validator need not hold every certificate, so the audit compares their number with a count in the checkpoint. That count omitted the backfilled ones, which the audit's own number included.
It ends at the checkpoint. And the check was off once a copy existed, because a peer's copy may lack a certificate.

**Fix.** Each record now has the number of certificates that its files held when it was written, in the backfill too. The audit adds the two parts' counts, and checks again after the last height.
Only a copy without a certificate excuses a missing one.

**Not covered**, until [empty slots](erased-certificate-slots.md) replaced these counts. No file counts the certificates that follow the last record of a killed validator, or those that an earlier release backfilled. That many erased ones can still pass.

**Tests.** `an_erased_certificate_above_the_checkpoint_fails` and `an_erased_certificate_fails_after_a_backfill_and_after_a_restoration` fail without the fix. The script and its control pass.

**Cost.** 8 bytes a height. The audit's state file has version 3.
