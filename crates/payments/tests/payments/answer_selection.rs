//! An answer that repeats a streamed message gets the status of that message's payment, or none.

use std::{num::NonZeroU32, sync::atomic::Ordering};

use pelham_client::{CertifiedEntry, Mode, Transfer};
use pelham_iso20022::{derive_return_id, format_ledger_reference};
use pelham_types::{
    AccountId, Control, DirectoryEntry, IdElement, Instruction, Kind, OPERATOR, Operation, Outcome,
    TransferId, derive_transfer_id,
};

use crate::{
    examples::{
        PACS004, PACS008, PACS028, UETR, add_element, build_return, format_agent, name_original,
        replace_element,
    },
    fixture::{CREDITOR, DEBTOR, Fixture, summarize_report},
    memory::Options,
    open_payments::submit_transfer,
    payloads::{move_participant, read_entry, wrap_payload},
    requests::{EUR, send_message},
};

const PACS002: &str = include_str!("../../../../examples/messages/pacs002.xml");
const OTHER_DEBTOR: AccountId = AccountId(2);

/// Reserves the payment `id` with `message` attached, so that its entry has no reference hashes.
fn reserve_payment(
    fixture: &Fixture,
    debtor: AccountId,
    id: TransferId,
    message: String,
) -> CertifiedEntry {
    let transfer = Transfer::new(CREDITOR, EUR, 12_550).with_id(id).with_payload(message);
    let mut transfer = transfer.with_mode(Mode::TwoPhase, NonZeroU32::new(3_600_000).unwrap());
    transfer.start_timeout(fixture.access_chain(|chain| chain.get_header().time_ms));
    let first = submit_transfer(fixture, debtor, transfer);
    assert_eq!(first.get_outcome(), Outcome::Reserved);
    first
}

/// Returns an acceptance of [`PACS008`] that has `elements` instead of its `InstdAgt`.
fn build_acceptance(elements: &str) -> String {
    let acceptance = replace_element(&PACS002.replace("RJCT", "ACCP"), "StsRsnInf", "");
    replace_element(&acceptance, "InstdAgt", elements)
}

fn format_location(entry: &CertifiedEntry) -> String {
    format!("<ClrSysRef>{}</ClrSysRef>", format_ledger_reference(entry.get_cursor()))
}

#[test]
fn an_answer_is_compared_with_an_attached_message() {
    for payload in [PACS008.into(), wrap_payload(PACS008)] {
        let fixture = Fixture::new(IdElement::Uetr);
        reserve_payment(&fixture, DEBTOR, UETR.parse().unwrap(), payload);
        let answer = build_acceptance(&format_agent("InstdAgt", "BKAAZZ00"));
        fixture.assert_statuses(
            CREDITOR,
            [(answer.replace("4471", "4472"), "PDNG"), (answer, "ACSC")],
        );
    }
}

#[test]
fn a_location_selects_no_payment_with_another_id() {
    let fixture = Fixture::new(IdElement::TransactionId);
    let message = PACS008.replace("<UETR>", "<TxId>INV-1</TxId><UETR>");
    let first = reserve_payment(&fixture, DEBTOR, derive_transfer_id("INV-1"), message);
    let elements = format_location(&first) + &format_agent("InstdAgt", "BKAAZZ00");
    let original = format!("<OrgnlTxRef>{}</OrgnlTxRef>", format_agent("CdtrAgt", "BKABZZ00"));
    let cases = [("TxId=INV-1", "ACSC"), ("TxId=inv-1", "PDNG")];
    let answer = build_acceptance(&elements);
    fixture.assert_statuses(CREDITOR, cases.map(|(x, code)| (name_original(&answer, x), code)));
    let build_request =
        |x| name_original(PACS028, x).replace("</TxInf>", &format!("{elements}{original}</TxInf>"));
    fixture.assert_statuses(CREDITOR, cases.map(|(x, code)| (build_request(x), code)));
}

