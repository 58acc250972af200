# A `submit` token listed the bank's payments

**Found by** a model tester. One pacs.028 with 1,000 guessed `ClrSysRef`s returned each payment's `UETR`, `MsgId` and status. By the code, a pacs.002 did much the same for reservations.

**Cause.** A scope was checked only for the route, but a status request reads, and anybody can guess a location.

**Fix.** A status request or an answer that states only a location needs `read`. A reference beside the location must match, and a mismatch discloses no value. Its text [still showed](bug-submit-token-probes-locations.md) that the member has a payment at that location.
A return was left out, [which was a mistake](bug-submit-token-returns-by-location.md). Omitting the references from the report was rejected: the status and time of every payment would have remained.

**Test.** `a_submit_token_finds_no_payment_by_its_location`.
