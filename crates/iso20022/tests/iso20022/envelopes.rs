//! A message pays the same in each of Swift's envelopes and headers, and without a common root.

#![allow(clippy::unwrap_used, reason = "a failed setup fails the test")]

use pelham_iso20022::{Message, MessageError, Reason, scan_identity};
use pelham_types::AccountId;

use crate::messages::{PACS008, PACS009, resolve_payments};

const DECLARATION: &str = "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n";
const HEADER: &str = "<h:AppHdr xmlns:h='urn:iso:std:iso:20022:tech:xsd:head.001.001.01'>\
    <h:Fr><h:FIId><h:FinInstnId><h:BICFI>BKAAZZ00</h:BICFI></h:FinInstnId></h:FIId></h:Fr>\
    <h:BizMsgIdr>B-1</h:BizMsgIdr><h:CreDt>2027-01-04T10:00:00Z</h:CreDt></h:AppHdr>";
const SWIFT_HEADER: &str = "<AppHdr xmlns='urn:swift:xsd:$ahV10'>\
    <From><Type>BIC</Type><Id>BKAAZZ00XXX</Id></From><To><Type>BIC</Type><Id>BKABZZ00XXX</Id></To>\
    <MsgName>pacs.008.001.08</MsgName><MsgRef>B-1</MsgRef><CrDate>2027-01-04T10:00:00</CrDate>\
    <Dup><Ref>B-0</Ref></Dup></AppHdr>";

fn get_document(sample: &str) -> &str {
    let start = sample[..sample.find("Document").unwrap()].rfind('<').unwrap();
    &sample[start..sample.rfind("Document>").unwrap() + "Document>".len()]
}

fn list_forms(header: &str, document: &str) -> [String; 6] {
    let parts = format!("{header}\n{document}");
    [
        format!(
            "<s:DataPDU xmlns:s='urn:swift:saa:xsd:saa.2.0'><s:Revision>2.0.14</s:Revision>\
             <s:Header><s:Message><s:SenderReference>B-1</s:SenderReference><s:Format>MX</s:Format>\
             <s:Sender><s:DN>o=bkaazz00,o=swift</s:DN></s:Sender></s:Message></s:Header>\
             <s:Body>{parts}</s:Body></s:DataPDU>"
        ),
        format!("<Envelope xmlns='urn:swift:xsd:envelope'>{parts}</Envelope>"),
        format!("<RequestPayload>{parts}</RequestPayload>"),
        format!("\u{feff}{DECLARATION}<!-- exported -->{parts}\n"),
        format!("{DECLARATION}{header}\r\n{DECLARATION}{document}"),
        parts,
    ]
}

fn find_reason(text: &str) -> Option<Reason> {
    let message = Message::parse(text.as_bytes()).unwrap();
    let check_payment =
        |payment| message.transactions[0].check_conditions(&payment, AccountId(0), 0);
    let result = resolve_payments(text).remove(0).and_then(check_payment);
    message.rejection.or(result.err()).map(|rejection| rejection.reason)
}

#[test]
fn every_form_gives_the_same_payment_and_is_delivered_unchanged() {
    for text in
        [HEADER, SWIFT_HEADER].into_iter().flat_map(|x| list_forms(x, get_document(PACS008)))
    {
        assert_eq!(find_reason(&text), None, "{text}");
        assert_eq!(resolve_payments(&text), resolve_payments(PACS008), "{text}");
        assert_eq!(scan_identity(text.as_bytes()), scan_identity(PACS008.as_bytes()), "{text}");
        let message = Message::parse(text.as_bytes()).unwrap();
        assert_eq!(message.extract_transaction(0).concat(), text.as_bytes());
    }
}

#[test]
fn every_form_is_split_into_its_transactions() {
    let root = "<p:Document xmlns:p='urn:iso:std:iso:20022:tech:xsd:pacs.009.001.10'>";
    for text in list_forms(HEADER, &get_document(PACS009).replace("<p:Document>", root)) {
        let message = Message::parse(text.as_bytes()).unwrap();
        let parts = [0, 1].map(|index| message.extract_transaction(index).concat());
        let payments = parts.map(|part| resolve_payments(str::from_utf8(&part).unwrap()));
        assert_eq!(payments.concat(), resolve_payments(PACS009), "{text}");
    }
}

#[test]
fn every_form_has_its_header_checked() {
    for (header, old, new, expected) in [
        (HEADER, "BKAAZZ00", "BKACZZ00", "AG01"),
        (HEADER, "</h:CreDt>", "</h:CreDt><h:CpyDplct>COPY</h:CpyDplct>", "AG03"),
        (SWIFT_HEADER, "BKAAZZ00", "BKACZZ00", "AG01"),
        (SWIFT_HEADER, "BKABZZ00", "BKACZZ00", "AGNT"),
        (SWIFT_HEADER, "pacs.008", "camt.056", "FF01"),
        (SWIFT_HEADER, "<MsgName>", "<Fr/><MsgName>", "FF01"),
    ] {
        for text in list_forms(&header.replace(old, new), get_document(PACS008)) {
            assert_eq!(find_reason(&text).as_ref().map(Reason::get_code), Some(expected), "{text}");
        }
    }
}

#[test]
fn a_second_or_truncated_message_without_a_common_root_is_refused() {
    let text = format!("{HEADER}{}", get_document(PACS008));
    assert_eq!(
        Message::parse(text.repeat(2).as_bytes()).unwrap_err(),
        MessageError::SeveralMessages
    );
    assert!((0..text.len()).all(|length| Message::parse(&text.as_bytes()[..length]).is_err()));
}
