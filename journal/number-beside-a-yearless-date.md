# A file with the note `pay on 15 March 10:00` was paid at once

**Found** by a model tester, in notes and titles, also with `March 15-20` and `15 March 2000 EUR`.

**Cause.** `find_dates` read the next number as a past year, which suppressed the reading without a year. A range counted as a code.
Also, `is_upcoming` computed modulo 365, so 1 January was 0 days after 31 December of a leap year.

**Fix.** `find_upcoming_date` also reads a month name beside a day or a range, unless a whole word states a year within ten years of the current one. That only adds refusals. `is_upcoming` subtracts calendar dates.

**Test.** `an_adjacent_number_hides_an_upcoming_date_only_if_it_is_a_plausible_year`, `tomorrow_is_upcoming_and_today_is_not_on_every_day` and `the_first_of_january_is_upcoming_at_the_end_of_a_leap_year`.

**Cost.** A note with a date more than ten years ago may need `--ignore-column`. `15 March 20 EUR` is still read as a date in 2020.

**Open.** A second model tester found five more notations that pay, such as `instalment 2: March 20`, and that this fix stops a file for `15 March 2016` and `15 March 2026.pdf`.
The fix stays, because an early payment is worse than a refusal. Each of the last three changes to this heuristic moved its errors, so these were not attempted.
`known_issue_an_adjacent_number_can_hide_an_upcoming_date` and `known_issue_a_past_date_with_a_year_can_count_as_upcoming` show them. One parser that returns every reading of a text should replace `find_dates` and `find_yearless_phrases`.
That was [tried](one-date-parser.md), and [undone](number-after-a-date-paid-early.md).
