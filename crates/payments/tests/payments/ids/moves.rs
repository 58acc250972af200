//! A directory change neither lets a copy pay again, nor makes a payment to another bank a copy.

use pelham_client::Transfer;
use pelham_iso20022::Routing;
use pelham_payments::{
    LinkDocument,
    message::{MessageLink, PreparedMessage},
};
use pelham_types::{
    AccountId, DirectoryEntry,
    IdElement::{EndToEndId, TransactionId, Uetr},
    OPERATOR, Operation, ReasonCode, derive_transfer_id,
};

use crate::{
    examples::{PACS008, UETR, format_agent},
    fixture::{CREDITOR, DEBTOR, Fixture, summarize_report},
    memory::START_TIME_MS,
    moved_creditors::move_bank,
    open_payments::submit_transfer,
    requests::{
        Credit, CreditType, EUR,
        Reference::{Tx, Uuid},
        format_message,
    },
};

const NEW_MEMBER: AccountId = AccountId(2);
const BRANCH: &str = "BKABZZ00LON";

/// Returns a network with a reusable `TxId`, on which the bank CREDZZ00 has [`CREDITOR`] as its member.
fn create_fixture() -> Fixture {
    let fixture = Fixture::new(Uetr);
    fixture.access_chain(|chain| chain.options.has_unique_transaction_id = false);
    move_bank(&fixture, Some(CREDITOR));
    fixture
}

fn add_entry(fixture: &Fixture, identifier: &str, member: AccountId) {
    let entry = DirectoryEntry {
        identifier: identifier.into(),
        name: String::new(),
        member,
        first_date: 0,
        last_date: None,
        payment_limits: Vec::new(),
    };
    let operation = Operation::ChangeDirectory { added: vec![entry], removed: Vec::new() };
    fixture.access_chain(|chain| chain.apply_operation(OPERATOR, operation));
}

/// Returns payments that differ only in their `UETR`, their `CdtrAgt` and their optional `InstdAgt`.
fn format_credit(number: u32, (creditor, instructed_agent): (&str, Option<&str>)) -> String {
    let credit = Credit { uetr: Some(Uuid(number)), ..Credit::new(1) };
    let agents = instructed_agent.map_or(String::new(), |bic| format_agent("InstdAgt", bic))
        + &format_agent("CdtrAgt", creditor);
    let (message, original) =
        (format_message(DEBTOR, &[credit.into()]), format_agent("CdtrAgt", "BKABZZ00"));
    assert!(message.contains(&original), "{message}");
    message.replace(&original, &agents)
}

#[test]
fn a_copy_is_a_duplicate_however_it_names_a_bank_that_has_moved() {
    let [old, new] = ["BKABZZ00", "BKACZZ00"].map(|bic| ("CREDZZ00", Some(bic)));
    let (direct, branch) = (("CREDZZ00", None), (BRANCH, None));
    for (original, copy) in [(old, direct), (old, new), (direct, new), (branch, branch)] {
        let fixture = create_fixture();
        fixture.settle_message(DEBTOR, &format_credit(1, original));
        move_bank(&fixture, Some(NEW_MEMBER));
        add_entry(&fixture, BRANCH, NEW_MEMBER);
        fixture.assert_statuses(DEBTOR, [(format_credit(2, copy), "RJCT AM05 ORIGINAL-ACSC")]);
        assert_eq!(fixture.get_net_paid_amount(), 100);
    }
}

#[test]
fn a_payment_to_the_former_member_itself_is_no_original() {
    let fixture = create_fixture();
    move_bank(&fixture, Some(NEW_MEMBER));
    fixture.settle_message(DEBTOR, &format_credit(1, ("BKABZZ00", None)));
    fixture.assert_statuses(DEBTOR, [(format_credit(2, ("CREDZZ00", None)), "ACSC")]);
    assert_eq!(fixture.get_net_paid_amount(), 200);
}

/// The type key belongs to the first of the equal payments, which has paid another bank.
#[test]
fn a_copy_of_the_other_type_is_a_duplicate_if_its_original_follows_an_equal_payment() {
    let fixture = Fixture::with_elements([Uetr, TransactionId]);
    let format_payment =
        |credit: Credit, bic| format_message(DEBTOR, &[credit.into()]).replace("BKABZZ00", bic);
    move_bank(&fixture, Some(CREDITOR));
    for (number, bic) in [(1, "BKABZZ00"), (2, "CREDZZ00")] {
        let credit = Credit { uetr: Some(Uuid(number)), transaction_id: None, ..Credit::new(1) };
        fixture.settle_message(DEBTOR, &format_payment(credit, bic));
    }
    move_bank(&fixture, Some(NEW_MEMBER));
    let copy = Credit { credit_type: CreditType::Pacs009, uetr: None, ..Credit::new(1) };
    fixture
        .assert_statuses(DEBTOR, [(format_payment(copy, "CREDZZ00"), "RJCT AM05 ORIGINAL-ACSC")]);
    assert_eq!(fixture.get_net_paid_amount(), 200);
}

/// Beside its type key, the first payment has room only for its `TxId` as a key.
#[test]
fn the_holder_of_a_transaction_id_is_an_original_only_if_its_own_bank_has_moved() {
    for (bic, expected) in [("CREDZZ00", "RJCT AM05 ORIGINAL-ACSC"), ("BKABZZ00", "ACSC")] {
        let fixture = Fixture::with_elements([Uetr, EndToEndId]);
        move_bank(&fixture, Some(CREDITOR));
        fixture.settle_message(DEBTOR, &format_credit(1, (bic, None)));
        move_bank(&fixture, Some(NEW_MEMBER));
        fixture.access_chain(|chain| chain.options.has_unique_transaction_id = false);
        let direct = ("CREDZZ00", None);
        let cases = [(format_credit(2, direct), expected), (format_credit(1, (bic, None)), "ACSC")];
        fixture.assert_statuses(DEBTOR, cases);
    }
}

