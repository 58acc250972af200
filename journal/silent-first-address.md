# A name's silent first address blocked every connection

**Found by** a model tester, by reading. It was not reproduced on real processes.

**Symptom and cause.** Streams tried a name's addresses one after the other. One that dropped packets used up the 10 s of the whole attempt, so the next was never tried. The mesh already rotated through them.

**Fix.** The next address is tried too after 250 ms, as in RFC 8305.

**Test.** `silent_first_address_does_not_hide_the_second`, which failed with sequential attempts.
