# A late look-up replaced a mesh address that worked

**Found by** a model tester. With two addresses for each name, one unreachable, and look-ups of 1.2 s, a single cut-off made links flap for ever. Up to half of the payments took over 2 s.

**Cause.** A dormant link starts a look-up, whose result always selects the next address. It was applied also if the link had recovered meanwhile.

**Fix.** Such a result is dropped. The second that an address gets to prove itself counts from the end of its look-up.

**Test.** `late_lookup_does_not_replace_an_address_that_works`, which failed before.

**Cost.** None while links work.
