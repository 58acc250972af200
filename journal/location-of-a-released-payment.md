# A resent message of 0.1.0 or 0.2.0 got another payment's `ClrSysRef`

**Found** by a model tester as a lead. I paid random messages with the programs of each release, upgraded, and sent them again: 10 of 749 got ACSC with another location. None paid again.

**Cause.** Those releases paid under the first reference, so they could pay two transactions that are copies under today's rules. Both were then answered from the id of the registered element.

**Fix.** For a member with such messages, a settlement of the identical transaction under its first reference takes precedence.

**Test.** `each_of_two_similar_payments_of_an_earlier_release_keeps_its_own_location` failed before the fix.

**Cost.** One more look-up beside those of the aliases.

**A second cause.** Release 0.1.0 sent the whole message as each payload, so its hash also matched a transaction whose `EndToEndId` was its neighbor's `TxId`. That one got ACSC, and the settled one AM05.
The hash now counts only under the transaction's own first reference. `an_unsplit_message_of_0_1_gives_no_transaction_the_status_of_another` failed before.

**The tester's other lead** was copies that had got ACSC and now got PDNG, AG09 or CH21. Those runs had no PDNG or AG09. In six runs, eight copies without the registered element got CH21, which the manual allows: seven with `ORIGINAL-ACSC`, and one without, because its `TxId` had been reused since.
Three regenerated copies matched two settled payments each, and got the location of the other one.
