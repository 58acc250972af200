# A `submit` token returned a payment by its location

**Found by** a model tester of [the scope for notices](bug-submit-token-cancels-by-location.md), which misses this case.

**How it showed.** A token with only `submit` sent a pacs.004 that stated nothing but a guessed `OrgnlClrSysRef`. AGNT excluded a debtor, AM09 bounded the amount, and a matching one settled.

**Cause.** Returns were exempt from the scope `read`, so that a resent one keeps its outcome.

**Fix.** `selects_only_by_location` covers a return unless its id has an entry, or it is refused or resolved. In those cases no original is selected. The exemption of a resent notice is now part of that function.

**Cost.** A program that returns by location alone needs `read`, or must state a reference too. Without `read`, such a repeat gets 403 while the validators cannot be reached.

**Test.** `a_submit_token_returns_no_payment_by_its_location`.
