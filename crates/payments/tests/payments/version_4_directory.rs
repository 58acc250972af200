//! Under rule version 4 a removed directory entry leaves no tombstone. This release's `directory change` refuses such a
//! removal, so these are the effects of one by release 0.7.0. See `journal/directory-tombstones.md`.

use pelham_client::{Mode, Transfer, TransferResult};
use pelham_iso20022::Routing;
use pelham_payments::message::PreparedMessage;
use pelham_types::{
    AccountId, IdElement::Uetr, MemberIdentity, OPERATOR, Operation, RULE_VERSION_5, TransferId,
};

use crate::{
    examples::{PACS004, PACS008, UETR, add_element, format_agent},
    fixture::{CREDITOR, DEBTOR, Fixture},
    memory::{Options, START_TIME_MS},
    moved_creditors::{move_bank, submit_legs},
    open_payments::open_payment,
    payloads::read_entry,
    requests::EUR,
};

const PAIN013: &str = include_str!("../../../../examples/messages/pain013.xml");
const OTHER_DEBTOR: AccountId = AccountId(3);

/// Asserts that `is_correct` holds under rule version 5, but not under version 4. `member` first settles for CREDZZ00.
fn assert_version_4_bug(member: AccountId, is_correct: impl Fn(&Fixture) -> bool) {
    for rule_version in [4, RULE_VERSION_5] {
        let fixture = Fixture::with_options(Options { rule_version, ..Options::default() });
        fixture.register_members([Uetr; 2]);
        move_bank(&fixture, Some(member));
        assert_eq!(is_correct(&fixture), rule_version == RULE_VERSION_5, "version {rule_version}");
    }
}

fn build_legs() -> [(AccountId, Transfer); 2] {
    let indirect = Transfer { has_indirect_creditor: true, ..Transfer::new(CREDITOR, EUR, 5) };
    [(DEBTOR, Transfer::new(CREDITOR, EUR, 7)), (OTHER_DEBTOR, indirect)]
}

fn is_conflict(fixture: &Fixture, legs: &[(AccountId, Transfer)]) -> bool {
    matches!(submit_legs(fixture, DEBTOR, legs)[..], [TransferResult::Conflict(_)])
}

#[test]
fn known_issue_a_copy_in_flight_settles_after_a_new_process_has_rejected_it() {
    assert_version_4_bug(CREDITOR, |fixture| {
        let text = PACS008.replace("BKABZZ00", "CREDZZ00");
        let configuration = fixture.access_chain(|chain| chain.get_configuration());
        let routing = Routing::new(&configuration, START_TIME_MS);
        let original = PreparedMessage::new(routing, DEBTOR, &text.clone().into());
        move_bank(fixture, None);
        fixture.assert_statuses(DEBTOR, [(text, "RJCT CNOR")]);
        fixture.run_session(DEBTOR, async |session| original.settle_transactions(session).await);
        fixture.get_net_paid_amount() == 0
    });
}

#[test]
fn known_issue_a_return_in_flight_settles_after_its_rejection_for_a_moved_receiver() {
    assert_version_4_bug(DEBTOR, |fixture| {
        fixture.settle_message(DEBTOR, PACS008);
        let text = PACS004.replace("BKAAZZ00", "CREDZZ00");
        let configuration = fixture.access_chain(|chain| chain.get_configuration());
        let routing = Routing::new(&configuration, START_TIME_MS);
        let original = PreparedMessage::new(routing, CREDITOR, &text.clone().into());
        move_bank(fixture, Some(AccountId(2)));
        fixture.assert_statuses(CREDITOR, [(text, "RJCT AG09")]);
        fixture.run_session(CREDITOR, async |session| original.settle_transactions(session).await);
        fixture.get_net_paid_amount() == 12_550
    });
}

#[test]
fn known_issue_a_notice_is_delivered_again_once_its_removed_receiver_is_a_member() {
    assert_version_4_bug(CREDITOR, |fixture| {
        let request = PAIN013.replace("BKAAZZ00", "CREDZZ00").replace("BKABZZ00", "BKAAZZ00");
        fixture.assert_statuses(DEBTOR, [(request.clone(), "ACTC")]);
        move_bank(fixture, None);
        let (name, bic) = ("Harbor".into(), Some("CREDZZ00".into()));
        let identity = MemberIdentity { name, bic, clearing_id: None };
        let operation = Operation::RenameMember { member: AccountId(2), identity };
        fixture.access_chain(|chain| chain.apply_operation(OPERATOR, operation));
        fixture.assert_statuses(DEBTOR, [(request, "ACTC")]);
        fixture.list_outcomes(DEBTOR).len() == 1
    });
}

#[test]
fn known_issue_an_open_payment_loses_its_payload_after_its_sender_has_moved() {
    assert_version_4_bug(DEBTOR, |fixture| {
        let transfer = Transfer::new(CREDITOR, EUR, 12_550).with_id(UETR.parse().unwrap());
        let message = PACS008.replace("BKAAZZ00", "CREDZZ00");
        let instructed = add_element(&message, &format_agent("InstgAgt", "BKAAZZ00"));
        let other_id = TransferId::from_u128(7);
        let instructed = instructed.replace(UETR, &other_id.to_string());
        let instructed = transfer.clone().with_id(other_id).with_payload(instructed);
        let [first, instructed] = [transfer.with_payload(message), instructed]
            .map(|x| open_payment(fixture, x, Mode::TwoPhase));
        move_bank(fixture, Some(AccountId(2)));
        assert_eq!(read_entry(fixture, &instructed).payload.err(), None);
        read_entry(fixture, &first).payload.is_ok()
    });
}

#[test]
fn known_issue_a_links_retry_is_a_conflict_after_another_legs_creditor_has_moved() {
    assert_version_4_bug(CREDITOR, |fixture| {
        let mut legs = build_legs();
        submit_legs(fixture, DEBTOR, &legs);
        move_bank(fixture, Some(AccountId(2)));
        legs[1].1.creditor = AccountId(2);
        !is_conflict(fixture, &legs)
    });
}

#[test]
fn a_link_with_an_unknown_creditor_does_not_get_the_earlier_links_outcome() {
    let fixture = Fixture::with_options(Options { rule_version: 4, ..Options::default() });
    let mut legs = build_legs();
    legs[1].1.has_indirect_creditor = false;
    submit_legs(&fixture, DEBTOR, &legs);
    (legs[1].1.creditor, legs[1].1.has_indirect_creditor) = (OPERATOR, true);
    assert!(is_conflict(&fixture, &legs));
}
