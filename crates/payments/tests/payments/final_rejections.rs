//! A rejection means that no copy sent so far can settle, and that the request has changed nothing.

use pelham_client::{Mode, Transfer};
use pelham_iso20022::{Request, Routing, derive_custom_id};
use pelham_types::{
    AccountId, DirectoryEntry,
    IdElement::{EndToEndId, Uetr},
    OPERATOR, Operation, Outcome,
};

use crate::memory::START_TIME_MS;
use crate::{
    examples::{CAMT029, CAMT056, PACS004, PACS008, PACS028, UETR, add_element, name_original},
    fixture::{CREDITOR, DEBTOR, Fixture, OPENING_BALANCE, summarize_report},
    memory::Options,
    open_payments::{open_payment, submit_transfer},
    requests::EUR,
};
use pelham_payments::{Ledger, message::PreparedMessage};

const PAIN013: &str = include_str!("../../../../examples/messages/pain013.xml");
const CAMT050: &str = include_str!("../../../../examples/messages/camt050.xml");

fn build_entry(member: AccountId) -> DirectoryEntry {
    DirectoryEntry {
        identifier: "SAVEZZ00".into(),
        name: String::new(),
        member,
        first_date: 0,
        last_date: None,
        payment_limits: Vec::new(),
    }
}

fn replace_entry(fixture: &Fixture, entry: Option<DirectoryEntry>) {
    replace_entries(fixture, Vec::from_iter(entry));
}

/// Checks the message `text` under `before`, and sends it only after `send_copy` has got its answer under
/// `after`. Returns that answer, and the amount that was paid.
fn overtake_message(
    text: &str,
    (before, after): (DirectoryEntry, Option<DirectoryEntry>),
    send_copy: impl Fn(&Fixture, &str) -> String,
) -> (String, i64) {
    let fixture = Fixture::new(Uetr);
    replace_entry(&fixture, Some(before));
    let configuration = fixture.access_chain(|chain| chain.get_configuration());
    let original = PreparedMessage::new(
        Routing::new(&configuration, START_TIME_MS),
        DEBTOR,
        &text.to_owned().into(),
    );
    assert_eq!(summarize_report(&original.build_local_report()), "PDNG");
    replace_entry(&fixture, after);
    let answer = send_copy(&fixture, text);
    fixture.run_session(DEBTOR, async |session| original.settle_transactions(session).await);
    (answer, fixture.get_net_paid_amount())
}

fn resend_message(fixture: &Fixture, text: &str) -> String {
    summarize_report(&fixture.submit_message(DEBTOR, text))
}

#[test]
fn a_copy_in_flight_never_settles_after_a_rejection_by_the_directory() {
    let [from_bank, to_bank] = ["BKAAZZ00", "BKABZZ00"].map(|bic| PACS008.replace(bic, "SAVEZZ00"));
    let last_date = Some((START_TIME_MS / 86_400_000) as u32 - 1);
    let build_ended = |member| DirectoryEntry { last_date, ..build_entry(member) };
    let limited = DirectoryEntry { payment_limits: vec![(EUR, 1)], ..build_entry(DEBTOR) };
    for (text, member, after, expected) in [
        (&from_bank, DEBTOR, Some(build_ended(DEBTOR)), "RJCT AG01"),
        (&to_bank, CREDITOR, Some(build_ended(CREDITOR)), "RJCT CNOR"),
        (&from_bank, DEBTOR, Some(limited), "RJCT AM02"),
    ] {
        let entries = (build_entry(member), after);
        assert_eq!(overtake_message(text, entries, resend_message), (expected.into(), 0));
    }
    for after in [None, Some(build_ended(DEBTOR)), Some(build_entry(AccountId(2)))] {
        let resolve = |fixture: &Fixture, text: &str| fixture.resolve_message(DEBTOR, text);
        let result = overtake_message(&from_bank, (build_entry(DEBTOR), after), resolve);
        assert_eq!(result, ("RJCT AB03".into(), 0));
    }
}

