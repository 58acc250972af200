# Three spellings of a date serial paid again

**Found** by model testers, with the scripts `serial_spellings_pay_twice` and [`formatted_serial_repeats_date`](formatted-serial-and-label.md).

| original, then row | cause | fix |
| --- | --- | --- |
| `46399.4305555556`, `46399.43056` | a canonical number has no guard, and a serial looked up only its dates | it looks up its other precisions |
| `46’390`, `2027-01-03` | `parse_serial` read the raw id | it reads the canonical forms. Each id that was a serial keeps its time |
| `0046392`, `2027-01-05` | digits have no guard, and a date looked up only the plain serial | a date without a time looks up the spellings of that number |

**Tests.** `a_row_is_refused_after_a_serial_with_another_precision_or_apostrophe` and `a_date_is_refused_after_its_unguarded_serial_with_zeros` failed before.
Two tests of the guard used `043587` and `46389.00`, which a look-up now finds first. They use grouped serials instead, so that they still need the guard.

**Cost.** About 90 more look-ups for a row whose id is a date without a time.

**Open.** A date still pays after a serial without the date's guard whose spelling is not looked up: from 0.4.0 with grouping, or with a time and zeros, and from 0.5.0 with a typographic separator.
`known_issue_a_date_pays_again_after_its_grouped_serial_without_a_guard` shows it. The spellings of a time's three serials would cost each id that is a timestamp about 270 look-ups.
