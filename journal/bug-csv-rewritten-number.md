# With `--intact-ids`, `42` paid again after `0042`

**Found** in a review, and reproduced by a model tester.

**Cause.** Only a text id had a key, so the option removed a number's only protection.

**Fix.** Each id but a UUID has a key: a hash of the row's values and of its id in lower case, or of its value if it is a number. Release 0.6.0 wrote guards under the same ids. Such a row now has two ledger entries.

**Test.** `ids_that_differ_only_in_notation_share_a_key`.

**What stays open**, with `--intact-ids` only:

- A date. `JAN-2027` becomes `Jan-27`, `01/01/27` or `46388`. Three releases listed such forms, and [testers found another each time](csv-rules.md). A coarser key, such as the sorted numbers of an id, gives `2027-01-05`
  and `2027-05-01` one key, and refuses a monthly rent for good. Test: `an_intact_id_that_was_rewritten_as_a_date_has_another_key`.
- A number that has lost its digits after the 15th. A key from the first 15 would refuse consecutive ids with equal values.
- A number that 0.7.0 paid has no key.

**No fix exists for the first two.** Take a paid row with the id `JAN-2027`, and a later row with equal values and the id `46388`. It is the spreadsheet's copy in one history, and the source system's next payment in another. The bytes and the ledger are the same in both, and `--intact-ids` promises to pay the second.
So any rule pays the copy or refuses the payment. The same holds for `1234567890123456` followed by `1234567890123450`. The default takes the safe side, and refuses every id that a spreadsheet can have written. The option is the user's statement that none has.

A renamed id is a second payment for any system. Outside CSV no spreadsheet rewrites an id, so `inv-1` and `INV-1` stay two payments there.
