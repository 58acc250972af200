# A replaced validator could deny a bank's own id

**Found** during development, as a gap in the fix of `replaced-validator-in-poll.md`.

**Symptom.** For 10 s after its last poll, a client took a replaced validator and two stale ones for proof that a settled id was absent.

**Cause.** The batched check counted f + k + 1 claims. It cannot require f + 2k + 1 claims of an absence, because f liars among q answers would then leave every id undecided.

**Fix.** It collects f + 2k + 1 answers. If that many deny an id, one of them is current. If fewer do, the old rule decides, but only after a new poll has shown that the committee is unchanged. Otherwise the check is repeated.

**Test.** `stale_validators_cannot_deny_an_own_id_to_a_client_with_a_recent_poll`, which failed before.

**Cost.** A batch asks 54 of 120 validators in place of 44. One with a disputed id waits for a poll too, which a single liar can cause.
