# A pause of under 2 s reordered controls

**Found by** a model tester of [the fix for delayed controls](bug-paused-connectors-reorder-controls.md), which did not cause it.

**How it showed.** A connector was paused for 1.7 s while a request to sign on waited in its socket. A request to sign off arrived 1.1 s later at another connector, and got 200. The first then got 200 too, and undid it, in 4 of 4 trials. After a pause of 3 s it got 409.

**Cause.** Requests are concurrent for one second, but the connector counted only a gap of over two seconds as a pause.

**Fix.** Both limits are one constant, of one second.

**Cost.** The needless 409 for a second change within the second after a pause now also follows a pause of 1 to 2 s.

**Test.** `gap_of_over_a_second_is_a_pause`.
