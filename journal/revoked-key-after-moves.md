# A revoked key got `unknown` after validators had moved

**Found by** a model tester. With three of six validators at new addresses and one other down, a revoked member's command exited with 3 instead of 2, and its connector kept running.

**Cause.** A refused key learns no addresses, so a new process reaches only the validators at those of its genesis. Too few refusals prove nothing.

**Open, and not attempted.** The answer is unknown, not wrong. A fix would send the configuration to keys that are refused.

**Test.** `known_issue_revoked_key_gets_unknown_after_validators_have_moved`.
