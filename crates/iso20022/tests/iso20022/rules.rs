//! Each element that bears on whether, when, how much or to whom to pay is honored or refused.

#![allow(clippy::unwrap_used, reason = "a failed setup fails the test")]

use std::sync::LazyLock;

use pelham_iso20022::{Message, Rejection, scan_identity};
use pelham_types::{
    AccountId, Configuration, FaultBounds, derive_transfer_id, development::DevelopmentNetwork,
};

const PACS008: &str = include_str!("../../../../examples/messages/pacs008.xml");
const PACS009: &str = include_str!("../../../../examples/messages/pacs009.xml");
const UETR: &str = "<UETR>3f6c1b52-9d0e-4a77-8c35-51e2a4b7d908</UETR>";
const CREDITOR: &str = "<BICFI>BKABZZ00XXX</BICFI>";
const NAMESPACE: &str = "urn:iso:std:iso:20022:tech:xsd";
/// 2027-01-04T20:00:00Z.
const NOW_MS: u64 = 1_799_092_800_000;
const HOUR_MS: u64 = 3_600_000;
/// The result of the unchanged [`PACS008`]: the creditor, the minor units and the currency.
const PAID: &str = "1 12550 EUR";

/// Member 4 is a Canadian bank. The others have BICs without a country.
static CONFIGURATION: LazyLock<Configuration> = LazyLock::new(|| {
    let bounds = FaultBounds::from_validator_count(6).unwrap();
    let mut configuration = Configuration::from_genesis(
        &DevelopmentNetwork::generate(bounds, &mut rand::rng()).genesis,
    );
    configuration.members[4].bic = Some("BKAECATT".into());
    configuration
});

/// Returns the first transaction's payment and deadline.
fn check_message(text: &str) -> Result<(String, Option<u64>), Rejection> {
    let message = Message::parse(text.as_bytes()).unwrap();
    message.rejection.map_or(Ok(()), Err)?;
    let payment = message.transactions[0].resolve_payment(&*CONFIGURATION, AccountId(0))?;
    let deadline_ms = message.transactions[0].check_conditions(&payment, AccountId(0), NOW_MS)?;
    Ok((format!("{} {} {}", payment.creditor, payment.amount, payment.currency.code), deadline_ms))
}

/// Each case is a message, and its payment or reason code.
#[track_caller]
fn assert_results<const N: usize>(cases: [(String, &str); N]) {
    for (text, expected) in cases {
        let result = check_message(&text);
        let actual = result.as_ref().map_or_else(|error| error.reason.get_code(), |ok| &ok.0);
        assert_eq!(actual, expected, "{result:?} for {text}");
    }
}

fn edit_text(text: &str, old: &str, new: &str) -> String {
    assert!(text.contains(old), "the message has no {old}");
    text.replacen(old, new, 1)
}

/// Returns [`PACS008`] with further elements in the group header and in the transaction.
fn add_elements(in_group: &str, in_transaction: &str) -> String {
    let text = edit_text(PACS008, "</GrpHdr>", &format!("{in_group}</GrpHdr>"));
    edit_text(&text, "<ChrgBr>", &format!("{in_transaction}<ChrgBr>"))
}

fn wrap_message(before: &str, message: &str, after: &str) -> String {
    format!("<Envelope>{before}{}{after}</Envelope>", message.split_once("?>").unwrap().1)
}

fn add_header(content: &str) -> String {
    wrap_message(
        &format!("<AppHdr xmlns='{NAMESPACE}:head.001.001.02'>{content}</AppHdr>"),
        PACS008,
        "",
    )
}

fn format_agent(role: &str, bic: &str) -> String {
    format!("<{role}><FinInstnId><BICFI>{bic}</BICFI></FinInstnId></{role}>")
}

fn format_member_id(system: &str, id: &str) -> String {
    format!("<ClrSysMmbId><ClrSysId><Cd>{system}</Cd></ClrSysId><MmbId>{id}</MmbId></ClrSysMmbId>")
}

fn build_cancellation() -> String {
    let start = format!(
        "<Document xmlns='{NAMESPACE}:camt.056.001.08'><FIToFIPmtCxlReq><Assgnmt><Id>CASE-1</Id>\
         </Assgnmt><SplmtryData><Envlp>"
    );
    wrap_message(&start, PACS008, "</Envlp></SplmtryData></FIToFIPmtCxlReq></Document>")
}

