# A label that ends in no letter hid an upcoming date

**Found** by a model tester, with the script `numbered_label_hides_date`. Rows with the notes `instalment 2:March 20` and `due=15 March 10:00` paid at once.

**Cause.** [The earlier fix](formatted-serial-and-label.md) ended a word only at a colon after a letter.

**Fix.** A word ends at `=`, and at each colon that is not between two digits. `Q1:15 March 10:00` is still not recognized.

**Test.** The cases are in `a_label_an_hour_or_an_amount_hides_no_upcoming_date`, which failed before. **Cost.** A note with a digit is split twice.

**Regression.** At first these boundaries replaced those of 0.5.0. A model tester showed with `labelled_number_hides_date` that `rent year=2026, March 15` then paid, because the detached number read as the date's year.
The text is now read with both sets of boundaries, and a date in either reading stops the file. So every note or title that 0.5.0 refused is refused. The same test has these cases, and failed before.
