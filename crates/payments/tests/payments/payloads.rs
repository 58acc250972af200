//! A creditor gets no payload that contradicts its entry, and no status of another payment.

use std::num::NonZeroU32;

use pelham_client::{CertifiedEntry, Mode, Transfer};
use pelham_iso20022::{
    Contradiction::{self, Amount, References, Sender, Structure},
    derive_return_id,
};
use pelham_payments::{
    CheckedContent, Ledger, PayloadError, check_content,
    open_payments::{answer_payment, find_payment},
    settlement::check_attachment,
};
use pelham_types::{
    AccountId, DirectoryEntry, IdElement, OPERATOR, Operation, TransferId, derive_transfer_id,
};

use crate::{
    examples::{
        CAMT056, PACS004, PACS008, PACS028, UETR, add_element, build_message, combine_messages,
        format_agent, name_original, replace_element,
    },
    fixture::{CREDITOR, DEBTOR, Fixture},
    memory::Options,
    open_payments::{open_payment, submit_transfer},
    requests::EUR,
};

const AMOUNT: i64 = 12_550;

fn build_transfer(id: TransferId, amount: i64, payload: impl Into<Vec<u8>>) -> Transfer {
    Transfer::new(CREDITOR, EUR, amount).with_id(id).with_payload(payload.into())
}