#[test]
fn the_standard_envelope_pays_only_the_message_in_its_doc_element() {
    let wrap_in_envelope = |start_tags: &str, end_tags: &str| {
        let start = format!("<BizMsgEnvlp xmlns='{NAMESPACE}:nvlp.001.001.01'>{start_tags}");
        wrap_message(&start, PACS008, &format!("{end_tags}</BizMsgEnvlp>"))
    };
    assert_results([
        (wrap_in_envelope("<Doc>", "</Doc>"), PAID),
        (wrap_in_envelope("<Doc/><Ref><Val>", "</Val></Ref>"), "FF01"),
        (wrap_in_envelope("<Doc><Envlp>", "</Envlp></Doc>"), "FF01"),
        (wrap_in_envelope("<Doc/><SplmtryData><Envlp>", "</Envlp></SplmtryData>"), "FF01"),
    ]);
}

#[test]
fn only_a_settlement_instruction_pays() {
    let set_method = |text, new| edit_text(text, "CLRG", new);
    let add_setting =
        |element: &str| edit_text(PACS008, "</SttlmInf>", &format!("{element}</SttlmInf>"));
    let add_account =
        |id| add_setting(&format!("<SttlmAcct><Id><Othr><Id>{id}</Id></Othr></Id></SttlmAcct>"));
    assert_results([
        (set_method(PACS008, "INDA"), PAID),
        (set_method(PACS008, "COVE"), "AG03"),
        (set_method(PACS009, "COVE"), "AG03"),
        (set_method(PACS008, "cove"), "FF01"),
        (add_setting(&format_agent("InstdRmbrsmntAgt", "BKACZZ00")), "AG03"),
        (add_account("0-EUR"), PAID),
        (add_account("NOSTRO-77"), "AC01"),
        (add_elements("<PmtTpInf><ClrChanl>BOOK</ClrChanl></PmtTpInf>", ""), "AG03"),
        (
            add_elements("", "<PmtTpInf><LclInstrm><Prtry>ADV</Prtry></LclInstrm></PmtTpInf>"),
            "AG03",
        ),
        (add_elements("", "<PmtTpInf><LclInstrm><Cd>ADV</Cd></LclInstrm></PmtTpInf>"), "AG03"),
        (add_header("<BizSvc>swift.cbprplus.adv.02</BizSvc>"), "AG03"),
        (add_header("<CpyDplct>COPY</CpyDplct>"), "AG03"),
        (add_header("<CpyDplct>DUPL</CpyDplct>"), "AG03"),
        (add_header("<PssblDplct>true</PssblDplct>"), PAID),
        (add_header("<Rltd><MsgDefIdr>pain.001.001.09</MsgDefIdr></Rltd>"), PAID),
    ]);
}

#[test]
fn another_business_message_in_the_document_is_refused() {
    let payment_return =
        format!("<Document xmlns='{NAMESPACE}:pacs.004.001.09'><PmtRtr/></Document>");
    assert_results([
        (build_cancellation(), "FF01"),
        (build_cancellation().replace("xmlns", "note"), "FF01"),
        (wrap_message("", PACS008, &payment_return), "FF01"),
        (wrap_message(&payment_return, PACS008, ""), "FF01"),
        (wrap_message("", PACS008, "<PmtRtr><GrpHdr/></PmtRtr>"), "FF01"),
        (wrap_message("", PACS008, "<CdtTrfTxInf/>"), "FF01"),
        (wrap_message("<AppHdr/><AppHdr/>", PACS008, ""), "FF01"),
        (edit_text(PACS008, "</Document>", "<PmtRtr/></Document>"), "FF01"),
        (edit_text(PACS008, "pacs.008", "pacs.004"), "FF01"),
        (edit_text(PACS008, "pacs.008", "pacs.009"), "FF01"),
        (PACS008.replace("FIToFICstmrCdtTrf", "PmtRtr"), "FF01"),
        (wrap_message(&format!("<Ref xmlns='{NAMESPACE}:nvlp.001.001.01'/>"), PACS008, ""), PAID),
        (add_header("<MsgDefIdr>camt.056.001.08</MsgDefIdr>"), "FF01"),
        (add_header("<MsgDefIdr>pacs.008.001.12</MsgDefIdr>"), PAID),
        (wrap_message("<Routing><Queue>7</Queue></Routing>", PACS008, ""), PAID),
    ]);
}