#[test]
fn an_answer_to_another_bank_than_the_sender_needs_one_match_among_all_members() {
    let instructing_agent = format_agent("InstgAgt", "BKAAZZ00");
    for bic in ["BKACZZ00", "SAVEZZ00"] {
        let route = format!("<OrgnlTxRef>{}</OrgnlTxRef>", format_agent("DbtrAgt", bic));
        let (fixture, id) = (Fixture::new(IdElement::Uetr), UETR.parse().unwrap());
        fixture.access_chain(|x| x.register_elements(OTHER_DEBTOR, [Some(IdElement::Uetr); 2]));
        move_participant(&fixture, OTHER_DEBTOR);
        let message = PACS008.replace("BKAAZZ00", bic);
        // Member 3 has the same id, but its payment does not name that bank.
        reserve_payment(&fixture, AccountId(3), id, PACS008.replace("BKAAZZ00", "BKADZZ00"));
        reserve_payment(&fixture, DEBTOR, id, add_element(&message, &instructing_agent));
        fixture.assert_statuses(CREDITOR, [(build_acceptance(&route), "ACSC")]);
        assert_eq!(fixture.get_net_paid_amount(), 12_550);

        let second = reserve_payment(&fixture, OTHER_DEBTOR, id, message);
        fixture
            .run_session(CREDITOR, async |_| tokio::time::sleep(crate::memory::MAX_READ_LAG).await);
        let located = build_acceptance(&(format_location(&second) + &route));
        fixture.assert_statuses(CREDITOR, [(build_acceptance(&route), "PDNG"), (located, "ACSC")]);
    }
}

/// Settles [`PACS008`] of `OTHER_DEBTOR`, and then lets `DEBTOR`, which has registered `elements`, forward it again.
fn forward_settled_payment(elements: [IdElement; 2]) -> Fixture {
    let (fixture, id) = (Fixture::with_elements(elements), UETR.parse().unwrap());
    fixture.access_chain(|x| x.register_elements(OTHER_DEBTOR, [Some(IdElement::Uetr); 2]));
    let message = PACS008.replace("BKAAZZ00", "BKACZZ00");
    reserve_payment(&fixture, OTHER_DEBTOR, id, message.clone());
    let acceptance = build_acceptance(&format_agent("InstdAgt", "BKACZZ00"));
    fixture.assert_statuses(CREDITOR, [(acceptance, "ACSC")]);
    let message = add_element(&message, &format_agent("InstgAgt", "BKAAZZ00"));
    reserve_payment(&fixture, DEBTOR, id, message);
    fixture.run_session(CREDITOR, async |_| tokio::time::sleep(crate::memory::MAX_READ_LAG).await);
    fixture
}

#[test]
fn a_forwarded_payment_is_a_match_even_if_its_own_search_fails() {
    let fixture = forward_settled_payment([IdElement::Uetr, IdElement::TransactionId]);
    let route = format!("<OrgnlTxRef>{}</OrgnlTxRef>", format_agent("DbtrAgt", "BKACZZ00"));
    let answer = name_original(&build_acceptance(&route), &format!("UETR={UETR}"));
    assert!(!answer.contains("OrgnlMsgNmId"), "{answer}");
    fixture.assert_statuses(CREDITOR, [(answer, "PDNG")]);
}

#[test]
fn a_status_request_by_the_debtor_bank_needs_one_match_among_all_members() {
    let fixture = forward_settled_payment([IdElement::Uetr; 2]);
    let banks = format_agent("DbtrAgt", "BKACZZ00") + &format_agent("CdtrAgt", "BKABZZ00");
    let build_request = |receiver: Option<&str>| {
        let receiver = receiver.map_or(String::new(), |bic| format_agent("InstdAgt", bic));
        let elements = format!("{receiver}<OrgnlTxRef>{banks}</OrgnlTxRef></TxInf>");
        name_original(PACS028, &format!("UETR={UETR}")).replace("</TxInf>", &elements)
    };
    let cases = [(None, "PDNG"), (Some("BKACZZ00"), "ACSC"), (Some("BKAAZZ00"), "ACSP")];
    fixture.assert_statuses(CREDITOR, cases.map(|(bic, code)| (build_request(bic), code)));
}

