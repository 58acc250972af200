//! A message that an earlier release accepted keeps its answer, although a new one would be refused.

use pelham_client::Transfer;
use pelham_iso20022::Message;
use pelham_types::IdElement;

use crate::{
    examples::{CAMT056, PACS008, UETR},
    fixture::{CREDITOR, DEBTOR, Fixture},
    requests::EUR,
};

fn list_refused_messages() -> [String; 7] {
    [
        PACS008.replace("125.50", "125.50<!-- gross -->"),
        PACS008.replace("125.50", "125.50\u{85}"),
        PACS008.replace("UTF-8", "UTF-7"),
        PACS008.replace("UTF-8", "ISO-8859-1").replace("ORDER", "CAF\u{e9}"),
        PACS008.replace("</PmtId>", "</:PmtId>"),
        PACS008.replace("<Dbtr>", "<Dbtr xmlns:p=''>"),
        PACS008.replace("<Dbtr>", "<Dbtr><?a:b?>"),
    ]
}

#[test]
fn a_refused_message_gets_the_status_of_its_earlier_payment() {
    for message in list_refused_messages() {
        let (fixture, id) = (Fixture::new(IdElement::Uetr), UETR.parse().unwrap());
        fixture.assert_statuses(DEBTOR, [(message.clone(), "FF01")]);
        let transaction = &Message::parse(message.as_bytes()).unwrap().transactions[0];
        let transfer = (Transfer::new(CREDITOR, EUR, 12_550).with_id(id))
            .with_payload(message.clone())
            .with_content_digest(transaction.compute_content_digest())
            .with_reference_hashes(transaction.compute_reference_hashes(DEBTOR, id));
        fixture.settle_transfer(DEBTOR, transfer);
        fixture
            .run_session(DEBTOR, async |_| tokio::time::sleep(crate::memory::MAX_READ_LAG).await);
        let expected = crate::fixture::summarize_report(&fixture.submit_message(DEBTOR, &message));
        assert!(expected.starts_with("ACSC"), "{expected}: {message}");
        assert_eq!(fixture.resolve_message(DEBTOR, &message), expected);
        assert_eq!(fixture.get_net_paid_amount(), 12_550);
    }
}

#[test]
fn a_refused_notice_gets_the_status_of_its_earlier_delivery() {
    let fixture = Fixture::new(IdElement::Uetr);
    fixture.settle_message(DEBTOR, PACS008);
    let cases = [("</:Id>", "FF01"), ("<!-- case --></Id>", "ACTC"), ("</:Id>", "ACTC")];
    fixture.assert_statuses(DEBTOR, cases.map(|(x, code)| (CAMT056.replacen("</Id>", x, 1), code)));
}