#[test]
fn a_copy_in_flight_never_settles_after_its_directory_entry_is_removed() {
    let [from_bank, to_bank] = ["BKAAZZ00", "BKABZZ00"].map(|bic| PACS008.replace(bic, "SAVEZZ00"));
    for (text, member, after, expected) in [
        (&to_bank, CREDITOR, None, "RJCT CNOR"),
        (&to_bank, CREDITOR, Some(build_entry(DEBTOR)), "RJCT AG01"),
        (&from_bank, DEBTOR, None, "RJCT AG01"),
        (&from_bank, DEBTOR, Some(build_entry(AccountId(2))), "RJCT AG01"),
    ] {
        let entries = (build_entry(member), after);
        assert_eq!(overtake_message(text, entries, resend_message), (expected.into(), 0));
    }
}

#[test]
fn a_return_in_flight_never_settles_after_its_receiver_has_moved_without_dates() {
    let fixture = Fixture::new(Uetr);
    let text = PACS004.replace("BKAAZZ00", "SAVEZZ00");
    replace_entry(&fixture, Some(build_entry(DEBTOR)));
    let configuration = fixture.access_chain(|chain| chain.get_configuration());
    let routing = Routing::new(&configuration, START_TIME_MS);
    let original = PreparedMessage::new(routing, CREDITOR, &text.clone().into());
    replace_entry(&fixture, Some(build_entry(AccountId(2))));
    fixture.assert_statuses(CREDITOR, [(text.clone(), "RJCT AG09")]);
    assert_eq!(fixture.list_outcomes(CREDITOR), [], "no member has the original yet");
    fixture.settle_message(DEBTOR, PACS008);
    fixture.assert_statuses(CREDITOR, [(text, "RJCT AG09")]);
    fixture.run_session(CREDITOR, async |session| original.settle_transactions(session).await);
    assert_eq!(fixture.get_net_paid_amount(), 12_550, "the rejected return has settled");
    fixture.assert_statuses(CREDITOR, [(PACS004.replace("<RtrId>", "<RtrId>2-"), "ACSC")]);
}

#[test]
fn a_replaced_entry_leaves_a_tombstone_only_if_its_member_loses_a_date() {
    let today = (START_TIME_MS / 86_400_000) as u32;
    let build_period = |(first_date, last_date)| {
        Some(DirectoryEntry { first_date, last_date, ..build_entry(CREDITOR) })
    };
    let future = (today + 5, Some(today + 9));
    for (before, after, expected) in [
        (future, future, "ACSC"),
        (future, (today + 4, None), "ACSC"),
        ((today, Some(today + 9)), future, "RJCT AB03"),
        ((today - 20, None), (today - 20, Some(today - 10)), "RJCT AB03"),
    ] {
        let fixture = Fixture::new(Uetr);
        replace_entry(&fixture, build_period(before));
        replace_entry(&fixture, build_period(after));
        let text = PACS008.replace("BKABZZ00", "SAVEZZ00");
        fixture.assert_statuses(DEBTOR, [(text, "RJCT CNOR"), (PACS008.into(), expected)]);
    }
}

#[test]
fn a_removed_entry_that_cannot_have_accepted_a_message_leaves_its_id_unused() {
    let fixture = Fixture::new(Uetr);
    replace_entry(&fixture, Some(build_entry(AccountId(2))));
    replace_entry(&fixture, Some(build_entry(DEBTOR)));
    let text = PACS008.replace("BKAAZZ00", "SAVEZZ00");
    let misspelled = text.replace("BKABZZ00", "NONEZZ00");
    fixture.assert_statuses(DEBTOR, [(misspelled, "RJCT CNOR"), (text, "ACSC")]);
}

#[test]
fn a_refusal_that_no_directory_could_have_prevented_leaves_the_id_unused() {
    let fixture = Fixture::new(Uetr);
    replace_entry(&fixture, Some(build_entry(CREDITOR)));
    assert_eq!(
        fixture.resolve_message(DEBTOR, &PACS008.replace("BKAAZZ00", "BKACZZ00")),
        "RJCT AG01"
    );
    let misspelled = PACS008.replace("BKABZZ00", "NONEZZ00");
    fixture.assert_statuses(DEBTOR, [(misspelled, "RJCT CNOR"), (PACS008.into(), "ACSC")]);
}

