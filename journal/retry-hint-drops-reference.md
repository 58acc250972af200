# The hint after an unknown outcome dropped the reference

**Found** during development. After `transfer --id INV-1` timed out, the command advised a retry with the id's UUID.

**Cause.** The hint knew only the UUID. Such a retry pays at most once, but sends no reference, so the creditor would not see `INV-1`.

**Fix.** The hint names the reference, quoted for a shell. It keeps the UUID for one that starts with `-` or has an apostrophe.

**Test.** `the_hint_after_an_unknown_outcome_names_the_reference` failed before the fix.
