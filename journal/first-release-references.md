# A payment of release 0.1.0 paid again by its `TxId`

**Found** by the model test, left as a documented limit, and reproduced by a model tester's script `k1_repeat_by_txid_after_upgrade`.

**Cause.** That release used up only the transfer id, and nothing later read its payloads.

**Fix.** Before a member's first payment or resolution, one process finds the last header of version 1, and reads the member's payloads up to 32 blocks after it, because those blocks can hold batches from before the upgrade. It commits the records that each message's guards would have made, and then a marker. The scan saves its cursor on the ledger every few seconds, so it continues across commands and connectors. The records also stop the library.

| option | verdict |
| --- | --- |
| local state | connectors are stateless, and a bank runs several |
| a marker for every member on every network | built first. A member's first payment then needed block 1 from the archive, which the test of an archive outage showed, and the extra entry changed counts and rate limits |
| a flag in new genesis files | outside the network id it can be wrong, and inside it changes the ceremony and every verifier |
| **each process reads block 1 and the marker's presence at once, and validators keep block 1's balances local** | one more read at a process's start |

**Test.** `a_copy_of_a_first_release_payment_without_its_uetr_pays_nothing` uses the stored network of 0.1.0, which has no payment with both references. The model test with that release's program again repeats payments by their `TxId`, and both model tests of 0.1.0 omit references as those of 0.2.0 do. The first two failed with the program from before the fix. `a_scan_continues_at_its_last_saved_cursor` covers the resumption.

**Cost.** After an upgrade from 0.1.0, a member pays nothing until its scan ends, and that release's blocks are read whole. A payload that no validator can serve holds it up. A member with such messages has one more record in each later transaction. A validator with an archive copies block 1's balances as soon as it can read them, so after an upgrade the archive must work once.

A model tester found two gaps. The copy was at first made only when a segment was due (`upgrade_then_archive_outage_stops_payments`; now `the_first_balances_are_copied_although_no_segment_is_due`). And with `TxId` registered, a copy whose `TxId` several earlier payments had got the outcome of any of them (`upgrade_copy_gets_rejected_attempt`). It now gets that of the one with its `MsgId`, or AM05 without an outcome: `a_registered_transaction_id_of_several_earlier_payments_never_gives_the_outcome_of_another` failed before that.

The first version saved its cursor only between pages of the stream. With 15,000 transactions of that release in one page, and a timeout of 10 s, 60 attempts made no progress. It now visits parts that start at 1 MiB and grow while each takes under 2 s. The same history then took four attempts and 33 s, in one run with 6 validators at a load average near 100 on 32 cores, and no repeat paid.
