# A client never returned to its own validator

**Found by** a trace of every bundle on 120 machines. Without faults no small bank sent a bundle to its own validator, and under attack 9% of their load went there. On one machine, where the benchmark starts the validators first, 96% did.

**How it showed.** A small bank's bundle was acknowledged after 35 ms instead of 1, a quarter went to Byzantine gateways, and a cut-off stalled its upload in TCP.

**Cause.** The router opened a closed connection again only while it had too few. A client that starts before its validator, or outlives a restart of it, replaces it at once, and so never had too few.

**Fix.** The connection to the own validator is always opened again, once a second.

**Test.** `client_returns_to_its_own_gateway_after_others_have_replaced_it`.
