# A pacs.028 got the outcome of another payment's return

**Found** by a model tester, with the reproduction script `return_status_ignores_second_return`. Returns of two payments had one `RtrId`, and the request for the rejected one got ACSC.

**Cause.** The index entry of a `RtrId` or `MsgId` is written once, so it held only the first payment.

**Fix.** A return that finds another payment in such an entry marks the name as shared, and a shared name alone gives PDNG. That would leave no usable name for a bank that counts `RtrId` from 1 in each message, so the pair of `RtrId` and `MsgId` has an entry too. A list of payments for each name would take a quadratic number of commits for a large message.

Returns of 0.3.0 get these entries only when they are sent again.

**Test.** `a_status_request_is_pending_if_returns_of_several_payments_have_its_names` failed before the fix.

A model tester's scripts showed three errors in the first fix. It skipped the holder of a shared name, which hid a return of 0.3.0 (`released_status_of_other_return`, `released_return_status_is_lost`) and one that the request identified by `UETR` (`status_with_uetr_becomes_pending`). Now every holder is searched, and a single match counts if the request has a `UETR`, an unshared name or an unshared pair. `a_return_without_a_pair_entry_keeps_its_status_until_another_has_both_of_its_names` and `a_status_request_needs_the_uetr_if_returns_of_messages_share_a_return_id` failed with the first fix.

**Left open**, and [fixed later](incomplete-return-index.md). A return that names its original by the `UETR` that is its id has no index entries, and so marks no name (`status_ignores_return_by_uetr`). Indexing those too was undone: under a limit of 100 transfers/s, 2,000 of them stayed PDNG (`returns_by_uetr_exceed_rate_limit`). The first `UETR` case of the test above again expects PDNG, as releases give.

**Cost.** One more record for each return that has index entries. With a shared name, such as the `MsgId` of several returns, it also reads one payload and waits for one more commit.

A second model reviewer checked that changed expectation: PDNG is the answer from before the undone change, and the test still asserts every status.
