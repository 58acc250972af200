# `member remove` did not check open payments

**Found by** a model tester, from the code.

**Symptom.** The removal of a member with no balance and a queued payment was submitted, or proposed to the other operators, and then got `invalid_operation`, which used up its id and gave no reason.

**Cause.** The command's own check gave the ledger's rule only the balances.

**Fix.** It also reads the member's certified number of open payments, and refuses with exit code 2.

**Test.** The test of suspension and removal in `crates/cli/tests/governance/members.rs`.
