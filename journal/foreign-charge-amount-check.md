# A charge in another currency disabled the amount check

**Found by** a model tester (`foreign_charge_disables_amount_check`).

**How it showed.** 1,000,000.00 EUR settled for an `InstdAmt` of 100.00 EUR with one charge of 5.00 USD. For 100.00 USD at the rate 0.92, both 10,870.00 and 0.92 EUR settled.

**Cause.** A charge that could not be compared explained any difference. And every rate was also read as one for 100 units.

**Fix.** Charges in another currency explain at most half of the instructed amount. No message has a rate for them, so the bound is arbitrary: it catches a misplaced
decimal point. Counting them as zero was rejected, because it refuses correct messages. A rate is read for 100 units only if one currency is not among eight
near parity. The Danish krone is such a currency, although it has a minor unit, so the exponent could not decide.

A second tester found two gaps in that: a charge of 0.00 USD still counted, and beside an exchange rate a charge in a third currency was taken for one in the instructed currency.

**Test.** `amounts_that_contradict_each_other_are_refused`. **Cost.** A message whose foreign charges exceed half of its amount gets AM09.
