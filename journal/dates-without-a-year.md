# A row whose note had a future date without a year was paid

**Found** by a model tester, with a note such as `due 15 March`.

**Cause.** A month and a number counted as a date only if they were the whole value. A compact date also counted only between spaces, not in `valuta:20270215`.

**Fix.** A day and a month's name stop the file if they are nearer in the future than in the past, and are no part of a code such as `FEB-15-0042`. Brackets and punctuation also delimit a compact date.
Two bare numbers, such as `15.03`, are still no date: they are more often an amount or a part's number.

**Test.** `a_date_without_a_year_is_a_condition_if_it_is_upcoming` failed with the rule disabled.

**Cost.** A note about a day more than half a year ago needs `--ignore-column`.

**Digits.** A model tester then paid files with `zum 15.02.` and `Execute on 02/15` (`short_numeric_dates_are_paid`), and a title ignored a date early in the next year. All three now stop a file, and are in the tests of notes and titles, which failed before.
`02/15` counts only after a word such as `on` or `due`, because `rent 02/27` is a month and `3/12` an instalment. I first took `15.02.` for a date anywhere, and a model tester showed that this stopped the note `Fee of EUR 10.05.`
Requiring such a word there too paid `fällig 18.02.`, which is worse. A list of words that announce a number failed too: see `dotted-dates-in-notes.md`.
