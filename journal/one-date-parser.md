# The note `instalment 2: March 20` was paid at once, and `15 March 2016` stopped a file

**Found** by a model tester, after [the previous fix](number-beside-a-yearless-date.md).

**Cause.** `find_dates`, `find_yearless_phrases` and `find_upcoming_date` split a text in four ways, and disagreed on where a date ends. One took any adjacent number for the year. Another saw neither `15-Mar` nor the year in `2026.pdf`.

**Fix.** `parse_dates` has one tokenizer, and returns every reading. A day and a month without a year are one more notation. `find_days` decides on which side of a month name the day is, and `is_year` whether the next number is a year, an hour or an amount.

**Tests.** The two known-issue tests asserted the wrong results, and now assert the right ones. `a_range_has_the_year_that_follows_it` and `a_past_month_a_past_date_or_a_code_beside_a_number_is_no_condition` hold the mistakes of the drafts.

The old and the new code read three generated corpora of 300,000 notes, each as a note, a title and an id, on three days of the year. A note has a label, a code or an amount on each side of a date in one of about 70 notations.
No note or title without a future date started to stop a file, and no id changed its result. The third corpus was generated after the last change, from the same templates:

| notes that stop a file | of | before | after |
| --- | --- | --- | --- |
| no date | 33,433 | 681 | 681 |
| a past date | 100,008 | 17,512 | 9,803 |
| a past day without a year | 33,344 | 10,058 | 10,053 |
| a past month | 33,269 | 7,095 | 6,717 |
| a future date | 33,260 | 31,739 | 32,741 |
| an upcoming day without a year | 66,686 | 54,685 | 58,119 |

The counts include the notes that start with a date, which stop a file by design.

**Cost.** 314 notes of the last row stopped a file before and now pass. In the samples, a number after the date can be its year, as in `valuta:05.July (14 items)`, or the date ends a file name.

**Wrong guess.** I expected less code, but `dates.rs` grew from 268 to 374 lines. A shorter draft stopped 600 harmless notes of a corpus, such as `unit 39 Jun-26`, which the old code had passed because of the adjacent number.

**Open.** `flat 2: March 26` and `15 March 24 items` each have a past and an upcoming reading, and pass. See `known_issue_a_number_that_can_be_a_year_hides_an_upcoming_date`.

**Undone.** It [paid other notes early](number-after-a-date-paid-early.md).
