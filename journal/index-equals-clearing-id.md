# A new member's index paid the bank with that clearing id

**Found by** two model testers, with the reproduction scripts `new_index_equals_clearing_id` and `index_names_other_member`. One bank had the clearing id `6`, a new one got the index 6, and a payment to 6 reached the first.

**Cause.** `parse_member` preferred the clearing id. The ledger refuses a clearing id that equals an existing index, but nothing checked a new index.

**Fix.** `parse_member` refuses a text that is one member's clearing id and another's index or BIC. Commands, CSV files and JSON, numbers included, all use it. The ledger cannot refuse the new member
instead: indexes are consecutive, so one such clearing id would block every later admission. The connector's reads likewise refuse `65535`, the operator's number, once it is a clearing id. `ClrSysMmbId` in a message is never an index, and is unchanged.

**Tests.** `a_clearing_id_that_is_another_members_index_is_refused` and `a_new_index_that_equals_a_clearing_id_is_refused`.

**Cost.** Payers who named the first bank by that number must write its BIC or `index:N` from the admission on.
