# A label that ends in no letter hid an upcoming date

**Found** by a model tester, with the script `numbered_label_hides_date`. Rows with the notes `instalment 2:March 20` and `due=15 March 10:00` paid at once.

**Cause.** [The earlier fix](formatted-serial-and-label.md) ended a word only at a colon after a letter.

**Fix.** A word ends at `=`, and at each colon that is not between two digits. `Q1:15 March 10:00` is still not recognized.

**Test.** The cases are in `a_label_an_hour_or_an_amount_hides_no_upcoming_date`, which failed before. **Cost.** None.
