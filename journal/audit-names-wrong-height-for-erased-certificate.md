# An erased certificate of release 0.3.0 was not restored

**Found by** a model tester (`audit_names_wrong_height_for_erased_certificate`).

**How it showed.** After an upgrade from 0.3.0, a zeroed sector of `store.history.certificates` failed the audit at the checkpoint's height. Neither a restart nor `pelham block` restored it.

**Cause.** Records of 0.3.0 lack `has_certificate_slot`, so a blank slot may be a height that never had a certificate. Only the checkpoint's count shows the loss, and it names no height.

**Fix.** The [history scan](unscanned-history.md) counts certificates and restored copies from the first executed height, until it reaches the checkpoint's count. If that takes a height whose record has `has_certificate_slot`, or never happens, some are missing.
The pass then copies every such release's executed height without a certificate, which also covers a damaged slot that a start took for torn. The audit names the first height without a certificate.

**Wrong guess.** The count alone seemed enough afterwards. But the copies of heights that never had a certificate then compensated for a second erasure, which the test's second iteration showed.
So once the damage report has that entry, each of those heights needs a certificate or a copy.

Reporting each blank slot was rejected, because intact directories have them.

**Test.** `erased_certificates_of_release_0_3_are_restored_after_a_start` fails without the fix. It also checks that the five intact directories report nothing.

**Cost.** Each scan reads 56 bytes for each of those heights, also from the archive. The pass also copies the heights that never had a certificate, and the audit's height may be one of them.
