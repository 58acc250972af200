# A revoked key got `unknown` after validators had moved

**Found by** a model tester. With three of six validators at new addresses and one other down, a revoked member's command exited with 3 instead of 2, and its connector kept running.

**Cause.** A refused key learns no addresses, so a new process reaches only the validators at those of its genesis. Too few refusals prove nothing.

**Fix.** After an undecided probe, the key follower asks the validators that it reaches for the proof of the committee, which any key gets, and probes again at its addresses and keys. This replaces the narrower step that asked only a validator with an unexpected key. Sending the configuration to refused keys was rejected, because it lists every member and key. A client that reaches no validator at all still gets `unknown`.

**Test.** `revoked_key_is_refused_after_validators_have_moved`, which was expected to fail before.
