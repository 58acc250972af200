# Overlapping submissions both reported a new payment

**Found** during development, and documented. A model tester reproduced it with `k7_overlapping_submissions_unmarked`: one request sent to two connectors at once got `already_settled: false` from both.

**Cause.** A repeat was inferred from the height at which the submission began. Both copies have the same instruction, and an entry does not name its bundle.

| option | verdict |
| --- | --- |
| the gateway says whose bundle it was | uncertified; and two connectors can sign the same bytes |
| a nonce in the envelope | every retry would need its original payload, and transfers without one have no envelope |
| a random guard for each payment | exact, but twice the entries for plain transfers, and a fourth guard |
| one random record at the start of each bundle | chosen: exact, and one entry for up to 255 |

**Fix.** A bundle's entries are consecutive, so an entry is a submission's own if one of its markers precedes it in the same block. A new payment gets its marker in the same `Outcomes` message, and needs no read.
A transfer that is signed again gets a further marker, and keeps the earlier ones, because either bundle may execute. A gateway could omit a marker to make a payment look like a repeat, so an
entry without a known marker is a repeat only once f + k + 1 validators deny every marker; each is looked up once for all its transfers. An entry at or below the start height still needs no look-up.
A plain repeat is never disseminated, so its marker gets no entry. The ledger's rules are unchanged.

**Tests.** `gateway/tests/service/markers.rs` and `of_overlapping_submissions_exactly_one_reports_a_new_payment`.

**Cost.** One entry for each bundle of a command or a connector: 0.4% for full bundles, and 100% for lone payments. Blocks list the markers, and rate limits count them. The library's other methods send none.
An overlapping repeat waits for a look-up. Approved funding has [its own marker](overlapping-approvals.md).