#[test]
fn a_resolution_cancels_a_queued_payment_whose_creditor_bank_has_moved() {
    let fixture = Fixture::new(Uetr);
    replace_entry(&fixture, Some(build_entry(CREDITOR)));
    let text = PACS008.replace("BKABZZ00", "SAVEZZ00").replace("125.50", "9999999");
    let transaction = &pelham_iso20022::Message::parse(text.as_bytes()).unwrap().transactions[0];
    let id = UETR.parse().unwrap();
    let transfer = Transfer::new(CREDITOR, EUR, 999_999_900)
        .with_id(id)
        .with_payload(text.clone())
        .with_content_digest(transaction.compute_content_digest())
        .with_reference_hashes(transaction.compute_reference_hashes(DEBTOR, id));
    open_payment(&fixture, transfer, Mode::Queued { is_urgent: false });
    replace_entry(&fixture, Some(build_entry(AccountId(2))));
    assert_eq!(fixture.resolve_message(DEBTOR, &text), "RJCT DS02");
}

#[test]
fn a_notice_is_delivered_once_although_its_receiver_has_moved() {
    let today = (START_TIME_MS / 86_400_000) as u32;
    let former = DirectoryEntry { last_date: Some(today - 1), ..build_entry(CREDITOR) };
    let current = DirectoryEntry { first_date: today, ..build_entry(AccountId(2)) };
    let request = PAIN013.replace("BKAAZZ00", "SAVEZZ00").replace("BKABZZ00", "BKAAZZ00");
    for added in [vec![former.clone(), current], vec![former]] {
        let fixture = Fixture::new(Uetr);
        replace_entry(&fixture, Some(build_entry(CREDITOR)));
        fixture.assert_statuses(DEBTOR, [(request.clone(), "ACTC")]);
        let operation = Operation::ChangeDirectory { added, removed: vec!["SAVEZZ00".into()] };
        fixture.access_chain(|chain| chain.apply_operation(OPERATOR, operation));
        fixture.assert_statuses(DEBTOR, [(request.clone(), "ACTC")]);
        assert_eq!(fixture.list_outcomes(DEBTOR), [Outcome::Delivered]);
    }
}

/// Returns the entries of `SAVEZZ00` after each way in which it can leave `member`.
fn list_moves(member: AccountId) -> [Vec<DirectoryEntry>; 6] {
    let today = (START_TIME_MS / 86_400_000) as u32;
    let former = DirectoryEntry { last_date: Some(today - 1), ..build_entry(member) };
    let current = DirectoryEntry { first_date: today, ..build_entry(AccountId(2)) };
    let signer = if member == DEBTOR { CREDITOR } else { DEBTOR };
    let [to_other, to_signer] = [AccountId(2), signer].map(|x| vec![build_entry(x)]);
    let unmoved = vec![build_entry(member)];
    [unmoved, to_other, to_signer, Vec::new(), vec![former.clone(), current], vec![former]]
}

fn replace_entries(fixture: &Fixture, added: Vec<DirectoryEntry>) {
    let operation = Operation::ChangeDirectory { added, removed: vec!["SAVEZZ00".into()] };
    fixture.access_chain(|chain| chain.apply_operation(OPERATOR, operation));
}

#[test]
fn a_resent_cancellation_request_reports_its_cancellation_after_its_receiver_has_moved() {
    let request = name_original(CAMT056, "TxId=QUEUED-1").replace("BKABZZ00", "SAVEZZ00");
    for added in list_moves(CREDITOR) {
        let fixture = Fixture::new(Uetr);
        replace_entry(&fixture, Some(build_entry(CREDITOR)));
        let transfer = Transfer::new(CREDITOR, EUR, OPENING_BALANCE + 1).with_reference("QUEUED-1");
        open_payment(&fixture, transfer, Mode::Queued { is_urgent: false });
        fixture.assert_statuses(DEBTOR, [(request.clone(), "RJCT DS02")]);
        replace_entries(&fixture, added);
        fixture.assert_statuses(DEBTOR, [(request.clone(), "RJCT DS02")]);
    }
}

