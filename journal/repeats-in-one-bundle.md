# Two requests to one connector both reported a new payment

**Found by** a model tester, with the reproduction script `overlap_in_one_connector_unmarked`, after the fix for [overlapping submissions](overlapping-submissions.md). One connector got each of 200 payments twice at once, and over 300 responses lacked `already_settled`.

**Cause.** Both requests entered one bundle, whose marker then counted for both. My tests had used two clients.

**Fix.** A transfer gets no marker if an earlier one in its bundle has the same instruction and guards, because it can never execute. Separate bundles would also be exact, but a thousand retries would then cost a thousand signatures.
With other guards the later copy can execute when the first is skipped, so it keeps the marker: wrongly calling a payment a repeat is the worse error.

**Test.** `of_two_submissions_in_one_bundle_only_the_first_owns_the_entry`, which failed before. **Cost.** A hash table for each bundle with marked transfers.
