# Earlier releases called a rename's receipt invalid

**Found by** a model tester. It was caused by the new operation for [partial renames](rename-reverts-other-change.md).

**Cause.** The receipt held an operation that those releases cannot parse, under the unchanged `format_version` 1, so their `verify` exited 1 instead of 2.

**Fix.** A receipt or a proposal has the version of its operation, which is 2 for the new one only. All others stay readable by earlier releases. The Python verifier accepts both.

**Test.** `receipt_and_proposal_have_the_format_version_of_their_operation`. The tester's reproduction script is `old_verifier_rejects_rename_receipt`.
