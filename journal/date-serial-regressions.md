# Date serials refused ordinary numbers, and missed a date with a time

**Found** by a model tester, in [the guard of date serials](date-serial-beside-other-numbers.md), before its release.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| `2027-01-02 00:00:00` paid again after `46389` | the raw id was split as a date | its canonical form is converted | `a_date_with_a_time_is_refused_after_its_unguarded_serial` |
| `10228` was refused after two unrelated messages with the `TxId` `1-1` | any five digits were a serial, and the marker of a reused `TxId` has no values | only the years 2018 to 2037 have serials, and a conversion ignores that marker | `a_reused_transaction_id_stops_no_invoice_number_with_other_values` |
| `27009.00003` and `27009.00004` were one payment | the fraction was rounded to seconds | a number is a serial only if its time converts back to the same digits | `sequential_decimal_ids_are_distinct_payments` |

`a_serial_row_sends_the_guard_of_its_date` is new too: look-ups alone had satisfied the earlier tests.

**Wrong guess.** The range alone fixes neither refusal: `46388` and `46009.00003` are inside it.

**Cost.** An invoice number from 43101 to 50405 still takes a third entry, and about 200 look-ups.

**Open.** As in 0.4.0, a serial pays again if its date is outside the range, or its original is a later payment with a reused `TxId`. See `known_issue_the_serial_of_*`.