#[test]
fn ambiguous_markup_is_refused_or_read_by_its_namespace() {
    let foreign = "<x:InstdAgt xmlns:x='urn:x'/>";
    assert_results([
        (edit_text(PACS008, " Ccy=", " xmlns:x='urn:x' x:Ccy='JPY' Ccy="), "FF01"),
        (edit_text(PACS008, " Ccy=", " xmlns:x='urn:x' x:Ccy="), "FF01"),
        (edit_text(PACS008, "125.50", "1<b>0</b>25.50"), "FF01"),
        (edit_text(PACS008, "125.50", &format!("{}125.50", "0".repeat(510))), "FF01"),
        (add_elements("", foreign), "FF01"),
        (edit_text(PACS008, "<BICFI>BKAB", "<BICFI xmlns='urn:x'>BKAB"), "FF01"),
        (add_elements("", "<IntrBkSttlmAmt/>"), "FF01"),
        (add_elements("", &format_agent("InstdAgnt", "BKACZZ00")), "FF01"),
        (add_elements("", "<InstdAgt>BKACZZ00</InstdAgt>"), "FF01"),
        (add_elements("", "<RjctTm>09:00:00Z</RjctTm>"), "FF01"),
        (add_elements("<SttlmInf><SttlmMtd>COVE</SttlmMtd></SttlmInf>", ""), "FF01"),
        (edit_text(PACS008, CREDITOR, &format!("{CREDITOR}<BIC>BKACZZ00</BIC>")), "FF01"),
    ]);
}

#[test]
fn a_clearing_id_names_a_member_only_in_its_own_system() {
    let set_creditor = |bic: &str, system, id| {
        edit_text(PACS008, CREDITOR, &format!("{bic}{}", format_member_id(system, id)))
    };
    let debtor_id = format_member_id("USABA", "900000000");
    let set_debtor = |text: String| edit_text(&text, "<BICFI>BKAAZZ00</BICFI>", &debtor_id);
    assert_results([
        (set_creditor("<BICFI>NONEUS33</BICFI>", "USABA", "900000002"), "CNOR"),
        (set_creditor("", "USABA", "900000001"), PAID),
        (set_creditor("", "GBDSC", "900000001"), "CNOR"),
        (set_creditor("", "OTHER", "900000001"), "CNOR"),
        (set_creditor("", "USABA", "900000004"), "CNOR"),
        (set_creditor("", "CACPA", "900000004"), "4 12550 EUR"),
        (set_creditor(CREDITOR, "USABA", "900000004"), PAID),
        (set_debtor(set_creditor("", "CACPA", "900000001")), "CNOR"),
        (edit_text(PACS008, "BKABZZ00XXX", "900000001"), "CNOR"),
        (edit_text(PACS008, "BKAAZZ00</BICFI>", &format!("NONEUS33</BICFI>{debtor_id}")), "AG01"),
    ]);
}

#[test]
fn a_clearing_id_of_the_debtors_system_names_no_member_in_another_country() {
    let mut configuration = CONFIGURATION.clone();
    for (index, bic, id) in [
        (0, "EXAAESMM", "91110001"),
        (1, "EXABDEFF", "92220002"),
        (2, "EXACCHZZ", "93330"),
        (3, "EXADESMM", "94440004"),
    ] {
        let member = &mut configuration.members[index];
        (member.bic, member.clearing_id) = (Some(bic.into()), Some(id.into()));
    }
    for (debtor_system, creditor_system, id, expected) in [
        ("ESNCC", "ESNCC", "92220002", Err("CNOR")),
        ("ESNCC", "ESNCC", "94440004", Ok(3)),
        ("ESNCC", "DEBLZ", "92220002", Ok(1)),
        ("ESNCC", "CHBCC", "93330", Ok(2)),
        ("OTHER", "OTHER", "92220002", Err("CNOR")),
        ("OTHER", "OTHER", "94440004", Ok(3)),
        ("OTHER", "OTHER", "EXABDEFF", Ok(1)),
        ("ESNCC", "development", "92220002", Ok(1)),
    ] {
        let text = edit_text(PACS008, CREDITOR, &format_member_id(creditor_system, id));
        let debtor = format_member_id(debtor_system, "91110001");
        let text = edit_text(&text, "<BICFI>BKAAZZ00</BICFI>", &debtor);
        let transaction = &Message::parse(text.as_bytes()).unwrap().transactions[0];
        let payment = transaction.resolve_payment(&configuration, AccountId(0));
        let actual = payment.as_ref().map(|it| it.creditor.0).map_err(|it| it.reason.get_code());
        assert_eq!(actual, expected, "{creditor_system} {id}");
    }
}

