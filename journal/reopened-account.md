# A new bank took over a removed account

**Found by** a model tester, with the reproduction script `new_bank_takes_removed_account`. A bank with the clearing id `4` was added after member 4 had been removed. It got that account, its BIC and its used ids,
and the approvers saw only "add the member".

**Cause.** `AddMember` reopens the removed account that any of the card's identifiers names, by index too.

**Fix.** The ledger's rule is unchanged, so history replays as before. The description of an action, which every proposal, display, approval and submission computes, now says which account is reopened,
and fails unless the card has that account's BIC or, for an account that never had one, its name and clearing id. The last approver also compares the current configuration with the one in the proposal,
which a proposer could have chosen to hide the removal. A new operation with a stricter rule would add nothing: the old one stays valid, and m operators can already give any account to any key.

**Test.** `a_removed_account_reopens_only_for_its_bank_and_visibly`.

**Cost.** A reassigned clearing id cannot be used for the new bank, like any other identifier that has named an account.
