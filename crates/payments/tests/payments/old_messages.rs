//! A message that an earlier release has paid names that payment in every rejection.

use pelham_client::Transfer;
use pelham_iso20022::derive_fallback_id;
use pelham_types::{IdElement, TransferId, derive_transfer_id};

use crate::{
    examples::{build_message, combine_messages},
    fixture::{CREDITOR, DEBTOR, Fixture, get_location, summarize_report},
    memory::Options,
    requests::{Credit, EUR, Reference::Uuid, Transaction},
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

/// Returns a network on which release 0.1.0 has paid the transactions with `ids`, each with the whole
/// `message` as its payload.
fn upgrade_after_message(message: &str, ids: &[TransferId], element: IdElement) -> Fixture {
    let fixture = Fixture::with_options(Options { has_legacy_entries: true, ..Options::default() });
    fixture.access_chain(|chain| {
        for id in ids {
            let transfer = Transfer::new(CREDITOR, EUR, 12_550).with_id(*id);
            chain.write_legacy_transfer(DEBTOR, 0, transfer.with_payload(message.to_owned()));
        }
        chain.activate_current_rules();
    });
    fixture.register_members([element; 2]);
    fixture
}

#[test]
fn a_paid_message_that_is_now_invalid_keeps_its_outcome() {
    let intermediary =
        "<IntrmyAgt1><FinInstnId><BICFI>BKACZZ00</BICFI></FinInstnId></IntrmyAgt1><Dbtr>";
    let answers = [
        ("CLRG", "COVE"),
        ("<Dbtr>", intermediary),
        ("<ChrgBr>", "<IntrBkSttlmDt>2999-01-01</IntrBkSttlmDt><ChrgBr>"),
        ("<SttlmInf>", "<CtrlSum>1</CtrlSum><SttlmInf>"),
    ]
    .map(|(valid, invalid)| {
        let message = build_message(1, "TxId UETR").replace(valid, invalid);
        let fixture = upgrade_after_message(&message, &[Uuid(1).derive_id()], IdElement::Uetr);
        summarize_report(&fixture.submit_message(DEBTOR, &message))
    });
    // The intermediary is now the creditor, so that message is another payment.
    assert_eq!(answers, ["ACSC", "RJCT AM05 ORIGINAL-ACSC", "ACSC", "ACSC"]);
}

#[test]
fn each_transaction_of_an_unsplit_message_keeps_its_own_location() {
    let message = combine_messages([1, 2].map(|index| build_message(index, "TxId UETR")));
    let ids = [1, 2].map(|index| Uuid(index).derive_id());
    let fixture = upgrade_after_message(&message, &ids, IdElement::Uetr);
    let expected = ids.map(|id| {
        fixture.access_chain(|chain| chain.find_entry(DEBTOR, id).unwrap().certified.get_cursor())
    });
    for copy in [message.replace("09:15", "10:30"), message] {
        let statuses = fixture.submit_message(DEBTOR, &copy).statuses.unwrap();
        let locations = Vec::from_iter(statuses.iter().map(get_location));
        assert_eq!(locations, expected);
    }
    assert_eq!(fixture.get_net_paid_amount(), 25_100);
}