#[test]
fn a_notice_in_flight_and_its_repeat_reach_the_payments_other_party_once_after_a_move() {
    for (signer, receiver, text) in [
        (DEBTOR, CREDITOR, CAMT056.replace("BKABZZ00", "SAVEZZ00")),
        (CREDITOR, DEBTOR, CAMT029.replace("BKAAZZ00", "SAVEZZ00")),
    ] {
        for added in list_moves(receiver) {
            let fixture = Fixture::new(Uetr);
            fixture.settle_message(DEBTOR, PACS008);
            replace_entry(&fixture, Some(build_entry(receiver)));
            let configuration = fixture.access_chain(|chain| chain.get_configuration());
            let routing = Routing::new(&configuration, START_TIME_MS);
            let original = PreparedMessage::new(routing, signer, &text.clone().into());
            replace_entries(&fixture, added);
            let changed = text.replace("ORDER-4471", "NOTPROVIDED");
            fixture.assert_statuses(
                signer,
                [(text.clone(), "ACTC"), (text.clone(), "ACTC"), (changed, "AM05")],
            );
            let report = fixture
                .run_session(signer, async |session| original.settle_transactions(session).await);
            assert_eq!(summarize_report(&report), "ACTC");
            let outcomes = fixture.list_outcomes(signer);
            assert_eq!(outcomes.iter().filter(|x| **x == Outcome::Delivered).count(), 1);
        }
    }
}

#[test]
fn a_notice_reaches_no_member_that_is_no_party_or_has_never_settled_for_its_receiver() {
    let first_date = (START_TIME_MS / 86_400_000) as u32 + 5;
    let future = DirectoryEntry { first_date, ..build_entry(CREDITOR) };
    for added in [build_entry(AccountId(3)), future] {
        let fixture = Fixture::new(Uetr);
        fixture.settle_message(DEBTOR, PACS008);
        replace_entry(&fixture, Some(build_entry(AccountId(2))));
        replace_entry(&fixture, Some(added));
        fixture.assert_statuses(DEBTOR, [(CAMT056.replace("BKABZZ00", "SAVEZZ00"), "AGNT")]);
    }
}

#[test]
fn a_resent_cancellation_request_reports_its_cancellation_after_its_sender_has_moved() {
    let request = name_original(CAMT056, "TxId=QUEUED-1").replace("BKAAZZ00", "SAVEZZ00");
    for added in list_moves(DEBTOR) {
        let fixture = Fixture::new(Uetr);
        replace_entry(&fixture, Some(build_entry(AccountId(3))));
        let transfer = Transfer::new(CREDITOR, EUR, OPENING_BALANCE + 1).with_reference("QUEUED-1");
        open_payment(&fixture, transfer, Mode::Queued { is_urgent: false });
        fixture.assert_statuses(DEBTOR, [(request.clone(), "AG01")]);
        replace_entry(&fixture, Some(build_entry(DEBTOR)));
        fixture.assert_statuses(DEBTOR, [(request.clone(), "RJCT DS02")]);
        replace_entries(&fixture, added);
        fixture.assert_statuses(DEBTOR, [(request.clone(), "RJCT DS02")]);
    }
}

#[test]
fn a_resent_cancellation_request_reports_its_cancellation_after_its_receiver_has_left_its_head_office()
 {
    let request = name_original(CAMT056, "TxId=QUEUED-1").replace("BKABZZ00", "BKABZZ00123");
    let fixture = Fixture::new(Uetr);
    let transfer = Transfer::new(CREDITOR, EUR, OPENING_BALANCE + 1).with_reference("QUEUED-1");
    open_payment(&fixture, transfer, Mode::Queued { is_urgent: false });
    fixture.assert_statuses(DEBTOR, [(request.clone(), "RJCT DS02")]);
    let entry = DirectoryEntry { identifier: "BKABZZ00123".into(), ..build_entry(AccountId(2)) };
    replace_entry(&fixture, Some(entry));
    fixture.assert_statuses(DEBTOR, [(request, "RJCT DS02")]);
}

/// Returns a request to pay, which names no payment.
pub fn build_payment_request(sender: &str, receiver: &str) -> String {
    let [from, to] = [sender, receiver]
        .map(|bic| format!("<FIId><FinInstnId><BICFI>{bic}</BICFI></FinInstnId></FIId>"));
    let document = PAIN013.split_once("?>").unwrap().1.replace("BKAAZZ00", receiver);
    format!("<Envelope><AppHdr><Fr>{from}</Fr><To>{to}</To></AppHdr>{document}</Envelope>")
}

