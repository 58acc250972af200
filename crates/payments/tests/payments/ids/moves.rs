//! A directory change neither lets a copy pay again, nor makes a payment to another bank a copy.

use pelham_types::{AccountId, DirectoryEntry, IdElement::Uetr, OPERATOR, Operation};

use crate::{
    examples::format_agent,
    fixture::{CREDITOR, DEBTOR, Fixture},
    moved_creditors::move_bank,
    requests::{Credit, Reference::Uuid, format_message},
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
        let entry = DirectoryEntry {
            identifier: BRANCH.into(),
            name: String::new(),
            member: NEW_MEMBER,
            first_date: 0,
            last_date: None,
            payment_limits: Vec::new(),
        };
        let operation = Operation::ChangeDirectory { added: vec![entry], removed: Vec::new() };
        fixture.access_chain(|chain| chain.apply_operation(OPERATOR, operation));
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
