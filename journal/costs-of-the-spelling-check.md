# Three costs of the changed spelling check

**Found by** a model tester, who compared it with 0.4.0. All three are open, and the changes stay because the bugs that they fixed were worse: a double payment, and files that could never be sent.

- **Latency** (`latency_slows_spelling_check`). Batches run one after another and start small, so at a round trip of 300 ms, 2,000 numeric ids take 41 to 48 s instead of 17 s.
- **An outage** (`outage_doubles_timeout`). A batch that fails is repeated at the least size with a new timeout, so `--timeout 10` ends after 21 s. Both attempts could share one timeout, which is not tried.
- **A key loss** (`unrelated_txid_refuses_serial_numbers`). The record of the `TxId` `1-1` is then unreadable, so its values are unknown, and it stops the serial of every 1 January.
  Ignoring it would let a real copy pay. `known_issue_an_unreadable_transaction_id_stops_the_serials_of_its_date` shows it.
