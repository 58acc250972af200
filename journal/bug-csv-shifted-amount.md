# A comma in an earlier column paid that column's digits

**Found** by a model tester. Under `gross,amount,payload`, the row `…,1,250.50,980.00` paid 250.50, with exit code 0.

**Cause.** A row may omit its last fields, so its width hides an unquoted comma. The check of a second reading joined only `amount` with the fields after it.

**Fix.** It starts at each column of free text too, if the joined fields form a number. Joining any text would refuse `rent,980.00,4711`, and so each file with a numeric column after `amount`.

**Test.** `a_comma_in_an_earlier_column_does_not_shift_its_digits_into_the_amount`.
