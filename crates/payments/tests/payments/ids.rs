//! A request's id follows from its bytes and its debtor's registration. Its keys are used up only if it
//! settles.

mod copies;
mod moves;

use pelham_types::{
    IdElement::{self, EndToEndId, TransactionId, Uetr},
    Outcome::{Closed, Duplicate, InsufficientFunds, Recorded, Settled},
};

use crate::{
    examples::build_message,
    fixture::{
        CREDITOR, DEBTOR, Fixture, OPENING_BALANCE, build_resolution, build_row, build_submission,
    },
    memory::Options,
    requests::{
        Credit, CreditType,
        Reference::{Order, Tx, Uuid},
        Request, Row,
    },
};

#[test]
fn a_plain_transfer_has_one_id_in_every_interface_and_needs_no_registration() {
    let fixture = Fixture::with_options(Options::default());
    let row = build_row(Uuid(1));
    let csv_row = Row { is_csv: true, ..row };
    assert_eq!(
        fixture.settle_transaction(DEBTOR, row),
        fixture.settle_transaction(DEBTOR, csv_row)
    );
    let entry = fixture.access_chain(|chain| *chain.get_entries().last().unwrap().get_entry());
    assert_eq!(entry.instruction.id.to_string(), Uuid(1).to_string());
    assert_eq!(fixture.list_outcomes(DEBTOR), [Settled]);
}

#[test]
fn a_credit_transfer_has_the_id_of_its_registered_element_and_its_other_references_as_keys() {
    for (element, expected) in IdElement::ALL.into_iter().zip([
        &[Uuid(1), Tx(1)][..],
        &[Tx(1), Uuid(1)],
        &[Order(1), Uuid(1), Tx(1)],
    ]) {
        let fixture = Fixture::new(element);
        let location = fixture.settle_transaction(DEBTOR, Credit::new(1));
        let ids = fixture.access_chain(|chain| {
            let entries =
                chain.get_entries().iter().filter(|x| x.certified.get_cursor() >= location);
            Vec::from_iter(entries.map(|stored| stored.get_entry().instruction.id))
        });
        let mut expected = Vec::from_iter(expected.iter().map(|x| x.derive_id()));
        let copy_key = uuid::Uuid::try_parse("073af8f9-8b0b-8de0-9352-5ebb76cb963b").ok();
        expected.extend(copy_key.filter(|_| element == Uetr));
        assert_eq!(ids, expected, "{element:?}");
    }
}

#[test]
fn each_message_type_has_its_own_element_and_keys_stop_a_copy_of_the_other_type() {
    let fixture = Fixture::with_elements([Uetr, TransactionId]);
    let to_pacs009 = |credit| Credit { credit_type: CreditType::Pacs009, ..credit };
    fixture.assert_answers(
        DEBTOR,
        [
            (build_submission(Credit { uetr: None, ..Credit::new(1) }), "RJCT CH21"),
            (
                build_submission(to_pacs009(Credit { transaction_id: None, ..Credit::new(1) })),
                "RJCT CH21",
            ),
            (build_submission(Credit::new(1)), "ACSC"),
            (build_submission(to_pacs009(Credit::new(1))), "RJCT AM05 ORIGINAL-ACSC"),
            (build_submission(to_pacs009(Credit::new(2))), "ACSC"),
            (build_submission(Credit::new(2)), "RJCT AM05 ORIGINAL-ACSC"),
        ],
    );
    assert_eq!(fixture.get_net_paid_amount(), 200);
}

#[test]
fn a_copy_of_the_other_message_type_is_a_duplicate() {
    let (fixture, credit) = (Fixture::new(Uetr), Credit::new(1));
    fixture.assert_answers(
        DEBTOR,
        [
            (build_submission(credit), "ACSC"),
            (
                build_submission(Credit { credit_type: CreditType::Pacs009, ..credit }),
                "RJCT AM05 ORIGINAL-ACSC",
            ),
        ],
    );
    assert_eq!(fixture.get_net_paid_amount(), 100);
}

#[test]
fn a_message_before_the_registration_is_refused_and_uses_no_id() {
    let fixture = Fixture::with_options(Options::default());
    let credit = Credit::new(1);
    fixture.assert_answers(
        DEBTOR,
        [(build_submission(credit), "RJCT CH21"), (build_resolution(credit), "RJCT CH21")],
    );
    assert_eq!(fixture.list_outcomes(DEBTOR), []);
    fixture.register_members([Uetr; 2]);
    fixture.settle_transaction(DEBTOR, credit);
}

