# A CSV title took 82 bytes of memory for each of its bytes

**Found** by the random test `edited_samples_are_cheap`, which failed in one CI run. Its limit is 64.

**Cause.** `check_title` and `split_tokens` each collected 16 bytes for every character of the title, and both lists existed together.

**Fix.** Both scan the text in place.

**Test.** `a_title_without_letters_is_cheap` has that run's input, and failed before the fix.
