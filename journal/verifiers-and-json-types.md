# Each verifier accepted malformed receipts that the other refused

**Found by** a model tester. `pelham verify` accepted an array for an object, and `{"settled": null}` for an outcome. The Python verifier accepted free text as a salt. No certified value could change.

**Cause.** Serde's derived readers accept those forms. The Python verifier decoded the opening only with `--payload`.

**Fix.** `pelham verify` compares the file's JSON types with those of the receipt that it has read. The Python verifier always decodes the opening.

**Tests.** New cases of `verify_refuses_altered_receipts_and_other_networks` and `test_a_receipt_with_unverified_text_is_refused`, which failed before.
