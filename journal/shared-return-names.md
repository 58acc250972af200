# A pacs.028 got the outcome of another payment's return

**Found** by a model tester, with the reproduction script `return_status_ignores_second_return`. Returns of two payments had one `RtrId`, and the request for the rejected one got ACSC.

**Cause.** The index entry of a `RtrId` or `MsgId` is written once, so it held only the first payment.

**Fix.** A return that finds another payment in such an entry marks the name as shared, and a request skips a shared name. That alone would leave no usable name for a bank that counts `RtrId` from 1 in each message, so the pair of `RtrId` and `MsgId` has an entry too. A list of payments for each name would take a quadratic number of commits for a large message.

Returns of 0.3.0 get these entries only when they are sent again.

**Test.** `a_status_request_is_pending_if_returns_of_several_payments_have_its_names` failed before the fix.

**Cost.** One more record for each return that has index entries. With a shared name, such as the `MsgId` of several returns, it also reads one payload and waits for one more commit.