/// The search compares the members that the two banks have had, and not the banks.
#[test]
#[should_panic(expected = "AM05")]
fn known_issue_equal_payments_to_two_banks_that_have_swapped_members_count_as_copies() {
    let fixture = create_fixture();
    move_bank(&fixture, Some(NEW_MEMBER));
    add_entry(&fixture, BRANCH, NEW_MEMBER);
    let removal = Operation::ChangeDirectory { added: Vec::new(), removed: vec![BRANCH.into()] };
    fixture.access_chain(|chain| chain.apply_operation(OPERATOR, removal));
    let cases = [(1, "CREDZZ00"), (2, BRANCH)];
    fixture.assert_statuses(DEBTOR, cases.map(|(x, bic)| (format_credit(x, (bic, None)), "ACSC")));
}

/// Returns the status of a settled pacs.008 as a leg of a new link, once `member` settles for its creditor bank.
fn submit_settled_payment_as_leg(member: AccountId) -> String {
    let fixture = Fixture::new(Uetr);
    let text = PACS008.replace("BKABZZ00", "CREDZZ00");
    move_bank(&fixture, Some(CREDITOR));
    fixture.settle_message(DEBTOR, &text);
    move_bank(&fixture, Some(member));
    let own_leg = Transfer::new(member, EUR, 12_550).with_id(derive_transfer_id(UETR));
    let legs = vec![(DEBTOR, own_leg), (AccountId(3), Transfer::new(DEBTOR, EUR, 7))];
    let configuration = fixture.access_chain(|chain| chain.get_configuration());
    let mut message =
        PreparedMessage::new(Routing::new(&configuration, START_TIME_MS), DEBTOR, &text.into());
    message.link_transactions(MessageLink::Document(LinkDocument::new(legs, None).unwrap()));
    fixture.run_session(DEBTOR, async |x| summarize_report(&message.settle_transactions(x).await))
}

#[test]
fn a_settled_payment_is_no_leg_of_another_link_after_its_bank_has_moved() {
    assert_eq!(submit_settled_payment_as_leg(CREDITOR), "RJCT AM05 ORIGINAL-ACSC");
    let status = submit_settled_payment_as_leg(NEW_MEMBER);
    assert_eq!(status, "RJCT AM05 ORIGINAL-ACSC", "the unpaid link is reported as settled");
}

/// Returns the status of a pacs.009 with its own `UETR` and `TxId` after an equal pacs.008, once `member` settles for
/// their creditor bank.
fn submit_exempt_payment(member: AccountId) -> String {
    let fixture = Fixture::with_elements([Uetr, EndToEndId]);
    let format_payment = |credit_type, number| {
        let (uetr, transaction_id) = (Some(Uuid(number)), Some(Tx(number)));
        let credit = Credit { credit_type, uetr, transaction_id, ..Credit::new(1) };
        format_message(DEBTOR, &[credit.into()]).replace("BKABZZ00", "CREDZZ00")
    };
    move_bank(&fixture, Some(CREDITOR));
    fixture.settle_message(DEBTOR, &format_payment(CreditType::Pacs008, 1));
    move_bank(&fixture, Some(member));
    summarize_report(&fixture.submit_message(DEBTOR, &format_payment(CreditType::Pacs009, 2)))
}

#[test]
fn a_payment_with_two_keys_stays_exempt_after_its_bank_has_moved() {
    assert_eq!(submit_exempt_payment(CREDITOR), "ACSC");
    assert_eq!(submit_exempt_payment(NEW_MEMBER), "ACSC", "the exempt payment is refused");
}

/// Returns the status of a pacs.009 that copies two attempts of a pacs.008. [`CREDITOR`] has rejected the first, and the
/// second has paid `member`.
fn submit_copy_of_two_attempts(member: AccountId) -> String {
    let fixture = Fixture::with_elements([Uetr, EndToEndId]);
    let format_payment = |credit_type, uetr| {
        let credit = Credit { credit_type, uetr, transaction_id: None, ..Credit::new(1) };
        format_message(DEBTOR, &[credit.into()]).replace("BKABZZ00", "CREDZZ00")
    };
    let [first, second] = [1, 2].map(|x| format_payment(CreditType::Pacs008, Some(Uuid(x))));
    let instrument = "<PmtTpInf><LclInstrm><Cd>INST</Cd></LclInstrm></PmtTpInf><IntrBkSttlmAmt";
    move_bank(&fixture, Some(CREDITOR));
    fixture.submit_message(DEBTOR, &first.replace("<IntrBkSttlmAmt", instrument));
    let id = Uuid(1).derive_id();
    let entry = fixture.access_chain(|x| x.find_entry(DEBTOR, id).unwrap().certified.clone());
    submit_transfer(&fixture, CREDITOR, Transfer::new_answer(&entry, Some(ReasonCode(*b"AC06"))));
    move_bank(&fixture, Some(member));
    fixture.settle_message(DEBTOR, &second);
    summarize_report(&fixture.submit_message(DEBTOR, &format_payment(CreditType::Pacs009, None)))
}

#[test]
fn a_copy_names_the_later_attempt_that_has_paid_the_new_member() {
    assert_eq!(submit_copy_of_two_attempts(CREDITOR), "RJCT AM05 ORIGINAL-ACSC");
    let status = submit_copy_of_two_attempts(NEW_MEMBER);
    assert_eq!(status, "RJCT AM05 ORIGINAL-ACSC", "the copy names the rejected attempt");
}