#[test]
fn only_the_directory_states_the_clearing_system_of_a_member_without_a_bic() {
    use pelham_iso20022::Reason::UnknownCreditor;
    let mut configuration = CONFIGURATION.clone();
    for (index, id) in [(0, "111111"), (1, "222222")] {
        let member = &mut configuration.members[index];
        (member.bic, member.clearing_id) = (None, Some(id.into()));
    }
    let entry = r#"[{"identifier": "GBDSC/222222", "name": "", "member": 1, "first_date": 0, "last_date": null, "payment_limits": []}]"#;
    let mut with_directory = configuration.clone();
    with_directory.directory = serde_json::from_str(entry).unwrap();
    for (system, expected) in [
        ("development", [Ok(1), Ok(1)]),
        ("GBDSC", [Err(UnknownCreditor), Ok(1)]),
        ("IENCC", [Err(UnknownCreditor); 2]),
        ("OTHER", [Err(UnknownCreditor); 2]),
    ] {
        let text = edit_text(PACS008, CREDITOR, &format_member_id(system, "222222"));
        let text = edit_text(&text, "<BICFI>BKAAZZ00</BICFI>", &format_member_id(system, "111111"));
        let transaction = &Message::parse(text.as_bytes()).unwrap().transactions[0];
        let resolve_creditor = |configuration| {
            let routing = pelham_iso20022::Routing::new(configuration, 0);
            let payment = transaction.resolve_payment(routing, AccountId(0));
            payment.map(|payment| payment.creditor.0).map_err(|error| error.reason)
        };
        assert_eq!([&configuration, &with_directory].map(resolve_creditor), expected, "{system}");
    }
}

#[test]
fn the_application_header_may_address_the_network() {
    let address_message = |receiver: &str, in_transaction: &str| {
        let header =
            format!("<AppHdr><To><FIId><FinInstnId>{receiver}</FinInstnId></FIId></To></AppHdr>");
        wrap_message(&header, &add_elements("", in_transaction), "")
    };
    let instructed = format_agent("InstdAgt", "BKABZZ00");
    let network = "<ClrSysMmbId><MmbId>development</MmbId></ClrSysMmbId>";
    assert_results([
        (address_message(network, &instructed), PAID),
        (address_message(network, ""), PAID),
        (address_message(&format_member_id("USABA", "011000015"), &instructed), PAID),
        (address_message("<BICFI>NONEUS33</BICFI>", &instructed), PAID),
        (address_message("<BICFI>NONEUS33</BICFI>", ""), "AGNT"),
        (address_message("<BICFI>BKACZZ00</BICFI>", &instructed), "AGNT"),
        (address_message(network, &format_agent("InstdAgt", "NONEUS33")), "CNOR"),
    ]);
}

#[test]
fn the_application_header_applies_under_any_name() {
    let wrap_header = |name: &str, content: &str| {
        let start = format!("<BizMsgEnvlp><{name}>{content}</{name}><Doc>");
        wrap_message(&start, PACS008, "</Doc></BizMsgEnvlp>")
    };
    let (id, copy) = ("<BizMsgIdr>H-1</BizMsgIdr>", "<CpyDplct>COPY</CpyDplct>");
    let sender = format!("<Fr>{}</Fr>{id}", format_agent("FIId", "BKACZZ00"));
    assert_results([
        (wrap_header("Hdr", id), PAID),
        (wrap_header("Hdr", "<Queue>7</Queue>"), PAID),
        (wrap_header("Hdr", &format!("{id}<Rltd>{copy}</Rltd>")), PAID),
        (wrap_header("Hdr", copy), "AG03"),
        (wrap_header("Hdr", &format!("<AppHdr>{copy}</AppHdr>")), "AG03"),
        (wrap_header("Hdr", &sender), "AG01"),
        (wrap_header("Header", copy), "AG03"),
        (wrap_header("Header", "<BizSvc>swift.cbprplus.adv.02</BizSvc>"), "AG03"),
        (wrap_header("Header", "<BizPrcgDt>2027-01-05T00:00:00Z</BizPrcgDt>"), "DT01"),
        (wrap_header("Hdr", &format!("<AppHdr/>{copy}")), "FF01"),
        (wrap_message("<AppHdr/>", PACS008, &format!("<Trailer>{copy}</Trailer>")), "FF01"),
        (wrap_message(copy, PACS008, ""), "FF01"),
    ]);
}