/// Each case has the sender, the receiver, the entries before and after the change, and the repeat's answer.
#[test]
fn another_notice_in_flight_is_delivered_neither_after_its_rejection_nor_after_its_repeat() {
    let [own, first, second] = [DEBTOR, CREDITOR, AccountId(2)].map(|x| Some(build_entry(x)));
    let branch = DirectoryEntry { identifier: "BKABZZ00123".into(), ..build_entry(AccountId(2)) };
    for (sender, receiver, before, after, expected) in [
        ("BKAAZZ00", "SAVEZZ00", &first, &None, "CNOR"),
        ("BKAAZZ00", "SAVEZZ00", &first, &own, "AG01"),
        ("BKAAZZ00", "SAVEZZ00", &first, &second, "ACTC"),
        ("BKAAZZ00", "BKABZZ00123", &None, &Some(branch), "ACTC"),
        ("SAVEZZ00", "BKABZZ00", &own, &second, "AG01"),
    ] {
        for is_overtaken in [true, false] {
            let (fixture, text) = (Fixture::new(Uetr), build_payment_request(sender, receiver));
            replace_entry(&fixture, before.clone());
            let configuration = fixture.access_chain(|chain| chain.get_configuration());
            let routing = Routing::new(&configuration, START_TIME_MS);
            let original = PreparedMessage::new(routing, DEBTOR, &text.clone().into());
            replace_entry(&fixture, after.clone());
            let assert_repeats = |expected| {
                fixture
                    .assert_statuses(DEBTOR, [(text.clone(), expected), (text.clone(), expected)]);
            };
            if is_overtaken {
                assert_repeats(expected);
                // The original has passed its look-ups before the repeat arrives.
                let payload = original.iter_payloads().next().unwrap().clone();
                let id = original.derive_ids(None).into_iter().next().unwrap();
                let notice = Transfer::new_notice(id, CREDITOR, payload);
                fixture.run_session(DEBTOR, async |session| session.submit_transfer(notice).await);
            } else {
                fixture.run_session(DEBTOR, async |x| original.settle_transactions(x).await);
                assert_repeats("ACTC");
            }
            let outcomes = fixture.list_outcomes(DEBTOR);
            let is_delivered = !is_overtaken || expected == "ACTC";
            assert_eq!(outcomes.len(), 1, "{text}");
            assert_eq!(outcomes[0] == Outcome::Delivered, is_delivered, "{text}");
        }
    }
}

#[test]
fn a_notice_of_an_earlier_release_to_a_branch_or_a_participant_is_not_delivered_again() {
    for receiver in ["SAVEZZ00", "BKABZZ00123"] {
        let (fixture, text) = (Fixture::new(Uetr), build_payment_request("BKAAZZ00", receiver));
        replace_entry(&fixture, Some(build_entry(CREDITOR)));
        let Ok(Request::Notice(notice)) = Request::parse(text.as_bytes()) else { panic!("{text}") };
        let id = derive_custom_id("pelham/notice", &(&notice.type_name, CREDITOR, &notice.id));
        let transfer = Transfer::new_notice(id, CREDITOR, text.clone());
        submit_transfer(&fixture, DEBTOR, transfer.with_content_digest(notice.content_digest));
        fixture.assert_statuses(DEBTOR, [(text, "ACTC")]);
        assert_eq!(fixture.list_outcomes(DEBTOR), [Outcome::Delivered]);
    }
}

#[test]
fn a_copy_of_a_liquidity_transfer_never_books_but_gets_its_originals_outcome() {
    let fixture = Fixture::new(Uetr);
    let header = "<AppHdr><CpyDplct>DUPL</CpyDplct></AppHdr>";
    let copy = format!("<Envelope>{header}{}</Envelope>", CAMT050.split_once("?>").unwrap().1);
    fixture.assert_statuses(
        DEBTOR,
        [
            (copy.clone(), "AG03"),
            (CAMT050.into(), "ACSP"),
            (copy.clone(), "ACSP"),
            (copy.replace("5000.00", "5001.00"), "AG03"),
        ],
    );
    assert_eq!(fixture.list_outcomes(DEBTOR), [Outcome::Reserved]);
}

