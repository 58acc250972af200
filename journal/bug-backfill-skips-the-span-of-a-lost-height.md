# A backfill missed the surviving heights in the span of a lost one

**Found by** a model tester, with [another bug](stalled-backfill-hid-heights.md). After `--accept-lost-history`, up to 15 surviving heights before a lost one stayed unavailable.

**Cause.** A peer refuses a request for 16 headers or blocks if it lacks one of them.

**Fix.** After as many useless responses in a row as there are peers, the first span is *stalled*. Without headers it splits in two, and with them it requests one block at a time.

**Wrong guesses.** I first waited for a refusal of every peer. The order of the peers is periodic, so the first span only ever asked two of five.
And as the earlier entry had predicted, a short span without a certificate then waited for f + 1 peers after an outage. So a stalled span takes one peer's headers.

**Tests.** `backfill_gets_the_heights_that_share_a_span_with_a_lost_one` replaces an expected failure. `backfill_gets_the_bodies_that_share_a_request_with_a_lost_one` covers a lost block.

**Cost.** After an outage, 16 heights take more requests, and a Byzantine peer may omit their certificates, which lengthens their receipts until those are fetched. The heights after the last certificate before a lost height stay unverifiable.