#[test]
fn the_next_agent_is_paid_and_contradicting_agents_are_refused() {
    let [first, second] = [("IntrmyAgt1", "BKACZZ00"), ("IntrmyAgt2", "BKADZZ00")]
        .map(|(role, bic)| format_agent(role, bic));
    let instructed = |bic| format_agent("InstdAgt", bic);
    let add_party =
        |role, bic| add_header(&format!("<{role}>{}</{role}>", format_agent("FIId", bic)));
    let organisation = "<To><OrgId><Id><OrgId><AnyBIC>BKACZZ00</AnyBIC></OrgId></Id></OrgId></To>";
    let own_agent = format_agent("InstgAgt", "BKAAZZ00") + &format_agent("DbtrAgt", "BKADZZ00");
    let own_agent = own_agent.replace('<', "<p:").replace("<p:/", "</p:") + "<p:Cdtr>";
    let underlying = format!("<UndrlygCstmrCdtTrf>{first}</UndrlygCstmrCdtTrf>");
    assert_results([
        (add_elements("", &first), "2 12550 EUR"),
        (add_elements("", &format!("{first}{second}")), "2 12550 EUR"),
        (add_elements("", &(format_agent("IntrmyAgt1", "BKAAZZ00") + &second)), "3 12550 EUR"),
        (add_elements("", &format_agent("IntrmyAgt1", "NONEUS33")), "CNOR"),
        (add_elements("", "<IntrmyAgt1><FinInstnId><Nm>X</Nm></FinInstnId></IntrmyAgt1>"), "CNOR"),
        (add_elements("", &second), "AGNT"),
        (add_elements("", &underlying), PAID),
        (add_elements("", &(instructed("BKAFZZ00") + &first)), "5 12550 EUR"),
        (add_elements(&instructed("BKAFZZ00"), &first), "5 12550 EUR"),
        (add_elements(&instructed("BKAFZZ00"), &instructed("BKAFZZ00XXX")), "5 12550 EUR"),
        (add_elements(&instructed("BKAFZZ00"), &instructed("BKADZZ00")), "AGNT"),
        (
            add_elements(
                &format_agent("InstgAgt", "BKAFZZ00"),
                &format_agent("InstgAgt", "BKAAZZ00"),
            ),
            "AG01",
        ),
        (add_party("Fr", "BKAAZZ00"), PAID),
        (add_party("Fr", "BKACZZ00"), "AG01"),
        (add_party("To", "BKABZZ00"), PAID),
        (add_party("To", "BKACZZ00"), "AGNT"),
        (add_header(organisation), "AGNT"),
        (PACS009.replace("<p:Cdtr>", &own_agent), "3 90025 USD"),
    ]);
}

#[test]
fn a_transaction_outside_its_period_is_refused() {
    let date = |text| format!("<IntrBkSttlmDt>{text}</IntrBkSttlmDt>");
    let time = |name, text| format!("<SttlmTmReq><{name}>{text}</{name}></SttlmTmReq>");
    let in_tokyo = |text: String| edit_text(&text, "09:15:00Z", "18:15:00+09:00");
    assert_results([
        (add_elements("", &date("2027-01-04")), PAID),
        (add_elements("", &date("2020-01-01")), PAID),
        (add_elements("", &date("2027-01-05")), "DT01"),
        (add_elements(&date("2027-01-05Z"), ""), "DT01"),
        (add_elements(&date("9999-12-31"), ""), "DT01"),
        (add_elements("", &date("2027-01-05+09:00")), PAID),
        (in_tokyo(add_elements("", &date("2027-01-05"))), PAID),
        (add_elements(&date("2027-01-03"), &date("2027-01-04")), "DT01"),
        (add_elements("", &date("05.01.2027")), "FF01"),
        (add_elements("", &time("RjctTm", "19:59:59Z")), "TM01"),
        (add_elements("", &time("RjctTm", "20:30:00+01:00")), "TM01"),
        (add_elements(&date("2027-01-03"), &time("RjctTm", "23:00:00Z")), "TM01"),
        (add_elements("", &time("RjctTm", "noon")), "FF01"),
        (add_elements("", &time("TillTm", "12:00:00")), "TM01"),
        (add_elements("", &time("CLSTm", "20:30:00")), "TM01"),
        (add_elements("", &time("FrTm", "20:00:01Z")), "DT01"),
        (add_elements("", &time("FrTm", "08:00:00Z")), PAID),
        (add_elements("<XpryDtTm>2027-01-04T19:00:00</XpryDtTm>", ""), "TM01"),
        (
            add_elements("", "<AddtlDtTm><XpryDtTm>2027-01-03T00:00:00Z</XpryDtTm></AddtlDtTm>"),
            "TM01",
        ),
        (add_header("<BizPrcgDt>2027-01-05T00:00:00Z</BizPrcgDt>"), "DT01"),
    ]);
    for (text, hour_count) in [("21:00:00Z", 1), ("17:00:00.000-05:00", 2), ("24:00:00Z", 4)] {
        let message =
            add_elements("<XpryDtTm>2028-01-01T00:00:00Z</XpryDtTm>", &time("RjctTm", text));
        assert_eq!(check_message(&message).unwrap().1, Some(NOW_MS + hour_count * HOUR_MS));
    }
}

