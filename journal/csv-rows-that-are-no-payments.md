# CSV rows that are no payments were paid

**Found by** a model tester (`total_and_comment_rows_are_paid`, `future_dates_are_paid`, and cases seen once).

**How it showed.** `Total,3,425.50,EUR` paid member 3. `# INV-4,…` paid again. Files with `30JUN2028` in a title or `30.06.28` in a note were paid at once. The ids
`<NA>`, `#NV`, `#SPILL!` and `Err:502` were accepted, and so was the note `do not pay yet`. Unquoted `12,50 net` and `1, 250.50` paid 12.00 and 1.00.

**Cause.** Titles, notes and ids had two date recognizers, each with its own list of forms. A split amount was recognized only before a listed label.
Nothing looked for totals or comments.

## Fix

- One date finder (`dates.rs`) splits text into runs of digits and letters, and tries every window. A word between a day and a year that is no known
  month counts as December, so an unknown language refuses more, not less. Titles, notes and ids differ only in which matches they refuse.
- The list of labels is gone. Digits after an unquoted whole amount continue it, unless they start a date or a time. So `100,12 Main St` is now refused, which
  an earlier test accepted: it cannot be told from `12,50 net`. Likewise a note with a future date anywhere stops the file, where `rent until 2027-06-30` passed.
- A leading comment mark stops the file. That also covers spreadsheet errors in every language, which start with `#`. The placeholders of other
  interfaces did not grow, because they decide whether a `TxId` counts, and so the identity of settled messages.
- A total is a row that is named like one, or that is the sum of two or more others and differs from them in form.

## Wrong guesses

I first planned to refuse a row whose amount is the sum and whose creditor is the count of the rows above it. Two equal payments to member 1 match that. I also
expected `100,1600 Main St` to be certain, but `100,1600` is a valid 100.16.

My first version paid notes such as `20270207T100000Z` and `20290318`, which the release had refused (`future_compact_date_in_note_is_paid`, by a model tester). I had limited
compact dates to a year from today, for the sake of account numbers, and had changed the existing test's date to fit. That test has its date back, and the first word of a note is checked by itself again.

The same tester found that month names in seven languages refused the ordinary ids `OUT-1` and `GEN-01`, and the title `Q1 Payments 2027`. Those pass now.
`Batch 12 Payroll 2027` still stops a file, because `Payroll` may be a month in an unknown language.

A third tester paid a row with the note `pay on 20270207` (`compact_date_inside_note_is_paid`), and had the ordinary ids `TOTAL-001` and `TOTAL-002` refused. Both are fixed.

These rules remain heuristics: a total with an id and a creditor like those of the payments cannot be told from one.

**Tests.** `a_total_or_a_comment_is_no_payment`, `a_split_amount_is_refused_whatever_label_or_sign_follows_it`, `an_unread_column_that_may_hold_a_condition_stops_the_file`
and the titles' test. **Cost.** Some files need quotes, `--ignore-column` or `--intact-ids`; the changelog lists them.
