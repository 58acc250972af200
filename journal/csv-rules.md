# CSV files: rules in place of heuristics

Supersedes `respelled-csv-ids.md`, `unguarded-spellings.md`, the date checks of `csv-rows-that-are-no-payments.md`, `csv-title-memory.md`, and every other entry on
spellings, date serials, the spelling check, or dates in notes and titles.

## Problem

0.6.0 accepted any id and any descriptive column, and then guessed what a spreadsheet had done to the id and what a note meant. That took 2,000 lines, and up to 200 look-ups a row.
Model testers still found these on a new network:

| input | result |
| --- | --- |
| the id `43100` after `2017-12-31`; `46388` after a reused `TxId` `1-1` | paid twice |
| the notes `pay on Mar-10 10:00`, `wait for CFO` | paid at once |
| the note `loan agreement of 10 March 2012` | stopped the file |
| a payroll with `creditor name` and `iban` | paid without its beneficiaries, with exit code 0 |
| a file cut inside its last amount, or its last id | paid 98 for 98,765.40; paid twice |
| 2,000 conflicts | 25 s, against 0.9 s for new rows |

Spellings and notes are both unbounded sets, so no list could end this.

## Ids

No readable id is safe from every spreadsheet: `JAN-1`, `CHF-1` and `R-1` each change in some locale. So the rule is about the *result*: only a hyphenated UUID or
`[A-Z][A-Z0-9]*([-_/][A-Z0-9]+)+` is accepted. An experiment before this change saved 2,995 ids with LibreOffice in 11 locales and with Gnumeric in 3 formats. They rewrote 1,621 cells,
and the grammar refuses every result. Excel was not tested. `pelham submit --check` agrees with that expression on 2,995 ids of the same generator (2,512 accepted, 483 refused).

| option | why not |
| --- | --- |
| lower case too | `JAN-2027` becomes `Jan-27` |
| UUIDs only | it refuses every readable invoice number, so everybody would set `intact_ids` |
| a case-insensitive transfer id | it changes the ids of paid rows |
| the keys of all canonical forms, for numbers and dates too | it keeps the lists, for ids that the user has declared intact |

The error suggests no other id, because renaming `0042` to `INV-0042` in a partly paid file pays twice. Users will still upper-case a refused `inv-1`. So an id that is a text id in any letter case takes a key,
which is the first guard id of 0.6.0: a hash of the id in lower case, the creditor, the currency and the amount. It does not depend on `--intact-ids`, or an option would decide a payment's identity.

## Columns

Each further column is declared as ignored or as part of the payload, and no text is examined. An exemption for empty columns would make acceptance depend on today's values, so only unnamed ones have it.
The payload is a JSON object with sorted lower-case names. The file's own order, or its raw row, would turn a reordered copy into a conflict. Decomposed accents did that too, until the values were normalized to NFC.

## Truncation

Requiring a final line end is the simplest rule, but it refuses what editors and `"\n".join` write. So only the last column that is read decides. I first took an amount with all its decimal digits for complete.
It is not: `12.50` is a prefix of `12.500,00`, and `1.25` of `1.25050E+03`. I then took the decimal mark from earlier rows, until the test below got a second row: a file may mix marks.
Earlier rows now count only in a comma-delimited file, where an unquoted amount has no comma, and `12.500.000` is refused beside a decimal point. Nor does a closing quote end free text, where it may be half of `""`. A test cuts files at every byte, with each column last.

## What stays a heuristic

The grammar refuses `Total`, but not `GRAND-TOTAL`, and a member with numeric ids sets `intact_ids` for good. So the check of totals stays, and `--intact-ids` no longer disables it.
Refusing every row that is the sum of others would refuse 100, 100, 200. A total with an id and a creditor like those of the payments was still paid, until [a later rule](last-wrong-answers.md) refused that file too.
The checks of split amounts, stray quotes and commented rows stay too: they ask whether the text has a second reading as payments, and read no meaning.

## Results

`payment_file` went from 3,200 lines to 1,400, without its tests. 2,000 conflicts take 0.4 s, against 0.6 s for new rows (4 validators, one run on a busy machine).

Three samples were saved in 198 other ways, with other delimiters, encodings, line ends, titles and number formats. None was misread. Of those with the same content, four were refused, each with its cause:
three have an undeclared column, and one a `payload` at the end of the file without a line end.

With the later rules, 181 forms of two payment files and a directory, and 136 of eight messages, went to a running network. No payment was misread. The directory's reader refused semicolons, tabs, upper-case names and empty rows, and now takes them.

| earlier reproduction | decision | now |
| --- | --- | --- |
| `k2_unlisted_id_spellings`, `respelled_copy_in_one_command`, `respelled_copy_during_outage` | the grammar | their originals (`1-2`, `0042`) need `--intact-ids`. The copies are refused without it, and `INV-1` after `iNv-1` gets `conflict` by the key |
| `listed_id_spellings_pay_again`, `respelled_transaction_id_pays_again` | the grammar | the rows are refused without a look-up |
| `future_dates_are_paid` | declared columns | its `note` column stops each file. With that declared, all are paid, because nothing reads a title or a note |
| `l63b_serial_of_reused_transaction_id_pays_twice` | the grammar | `46388` is refused. Its set-up now needs `unique_transaction_id = false` |
| `total_and_comment_rows_are_paid` | none | refused, also with `--intact-ids` |
