# A CSV file or a payment to a new member lost its outcome

**Found by** a model tester, on a running cluster.

**How it showed.** A paid CSV file got exit code 2 after one of its participants had moved or left, or had got a lower limit. A JSON payment, a row or a link got `conflict` after its creditor had become a member.

**Cause.** The file's check resolved names before any look-up. And the payload names a bank only while it is an indirect participant, so the same request had another fingerprint afterwards.

**Fix.** `Parties::list_retry_forms` gives each payload that a request can have had. Every interface compares them with the id's entry, after a refusal and after a conflict. A CSV row that the directory refuses stops its file only if it has no such entry, and is never sent.

Keeping those payloads in every `Transfer` would have been simpler, but would encode each payment to a BIC twice. They are built only after a refusal or a conflict.

**Test.** `a_retry_keeps_its_outcome_after_its_banks_have_left_the_directory` in `crates/cli/tests/connector/scheme/directory.rs`.
