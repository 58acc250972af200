# Stalled uploads blocked their member

**Found by** a model tester, on real processes behind a proxy that left connections half-open.

**Symptom.** After the path had recovered, every bundle above 16 KiB of that member stayed `unknown` at all gateways, also from new processes.

**Cause.** A large message reserves its announced length from its key's 8 MiB. Nothing limited the wait for the rest of it, so sixteen partial bundles held the whole budget.

**Fix.** A message that holds budget fails after 10 s without a further TLS record, which closes its connection. The limit is on a pause and not on the whole message, so a slow link still works.
Charging only the received bytes was rejected, because partial messages could then deadlock on the budget.

The gateway's write timeout had the opposite mistake. It limited a whole message to 10 s, so a page could not cross a link below about 1 Mbit/s. It now limits a pause too.

**Test.** `stalled_upload_fails_and_returns_its_keys_budget`, which failed without the timeout. The tester's reproduction script, `half_open_uploads_block_member`, and its control pass.

**Cost.** If all 64 connections of a key stall in full bundles, they time out sixteen at a time, so that key's large messages can wait 40 s.
