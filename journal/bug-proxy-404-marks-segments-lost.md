# A 404 of a proxy marks intact segments as lost

**Found by** a model tester. A proxy before the bucket answered a plain-text 404. Within 45 s the validator was unready, and restored an intact segment from its peers.

**Cause.** `is_absent_object` takes every 404 without `NoSuchBucket` for an absent object.

**Status: open.** No fix has been attempted, for lack of time. The proposal is to require `NoSuchKey` in the body of a GET. The answer to a HEAD has no body, so it needs a further request.

**Test.** `known_issue_a_404_of_a_proxy_marks_a_segment_as_lost`.
