# A resolved return settled if its copy named the original differently

**Found** by a model tester (`resolved_return_settles_by_location`). A return with `OrgnlUETR` was resolved before its original, and got AB03. A copy that stated `OrgnlClrSysRef` instead settled.

**Cause.** A submitter looked for [closures](resolve-before-due.md) under the references that it stated, the location and the transfer id. The resolver may have stated any other.

**Fix.** It also looks under every reference in the original's payload. A closure also ignored the letter case of `RtrId` for any amount, unlike [settled returns](return-id-case.md), and so expired other returns. Both now have one rule.

**Tests.** `a_resolved_return_never_pays_however_its_copy_names_the_original` and `a_resolved_return_stops_another_letter_case_only_with_its_amount` failed before the fix. The script was lost, and was not run again.

**Cost.** More ids in the same round of look-ups.
