# Counting certificates could not show that none was erased

**Found by** a model tester, as the [remainder](audit-erased-certificates.md) of an earlier fix: the audit passed a zeroed certificate after a killed validator's last record. Reading the code showed more.
Each crash left certificates that no checkpoint had counted, and so that many erased ones passed for ever. The tester's reproduction script `start_erases_damaged_certificate` showed the opposite:
a start took a damaged slot for torn and zeroed it, after which the audit failed for ever.

**Cause.** Zeros meant both "this certificate never arrived" and "erased". A count can only bound their sum.

**Fix.** Execution and the backfill write an *empty* slot, which is zeros with their checksum, before each height's record, and the record says so. A blank slot of such a height is damage.
The audit names its height, a read reports it, and a pass restores it. A torn slot becomes empty. The counts in the records are gone; the checkpoint's count now covers only the heights that 0.2.0 and 0.3.0 executed.

**Not fixable.** For a height that 0.1.0 executed, or that 0.2.0 or 0.3.0 backfilled, a zeroed slot leaves the same bytes as an intact directory whose validator never had that certificate. No audit can
tell them apart, and failing both would fail most such directories for ever. What the loss can harm is checked instead: the audit [refuses](certificate-gaps.md) a height that has no receipt.

**Tests.** `an_erased_certificate_above_the_checkpoint_fails` now erases the last certificate, which was the expected failure before. New are `a_truncated_last_certificate_fails`,
`an_erased_certificate_fails_after_a_crash`, `a_certificate_that_a_start_took_for_torn_does_not_fail` and `erased_certificate_is_found_by_a_read_and_restored`; those four were not run without the fix.

**Cost.** One more write of 56 bytes for each height. A missing file of certificates now makes a pass copy each of its heights, also those that had none. The checkpoint has version 3, and the audit's state file version 4.
