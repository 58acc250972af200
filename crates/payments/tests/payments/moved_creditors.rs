//! A link or a notice keeps its result after the directory has given its creditor bank another member.

use pelham_client::{Transfer, TransferResult};
use pelham_iso20022::Routing;
use pelham_payments::{
    LinkDocument, OwnLegs,
    message::{MessageLink, PreparedMessage},
};
use pelham_types::{
    AccountId, DirectoryEntry, IdElement::Uetr, MemberIdentity, OPERATOR, Operation, Outcome,
    derive_transfer_id,
};

use crate::{
    examples::{PACS008, UETR, replace_element},
    fixture::{CREDITOR, DEBTOR, Fixture, summarize_report},
    memory::START_TIME_MS,
    requests::EUR,
};

const PAIN013: &str = include_str!("../../../../examples/messages/pain013.xml");
const OTHER_DEBTOR: AccountId = AccountId(3);

/// Makes `member` settle for the bank CREDZZ00, or deletes its entry.
pub fn move_bank(fixture: &Fixture, member: Option<AccountId>) {
    let build_entry = |member| DirectoryEntry {
        identifier: "CREDZZ00".into(),
        name: String::new(),
        member,
        first_date: 0,
        last_date: None,
        payment_limits: Vec::new(),
    };
    let (added, removed) = (Vec::from_iter(member.map(build_entry)), vec!["CREDZZ00".into()]);
    let operation = Operation::ChangeDirectory { added, removed };
    fixture.access_chain(|chain| chain.apply_operation(OPERATOR, operation));
}

/// Each indirect creditor of `legs` is the bank CREDZZ00.
fn build_own_legs(fixture: &Fixture, member: AccountId, legs: &[(AccountId, Transfer)]) -> OwnLegs {
    let configuration = fixture.access_chain(|chain| chain.get_configuration());
    let names = legs.iter().map(|(_, leg)| if leg.has_indirect_creditor { "CREDZZ00" } else { "" });
    let document = LinkDocument::new(legs.to_vec(), None).unwrap();
    document.with_creditor_names(&configuration, names).into_own_legs(member).unwrap()
}

pub fn submit_legs(
    fixture: &Fixture,
    member: AccountId,
    legs: &[(AccountId, Transfer)],
) -> Vec<TransferResult> {
    let own_legs = build_own_legs(fixture, member, legs);
    fixture.run_session(member, async |session| own_legs.settle_legs(session).await)
}

#[test]
fn a_linked_copy_in_flight_never_settles_after_its_creditor_differs_from_the_document() {
    let fixture = Fixture::new(Uetr);
    move_bank(&fixture, Some(CREDITOR));
    let own_leg = Transfer::new(CREDITOR, EUR, 12_550).with_id(derive_transfer_id(UETR));
    let legs = vec![(DEBTOR, own_leg), (OTHER_DEBTOR, Transfer::new(CREDITOR, EUR, 7))];
    submit_legs(&fixture, OTHER_DEBTOR, &legs);
    let prepare_message = || {
        let configuration = fixture.access_chain(|chain| chain.get_configuration());
        let bytes = PACS008.replace("BKABZZ00", "CREDZZ00").into();
        let mut message =
            PreparedMessage::new(Routing::new(&configuration, START_TIME_MS), DEBTOR, &bytes);
        let document = LinkDocument::new(legs.clone(), None).unwrap();
        message.link_transactions(MessageLink::Document(document));
        message
    };
    let original = prepare_message();
    move_bank(&fixture, Some(AccountId(2)));
    let summaries = [prepare_message(), original].map(|message| {
        fixture
            .run_session(DEBTOR, async |x| summarize_report(&message.settle_transactions(x).await))
    });
    assert_eq!(summaries, ["RJCT ED05", "RJCT AB03"]);
    assert_eq!(fixture.get_net_paid_amount(), 0);
}

#[test]
fn a_leg_stays_a_repeat_if_the_creditor_of_an_absent_leg_moves() {
    let fixture = Fixture::new(Uetr);
    let indirect = Transfer { has_indirect_creditor: true, ..Transfer::new(CREDITOR, EUR, 5) };
    let mut legs = [(DEBTOR, Transfer::new(CREDITOR, EUR, 7)), (OTHER_DEBTOR, indirect)];
    let is_conflict = |legs: &[_]| {
        matches!(submit_legs(&fixture, DEBTOR, legs)[..], [TransferResult::Conflict(_)])
    };
    move_bank(&fixture, Some(CREDITOR));
    assert!(!is_conflict(&legs));
    move_bank(&fixture, Some(AccountId(2)));
    legs[1].1.creditor = AccountId(2);
    assert!(!is_conflict(&legs));
    submit_legs(&fixture, OTHER_DEBTOR, &legs);
    assert!(!is_conflict(&legs));
    legs[1].1.amount = 6;
    assert!(is_conflict(&legs));
}

