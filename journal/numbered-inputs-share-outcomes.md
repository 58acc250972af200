# Numbered inputs shared one outcomes file

**Found by** a model tester (`numbered_inputs_share_outcomes_file`).

**How it showed.** `submit payments.001` and then `submit payments.002` both wrote `payments.outcomes.csv`.

**Cause.** Any last suffix counted as the file's type, and was replaced.

**Fix.** Only a suffix of letters is replaced. Keeping every suffix would rename the documented `payments.outcomes.csv`.

**Test.** `inputs_that_differ_in_a_numbered_suffix_have_their_own_outcomes`. **Cost.** Such an input's output has a new name.