#[test]
fn cls_time_follows_central_european_summer_time() {
    for (created_at, date, time, expected) in [
        ("2027-01-04T09:15:00Z", "2027-02-01", "12:00:00", "2027-02-01T11:00:00Z"),
        ("2027-01-04T09:15:00Z", "2027-07-01", "12:00:00", "2027-07-01T10:00:00Z"),
        ("2027-01-04T09:15:00Z", "2027-07-01", "12:00:00+01:00", "2027-07-01T11:00:00Z"),
        ("2027-01-04T09:15:00Z", "2027-03-27", "24:00:00", "2027-03-27T23:00:00Z"),
        ("2027-01-04T09:15:00Z", "2027-03-28", "02:30:00", "2027-03-28T00:30:00Z"),
        ("2027-01-04T09:15:00Z", "2027-10-31", "02:30:00", "2027-10-31T00:30:00Z"),
        ("2027-01-04T09:15:00Z", "2027-10-31", "03:00:00", "2027-10-31T02:00:00Z"),
        ("2027-07-01T22:30:00Z", "", "12:00:00", "2027-07-02T10:00:00Z"),
    ] {
        let request = format!("<SttlmTmReq><CLSTm>{time}</CLSTm></SttlmTmReq>");
        let text = add_elements(&format!("<IntrBkSttlmDt>{date}</IntrBkSttlmDt>"), &request);
        let text = edit_text(&text, "2027-01-04T09:15:00Z", created_at);
        let transaction = &Message::parse(text.as_bytes()).unwrap().transactions[0];
        let payment = transaction.resolve_payment(&*CONFIGURATION, AccountId(0)).unwrap();
        let deadline_ms =
            transaction.check_conditions(&payment, AccountId(0), transaction.get_start_ms());
        let expected_ms = expected.parse::<jiff::Timestamp>().unwrap().as_millisecond() as u64;
        assert_eq!(deadline_ms, Ok(Some(expected_ms)), "{date} {time}");
    }
}

#[test]
fn a_local_time_whose_zone_is_unreadable_is_refused() {
    let build_message = |created_at, deadline| {
        let request = format!("<SttlmTmReq><RjctTm>{deadline}</RjctTm></SttlmTmReq>");
        let text = add_elements("<IntrBkSttlmDt>2027-01-04</IntrBkSttlmDt>", &request);
        edit_text(&text, "2027-01-04T09:15:00Z", created_at)
    };
    assert_results([
        (build_message("2027-01-04T09:15:00Z", "20:30:00[Europe/Berlin]"), "FF01"),
        (build_message("2027-01-04T09:15:00[Europe/Berlin]", "20:30:00"), "FF01"),
        (build_message("2027-01-04T09:15:00 CET", "20:30:00"), "FF01"),
        (build_message("2027-01-04T09:15:00 CET", "20:30:00Z"), PAID),
    ]);
}

#[test]
fn a_time_of_day_refers_to_a_date_in_the_message_and_never_to_the_clock() {
    let message = add_elements("", "<SttlmTmReq><RjctTm>21:00:00Z</RjctTm></SttlmTmReq>");
    let set_creation = |text| edit_text(&message, "2027-01-04T09:15:00Z", text);
    let header = "<AppHdr><BizPrcgDt>2027-01-04T00:00:00Z</BizPrcgDt></AppHdr>";
    assert_results([
        (set_creation("2027-01-03T09:15:00Z"), "TM01"),
        (set_creation("2027-01-03T23:30:00-05:00"), PAID),
        (wrap_message(header, &set_creation("2027-01-03T09:15:00Z"), ""), PAID),
        (set_creation(""), "FF01"),
    ]);
}