#[test]
fn a_corrected_creditor_that_has_never_moved_is_a_conflict() {
    let fixture = Fixture::new(Uetr);
    move_bank(&fixture, Some(CREDITOR));
    let legs = [
        (DEBTOR, Transfer::new(CREDITOR, EUR, 7)),
        (OTHER_DEBTOR, Transfer::new(AccountId(2), EUR, 5)),
    ];
    let mut corrected = legs.clone();
    corrected[1].1 =
        Transfer { has_indirect_creditor: true, creditor: CREDITOR, ..legs[1].1.clone() };
    for member in [DEBTOR, OTHER_DEBTOR] {
        submit_legs(&fixture, member, &legs);
        let results = submit_legs(&fixture, DEBTOR, &corrected);
        assert!(matches!(results[..], [TransferResult::Conflict(_)]), "{results:?}");
    }
    assert_eq!(fixture.get_net_paid_amount(), 7);
}

#[test]
fn a_refused_document_has_certified_legs_only_if_it_is_that_link() {
    let fixture = Fixture::new(Uetr);
    move_bank(&fixture, Some(CREDITOR));
    let own_leg = Transfer::new(CREDITOR, EUR, 12_550).with_id(derive_transfer_id(UETR));
    let indirect = Transfer { has_indirect_creditor: true, ..Transfer::new(CREDITOR, EUR, 5) };
    let mut legs = [(DEBTOR, own_leg), (OTHER_DEBTOR, indirect)];
    submit_legs(&fixture, DEBTOR, &legs);
    move_bank(&fixture, None);
    legs[1].1.creditor = OPERATOR;
    type Change = fn(&mut [(AccountId, Transfer)]);
    let cases: [(Change, bool); 5] = [
        (|_| (), true),
        (|legs| legs[1].1.amount = 500, false),
        (|legs| legs[1].1.id = derive_transfer_id("OTHER"), false),
        (|legs| legs[1].1.has_indirect_creditor = false, false),
        (|legs| legs[0].1.creditor = AccountId(2), false),
    ];
    let configuration = fixture.access_chain(|chain| chain.get_configuration());
    let routing = Routing::new(&configuration, START_TIME_MS);
    let message = PreparedMessage::new(routing, DEBTOR, &PACS008.into());
    for (index, (change, expected)) in cases.into_iter().enumerate() {
        let mut legs = legs.clone();
        change(&mut legs);
        let legs = build_own_legs(&fixture, DEBTOR, &legs);
        let result =
            fixture.run_session(DEBTOR, async |x| message.has_certified_legs(x, &legs).await);
        assert_eq!(result, Ok(expected), "case {index}");
    }
}

#[test]
fn a_notice_keeps_its_status_after_an_undated_move_and_still_reaches_another_bank() {
    let document = replace_element(PAIN013.split_once("?>").unwrap().1, "PmtInf", "");
    let build_notice = |receiver: &str| {
        let [from, to] = ["BKAAZZ00", receiver]
            .map(|bic| format!("<FIId><FinInstnId><BICFI>{bic}</BICFI></FinInstnId></FIId>"));
        format!("<Envelope><AppHdr><Fr>{from}</Fr><To>{to}</To></AppHdr>{document}</Envelope>")
    };
    let fixture = Fixture::new(Uetr);
    move_bank(&fixture, Some(CREDITOR));
    fixture.assert_statuses(DEBTOR, [(build_notice("BKADZZ00"), "ACTC")]);
    for member in [Some(CREDITOR), Some(AccountId(2)), Some(DEBTOR), None] {
        move_bank(&fixture, member);
        fixture.assert_statuses(DEBTOR, [(build_notice("CREDZZ00"), "ACTC")]);
        assert_eq!(fixture.list_outcomes(DEBTOR), [Outcome::Delivered; 2], "{member:?}");
    }
    fixture.assert_statuses(DEBTOR, [(build_notice("NONEZZ00"), "CNOR")]);
}

#[test]
#[should_panic(expected = "the link has not settled")]
fn known_issue_a_link_fails_if_a_creditor_bank_moves_between_its_debtors_submissions() {
    let fixture = Fixture::new(Uetr);
    let indirect = Transfer { has_indirect_creditor: true, ..Transfer::new(CREDITOR, EUR, 5) };
    let mut legs = [(DEBTOR, Transfer::new(CREDITOR, EUR, 7)), (OTHER_DEBTOR, indirect)];
    submit_legs(&fixture, DEBTOR, &legs);
    legs[1].1.creditor = AccountId(2);
    submit_legs(&fixture, OTHER_DEBTOR, &legs);
    assert_eq!(fixture.get_net_paid_amount(), 7, "the link has not settled");
}

#[test]
fn a_notice_is_not_delivered_again_once_its_receiver_is_a_member() {
    for is_removed in [false, true] {
        let fixture = Fixture::new(Uetr);
        let request = PAIN013.replace("BKAAZZ00", "CREDZZ00").replace("BKABZZ00", "BKAAZZ00");
        move_bank(&fixture, Some(CREDITOR));
        fixture.assert_statuses(DEBTOR, [(request.clone(), "ACTC")]);
        if is_removed {
            move_bank(&fixture, None);
        }
        let identity = MemberIdentity {
            name: "Harbor".into(),
            bic: Some("CREDZZ00".into()),
            clearing_id: None,
        };
        let operation = Operation::RenameMember { member: AccountId(2), identity };
        fixture.access_chain(|chain| chain.apply_operation(OPERATOR, operation));
        fixture.assert_statuses(DEBTOR, [(request, "ACTC")]);
        assert_eq!(fixture.list_outcomes(DEBTOR), [Outcome::Delivered]);
    }
}

