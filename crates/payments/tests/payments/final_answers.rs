//! No later copy, payment or key loss changes a final answer.

use pelham_types::{
    AccountId, DirectoryEntry,
    IdElement::{TransactionId, Uetr},
    OPERATOR, Operation,
};

use crate::{
    examples::{CAMT056, PACS004, PACS008, add_element, build_message, build_return, format_agent},
    fixture::{CREDITOR, DEBTOR, Fixture, build_resolution, build_submission},
    requests::{Credit, CreditType, Original, Reference::Uuid, Return},
};

#[test]
fn a_resolved_return_never_pays_however_its_copy_names_the_original() {
    let (fixture, empty) = (Fixture::new(Uetr), Original::default());
    let original = Credit::new(1).to_original();
    let resolved =
        Return { message_id: 1, return_id: Some(1), original, creditor: DEBTOR, amount: 60 };
    fixture.assert_answers(CREDITOR, [(build_resolution(resolved), "RJCT AB03")]);
    let location = Some(fixture.settle_transaction(DEBTOR, Credit::new(1)));
    for is_key_lost in [false, true] {
        if is_key_lost {
            fixture.access_chain(|chain| chain.replace_lost_key(CREDITOR));
        }
        let copies = [
            original,
            Original { location, ..empty },
            Original { uetr: original.uetr, ..empty },
            Original { transaction_id: original.transaction_id, ..empty },
        ];
        let copies = copies.map(|original| Return { message_id: 2, original, ..resolved });
        fixture.assert_answers(CREDITOR, copies.map(|copy| (build_submission(copy), "RJCT AB03")));
    }
    assert_eq!(fixture.get_net_paid_amount(), 100);
}

#[test]
fn return_ids_that_differ_in_letter_case_have_separate_answers() {
    let fixture = Fixture::new(Uetr);
    fixture.assert_statuses(DEBTOR, [(PACS008.into(), "ACSC")]);
    assert_eq!(fixture.resolve_message(CREDITOR, &build_return("r0a", "10")), "RJCT AB03");
    fixture.assert_statuses(
        CREDITOR,
        [
            (build_return("R0A", "10"), "ACSC"),
            (build_return("R0a", "10"), "ACSC"),
            (build_return("r0a", "10"), "RJCT AB03"),
        ],
    );
    assert_eq!(fixture.get_net_paid_amount(), 10_550);
}

#[test]
fn an_expired_return_keeps_its_status_after_a_new_attempt_and_a_key_loss() {
    let fixture = Fixture::new(Uetr);
    fixture.assert_statuses(DEBTOR, [(PACS008.into(), "ACSC")]);
    assert_eq!(fixture.resolve_message(CREDITOR, PACS004), "RJCT AB03");
    fixture.assert_statuses(
        CREDITOR,
        [(build_return("R-2", "120"), "ACSC"), (PACS004.into(), "RJCT AB03")],
    );
    fixture.access_chain(|chain| chain.replace_lost_key(CREDITOR));
    fixture.assert_statuses(CREDITOR, [(PACS004.into(), "RJCT AB03")]);
}

#[test]
fn a_settlement_is_not_reported_as_late_after_a_key_loss() {
    let (fixture, late) = (Fixture::new(Uetr), Credit { is_expired: true, ..Credit::new(1) });
    fixture.settle_transaction(DEBTOR, Credit::new(1));
    fixture.access_chain(|chain| chain.replace_lost_key(DEBTOR));
    fixture.assert_answers(
        DEBTOR,
        [
            (build_submission(late), "PDNG ORIGINAL-ACSC unverified"),
            (build_resolution(late), "PDNG ORIGINAL-ACSC unverified"),
        ],
    );
}

#[test]
fn a_refusal_by_a_key_is_final_after_a_key_loss() {
    let (fixture, copy) = (Fixture::new(Uetr), Credit { uetr: Some(Uuid(2)), ..Credit::new(1) });
    fixture.settle_transaction(DEBTOR, Credit::new(1));
    fixture.assert_answers(DEBTOR, [(build_submission(copy), "RJCT AM05 ORIGINAL-ACSC")]);
    fixture.access_chain(|chain| chain.replace_lost_key(DEBTOR));
    fixture.assert_answers(DEBTOR, [(build_submission(copy), "RJCT AM05 ORIGINAL-ACSC")]);
    assert_eq!(fixture.get_net_paid_amount(), 100);
}

#[test]
fn a_delivered_notice_is_not_rejected_after_a_key_loss() {
    let fixture = Fixture::new(Uetr);
    fixture.assert_statuses(DEBTOR, [(PACS008.into(), "ACSC"), (CAMT056.into(), "ACTC")]);
    fixture.access_chain(|chain| chain.replace_lost_key(DEBTOR));
    fixture.assert_statuses(DEBTOR, [(CAMT056.into(), "PDNG unverified")]);
}

#[test]
fn the_resolution_of_an_invalid_transaction_stops_its_corrected_copy_of_either_type() {
    for (valid, invalid) in [("EUR", "CHF"), ("BKABZZ00", "NONEZZ00")] {
        let fixture = Fixture::new(TransactionId);
        let message = build_message(1, "TxId UETR").replace(valid, invalid);
        assert_eq!(fixture.resolve_message(DEBTOR, &message), "RJCT AB03", "{invalid}");
        let copies = [CreditType::Pacs008, CreditType::Pacs009].map(|credit_type| {
            (build_submission(Credit { credit_type, ..Credit::new(1) }), "RJCT AB03")
        });
        fixture.assert_answers(DEBTOR, copies);
    }
}

#[test]
fn a_message_keeps_its_outcome_when_its_creditor_bank_moves_or_leaves_the_directory() {
    let fixture = Fixture::new(Uetr);
    let route_banks = |members: &[u16]| {
        let names = ["CREDZZ00", "SAVEZZ00"].map(String::from);
        let build_entry = |(identifier, member): (&String, &u16)| DirectoryEntry {
            identifier: identifier.clone(),
            name: String::new(),
            member: AccountId(*member),
            first_date: 0,
            last_date: None,
            payment_limits: Vec::new(),
        };
        let added = names.iter().zip(members).map(build_entry).collect();
        let operation = Operation::ChangeDirectory { added, removed: names.into() };
        fixture.access_chain(|chain| chain.apply_operation(OPERATOR, operation));
    };
    let by_chain = PACS008.replace("BKABZZ00", "CREDZZ00");
    let build_instructed =
        |bic| add_element(&build_message(1, "UETR"), &format_agent("InstdAgt", bic));
    for members in [&[1, 3][..], &[2, 3], &[]] {
        route_banks(members);
        fixture.assert_statuses(
            DEBTOR,
            [
                (by_chain.clone(), "ACSC"),
                (by_chain.replace("09:15", "10:30"), "ACSC"),
                (by_chain.replace("125.50", "125.51"), "RJCT AM05 ORIGINAL-ACSC"),
                (by_chain.replace("Order", "Other"), "RJCT AM05 ORIGINAL-ACSC"),
                (build_instructed("CREDZZ00"), "ACSC"),
                (build_instructed("SAVEZZ00"), "RJCT AM05 ORIGINAL-ACSC"),
            ],
        );
    }
    assert_eq!(fixture.get_net_paid_amount(), 2 * 12_550);
}
