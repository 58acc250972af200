# The note `due 15 March, 20'000 CHF` was paid at once

**Found** by a model tester, as a regression of [the single date parser](one-date-parser.md). Nine notes and titles that stop a file in 0.4.0 paid.

**Cause.** The tokenizer split `20'000` and `25k`, and heuristics then took the first digits, any past number of four digits, or any two digits after a colon for the year.

**Fix.** That change is reverted. `find_yearless_phrases` of 0.4.0 changes only in ways that add readings, so whatever 0.4.0 stops is still stopped.
Two digits are a year only after an apostrophe or at the end of the text, and four only without a currency or a time zone. It also reads `15-Mar`, a range of two months, and a day after a label.

**Tests.** `a_label_an_hour_or_an_amount_hides_no_upcoming_date`, and `a_past_date_with_an_unambiguous_year_or_a_code_is_no_condition`. The tests of the reverted guesses are removed with them.

**Cost.** `15 March 2016` and `15 March 2026.pdf` stop a file again. Unlike in 0.4.0, so do `flat 2: March 26` and `invoice of 15 March 26 for rent`, in the half year before that day.

**Wrong guess.** The earlier fix weighed wrong refusals against early payments by their counts.

**Open.** `15 March 2025 items` and `Mar-15 10:00` pass, as in 0.4.0. To stop them would stop `15 March 2026 consulting` and `rent Mar-26 50 EUR`.
