# A removed limit was printed as 92233720368547758.07 EUR

**Found by** a model tester, with `pelham control payment-limit --currency EUR --off` and its approval.

**Cause.** The largest amount encodes the removal, and the command printed it like any other.

**Fix.** The text says `no EUR limit`. JSON keeps the entry's `amount`, which its schema requires and its receipt proves, and the manual explains it.

**Test.** `removal_of_a_limit_shows_no_amount`.
