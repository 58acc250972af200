# A total over two currencies, or a subtotal, was paid

**Found** by a model tester. The trailer `TOTAL-20270110,3,1750.50,EUR` of a file in EUR and USD paid member 3, with exit code 0. A subtotal with an id of its own was paid too.

**Cause.** `TotalCheck` added up only a row's own currency, and compared a row of the payments' form only if it was the first or the last.

**Fix.** It also adds up all rows in major units, and the rows since each earlier sum. A sum of two or more rows stops the file until `--no-total-rows`. A sum whose id has a word for a total always does.

**Cost.** A file that starts with the amounts 1, 2, 3 needs the option, which is why [an earlier decision](last-wrong-answers.md) paid subtotals. A refusal costs one run, and a paid subtotal doubles a section.
I left out sums of the rows of one creditor anywhere in a file, and subtotals above their rows: with round amounts, nearly every large file has such a coincidence.

**Test.** `a_total_of_several_currencies_or_a_subtotal_is_no_payment`.