#[test]
fn a_transaction_may_have_an_expiry_time_of_its_own() {
    let add_expiry = |time| add_elements("", &format!("<XpryDtTm>{time}</XpryDtTm>"));
    assert_results([
        (add_expiry("2099-01-01T00:00:00Z"), PAID),
        (add_expiry("2027-01-04T19:00:00Z"), "TM01"),
    ]);
}

#[test]
fn amounts_that_contradict_each_other_are_refused() {
    let amount = |name, code, value| format!("<{name} Ccy='{code}'>{value}</{name}>");
    let total = |code, value| add_elements(&amount("TtlIntrBkSttlmAmt", code, value), "");
    let instruct =
        |code, value, other: &str| add_elements("", &(amount("InstdAmt", code, value) + other));
    let charge = format!("<ChrgsInf>{}</ChrgsInf>", amount("Amt", "EUR", "4.50"));
    assert_results([
        (add_elements("<CtrlSum>125.500</CtrlSum>", ""), PAID),
        (add_elements("<CtrlSum>125.51</CtrlSum>", ""), "AM10"),
        (edit_text(PACS009, "70000", "70001"), "AM10"),
        (total("EUR", "125.5"), PAID),
        (total("EUR", "12550"), "AM10"),
        (total("USD", "125.50"), "AM10"),
        (instruct("EUR", "125.5", ""), PAID),
        (instruct("EUR", "130", ""), "AM09"),
        (instruct("EUR", "130", &charge), PAID),
        (instruct("EUR", "13", &charge), "AM09"),
        (instruct("EUR", "125.50", "<XchgRate>1.1</XchgRate>"), "AM09"),
        (instruct("USD", "138.05", ""), "AM09"),
        (instruct("USD", "138.05", "<XchgRate>1.1</XchgRate>"), PAID),
        (instruct("USD", "138.05", "<XchgRate>0.9091</XchgRate>"), PAID),
        (instruct("USD", "1380.5", "<XchgRate>1.1</XchgRate>"), "AM09"),
        (instruct("EUR", "130", &charge.replace("EUR", "USD")), PAID),
        (instruct("EUR", "13", &charge.replace("EUR", "USD")), "AM09"),
        (instruct("EUR", "12550", &charge.replace("EUR", "USD")), "AM09"),
        (instruct("EUR", "130", &charge.replace("EUR", "USD").replace("4.50", "0")), "AM09"),
        (
            instruct(
                "USD",
                "13.80",
                &format!(
                    "<XchgRate>1.1</XchgRate>{}",
                    charge.replace("EUR", "JPY").replace("4.50", "900")
                ),
            ),
            "AM09",
        ),
        (instruct("JPY", "20000", "<XchgRate>0.6275</XchgRate>"), PAID),
        (instruct("USD", "13805", "<XchgRate>0.9091</XchgRate>"), "AM09"),
    ]);
}

#[test]
fn end_to_end_id_is_the_last_resort_and_placeholders_are_refused() {
    let text = edit_text(PACS008, UETR, "");
    let references = Message::parse(text.as_bytes()).unwrap().transactions.remove(0).references;
    assert_eq!(references.get_transfer_id(), Ok(derive_transfer_id("ORDER-4471")));
    assert_results([
        (edit_text(&text, "ORDER-4471", "NOTPROVIDED"), "FF01"),
        (edit_text(PACS008, "ORDER-4471", "NOTPROVIDED"), PAID),
        (edit_text(PACS008, UETR, "<TxId>NOTPROVIDED</TxId>"), "FF01"),
        (edit_text(PACS008, UETR, "<UETR>00000000-0000-0000-0000-000000000000</UETR>"), "FF01"),
    ]);
}

/// Its creditor would withhold the payload of a payment that has settled.
#[test]
fn a_message_that_another_parser_reads_differently_is_refused() {
    let amount = "<IntrBkSttlmAmt Ccy='EUR'>9000</IntrBkSttlmAmt>";
    assert_results([
        (edit_text(PACS008, "125.50", "1<!-- comment -->25<![CDATA[.5]]>"), "FF01"),
        (edit_text(PACS008, "<PmtId>", &format!("<Purp>{amount}</Purp><PmtId>")), "FF01"),
        (edit_text(PACS008, "UTF-8", "UTF-7"), "FF01"),
    ]);
}

