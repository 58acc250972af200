# A pacs.028 trusted an index that lacked returns

**Found** by a model tester, as the [open cases](shared-return-names.md) of shared return names. A request by `RtrId` or `MsgId` got the status of one of two matching returns. The last two rows came from reading the code.

**Cause.** A single match counted as the only one, although the search could not see every return.

| unseen return | fix |
| --- | --- |
| it names its payment by the `UETR` that is its id, and has no index entries | it commits one marker for the debtor, which gives PDNG. For the returns of 0.4.0, so does the debtor's registration of `UETR` |
| 0.2.0 wrote no index, and 0.3.0 marked no shared name | PDNG until `pelham migrate` has indexed those returns. A status request never starts that migration, because it only reads |
| its payment shares the stated `TxId` or `EndToEndId` with the one that has it as its id | the index is skipped only if the reference identifies one payment |
| it omits the `OrgnlEndToEndId` or `OrgnlInstrId` that the request states | it is indexed under the payment's `EndToEndId`, and only a `RtrId` or `MsgId` counts as an unshared name |

**Tests.** These failed before the fix, in the order of the rows: `a_status_request_without_the_uetr_misses_no_return_by_uetr`, `a_status_request_misses_no_return_of_0_3_that_reused_a_return_id`,
`a_status_request_is_pending_if_two_returned_payments_have_its_transaction_id` and `a_status_request_is_pending_if_only_one_return_states_a_shared_end_to_end_id`.

**Cost.** For a debtor that uses `UETR`, a request must identify the payment or state the location. One marker for each pair of banks, up to two more entries for a return without `OrgnlEndToEndId`, and one more scan in `pelham migrate`.
No existing format changed.

**Open.** Release 0.4.0 left no trace outside the payload for a return by `UETR` whose debtor has not registered that element, or for an omitted `OrgnlEndToEndId`. Sending that return again repairs the index (`resending_an_unindexed_return_repairs_the_index`, whose assertion this fix had dropped at first).
`known_issue_a_status_request_misses_a_return_by_uetr_of_0_4_if_uetr_is_not_registered` shows the first. Nothing certified tells whether 0.4.0 has used a network, so a fix needs a migration on every network, or PDNG for every request by `RtrId` alone. Neither was attempted.
`known_issue_returned_payments_of_the_program_0_4_have_no_index_of_an_omitted_end_to_end_id` shows the omitted `OrgnlEndToEndId`.
