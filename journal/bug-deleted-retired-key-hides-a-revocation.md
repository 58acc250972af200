# A deleted retired key hid the revocation of the current one

**Found by** a model tester.

**How it showed.** A member deleted a retired key from its token, and its current key was revoked later. A new `connector` and `watch` kept running, and `transfer` exited with 3 instead of 2.

**Cause.** A client gives up only once the validators have refused each key that it does not know as revoked. A key that cannot sign completes no handshake, so it stayed undecided.

**Fix.** A retired key that cannot sign counts as refused. The key in use and a pending one stay undecided, because either may be the current key in a token that recovers.

It caused [a false revocation during a token outage](bug-token-outage-reported-as-revocation.md).

**Test.** `revocation_is_detected_after_a_retired_key_is_deleted`.
