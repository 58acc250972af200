# An erased certificate of release 0.3.0 is not restored (open)

**Found by** a model tester (`audit_names_wrong_height_for_erased_certificate`).

**How it showed.** After an upgrade from 0.3.0, a zeroed sector of `store.history.certificates` failed the audit at the checkpoint's height. Neither a restart nor `pelham block` restored it.

**Cause.** Records of 0.3.0 lack `has_certificate_slot`, so a blank slot may be a height that never had a certificate. Only the checkpoint's count shows the loss, and it names no height.

**Not fixed.** No fix was attempted. Reporting each blank slot would report intact directories as damaged, and a comparison of the count in the validator needs a new scan.

**Test.** `known_issue_audit_does_not_locate_an_erased_certificate_of_release_0_3` shows the wrong height.