#[test]
fn an_answer_to_an_indirect_participant_searches_only_its_members() {
    let (fixture, id) = (Fixture::new(IdElement::Uetr), UETR.parse().unwrap());
    fixture.access_chain(|x| x.register_elements(OTHER_DEBTOR, [Some(IdElement::Uetr); 2]));
    move_participant(&fixture, OTHER_DEBTOR);
    for debtor in [DEBTOR, OTHER_DEBTOR] {
        reserve_payment(&fixture, debtor, id, PACS008.replace("BKAAZZ00", "SAVEZZ00"));
    }
    let answer = build_acceptance(&format_agent("InstdAgt", "SAVEZZ00"));
    fixture.assert_statuses(CREDITOR, [(answer, "ACSC")]);
    let entry = fixture.access_chain(|chain| {
        chain.find_entry(OTHER_DEBTOR.to_completion_range(), id).unwrap().certified.clone()
    });
    assert_eq!(entry.get_outcome(), Outcome::Settled);
}

#[test]
fn an_answer_by_the_debtor_bank_makes_no_lookup_for_a_member_without_its_id() {
    let count_lookups = |route: String| {
        let fixture = Fixture::new(IdElement::Uetr);
        for member in [OTHER_DEBTOR, AccountId(3)] {
            fixture.access_chain(|x| x.register_elements(member, [Some(IdElement::Uetr); 2]));
        }
        reserve_payment(&fixture, DEBTOR, UETR.parse().unwrap(), PACS008.into());
        fixture.run_session(CREDITOR, async |session| {
            tokio::time::sleep(crate::memory::MAX_READ_LAG).await;
            send_message(session, build_acceptance(&route), false).await;
            session.lookup_count.load(Ordering::Relaxed)
        })
    };
    let original = format!("<OrgnlTxRef>{}</OrgnlTxRef>", format_agent("DbtrAgt", "BKAAZZ00"));
    assert_eq!(count_lookups(original), count_lookups(format_agent("InstdAgt", "BKAAZZ00")));
}

/// The former member registers different elements, so that a search of its payments fails without `OrgnlMsgNmId`.
#[test]
fn a_former_member_of_the_sender_gets_no_status_of_the_current_members_payment() {
    for is_dated in [false, true] {
        let fixture = Fixture::with_elements([IdElement::Uetr, IdElement::TransactionId]);
        fixture.access_chain(|x| x.register_elements(OTHER_DEBTOR, [Some(IdElement::Uetr); 2]));
        move_participant(&fixture, DEBTOR);
        move_participant(&fixture, OTHER_DEBTOR);
        if is_dated {
            let current =
                fixture.access_chain(|x| x.get_configuration().directory.get_entries()[0].clone());
            let former = DirectoryEntry { member: DEBTOR, last_date: Some(9), ..current.clone() };
            let added = vec![former, DirectoryEntry { first_date: 10, ..current }];
            let operation = Operation::ChangeDirectory { added, removed: vec!["SAVEZZ00".into()] };
            fixture.access_chain(|chain| chain.apply_operation(OPERATOR, operation));
        }
        let (message, id) = (PACS008.replace("BKAAZZ00", "SAVEZZ00"), UETR.parse().unwrap());
        let (receiver, by_uetr) = (format_agent("InstdAgt", "SAVEZZ00"), format!("UETR={UETR}"));
        let answer = name_original(&build_acceptance(&receiver), &by_uetr);
        let banks = format_agent("DbtrAgt", "SAVEZZ00") + &format_agent("CdtrAgt", "BKABZZ00");
        let elements = format!("{receiver}<OrgnlTxRef>{banks}</OrgnlTxRef></TxInf>");
        let request = name_original(PACS028, &by_uetr).replace("</TxInf>", &elements);
        for (debtor, expected) in [(OTHER_DEBTOR, "ACSC"), (DEBTOR, "PDNG")] {
            reserve_payment(&fixture, debtor, id, message.clone());
            fixture.assert_statuses(
                CREDITOR,
                [(answer.clone(), expected), (request.clone(), expected)],
            );
        }
    }
}