#[test]
fn a_split_message_has_nothing_about_the_other_transactions() {
    let extra = "<p:SplmtryData>SECRET</p:SplmtryData></p:FICdtTrf><!-- SECRET -->";
    let text = edit_text(PACS009, "</p:FICdtTrf>", extra)
        .replace("<p:Document>", "<AppHdr><Sgntr>SECRET</Sgntr></AppHdr><p:Document>")
        .replace("</p:GrpHdr>", "</p:GrpHdr><!-- SECRET -->")
        .replace("NbOfTxs>2", "NbOfTxs><![CDATA[2]]>");
    let extract_second = |text: &str| {
        let payload = Message::parse(text.as_bytes()).unwrap().extract_transaction(1).concat();
        String::from_utf8(payload).unwrap()
    };
    let payload = extract_second(&text);
    assert!(!payload.contains("SECRET") && !payload.contains("TREASURY-1"), "{payload}");
    assert_results([(payload, "3 70000 JPY")]);
    let first_creditor = "<p:ClrSysMmbId><p:MmbId>900000002</p:MmbId></p:ClrSysMmbId>";
    let payload = extract_second(&edit_text(&text, first_creditor, "<p:BICFI>BKADZZ00</p:BICFI>"));
    assert_eq!(payload.matches("SECRET").count(), 1, "a sole creditor gets SplmtryData");
}

#[test]
fn only_a_sole_creditor_gets_the_free_content_of_a_split_envelope() {
    let header = "<AppHdr><BizMsgIdr>KEPT</BizMsgIdr></AppHdr>";
    let text = PACS009
        .replace("<p:Document>", &format!("<Head><Payee>SECRET</Payee>{header}</Head><p:Document>"))
        .replace("</p:Document>", "</p:Document><Signature><Object>SECRET</Object></Signature>");
    let first_creditor = "<p:ClrSysMmbId><p:MmbId>900000002</p:MmbId></p:ClrSysMmbId>";
    let to_one_creditor = edit_text(&text, first_creditor, "<p:BICFI>BKADZZ00</p:BICFI>");
    for (text, expected_count) in [(text, 0), (to_one_creditor, 2)] {
        let payload = Message::parse(text.as_bytes()).unwrap().extract_transaction(1).concat();
        let payload = String::from_utf8(payload).unwrap();
        assert_eq!(payload.matches("SECRET").count(), expected_count, "{payload}");
        assert!(payload.contains(header), "{payload}");
        assert_results([(payload, "3 70000 JPY")]);
    }
}

#[test]
fn a_message_that_is_quoted_without_a_namespace_does_not_pay() {
    let nest_message = |path: &str| {
        let message = PACS008.split_once("?>").unwrap().1.to_owned();
        path.rsplit('/').fold(message, |text, name| format!("<{name}>{text}</{name}>"))
    };
    assert_results([
        (nest_message("Document/admi.002.001.01/Rsn/AddtlData"), "FF01"),
        (nest_message("Document/Rct/Data"), "FF01"),
        (nest_message("FIToFIPmtCxlReq/Data"), "FF01"),
        (nest_message("PmtRtr/Data"), "FF01"),
        (nest_message("Envelope/OrgnlMsg"), "FF01"),
        (wrap_message("<Header><TransmissionReport/></Header>", PACS008, ""), "FF01"),
        (nest_message("Document"), PAID),
        (nest_message("DataPDU/Body"), PAID),
        (nest_message("FedNowIncoming/FedNowIncomingMessage/FedNowCustomerCreditTransfer"), PAID),
    ]);
}

#[test]
fn a_refused_document_is_identified_as_far_as_it_is_readable() {
    let truncated = PACS008[..400].replace("EXAMPLE-", "A&amp;");
    for (text, id, name) in [
        (truncated, "A&0008", "pacs.008.001.08"),
        (build_cancellation(), "CASE-1", "camt.056.001.08"),
        (add_header(""), "EXAMPLE-0008", "pacs.008.001.08"),
    ] {
        assert_eq!(scan_identity(text.as_bytes()), (Some(id.into()), Some(name.into())));
    }
}
