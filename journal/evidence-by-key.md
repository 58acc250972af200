# A successor inherited its predecessor's evidence

**Found by** a model tester, from a lead of a code review.

**How it showed.** After a validator with conflicting votes was replaced, all peers kept the alert against its honest successor. The successor's own conflicting votes were never saved.

**Cause.** The store and its file names knew only the index.

**Fix.** Evidence belongs to the validator key of its epoch, which a start reads from each file's content, so the files of earlier releases are attributed correctly.
A successor's file gets the epoch in its name. `pelham evidence` prints the epoch and the key. A validator that rotates its keys also loses the alert, but not the file.

**Test.** `first_evidence_against_each_key_survives_restarts`. The tester's reproduction script is `evidence_inherited_by_successor`.