#[test]
fn a_third_members_payment_has_no_effect_on_a_message_that_names_a_moved_sender() {
    let fixture = Fixture::new(IdElement::Uetr);
    let third_member = AccountId(3);
    fixture.access_chain(|x| x.register_elements(third_member, [Some(IdElement::Uetr); 2]));
    move_participant(&fixture, OTHER_DEBTOR);
    move_participant(&fixture, DEBTOR);
    let (message, id) = (PACS008.replace("BKAAZZ00", "SAVEZZ00"), UETR.parse().unwrap());
    let forwarded = add_element(&message, &format_agent("InstgAgt", "BKADZZ00"));
    let receiver = format_agent("InstdAgt", "SAVEZZ00");
    let answer = build_acceptance(&receiver);
    let banks = format_agent("DbtrAgt", "SAVEZZ00") + &format_agent("CdtrAgt", "BKABZZ00");
    let elements = format!("{receiver}<OrgnlTxRef>{banks}</OrgnlTxRef></TxInf>");
    let request = name_original(PACS028, &format!("UETR={UETR}")).replace("</TxInf>", &elements);
    reserve_payment(&fixture, third_member, id, forwarded);
    fixture.assert_statuses(CREDITOR, [(answer.clone(), "PDNG")]);
    reserve_payment(&fixture, DEBTOR, id, message);
    fixture.assert_statuses(CREDITOR, [(answer, "ACSC"), (request, "ACSC")]);
    assert_eq!(fixture.list_outcomes(third_member).last(), Some(&Outcome::Reserved));
}

/// Each case has the bank of both payments, the first and the second debtor, and the element that names that bank.
#[test]
fn a_repeated_clearing_reference_selects_no_payment_of_another_member() {
    let bics = ["BKAAZZ00", "BKABZZ00", "BKACZZ00"];
    for (bank, debtors, role) in [
        ("SAVEZZ00", [OTHER_DEBTOR, DEBTOR], Some("InstdAgt")),
        ("SAVEZZ00", [DEBTOR, OTHER_DEBTOR], Some("InstdAgt")),
        ("BKACZZ00", [OTHER_DEBTOR, DEBTOR], None),
        ("BKACZZ00", [DEBTOR, OTHER_DEBTOR], None),
    ] {
        let (fixture, id) = (Fixture::new(IdElement::Uetr), UETR.parse().unwrap());
        fixture.access_chain(|x| x.register_elements(OTHER_DEBTOR, [Some(IdElement::Uetr); 2]));
        move_participant(&fixture, DEBTOR);
        move_participant(&fixture, OTHER_DEBTOR);
        let [first_bic, second_bic] = debtors.map(|debtor| bics[usize::from(debtor)]);
        let build_payment = |sender| match role {
            Some(_) => PACS008.replace("BKAAZZ00", bank),
            None => {
                add_element(&PACS008.replace("BKAAZZ00", bank), &format_agent("InstgAgt", sender))
            }
        };
        let banks = format_agent("DbtrAgt", bank) + &format_agent("CdtrAgt", "BKABZZ00");
        let assert_status = |location: &str, receiver: Option<&str>, expected| {
            let receiver = receiver.map_or(String::new(), |bic| format_agent("InstdAgt", bic));
            let elements = format!("{location}{receiver}<OrgnlTxRef>{banks}</OrgnlTxRef>");
            let request = name_original(PACS028, &format!("UETR={UETR}"))
                .replace("</TxInf>", &format!("{elements}</TxInf>"));
            for message in [build_acceptance(&elements), request] {
                let report = fixture.submit_message(CREDITOR, &message);
                assert_eq!(summarize_report(&report), expected, "{debtors:?} {message}");
            }
        };
        let location =
            format_location(&reserve_payment(&fixture, debtors[0], id, build_payment(first_bic)));
        assert_status(&location, Some(first_bic), "ACSC");

        let second = build_payment(second_bic).replace("</PmtId>", &format!("{location}</PmtId>"));
        let second = reserve_payment(&fixture, debtors[1], id, second);
        assert_eq!(read_entry(&fixture, &second).payload.err(), None);
        let receiver = role.map(|_| bank);
        assert_status(&location, receiver, "PDNG");
        assert_status(&location, Some(first_bic), "ACSC");
        assert_eq!(fixture.list_outcomes(debtors[1]), [Outcome::Reserved]);
    }
}

