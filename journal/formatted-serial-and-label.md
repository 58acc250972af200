# Two gaps in the date rules of CSV files

**Found by** a model tester (`formatted_serial_repeats_date`, `label_without_space_hides_date`).

**A date paid again after its formatted serial.** A command paid `46389.00`, and the row `2027-01-02` paid too. Only rows derived the guard of a serial's date, and now every interface does.
The test is `a_date_is_refused_after_a_command_has_paid_its_formatted_serial`. Such a payment takes one more entry. A serial with leading zeros counts as a listed spelling and sends no guard,
and the payments of 0.4.0 have none. [Later look-ups](serial-spellings.md) find those.

**`due:March 15-20` paid at once.** The label and the month were one word. A colon after a letter now ends a word. The cases are in `a_label_an_hour_or_an_amount_hides_no_upcoming_date`.
