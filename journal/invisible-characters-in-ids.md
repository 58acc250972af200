# Some invisible characters made an id a new payment

**Found by** a model tester (`invisible_characters_in_ids_pay_again`).

**How it showed.** `INV-1` followed by U+3164, U+115F, U+FFA0, U+180B, U+E0020 or U+E0100 settled beside `INV-1`.

**Cause.** The list of invisible characters was written by hand.

**Fix.** It is Unicode's property `Default_Ignorable_Code_Point`, from `icu_properties`, which the build already had.

**Test.** `damaged_ids_and_placeholders_are_refused`. **Cost.** A transfer that has such an id is reached by its UUID, which the error names.