/// See `journal/bug-own-clearing-reference-after-a-move.md`.
#[test]
#[should_panic(expected = "another member keeps the answer pending")]
fn known_issue_another_members_reservation_keeps_an_answer_by_the_debtor_bank_pending() {
    for has_forwarded_payment in [false, true] {
        let (fixture, id) = (Fixture::new(IdElement::Uetr), UETR.parse().unwrap());
        fixture.access_chain(|x| x.register_elements(OTHER_DEBTOR, [Some(IdElement::Uetr); 2]));
        let location = format_location(&reserve_payment(&fixture, DEBTOR, id, PACS008.into()));
        if has_forwarded_payment {
            let forwarded = add_element(PACS008, &format_agent("InstgAgt", "BKACZZ00"));
            let forwarded = forwarded.replace("</PmtId>", &format!("{location}</PmtId>"));
            reserve_payment(&fixture, OTHER_DEBTOR, id, forwarded);
        }
        let bank = format_agent("DbtrAgt", "BKAAZZ00");
        let answer = build_acceptance(&format!("{location}<OrgnlTxRef>{bank}</OrgnlTxRef>"));
        let summary = summarize_report(&fixture.submit_message(CREDITOR, &answer));
        assert!(
            summary != "PDNG" || !has_forwarded_payment,
            "another member keeps the answer pending"
        );
        assert_eq!(summary, "ACSC");
    }
}

/// The clock is simulated, and each read takes 15 ms on average. See `journal/bug-submit-token-probes-locations.md`.
#[test]
#[should_panic(expected = "a used location takes longer")]
fn known_issue_the_response_time_shows_whether_a_location_is_used() {
    const REQUEST_COUNT: u32 = 200;
    let fixture = Fixture::new(IdElement::Uetr);
    let used = fixture.settle_message(DEBTOR, PACS008);
    let unused = format!("{}-99", used.split_once('-').unwrap().0);
    let [used_time, unused_time] = [used, unused].map(|location| {
        let request = name_original(PACS028, &format!("UETR={}", TransferId::from_u128(7)))
            .replace("</TxInf>", &format!("<ClrSysRef>{location}</ClrSysRef></TxInf>"));
        fixture.run_session(DEBTOR, async |session| {
            let started_at = tokio::time::Instant::now();
            for _ in 0..REQUEST_COUNT {
                let report = send_message(session, request.clone(), false).await;
                assert_eq!(summarize_report(&report), "PDNG");
            }
            started_at.elapsed() / REQUEST_COUNT
        })
    });
    let difference_ms = used_time.abs_diff(unused_time).as_millis();
    assert!(difference_ms < 7, "a used location takes longer: {used_time:?}, {unused_time:?}");
}

/// Without `OrgnlTxRef` a request is about an outgoing payment, but its location selects an incoming one too.
#[test]
fn a_status_request_without_original_agents_selects_no_payment_of_another_member() {
    for (second_sender, receiver) in
        [("SAVEZZ00", Some("SAVEZZ00")), ("SAVEZZ00", None), ("BKACZZ00", None)]
    {
        let (fixture, id) = (Fixture::new(IdElement::Uetr), UETR.parse().unwrap());
        fixture.access_chain(|x| x.register_elements(OTHER_DEBTOR, [Some(IdElement::Uetr); 2]));
        move_participant(&fixture, OTHER_DEBTOR);
        move_participant(&fixture, DEBTOR);
        let first = reserve_payment(&fixture, DEBTOR, id, PACS008.replace("BKAAZZ00", "SAVEZZ00"));
        let location = format_location(&first);
        let build_request = |receiver: Option<&str>| {
            let receiver = receiver.map_or(String::new(), |bic| format_agent("InstdAgt", bic));
            name_original(PACS028, &format!("UETR={UETR}"))
                .replace("</TxInf>", &format!("{location}{receiver}</TxInf>"))
        };
        let answer = build_acceptance(&format_agent("InstdAgt", "BKAAZZ00"));
        fixture.assert_statuses(CREDITOR, [(answer, "ACSC"), (build_request(receiver), "ACSC")]);

        let second = PACS008.replace("</PmtId>", &format!("{location}</PmtId>"));
        reserve_payment(&fixture, OTHER_DEBTOR, id, second.replace("BKAAZZ00", second_sender));
        fixture.assert_statuses(
            CREDITOR,
            [(build_request(receiver), "PDNG"), (build_request(Some("BKAAZZ00")), "ACSC")],
        );
    }
}

