# The library accepted `NOTPROVIDED` and `INV-1 ` as references

**Found** by a model tester, from the code. A padded copy of `INV-1` has another id and pays again. A second payment under a placeholder gets the first one's outcome if its values are equal.

**Cause.** `Transfer::with_reference` derived an id from any text, and only the other interfaces called `parse_transfer_id`.

**Fix.** A submission checks the reference with that function. The error has the UUID, by which an earlier transfer with such a reference can still be repeated. A text of over 140 bytes is not kept, and stays allowed.

**Test.** `invalid_input_is_refused_locally`.
