//! A message that an earlier release has paid names that payment in every rejection.

use pelham_client::Transfer;
use pelham_iso20022::derive_fallback_id;
use pelham_types::{IdElement, TransferId, derive_transfer_id};

use crate::{
    fixture::{CREDITOR, DEBTOR, Fixture},
    memory::Options,
    requests::{Credit, EUR, Transaction},
};

/// Returns a pacs.008 without a `UETR`, whose `EndToEndId` is `ORDER-1`.
fn format_message(transaction_id: &str) -> String {
    let transaction = Transaction::from(Credit { uetr: None, ..Credit::new(1) });
    let payload = transaction.build_plain_transfer(DEBTOR, "TX-1").payload;
    str::from_utf8(&payload).unwrap().replace("TX-1", transaction_id)
}

/// Asserts the `expected` answer to `message`, after an earlier release has paid it under `id` and
/// closed the id of its `EndToEndId`.
#[track_caller]
fn assert_answer(message: String, id: TransferId, element: IdElement, expected: &str) {
    let fixture = Fixture::with_options(Options { has_legacy_entries: true, ..Options::default() });
    let transfer = Transfer::new(CREDITOR, EUR, 100).with_id(id).with_payload(message.clone());
    fixture.access_chain(|chain| {
        chain.write_legacy_close(DEBTOR, 0, derive_transfer_id("ORDER-1"));
        chain.write_legacy_transfer(DEBTOR, 0, transfer);
        chain.activate_current_rules();
    });
    fixture.register_members([element; 2]);
    fixture.assert_statuses(DEBTOR, [(message, expected)]);
    assert_eq!(fixture.get_net_paid_amount(), 100);
}

#[test]
fn a_message_under_its_first_reference_or_its_fallback_id_is_a_duplicate() {
    for id in [derive_transfer_id("TX-1"), derive_fallback_id(derive_transfer_id("ORDER-1"))] {
        assert_answer(format_message("TX-1"), id, IdElement::EndToEndId, "RJCT AM05 ORIGINAL-ACSC");
    }
}

#[test]
fn a_message_whose_reference_is_now_refused_names_its_payment() {
    let (message, id) = (format_message("NOTPROVIDED"), derive_transfer_id("NOTPROVIDED"));
    assert_answer(message, id, IdElement::TransactionId, "RJCT FF01 ORIGINAL-ACSC");
}