#[test]
fn a_status_request_about_a_reservation_selects_no_outgoing_payment() {
    let (fixture, id) = (Fixture::new(IdElement::Uetr), UETR.parse().unwrap());
    let outgoing = Transfer::new(DEBTOR, EUR, 12_550).with_id(id);
    let location = format_location(&submit_transfer(&fixture, CREDITOR, outgoing));
    let payload = PACS008.replace("</PmtId>", &format!("{location}</PmtId>"));
    reserve_payment(&fixture, DEBTOR, id, payload);
    let build_request = |creditor| {
        let (receiver, bank) =
            (format_agent("InstdAgt", "BKAAZZ00"), format_agent("CdtrAgt", creditor));
        let elements = format!("{location}{receiver}<OrgnlTxRef>{bank}</OrgnlTxRef></TxInf>");
        name_original(PACS028, &format!("UETR={UETR}")).replace("</TxInf>", &elements)
    };
    fixture.assert_statuses(
        CREDITOR,
        [(build_request("BKABZZ00"), "PDNG"), (build_request("BKAAZZ00"), "ACSC")],
    );
}

#[test]
fn a_located_reservation_is_compared_by_its_debtors_element() {
    let fixture = Fixture::with_options(Options::default());
    fixture.access_chain(|chain| {
        chain.register_elements(DEBTOR, [Some(IdElement::Uetr); 2]);
        chain.register_elements(CREDITOR, [Some(IdElement::EndToEndId); 2]);
    });
    let first = reserve_payment(&fixture, DEBTOR, UETR.parse().unwrap(), PACS008.into());
    let elements = format_location(&first) + &format_agent("InstdAgt", "BKAAZZ00");
    let request = PACS028.replace("</TxInf>", &format!("{elements}</TxInf>"));
    let report = fixture.submit_message(CREDITOR, &request);
    assert!(summarize_report(&report).starts_with("ACSP"), "{report:?}");
}

#[test]
fn a_status_request_by_id_and_location_reads_no_block() {
    let fixture = Fixture::new(IdElement::Uetr);
    let location = fixture.settle_message(DEBTOR, PACS008);
    let (receiver, bank) =
        (format_agent("InstdAgt", "BKAAZZ00"), format_agent("CdtrAgt", "BKABZZ00"));
    let elements =
        format!("<ClrSysRef>{location}</ClrSysRef>{receiver}<OrgnlTxRef>{bank}</OrgnlTxRef>");
    let request = PACS028.replace("</TxInf>", &format!("{elements}</TxInf>"));
    fixture.run_session(CREDITOR, async |session| {
        assert_eq!(summarize_report(&send_message(session, request, false).await), "ACSC");
        assert_eq!(session.block_read_count.load(Ordering::Relaxed), 0);
    });
}

#[test]
fn a_status_request_about_a_reservation_selects_no_immediate_payment_of_its_debtor() {
    let fixture = Fixture::new(IdElement::Uetr);
    let earlier = Transfer::new(CREDITOR, EUR, 12_550).with_payload(PACS008);
    let location = format_location(&submit_transfer(&fixture, DEBTOR, earlier));
    let elements = format!("{location}{}</TxInf>", format_agent("InstdAgt", "BKAAZZ00"));
    let request = PACS028.replace("</TxInf>", &elements);
    fixture.assert_statuses(CREDITOR, [(request.clone(), "ACSC")]);
    let payload = PACS008.replace("</PmtId>", &format!("{location}</PmtId>"));
    reserve_payment(&fixture, DEBTOR, UETR.parse().unwrap(), payload);
    fixture.assert_statuses(CREDITOR, [(request, "PDNG")]);
}

/// Lets `member` return 50.00 for the bank SAVEZZ00 to `DEBTOR`, which requires acceptance.
fn reserve_return(
    fixture: &Fixture,
    member: AccountId,
    id: &str,
    location: &str,
) -> CertifiedEntry {
    let payload = (build_return(id, "50.00").replace("BKABZZ00", "SAVEZZ00"))
        .replace("<InstgAgt>", &format!("{location}<InstgAgt>"));
    let transfer = (Transfer::new(DEBTOR, EUR, 5000).with_id(derive_return_id(id)))
        .with_kind(Kind::Return { original_id: UETR.parse().unwrap() })
        .with_payload(payload);
    let first = submit_transfer(fixture, member, transfer);
    assert_eq!(first.get_outcome(), Outcome::Reserved);
    first
}