#[test]
fn a_cancellation_request_is_rejected_as_a_whole_only_if_it_has_cancelled_nothing() {
    let fixture = Fixture::new(Uetr);
    fixture.assert_statuses(DEBTOR, [(PACS008.into(), "ACSC"), (CAMT056.into(), "ACTC")]);
    let transfer = Transfer::new(CREDITOR, EUR, OPENING_BALANCE + 1).with_reference("QUEUED-1");
    open_payment(&fixture, transfer, Mode::Queued { is_urgent: false });
    let addition = "<TxInf><OrgnlTxId>QUEUED-1</OrgnlTxId></TxInf></Undrlyg>";
    let with_used_id = CAMT056.replace("</Undrlyg>", addition);
    fixture.assert_statuses(DEBTOR, [(with_used_id.clone(), "AM05")]);
    assert!(!fixture.list_outcomes(DEBTOR).contains(&Outcome::Cancelled));
    let with_new_id = with_used_id.replace("EXAMPLE-0056", "CASE-2");
    fixture.assert_statuses(
        DEBTOR,
        [(with_new_id, "RJCT DS02, ACTC"), (with_used_id, "RJCT DS02, RJCT AM05")],
    );
}

#[test]
fn a_status_request_gets_no_final_status_that_a_later_registration_changes() {
    let fixture = Fixture::with_options(Options::default());
    let close = Transfer::new_close(UETR.parse().unwrap(), pelham_types::CloseReason::Resolved);
    submit_transfer(&fixture, DEBTOR, close);
    let by_uetr = name_original(PACS028, &format!("UETR={UETR}"));
    fixture.assert_statuses(DEBTOR, [(by_uetr, "RJCT AB03"), (PACS028.into(), "PDNG")]);
    fixture.register_members([EndToEndId; 2]);
    fixture.assert_statuses(
        DEBTOR,
        [PACS008, PACS028].map(|text| (text.into(), "RJCT AM05 ORIGINAL-RJCT-AB03")),
    );
}

#[test]
fn a_closed_reusable_transaction_id_gives_no_final_status_before_a_registration() {
    for (has_unique_transaction_id, expected) in [(true, "RJCT AB03"), (false, "PDNG")] {
        let fixture =
            Fixture::with_options(Options { has_unique_transaction_id, ..Options::default() });
        let id = pelham_types::derive_transfer_id("TX-1");
        submit_transfer(
            &fixture,
            DEBTOR,
            Transfer::new_close(id, pelham_types::CloseReason::Resolved),
        );
        fixture.assert_statuses(DEBTOR, [(name_original(PACS028, "TxId=TX-1"), expected)]);
    }
}

#[test]
fn the_time_limit_of_an_instant_payment_applies_only_in_two_phases() {
    use pelham_payments::SettlementMode::{Immediate, TwoPhase};
    let instrument = "<PmtTpInf><LclInstrm><Cd>INST</Cd></LclInstrm></PmtTpInf><IntrBkSttlmAmt";
    let instant = PACS008.replace("<IntrBkSttlmAmt", instrument);
    let late = add_element(&instant, "<AccptncDtTm>2020-01-01T00:00:00Z</AccptncDtTm>");
    let expired = add_element(
        &late,
        "<SttlmTmReq><RjctTm>00:00:00Z</RjctTm></SttlmTmReq><IntrBkSttlmDt>2020-01-01</IntrBkSttlmDt>",
    );
    let fixture = Fixture::new(Uetr);
    let configuration = fixture.access_chain(|chain| chain.get_configuration());
    for (text, mode, expected) in [
        (&late, None, "RJCT TM01"),
        (&late, Some(TwoPhase), "RJCT TM01"),
        (&late, Some(Immediate), "PDNG"),
        (&expired, Some(Immediate), "RJCT TM01"),
    ] {
        let mut message = PreparedMessage::new(
            Routing::new(&configuration, START_TIME_MS),
            DEBTOR,
            &text.to_owned().into(),
        );
        message.select_mode(mode);
        assert_eq!(summarize_report(&message.build_local_report()), expected, "{mode:?}");
    }
    // An immediate copy may be in flight, so a resolution closes the id.
    assert_eq!(fixture.resolve_message(DEBTOR, &late), "RJCT AB03");
}
