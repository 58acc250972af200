# A large message of queued or two-phase payments never got its final answer

**Found by** a run with the [largest messages](largest-states-and-messages.md).

**How it showed.** A bank without a validator sent a queued pacs.008 of 100,000 transactions again, after all had ended. Each of six attempts took the whole timeout of 60 s, and left 14,934 to 30,423 PDNG. While the payments were open, a repeat took 45 to 64 s, and some answers of a bank with a validator had over 9,000 PDNG too.

**Cause.** A repeat must show whether each payment has a completion. Only the member's own ids were looked up in batches, and a completion has another debtor. So each took a request of its own: to one validator if it existed, and otherwise to f + 2k + 1, which is 54 at n = 120. A new attempt kept nothing.
The originals of returns, of answers and of status requests had the same cost.

**Fix.** `Presence` names a debtor with each id, so all concurrent look-ups share it. `EntriesByKey` then reads up to 512 of the entries that exist. The first 32 concurrent look-ups are sent as before, so a single one takes no longer.
A response need not be complete, because a validator may be behind, or its archive down. The client asks for the rest in two halves, down to single look-ups. A validator that always omits everything thus brings the old cost back, and at most doubles its requests.

| four validators and both banks on six shared cores | before | after |
| --- | --- | --- |
| the repeat while 100,000 are queued, for a bank without a validator | 61 s | 11 s |
| the same after their end | no final answer in six attempts | 24 s |
| the repeat of 100,000 reservations; before, for a bank with a validator | 64, 63 and 58 s; only the third was complete | 21 s |
| the repeat of a pacs.002 with 10,000 answers; the same | 9.0 s | 3.2 s |

**Cost.** Two bytes for each id of a `Presence`, and one more request type. An entry that a batch finds waits another 10 ms.

**Tests.** `concurrent_lookups_of_other_debtors_share_requests` counts the reads. `entry_of_a_batch_cannot_be_omitted_altered_or_substituted` covers the new request.
