# The note `pay at 18.02.` was paid early, and `Fee of € 18.02.` stopped a file without a reason

**Found** by a model tester.

**Cause.** A list of preceding words decided whether `18.02.` is a date or a number that ends a sentence. No list can: `pay 500 EUR 18.02.` and `Fee of EUR 18.02.` have the same word. The error only quoted the note's first 40 characters.

**Fix.** The list is deleted. `18.02.` is a date in any context, also beside quotes or letters, and the error names the cause: here, digits that may be a number or the upcoming date 18 February.
An early payment is final, and a refusal costs one `--ignore-column`. A 29 February without a year was no date in the year before it, and now is one.

**Test.** `the_error_for_an_ambiguous_note_names_the_date` failed before the fix. `Fee of EUR 10.05.` and `See clause 4.2.` moved from the accepted notes to `a_dotted_day_and_month_are_ambiguous_in_any_context`.

**Cost.** Such notes need `--ignore-column` for half of the year, and such a title must be deleted.