/// The second return has the payment's `TxId` as its `RtrId`. Its sender is the same member, or a former one of the bank.
#[test]
fn an_answer_to_a_reserved_return_selects_no_earlier_return() {
    for member in [CREDITOR, OTHER_DEBTOR] {
        let fixture = Fixture::new(IdElement::Uetr);
        move_participant(&fixture, OTHER_DEBTOR);
        move_participant(&fixture, CREDITOR);
        fixture.settle_message(DEBTOR, &PACS008.replace("<UETR>", "<TxId>TX-1</TxId><UETR>"));
        let control = Control::Acceptance { timeout_ms: Some(60_000) };
        let instruction = Instruction::new_control(derive_transfer_id("CONTROL-1"), control);
        submit_transfer(&fixture, DEBTOR, Transfer::from_instruction(instruction));
        let location = format_location(&reserve_return(&fixture, CREDITOR, "RETURN-1", ""));

        let elements = format!("{location}{}", format_agent("InstdAgt", "SAVEZZ00"));
        let original = format!("<OrgnlTxRef>{}</OrgnlTxRef>", format_agent("DbtrAgt", "BKAAZZ00"));
        let request = PACS028.replace("</TxInf>", &format!("{elements}{original}</TxInf>"));
        let items = format!("pacs.004=NOTPROVIDED TxId=TX-1 UETR={UETR}");
        let messages = [build_acceptance(&elements), request].map(|x| name_original(&x, &items));
        fixture.assert_statuses(DEBTOR, messages.clone().map(|message| (message, "ACSC")));
        reserve_return(&fixture, member, "TX-1", &location);
        fixture.assert_statuses(DEBTOR, messages.map(|message| (message, "PDNG")));
    }
}

/// Returns [`PACS004`] with the `RtrId` `return_id`, and with `location` as its `OrgnlClrSysRef`.
fn build_located_return(return_id: &str, location: &str) -> String {
    let location = location.replace("ClrSysRef", "OrgnlClrSysRef");
    let message = replace_element(PACS004, "RtrId", &format!("<RtrId>{return_id}</RtrId>"));
    message.replace("</OrgnlUETR>", &format!("</OrgnlUETR>{location}"))
}

#[test]
fn a_return_that_repeats_a_payments_own_clearing_reference_selects_no_earlier_transfer() {
    for (is_reserved, has_own_reference) in
        [(true, true), (false, true), (true, false), (false, false)]
    {
        let fixture = Fixture::new(IdElement::Uetr);
        let earlier = Transfer::new(CREDITOR, EUR, 12_550).with_payload(PACS008);
        let location = format_location(&submit_transfer(&fixture, DEBTOR, earlier));
        let reference = if has_own_reference { &location } else { "" };
        let payload = PACS008.replace("</PmtId>", &format!("{reference}</PmtId>"));
        match is_reserved {
            true => drop(reserve_payment(&fixture, DEBTOR, UETR.parse().unwrap(), payload)),
            false => drop(fixture.settle_message(DEBTOR, &payload)),
        }
        let message = build_located_return("RETURN-1", &location);
        if !has_own_reference {
            fixture.assert_statuses(CREDITOR, [(message, "ACSC")]);
            continue;
        }
        fixture.assert_statuses(CREDITOR, [(message, "RJCT AG09")]);
        // A copy that was sent before the later payment may be in flight.
        let id = derive_return_id("RETURN-1");
        let outcome =
            fixture.access_chain(|x| x.find_entry(CREDITOR, id).map(|x| x.get_entry().outcome));
        assert_eq!(outcome, Some(Outcome::Closed));
        let message =
            replace_element(&build_located_return("RETURN-2", &location), "OrgnlUETR", "");
        fixture.assert_statuses(CREDITOR, [(message, "ACSC")]);
    }
}