/// Submits a link in which [`OTHER_DEBTOR`] pays the bank `name` at `creditor`, and returns the result of `member`.
fn submit_named_link(
    fixture: &Fixture,
    member: AccountId,
    name: &str,
    creditor: AccountId,
) -> TransferResult {
    let build_leg = |creditor, id| Transfer::new(creditor, EUR, 7).with_id(derive_transfer_id(id));
    let legs = vec![(DEBTOR, build_leg(CREDITOR, "A")), (OTHER_DEBTOR, build_leg(creditor, "B"))];
    let configuration = fixture.access_chain(|chain| chain.get_configuration());
    let document = LinkDocument::new(legs, None).unwrap();
    let document = document.with_creditor_names(&configuration, ["BKABZZ00", name]);
    let own_legs = document.into_own_legs(member).unwrap();
    fixture.run_session(member, async |session| own_legs.settle_legs(session).await).remove(0)
}

/// The link first names the bank itself, or the member that settled for it. Both leave the same digest and directory.
#[test]
fn another_legs_moved_creditor_is_a_repeat_only_if_the_link_has_named_that_bank() {
    for bank in ["BKABZZ00123", "CREDZZ00"] {
        for (first_name, is_repeat) in [(bank, true), ("BKABZZ00", false)] {
            let fixture = Fixture::new(Uetr);
            move_bank(&fixture, Some(CREDITOR));
            for member in [OTHER_DEBTOR, DEBTOR] {
                submit_named_link(&fixture, member, first_name, CREDITOR);
            }
            let entry = DirectoryEntry {
                identifier: bank.into(),
                name: String::new(),
                member: AccountId(2),
                first_date: 0,
                last_date: None,
                payment_limits: Vec::new(),
            };
            let operation =
                Operation::ChangeDirectory { added: vec![entry], removed: vec![bank.into()] };
            fixture.access_chain(|chain| chain.apply_operation(OPERATOR, operation));
            let result = submit_named_link(&fixture, DEBTOR, &bank.to_lowercase(), AccountId(2));
            match is_repeat {
                true => assert!(matches!(result, TransferResult::Certified(_)), "{result:?}"),
                false => assert!(matches!(result, TransferResult::Conflict(_)), "{result:?}"),
            }
            assert_eq!(fixture.get_net_paid_amount(), 7);
        }
    }
}

#[test]
fn a_link_without_a_marker_stays_a_repeat_if_another_legs_creditor_moves() {
    let fixture = Fixture::new(Uetr);
    move_bank(&fixture, Some(CREDITOR));
    let indirect = Transfer { has_indirect_creditor: true, ..Transfer::new(CREDITOR, EUR, 5) };
    let mut legs = [(DEBTOR, Transfer::new(CREDITOR, EUR, 7)), (OTHER_DEBTOR, indirect)];
    let unnamed = LinkDocument::new(legs.to_vec(), None).unwrap().into_own_legs(DEBTOR).unwrap();
    fixture.run_session(DEBTOR, async |session| unnamed.settle_legs(session).await);
    move_bank(&fixture, Some(AccountId(2)));
    legs[1].1.creditor = AccountId(2);
    let results = submit_legs(&fixture, DEBTOR, &legs);
    assert!(!matches!(results[..], [TransferResult::Conflict(_)]), "{results:?}");
}

/// The link names the member itself, and its correction a bank that has left that member.
#[test]
#[should_panic(expected = "the correction has the earlier link's result")]
fn known_issue_a_corrected_link_without_a_marker_gets_the_earlier_result() {
    let fixture = Fixture::new(Uetr);
    move_bank(&fixture, Some(CREDITOR));
    let mut legs = [DEBTOR, OTHER_DEBTOR].map(|debtor| (debtor, Transfer::new(CREDITOR, EUR, 7)));
    for member in [OTHER_DEBTOR, DEBTOR] {
        // A document without creditor names has no marker, like a link of release 0.7.0.
        let unnamed =
            LinkDocument::new(legs.to_vec(), None).unwrap().into_own_legs(member).unwrap();
        fixture.run_session(member, async |session| unnamed.settle_legs(session).await);
    }
    assert_eq!(fixture.get_net_paid_amount(), 7);
    move_bank(&fixture, Some(AccountId(2)));
    (legs[1].1.creditor, legs[1].1.has_indirect_creditor) = (AccountId(2), true);
    let results = submit_legs(&fixture, DEBTOR, &legs);
    let has_result = matches!(results[..], [TransferResult::Certified(_)]);
    assert!(!has_result, "the correction has the earlier link's result");
}
