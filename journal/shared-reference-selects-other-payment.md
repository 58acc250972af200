# A shared `EndToEndId` selected another payment

**Found** by a model tester, with the script `shared_end_to_end_id_selects_other_payment`. Two transactions of a message had one `EndToEndId`, which was also the first one's `TxId`. A return of the second settled against the first, and again once it stated `OrgnlTxId`. A pacs.028 got the first one's RJCT. Release 0.4.0 has the bug.

**Cause.** A stated `OrgnlMsgId` made any match unique. So did an amount beside a reused `TxId`, although payments with two `UETR` values or two creditors may share both.

**Fix.** A match is unique only if the rules for duplicates allow no second payment with all stated values. Before a return is sent, it also reads the returns under the original's other references, so that the copy of one that an earlier release settled against the wrong payment gets AM05.

**Tests.** The first three tests in `crates/cli/tests/connector/return_selection.rs`, its test with the program of 0.4.0, and `model/selection.rs` failed before the fix.

**Cost.** Up to three more look-ups of the member's own ids, concurrent with those of the closures. Some requests with a reused `TxId` need one more reference.

**Limits.** The earlier release's return is recognized only while its key exists, and counts against the amount of the payment that it selected. A payment that 0.2.0 sent with only an `EndToEndId` is still selected by that and its `MsgId`, because it has no other reference.
`known_issue_wrongly_returned_payments_of_the_program_0_4_stop_no_copy_after_a_key_loss` shows the second payment after a key loss.