#[test]
fn a_reusable_transaction_id_is_no_key() {
    for (is_unique, expected) in [(true, "RJCT AM05 ORIGINAL-ACSC"), (false, "ACSC")] {
        let fixture = Fixture::with_options(Options {
            has_unique_transaction_id: is_unique,
            ..Options::default()
        });
        fixture.register_members([Uetr; 2]);
        fixture.assert_answers(
            DEBTOR,
            [
                (build_submission(Credit::new(1)), "ACSC"),
                (
                    build_submission(Credit { transaction_id: Some(Tx(1)), ..Credit::new(2) }),
                    expected,
                ),
                (build_submission(build_row(Tx(1))), expected.trim_end_matches(" ORIGINAL-ACSC")),
            ],
        );
    }
}

#[test]
fn a_transaction_id_that_equals_the_uetr_is_one_id() {
    let fixture = Fixture::new(EndToEndId);
    fixture.settle_transaction(DEBTOR, Credit { transaction_id: Some(Uuid(1)), ..Credit::new(1) });
    assert_eq!(fixture.list_outcomes(DEBTOR), [Settled, Recorded]);
}

#[test]
fn members_have_separate_ids() {
    let fixture = Fixture::new(Uetr);
    fixture.settle_transaction(DEBTOR, Credit::new(1));
    fixture.settle_transaction(CREDITOR, Credit { creditor: DEBTOR, amount: 30, ..Credit::new(1) });
    assert_eq!(fixture.get_net_paid_amount(), 70);
}

#[test]
fn a_rejected_or_resolved_payment_leaves_its_keys_to_the_next_attempt() {
    let fixture = Fixture::new(TransactionId);
    let build_attempt = |number| Credit { transaction_id: Some(Tx(number)), ..Credit::new(1) };
    let overdraft = Credit { amount: OPENING_BALANCE + 1, ..build_attempt(1) };
    fixture.assert_answers(
        DEBTOR,
        [
            (build_submission(overdraft), "RJCT AM04"),
            (build_resolution(build_attempt(2)), "RJCT AB03"),
            (build_submission(build_attempt(3)), "ACSC"),
            (build_submission(overdraft), "RJCT AM04"),
            (build_submission(build_attempt(2)), "RJCT AB03"),
        ],
    );
    assert_eq!(fixture.list_outcomes(DEBTOR), [InsufficientFunds, Closed, Settled, Recorded]);
}

#[test]
fn the_loser_of_a_race_for_an_id_never_uses_up_its_key() {
    let mut winners = [0, 0];
    for seed in 0..20 {
        let fixture = Fixture::with_options(Options { seed, ..Options::default() });
        fixture.register_members([TransactionId; 2]);
        let copies =
            [1, 2].map(|x| build_submission(Credit { uetr: Some(Uuid(x)), ..Credit::new(1) }));
        let answers = fixture.race_requests(DEBTOR, &copies);
        let loser = answers.iter().position(|x| x == "RJCT AM05 ORIGINAL-ACSC").unwrap();
        assert_eq!(answers[1 - loser], "ACSC");
        winners[1 - loser] += 1;
        fixture.settle_transaction(
            DEBTOR,
            Credit { uetr: Some(Uuid(loser as u32 + 1)), ..Credit::new(3) },
        );
    }
    assert!(!winners.contains(&0), "{winners:?}");
}

#[test]
fn equal_content_under_other_references_is_another_payment() {
    let fixture = Fixture::with_elements([Uetr, TransactionId]);
    let build_credit =
        |x| Credit { transaction_id: Some(Tx(x)), uetr: Some(Uuid(x)), ..Credit::new(1) };
    fixture.assert_answers(
        DEBTOR,
        [
            (Request::ResolveId { id: Tx(2), is_transfer_id: true }, "RJCT AB03"),
            (build_submission(build_credit(2)), "RJCT AM05 ORIGINAL-RJCT-AB03"),
            (build_submission(build_credit(3)), "ACSC"),
            (build_submission(build_credit(4)), "ACSC"),
        ],
    );
    assert_eq!(
        fixture.list_outcomes(DEBTOR),
        [Closed, Duplicate, Settled, Recorded, Recorded, Settled, Recorded, Recorded]
    );
}

#[test]
fn a_transaction_id_without_a_uetr_pays_once_even_if_it_is_not_the_registered_element() {
    let fixture = Fixture::new(EndToEndId);
    let amended = build_message(2, "TxId").replace("TX-2", "TX-1").replace("125.50", "126");
    fixture.assert_statuses(
        DEBTOR,
        [(build_message(1, "TxId"), "ACSC"), (amended, "RJCT AM05 ORIGINAL-ACSC")],
    );
    assert_eq!(fixture.get_net_paid_amount(), 12_550);
}
