# A copy paid again under another `unique_transaction_id`

**Found** in a review of [the copy keys](bug-copy-without-a-common-key.md).

**Steps.** A bank with `UETR` registered pays with the default setting. It then sets `unique_transaction_id = false`, as it must once it has reused a `TxId`, or it has that setting at only one connector. A copy with a regenerated `UETR` pays again.

**Cause.** The default gave a payment its `TxId` as a key, and the setting gave it a copy key instead. The two shared nothing.

**Fix.** With `UETR` registered, a payment with a `TxId` has the copy key under either setting. That refuses nothing new under the default, where the `TxId` already stops the same payments. Two kinds of payment still lack it:

| payment | what stops its copy under the other setting |
| --- | --- |
| one of 0.7.0 under the default | a connector with the setting asks whether the `TxId` has an entry. If its payment would have the same copy key, the transaction is sent with that `TxId` as its key. After the loss of that payload's key it is unverified |
| one that has its `TxId` and a type key, which fill its group | the two conflict on that type key, and the second then looks up the other setting's key. A payment that needs no type key after all takes the copy key instead |

The first attempt had only that look-up. It cannot help a connector that lacks the setting, or while the original is in flight.

| other option | why not |
| --- | --- |
| the setting takes the `TxId` too, if it is unused | the released docs promise that it is no key. A JSON transfer could no longer have it as its id, and a return by `OrgnlTxId` would select the first of several payments |
| the setting in the certified registration | a paused connector pays under the configuration that it had, and the ledger cannot tell which setting a payment assumes |

**Cost.** Such a payment has three entries instead of two, and so 47 more bytes of local disk for ever, and 61 in the history. Keys do not count toward a rate limit. Under the setting, each payment takes one batched presence check.
These are three alternating runs of each version, on four cores of a busy machine:

    pelham-bench run --validators 4 --interface iso20022 --random-ids --watchers 0 --rate 8000 --duration 8 --json

| | two entries | three entries |
| --- | --- | --- |
| the validators' cores | 1.64; 1.66; 1.21 | 1.53; 1.50; 1.25 |
| of those, the executors' | 0.119; 0.120; 0.096 | 0.136; 0.130; 0.125 |
| the connectors' and callers' cores | 1.40; 1.40; 1.30 | 1.40; 1.34; 1.30 |
| network, MB/s | 19.5; 19.5; 19.9 | 20.0; 20.3; 20.3 |
| disk, MB/s | 12.6; 12.9; 12.3 | 13.7; 13.7; 13.6 |

The guess was that the entry would be too expensive for the default. On one machine only the executors' time and the bytes show it, but on 120 under attack it takes [a part of the largest bank's spare CPU time](cost-of-the-third-entry.md), and that bank is late more often. Transfers from the library, JSON and CSV are unchanged.

**Tests.** `a_regenerated_uetr_is_a_duplicate_although_the_connectors_disagree_on_the_setting`, `concurrent_copies_under_different_settings_pay_once` and `a_reusable_transaction_id_stops_a_copy_of_a_payment_that_has_it_as_a_key`.
