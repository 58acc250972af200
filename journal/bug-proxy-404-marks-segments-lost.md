# A 404 of a proxy marked intact segments as lost

**Found by** a model tester. A proxy before the bucket answered a plain-text 404. Within 45 s the validator was unready, and restored an intact segment from its peers.

**Cause.** `is_absent_object` took every 404 without `NoSuchBucket` for an absent object. Three other places tested for a 404 themselves.

**Fix.** An object is absent only if the answer has `NoSuchKey`, and all four places use that function. The answer to a HEAD request has no body, so a GET request follows its 404.

**Cost.** One more request before each upload. A proxy that replaces the bucket's error bodies now stops all moves, with the cause in `archive_error`.

**Test.** `only_the_buckets_own_404_shows_that_an_object_is_absent`.
