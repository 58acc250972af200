# A resent message of 0.1.0 or 0.2.0 got another payment's `ClrSysRef`

**Found** by a model tester as a lead. I paid random messages with the programs of each release, upgraded, and sent them again: 10 of 749 got ACSC with another location. None paid again.

**Cause.** Those releases paid under the first reference, so they could pay two transactions that are copies under today's rules. Both were then answered from the id of the registered element.

**Fix.** For a member with such messages, a settlement of the identical transaction under its first reference takes precedence.

**Test.** `each_of_two_similar_payments_of_an_earlier_release_keeps_its_own_location` failed before the fix.

**Cost.** One more look-up beside those of the aliases.

**The tester's other lead** was copies that had got ACSC and now got PDNG, AG09 or CH21. Those runs had no PDNG or AG09. Two copies without the registered element got CH21 with `ORIGINAL-ACSC` and the original's location, as the table of duplicates allows.
