# A resolved id expired later transactions with that `EndToEndId`

**Found** by a model tester. After `resolve RENT --transfer-id`, each message with the `EndToEndId` RENT got AB03, though its member had registered `UETR`.

**Cause.** For a member with messages or resolutions from before its registration, any closed id counted as the resolution of a message with that `EndToEndId`.

**Fix.** Only an id that was closed before the registration counts. After it, `resolve` closes an id only if the caller states that it is a transfer id.

**Test.** `an_id_that_is_resolved_after_the_registration_stops_no_end_to_end_id` failed before the fix.