/// Returns the payload of a payment to an indirect participant that has `text` attached.
pub fn wrap_payload(text: &str) -> String {
    format!(r#"{{"creditor":"CREDZZ00","payload":{text:?}}}"#)
}

/// Returns what the creditor gets of `transfer`.
fn deliver_transfer(fixture: &Fixture, transfer: Transfer, is_reserved: bool) -> CheckedContent {
    let entry = match is_reserved {
        true => open_payment(fixture, transfer, Mode::TwoPhase),
        false => submit_transfer(fixture, DEBTOR, transfer),
    };
    read_entry(fixture, &entry)
}

pub fn read_entry(fixture: &Fixture, entry: &CertifiedEntry) -> CheckedContent {
    fixture.run_session(CREDITOR, async |session| {
        let content = session.read_content(entry).await.unwrap();
        check_content(session, entry, &content).await.unwrap()
    })
}

/// Also asserts that the debtor's own check agrees with the creditor's.
fn find_contradiction(transfer: Transfer, is_reserved: bool) -> Option<Contradiction> {
    let fixture = Fixture::new(IdElement::Uetr);
    let content = deliver_transfer(&fixture, transfer.clone(), is_reserved);
    let transfer = match is_reserved {
        true => transfer.with_mode(Mode::TwoPhase, NonZeroU32::MAX),
        false => transfer,
    };
    let configuration = fixture.access_chain(|chain| chain.get_configuration());
    let result = check_attachment(&configuration, DEBTOR, &transfer);
    assert_eq!(result.is_ok(), content.payload.is_ok(), "{result:?}");
    let Err(PayloadError::Contradiction(contradiction)) = content.payload else { return None };
    assert_eq!(content.references, Default::default());
    Some(contradiction)
}

#[test]
fn a_payload_that_may_state_another_amount_is_withheld() {
    let amount = "<IntrBkSttlmAmt Ccy=\"EUR\">9000</IntrBkSttlmAmt>";
    let total = "</NbOfTxs><TtlIntrBkSttlmAmt Ccy=\"EUR\">9000</TtlIntrBkSttlmAmt>";
    let body = &PACS008[PACS008.find("<Document").unwrap()..];
    let utf16 = Vec::from_iter(
        "\u{feff}".encode_utf16().chain(body.encode_utf16()).flat_map(u16::to_le_bytes),
    );
    let forged = PACS008.replace("125.50", "9000");
    let cases: [(Vec<u8>, _); _] = [
        (wrap_payload(PACS008).into(), None),
        (wrap_payload("Invoice <7>").into(), None),
        (wrap_payload(&forged).into(), Some(Amount)),
        (wrap_payload(&forged).replace("IntrBk", "\\u0049ntrBk").into(), Some(Amount)),
        (wrap_payload(&forged).replace("creditor", "payload").into(), Some(Structure)),
        (format!("Content-Type: text/xml\r\n\r\n{PACS008}").into(), None),
        (format!("Content-ID: <1@bank.example>\r\n\r\n{PACS008}").into(), None),
        (format!("?{forged}").into(), Some(Amount)),
        (format!("?{forged}").replace("SttlmAmt>", "SttlmAmt >").into(), Some(Amount)),
        (wrap_payload(&forged).replace("payload", "Payload").into(), Some(Amount)),
        (wrap_payload(&forged).replace("creditor", "Payload").into(), Some(Structure)),
        ((wrap_payload(&forged).replace("IntrBk", "\\u0049ntrBk") + "{}").into(), Some(Structure)),
        ("{\"name\":\"M\\u00fcller \\u0026 Co\"}\n{\"rate\":NaN}".into(), None),
        ("<!DOCTYPE a [<!ENTITY b 'Mill'>]><a>&b;</a>".into(), None),
        ("<!DOCTYPE a [<!ENTITY b '<&#73;ntrBkSttlmAmt/>'>]><a>&b;</a>".into(), Some(Structure)),
        ("<?xml version='1.0' encoding='Shift_JIS'?><Invoice/>".into(), None),
        ("<?xml version='1.0' encoding = 'UTF-7'?><Invoice/>".into(), Some(Structure)),
        ("<AppHdr/><?xml version='1.0' encoding='UTF-7'?><Invoice/>".into(), Some(Structure)),
        (
            "<?xml version='1.0'?><?xml-stylesheet href='encoding.xsl' type='text/xsl'?><a/>"
                .into(),
            None,
        ),
        ("<?xml-stylesheet href='a.xsl?encoding=' type='text/xsl'?><a/>".into(), None),
        (
            r#"<a><AppHdr/><![CDATA["<?xml version=\"1.0\" encoding=\"UTF-8\"?><b/>"]]></a>"#
                .into(),
            None,
        ),
        ("<a><![CDATA[<?xml version='1.0' encoding='IBM850'?><Invoice/>]]></a>".into(), None),
        (PACS008.into(), None),
        (PACS008.replace("125.50", "125.5").into(), None),
        ("<Invoice><Amount>9000</Amount></Invoice>".into(), None),
        (r#"{"IntrBkSttlmAmt": 9000}"#.into(), None),
        (PACS008.replace("125.50", "125.51").into(), Some(Amount)),
        (PACS008.replace("EUR", "USD").into(), Some(Amount)),
        (PACS008.replace("</NbOfTxs>", total).into(), Some(Amount)),
        (add_element(PACS008, "<InstdAmt Ccy='EUR'>9000</InstdAmt>").into(), Some(Amount)),
        (combine_messages([PACS008.into(), build_message(1, "UETR")]).into(), Some(Amount)),
        (PACS004.into(), Some(Amount)),
        (add_element(PACS008, amount).into(), Some(Structure)),
        (format!("<!DOCTYPE Document>{body}").into(), Some(Structure)),
        (utf16, Some(Structure)),
        (CAMT056.into(), Some(Structure)),
    ];
    for (index, (payload, expected)) in cases.into_iter().enumerate() {
        let transfer = build_transfer(UETR.parse().unwrap(), AMOUNT, payload);
        for is_reserved in [false, true] {
            assert_eq!(find_contradiction(transfer.clone(), is_reserved), expected, "case {index}");
        }
    }
    let notice =
        |payload: &str| Transfer::new_notice(TransferId::now_v7(), CREDITOR, payload.to_owned());
    assert_eq!(find_contradiction(notice(PACS008), false), Some(Structure));
    assert_eq!(find_contradiction(notice(CAMT056), false), None);
}

/// Moves the body's children to another namespace than the document's.
fn add_prefix(message: &str) -> String {
    let (start, end) = (message.find("<GrpHdr").unwrap(), message.find("</FIToFI").unwrap());
    let content = message[start..end].replace('<', "<x:").replace("<x:/", "</x:");
    let head = message[..start].replace("<Document ", "<Document xmlns:x='urn:example' ");
    head + &content + &message[end..]
}

/// Each case is read as another amount or id by `libxml2`, Xerces or a DOM, or by a search of descendants.
#[test]
fn a_payload_that_another_parser_reads_differently_is_withheld() {
    let amount = "<IntrBkSttlmAmt Ccy='EUR'>9000</IntrBkSttlmAmt>";
    let quote = |content: &str| format!("<SplmtryData><Envlp>{content}</Envlp></SplmtryData>");
    let prepend = |content: &str| PACS008.replace("<PmtId>", &(quote(content) + "<PmtId>"));
    let body = &PACS008[PACS008.find("<Document").unwrap()..];
    let forged = body.replace("125.50", "9000");
    let declare = |encoding: &str| format!("<?xml version='1.0' encoding='{encoding}'?>");
    let cases: [Vec<u8>; _] = [
        PACS008.replace("125.50", "<!--9000-->125.50").into(),
        PACS008.replace("125.50", "<?a 9000?>125.50").into(),
        PACS008.replace("125.50", "125.<![CDATA[50000]]>").into(),
        PACS008.replace("Ccy=", "xmlns:x='urn:example' x:Ccy='USD' Ccy=").into(),
        prepend(amount).into(),
        add_prefix(body).replace("<x:RmtInf>", &format!("<x:RmtInf>{amount}")).into(),
        format!("<AppHdr/><?xml {} ?>{body}", body.replace("125.50", "9000")).into(),
        format!("<AppHdr/>{}{body}", declare("UTF-7")).into(),
        format!("<AppHdr/>{}+ADw-Document/+AD4-", declare("UTF-7")).into(),
        // In Shift_JIS, the first `]` is a part of a character.
        (declare("Shift_JIS") + &body.replace("Order 4471", "<![CDATA[\u{101}]]>")).into(),
        add_element(PACS008, &quote(&format!("<CdtTrfTxInf>{amount}</CdtTrfTxInf>"))).into(),
        PACS008.replace("</SttlmMtd>", &format!("</SttlmMtd><ClrSys>{amount}</ClrSys>")).into(),
        format!("<Envelope><Header>{amount}</Header>{body}</Envelope>").into(),
        // In UTF-7, `+AC0ALQA+-` ends a comment, and `+AEk-` is `I`.
        (declare("UTF-7") + body).into(),
        (declare("UTF-7") + &forged.replace("IntrBk", "+AEk-ntrBk").replace("<Gr", "<+AEc-r"))
            .into(),
        (declare("ISO-2022-JP") + &forged.replace("IntrBk", "Intr\x1b(BBk")).into(),
        // `<?xml ` in EBCDIC.
        b"\x4c\x6f\xa7\x94\x93\x40".into(),
    ];
    let find_contradictions = |payload: Vec<u8>| {
        let transfer = build_transfer(UETR.parse().unwrap(), AMOUNT, payload);
        [false, true].map(|is_reserved| find_contradiction(transfer.clone(), is_reserved))
    };
    assert_eq!(cases.map(find_contradictions), [[Some(Structure); 2]; _]);

    let wrap = |header: &str| format!("<Envelope><Header>{header}</Header>{body}</Envelope>");
    let other_uetr = "<UETR>11111111-9d0e-4a77-8c35-51e2a4b7d908</UETR>";
    let cases = [
        wrap(other_uetr),
        wrap(&format!("<UETR>{UETR}<!----></UETR>")),
        PACS008.replace("3f6c1b52", "3f6c<!---->1b52"),
        PACS008.replace("BKAAZZ00", "<!--BKACZZ00-->BKAAZZ00"),
        prepend(other_uetr),
        add_prefix(body).replace("<x:RmtInf>", &format!("<x:RmtInf>{other_uetr}")),
        add_element(PACS008, &quote(other_uetr)),
        PACS008.replace("</CdtTrfTxInf>", &format!("</CdtTrfTxInf>{}", quote(other_uetr))),
    ];
    assert_eq!(cases.map(|x| find_contradictions(x.into())), [[None, Some(Structure)]; _]);

    let underlying = format!("<UndrlygCstmrCdtTrf><PmtId><TxId>1</TxId></PmtId>{amount}");
    let unambiguous_cases = [
        PACS008.replace("125.50", "<![CDATA[125.50]]>"),
        PACS008.replace("<ChrgBr>", "<!-- 9000 --><ChrgBr>").replace("Order ", "Order<!----> "),
        add_element(PACS008, &(underlying + "</UndrlygCstmrCdtTrf>")),
        wrap(&format!("<UETR>{UETR}</UETR><Queue>1</Queue>")),
        add_element(PACS008, &quote("<EndToEndId>ORDER-4471</EndToEndId>")),
        declare("utf-16") + body,
        declare("ISO-8859-1") + body,
        declare("windows-1252") + "<Invoice/>",
        add_prefix(body),
        format!("<AppHdr/>{}{body}", declare("UTF-8")),
        format!("<AppHdr/>{}{body}", declare("ISO-8859-1")),
        // Release 0.7.0 paid the remaining ones.
        declare("Cp1252") + body,
        declare("ISO8859-1") + body,
        declare("GB18030") + body,
        PACS008.replace("125.50", "125.50<!-- gross -->"),
        PACS008.replace("ORDER-4471", "ORDER-4<!---->471"),
        PACS008.replace("</PmtId>", "</:PmtId>"),
        wrap("<TxId>MQ-17</TxId><IntrBkSttlmAmt Ccy='EUR'>125.5</IntrBkSttlmAmt>"),
    ];
    assert_eq!(unambiguous_cases.map(|x| find_contradictions(x.into())), [[None; 2]; _]);
}

#[test]
fn a_reservation_is_withheld_if_its_answer_could_select_another_payment() {
    let (uetr, other_id) = (UETR.parse().unwrap(), derive_transfer_id("ORDER-4471"));
    let other_sender = PACS008.replace("BKAAZZ00", "BKACZZ00");
    let forwarded = add_element(&other_sender, &format_agent("InstgAgt", "BKAAZZ00"));
    let located = forwarded.replace("</PmtId>", "<ClrSysRef>7-0</ClrSysRef></PmtId>");
    for (transfer, expected) in [
        (build_transfer(uetr, AMOUNT, located), None),
        (build_transfer(other_id, AMOUNT, PACS008), Some(References)),
        (build_transfer(uetr, AMOUNT, other_sender), Some(Sender)),
        (build_transfer(uetr, AMOUNT, forwarded), None),
        (build_transfer(derive_return_id("OTHER"), 12_000, PACS004), Some(References)),
    ] {
        assert_eq!(find_contradiction(transfer, true), expected);
    }
    // This debtor could still register any element.
    let fixture = Fixture::with_options(Options::default());
    let content = deliver_transfer(&fixture, build_transfer(uetr, AMOUNT, PACS008), true);
    assert_eq!(content.payload, Err(References.into()));
}

#[test]
fn a_reference_must_not_depend_on_the_declared_encoding() {
    let message = PACS008.replace("<UETR>", "<TxId>CAF\u{e9}-1</TxId><UETR>");
    for (encoding, expected) in [("UTF-8", None), ("ISO-8859-1", Some(Structure.into()))] {
        let (fixture, id) =
            (Fixture::new(IdElement::TransactionId), derive_transfer_id("CAF\u{e9}-1"));
        let transfer = build_transfer(id, AMOUNT, message.replace("UTF-8", encoding));
        assert_eq!(deliver_transfer(&fixture, transfer, true).payload.err(), expected);
    }
}

/// The debtor's rules call the clearing id foreign, and the creditor's take it for member 2.
#[test]
fn a_sender_must_be_no_other_member_in_any_clearing_system() {
    let fixture = Fixture::new(IdElement::Uetr);
    for (index, bic) in [(0, "AAAAGB2L"), (1, "BBBBDEFF"), (2, "CCCCDEFF")] {
        let (name, clearing_id) = (bic.into(), Some(format!("9000{index}")));
        let identity = pelham_types::MemberIdentity { name, bic: Some(bic.into()), clearing_id };
        let operation = Operation::RenameMember { member: AccountId(index), identity };
        fixture.access_chain(|chain| chain.apply_operation(OPERATOR, operation));
    }
    let agent = "<InstgAgt><FinInstnId><ClrSysMmbId><ClrSysId><Prtry>CLEARNET</Prtry></ClrSysId>\
                 <MmbId>90002</MmbId></ClrSysMmbId></FinInstnId></InstgAgt>";
    let transfer = build_transfer(UETR.parse().unwrap(), AMOUNT, add_element(PACS008, agent));
    assert_eq!(deliver_transfer(&fixture, transfer, true).payload, Err(Sender.into()));
}

/// Makes `member` settle for the indirect participant `SAVEZZ00`, without dates.
pub fn move_participant(fixture: &Fixture, member: AccountId) {
    let (identifier, name) = (String::from("SAVEZZ00"), String::new());
    let removed = vec![identifier.clone()];
    let entry = DirectoryEntry {
        identifier,
        name,
        member,
        first_date: 0,
        last_date: None,
        payment_limits: Vec::new(),
    };
    let operation = Operation::ChangeDirectory { added: vec![entry], removed };
    fixture.access_chain(|chain| chain.apply_operation(OPERATOR, operation));
}

#[test]
fn a_sender_must_be_no_indirect_participant_of_only_another_member() {
    let message = PACS008.replace("BKAAZZ00", "SAVEZZ00");
    for (member, expected) in [(DEBTOR, None), (AccountId(2), Some(Sender.into()))] {
        let fixture = Fixture::new(IdElement::Uetr);
        move_participant(&fixture, member);
        let transfer = build_transfer(UETR.parse().unwrap(), AMOUNT, message.clone());
        assert_eq!(deliver_transfer(&fixture, transfer, true).payload.err(), expected);
    }
}

#[test]
fn a_moved_senders_own_clearing_reference_is_delivered_and_answered() {
    let message = PACS008.replace("BKAAZZ00", "SAVEZZ00");
    let message = message.replace("</PmtId>", "<ClrSysRef>20270110-17</ClrSysRef></PmtId>");
    let fixture = Fixture::new(IdElement::Uetr);
    move_participant(&fixture, AccountId(2));
    move_participant(&fixture, DEBTOR);
    let transfer = build_transfer(UETR.parse().unwrap(), AMOUNT, message);
    assert_eq!(deliver_transfer(&fixture, transfer, true).payload.err(), None);
    let rejection = include_str!("../../../../examples/messages/pacs002.xml");
    let acceptance = replace_element(&rejection.replace("RJCT", "ACCP"), "StsRsnInf", "");
    fixture.assert_statuses(CREDITOR, [(acceptance.replace("BKAAZZ00", "SAVEZZ00"), "ACSC")]);
}

#[test]
fn an_unpaid_payment_keeps_its_payload_after_its_sender_has_left_its_member() {
    let message = PACS008.replace("BKAAZZ00", "SAVEZZ00");
    for becomes_member in [false, true] {
        let fixture = Fixture::new(IdElement::Uetr);
        move_participant(&fixture, DEBTOR);
        let transfer = build_transfer(UETR.parse().unwrap(), AMOUNT, message.clone());
        let first = open_payment(&fixture, transfer, Mode::TwoPhase);
        move_participant(&fixture, AccountId(2));
        if becomes_member {
            let removed = vec!["SAVEZZ00".into()];
            let operation = Operation::ChangeDirectory { added: Vec::new(), removed };
            fixture.access_chain(|chain| chain.apply_operation(OPERATOR, operation));
            rename_to_sender(&fixture);
        }
        assert_eq!(read_entry(&fixture, &first).payload.err(), None);
        let rejection = include_str!("../../../../examples/messages/pacs002.xml");
        let acceptance = replace_element(&rejection.replace("RJCT", "ACCP"), "StsRsnInf", "");
        fixture.assert_statuses(CREDITOR, [(acceptance.replace("BKAAZZ00", "SAVEZZ00"), "ACSC")]);
    }
}

/// Reserves a payment that names only an unlisted bank as its sender, which then becomes a member.
fn admit_sender(fixture: &Fixture) -> CertifiedEntry {
    let message = PACS008.replace("BKAAZZ00", "SAVEZZ00");
    let transfer = build_transfer(UETR.parse().unwrap(), AMOUNT, message);
    let first = open_payment(fixture, transfer, Mode::TwoPhase);
    assert!(read_entry(fixture, &first).payload.is_ok());
    rename_to_sender(fixture);
    first
}

fn rename_to_sender(fixture: &Fixture) {
    let (name, bic) = ("Savings Bank".into(), Some("SAVEZZ00".into()));
    let identity = pelham_types::MemberIdentity { name, bic, clearing_id: None };
    let operation = Operation::RenameMember { member: AccountId(2), identity };
    fixture.access_chain(|chain| chain.apply_operation(OPERATOR, operation));
}

#[test]
fn a_settled_payment_keeps_its_payload_when_its_sender_becomes_a_member() {
    let fixture = Fixture::new(IdElement::Uetr);
    let first = admit_sender(&fixture);
    let result =
        fixture.run_session(CREDITOR, async |x| answer_payment(x, first.clone(), None).await);
    fixture.run_session(CREDITOR, async |_| tokio::time::sleep(crate::memory::MAX_READ_LAG).await);
    let completion = result.get_entry().unwrap().clone().with_first_entry(first.clone());
    for entry in [first.clone(), completion] {
        let content = fixture.run_session(CREDITOR, async |session| {
            check_content(session, &entry, &session.read_content(&first).await.unwrap()).await
        });
        assert_eq!(content.unwrap().references.uetr.as_deref(), Some(UETR));
    }
}

#[test]
fn known_issue_an_unpaid_payment_loses_its_payload_when_its_unlisted_sender_becomes_a_member() {
    let fixture = Fixture::new(IdElement::Uetr);
    assert_eq!(read_entry(&fixture, &admit_sender(&fixture)).payload, Err(Sender.into()));
}

#[test]
fn an_immediate_payment_has_only_references_that_identify_it() {
    let fixture = Fixture::new(IdElement::Uetr);
    for (id, expected) in [(UETR.parse().unwrap(), Some(UETR)), (TransferId::now_v7(), None)] {
        let content = deliver_transfer(&fixture, build_transfer(id, AMOUNT, PACS008), false);
        assert_eq!(content.payload.unwrap(), PACS008);
        assert_eq!(content.references.uetr.as_deref(), expected);
    }
}

/// The bank would read the earlier payment's ACSC as that of a later one with the same `TxId`.
#[test]
fn only_the_registered_element_selects_an_incoming_payment() {
    let rejection = include_str!("../../../../examples/messages/pacs002.xml");
    let acceptance = replace_element(&rejection.replace("RJCT", "ACCP"), "StsRsnInf", "");
    let uetr = UETR.parse().unwrap();
    let transfer = build_transfer(uetr, AMOUNT, "").with_keys(vec![derive_transfer_id("TX-1")]);
    let by_uetr = format!("UETR={UETR}");
    let fixture = Fixture::new(IdElement::Uetr);
    let message = PACS008.replace("<UETR>", "<TxId>TX-1</TxId><UETR>");
    let transaction = &pelham_iso20022::Message::parse(message.as_bytes()).unwrap().transactions[0];
    let transfer =
        transfer.with_reference_hashes(transaction.compute_reference_hashes(DEBTOR, uetr));
    open_payment(&fixture, transfer.clone(), Mode::TwoPhase);
    let cases = [(&*by_uetr, "ACSC"), ("TxId=TX-1", "PDNG")];
    fixture.assert_statuses(CREDITOR, cases.map(|(x, code)| (name_original(&acceptance, x), code)));
    let agents = format_agent("DbtrAgt", "BKAAZZ00") + &format_agent("CdtrAgt", "BKABZZ00");
    let request =
        PACS028.replace("</TxInf>", &format!("<OrgnlTxRef>{agents}</OrgnlTxRef></TxInf>"));
    fixture.assert_statuses(CREDITOR, cases.map(|(x, code)| (name_original(&request, x), code)));
    fixture.assert_statuses(DEBTOR, cases.map(|(x, _)| (name_original(&request, x), "ACSC")));
    let is_found_by_key = |member| {
        let id = derive_transfer_id("TX-1");
        fixture.run_session(member, async |x| find_payment(x, DEBTOR, id).await.unwrap().is_some())
    };
    assert_eq!([DEBTOR, CREDITOR].map(is_found_by_key), [true, false]);

    let fixture = Fixture::with_elements([IdElement::Uetr, IdElement::TransactionId]);
    open_payment(&fixture, transfer, Mode::TwoPhase);
    let with_type = format!("pacs.008=EXAMPLE-0008 {by_uetr}");
    let cases = [(&*with_type, "ACSC"), (&*by_uetr, "PDNG")];
    fixture.assert_statuses(CREDITOR, cases.map(|(x, code)| (name_original(&acceptance, x), code)));
}
