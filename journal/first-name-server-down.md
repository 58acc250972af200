# With its first name server down, a validator never recovered

**Found by** a model tester. Each look-up then takes 5 s. A replaced disk executed no block in 120 s, and `committee change` got no key offer.

**Cause.** Every connection resolved its name again, within a request's timeout of about 2 s. The late answer was dropped.

**Fix.** A look-up [outlives its caller](slow-name-lookups.md), and stores its answer. A connection uses that if its own look-up fails or takes over 100 ms. Peers authenticate by key, so an outdated address costs one attempt.

**Test.** `slow_or_failed_lookup_gives_the_last_answer_until_a_new_one_arrives`, seen to fail with the stored answer cleared before each look-up.

**Cost.** With slow DNS, the first connection after a move can fail at the old address.

**A regression,** found by a model tester. After all names had moved, with look-ups of 150 ms and silent old addresses, a payment took 10 s instead of 0.5 s: the attempt ignored the answer that came 50 ms later.
It now tries that answer too: `new_answer_is_tried_while_the_old_address_is_silent`. The first repair raced only the TCP connections, and a second tester's old address accepted those and then stayed silent. The race now includes the handshake.
