//! A final answer follows from the entry under the request's id, and never changes.

use pelham_client::Transfer;
use pelham_types::{
    AccountId, CurrencyCode,
    IdElement::{EndToEndId, TransactionId, Uetr},
    Outcome::{Duplicate, Recorded, Settled},
};

use crate::{
    examples::{
        PACS008, add_element, build_message, build_return, combine_messages, replace_element,
    },
    fixture::{
        CREDITOR, DEBTOR, Fixture, OPENING_BALANCE, build_resolution, build_row, build_submission,
        summarize_report,
    },
    memory::Options,
    requests::{
        Credit, CreditType, EUR,
        Reference::{Order, Tx, Uuid},
        Request, Row,
    },
};

const CONFLICT: &str = "RJCT AM05 ORIGINAL-ACSC";

#[test]
fn a_used_key_closes_the_id_so_that_no_later_request_changes_the_answer() {
    let fixture = Fixture::new(TransactionId);
    let location = fixture.settle_transaction(DEBTOR, Credit::new(1));
    let duplicate = Credit { uetr: Some(Uuid(1)), amount: 7, ..Credit::new(2) };
    let without_key = Credit { uetr: None, ..duplicate };
    let status = fixture.execute_request(DEBTOR, &build_submission(duplicate)).remove(0);
    assert_eq!(status.original.unwrap().location, location);
    fixture.assert_answers(
        DEBTOR,
        [
            (build_resolution(without_key), CONFLICT),
            (build_submission(without_key), CONFLICT),
            (build_submission(duplicate), CONFLICT),
        ],
    );
    assert_eq!(fixture.list_outcomes(DEBTOR), [Settled, Recorded, Duplicate]);
}

#[test]
fn a_retry_gets_its_outcome_whichever_used_id_the_gateway_shows() {
    let fixture = Fixture::new(EndToEndId);
    let location = fixture.settle_transaction(DEBTOR, Credit::new(1));
    for _ in 0..20 {
        assert_eq!(fixture.settle_transaction(DEBTOR, Credit::new(1)), location);
    }
    assert_eq!(fixture.list_outcomes(DEBTOR), [Settled, Recorded, Recorded]);
}

#[test]
fn a_conflict_states_the_outcome_of_the_other_payment() {
    let fixture = Fixture::new(Uetr);
    fixture.assert_answers(
        DEBTOR,
        [
            (
                build_submission(Credit { amount: OPENING_BALANCE + 1, ..Credit::new(1) }),
                "RJCT AM04",
            ),
            (build_submission(Credit::new(1)), "RJCT AM05 ORIGINAL-RJCT-AM04"),
            (build_submission(Credit { transaction_id: Some(Uuid(3)), ..Credit::new(2) }), "ACSC"),
            (build_submission(Credit::new(3)), CONFLICT),
        ],
    );
}

/// Each answer is that with all keys, and that after their loss.
#[test]
fn a_copy_matches_if_its_values_its_content_and_the_references_that_both_state_are_equal() {
    const UNVERIFIED: &str = "PDNG ORIGINAL-ACSC unverified";
    const MATCH: [&str; 2] = ["ACSC", UNVERIFIED];
    const OTHER_CONTENT: [&str; 2] = [CONFLICT, UNVERIFIED];
    let (fixture, credit) = (Fixture::new(EndToEndId), Credit::new(1));
    fixture.settle_transaction(DEBTOR, credit);
    let cases = [
        (credit, MATCH),
        (Credit { message_id: 2, ..credit }, MATCH),
        (Credit { is_expired: true, ..credit }, MATCH),
        (Credit { transaction_id: None, uetr: None, ..credit }, MATCH),
        (Credit { content: 1, ..credit }, OTHER_CONTENT),
        (Credit { credit_type: CreditType::Pacs009, ..credit }, OTHER_CONTENT),
        (Credit { transaction_id: Some(Tx(2)), ..credit }, [CONFLICT; 2]),
        (Credit { uetr: Some(Uuid(2)), ..credit }, [CONFLICT; 2]),
        (Credit { creditor: AccountId(2), ..credit }, OTHER_CONTENT),
        (Credit { amount: 101, ..credit }, [CONFLICT; 2]),
    ];
    let assert_cases = |index: usize| {
        for (copy, expected) in cases {
            fixture.assert_answers(DEBTOR, [(build_submission(copy), expected[index])]);
        }
    };
    assert_cases(0);
    fixture.access_chain(|chain| chain.rotate_key(DEBTOR));
    assert_cases(0);
    fixture.access_chain(|chain| chain.replace_lost_key(DEBTOR));
    assert_cases(1);
    assert_eq!(fixture.list_outcomes(DEBTOR), [Settled, Recorded, Recorded]);
}

#[test]
fn a_message_never_matches_a_row_even_after_a_key_loss() {
    let fixture = Fixture::new(TransactionId);
    fixture.settle_transaction(DEBTOR, Row { content: 1, ..build_row(Tx(1)) });
    fixture.assert_answers(DEBTOR, [(build_submission(Credit::new(1)), CONFLICT)]);
    fixture.access_chain(|chain| chain.replace_lost_key(DEBTOR));
    fixture.assert_answers(DEBTOR, [(build_submission(Credit::new(1)), CONFLICT)]);
}

#[test]
fn an_invalid_transaction_gets_the_answer_of_its_id_or_else_uses_no_id() {
    let fixture = Fixture::new(Uetr);
    let misaddress = |credit| build_submission(Credit { creditor: AccountId(9), ..credit });
    let with_used_key = Credit { transaction_id: Some(Tx(1)), ..Credit::new(2) };
    fixture.assert_answers(
        DEBTOR,
        [
            (misaddress(Credit::new(1)), "RJCT CNOR"),
            (build_submission(Credit { is_expired: true, ..Credit::new(1) }), "RJCT TM01"),
            (build_submission(Credit::new(1)), "ACSC"),
            (misaddress(Credit::new(1)), CONFLICT),
            (misaddress(with_used_key), "RJCT CNOR ORIGINAL-ACSC"),
            (build_submission(Credit::new(2)), "ACSC"),
            (build_resolution(Credit::new(3)), "RJCT AB03"),
            (misaddress(Credit::new(3)), "RJCT AB03"),
        ],
    );
}

#[test]
fn a_repeated_id_in_a_message_gets_am05_with_the_outcome_of_that_id() {
    let (fixture, credit) = (Fixture::new(EndToEndId), Credit::new(1));
    let other = Credit { end_to_end_id: Order(1), creditor: AccountId(9), ..Credit::new(2) };
    let combine = |credits: [Credit; 2], is_expired| {
        Request::Submit(credits.map(|credit| Credit { is_expired, ..credit }.into()).into())
    };
    let conflicts = [CONFLICT; 2].join(", ");
    fixture.assert_answers(
        DEBTOR,
        [
            (combine([other, credit], false), "RJCT CNOR, RJCT AM05"),
            (combine([credit, credit], false), "ACSC, RJCT AM05 ORIGINAL-ACSC"),
            (combine([other, credit], false), &conflicts),
            (combine([other, credit], true), &conflicts),
        ],
    );
}

#[test]
fn a_copy_without_the_registered_element_keeps_its_refusal() {
    let fixture = Fixture::new(Uetr);
    let copy = Credit { message_id: 8, uetr: None, ..Credit::new(1) };
    fixture.assert_answers(
        DEBTOR,
        [
            (build_submission(Credit::new(1)), "ACSC"),
            (build_submission(copy), "RJCT CH21 ORIGINAL-ACSC"),
            (build_submission(Credit { uetr: Some(Uuid(2)), ..Credit::new(1) }), CONFLICT),
            (build_submission(copy), "RJCT CH21 ORIGINAL-ACSC"),
        ],
    );
}

#[test]
fn a_copy_without_the_registered_element_names_the_settled_attempt_and_not_the_resolved_one() {
    let fixture = Fixture::new(Uetr);
    fixture.assert_answers(
        DEBTOR,
        [
            (build_resolution(Credit::new(1)), "RJCT AB03"),
            (
                build_submission(Credit { message_id: 2, uetr: Some(Uuid(2)), ..Credit::new(1) }),
                "ACSC",
            ),
            (build_submission(Credit { uetr: None, ..Credit::new(1) }), "RJCT CH21 ORIGINAL-ACSC"),
        ],
    );
}

#[test]
fn a_resolution_gives_ab03_only_if_no_reference_links_it_to_a_payment() {
    let fixture = Fixture::with_elements([Uetr, TransactionId]);
    let settled = Credit { credit_type: CreditType::Pacs009, uetr: None, ..Credit::new(1) };
    let build_copy = |number| Credit {
        message_id: 2,
        transaction_id: None,
        uetr: Some(Uuid(number)),
        ..Credit::new(1)
    };
    let misaddressed = Credit { creditor: AccountId(9), ..build_copy(1) };
    fixture.assert_answers(
        DEBTOR,
        [
            (build_submission(settled), "ACSC"),
            (build_resolution(settled), "ACSC"),
            (build_resolution(misaddressed), "RJCT AB03"),
            (build_submission(build_copy(2)), "ACSC"),
            (build_resolution(Credit { transaction_id: Some(Tx(1)), ..build_copy(3) }), CONFLICT),
            (build_submission(build_copy(3)), CONFLICT),
        ],
    );
    assert_eq!(fixture.get_net_paid_amount(), 200);
}

#[test]
fn a_resolution_and_a_concurrent_payment_agree() {
    let mut outcomes = std::collections::BTreeSet::new();
    for seed in 0..20 {
        let fixture = Fixture::with_options(Options { seed, ..Options::default() });
        fixture.register_members([Uetr; 2]);
        let requests = [build_submission(Credit::new(1)), build_resolution(Credit::new(1))];
        let answers = fixture.race_requests(DEBTOR, &requests);
        assert_eq!(answers[0], answers[1]);
        outcomes.insert((answers[0].clone(), fixture.get_net_paid_amount()));
    }
    assert_eq!(outcomes, [("ACSC".into(), 100), ("RJCT AB03".into(), 0)].into());
}

#[test]
fn an_id_that_may_be_another_reference_of_a_message_is_resolved_only_as_a_transfer_id() {
    const AMBIGUOUS: &str = "";
    let fixture = Fixture::new(Uetr);
    let resolve_id = |id, is_transfer_id| Request::ResolveId { id, is_transfer_id };
    fixture.assert_answers(
        DEBTOR,
        [
            (build_submission(Credit::new(1)), "ACSC"),
            (resolve_id(Uuid(1), false), "ACSC"),
            (resolve_id(Tx(1), false), "RJCT AM05"),
            (resolve_id(Order(1), false), AMBIGUOUS),
            (resolve_id(Uuid(2), false), AMBIGUOUS),
            (build_submission(Credit::new(2)), "ACSC"),
            (resolve_id(Order(1), true), "RJCT AB03"),
            (resolve_id(Order(1), false), AMBIGUOUS),
            (build_submission(build_row(Order(1))), "RJCT AB03"),
        ],
    );
}

#[test]
fn a_copy_without_optional_references_gets_the_status_of_the_original() {
    let fixture = Fixture::new(EndToEndId);
    let add_instruction_id =
        |id| build_message(1, "").replace("<PmtId>", &format!("<PmtId><InstrId>{id}</InstrId>"));
    fixture.assert_statuses(
        DEBTOR,
        [
            (add_instruction_id("I-1"), "ACSC"),
            (build_message(1, ""), "ACSC"),
            (add_instruction_id("I-1").replace("M-1", "M-2"), "ACSC"),
            (add_instruction_id("I-2"), "ACSC"),
            (add_instruction_id("I-1").replace("Harbor", "Other"), "RJCT AM05 ORIGINAL-ACSC"),
        ],
    );
    assert_eq!(fixture.get_net_paid_amount(), 12_550);
}

#[test]
fn a_transfer_with_a_message_as_its_payload_settles_only_its_own_values() {
    let fixture = Fixture::new(Uetr);
    let usd = CurrencyCode(*b"USD");
    fixture.access_chain(|chain| chain.fund_currency(DEBTOR, usd, 12_550));
    for (index, transfer) in (1..).zip([
        Transfer::new(AccountId(2), EUR, 12_550),
        Transfer::new(CREDITOR, EUR, 100),
        Transfer::new(CREDITOR, usd, 12_550),
    ]) {
        let message = build_message(index, "UETR");
        let transfer = transfer.with_id(Uuid(index).derive_id()).with_payload(message.clone());
        fixture.settle_transfer(DEBTOR, transfer);
        fixture.assert_statuses(DEBTOR, [(message, "RJCT AM05 ORIGINAL-ACSC")]);
    }
}

#[test]
fn a_regenerated_message_gets_the_outcome_of_the_original() {
    let fixture = Fixture::new(Uetr);
    let add_header = |content: &str| {
        format!(
            "<Envelope><AppHdr>{content}</AppHdr>{}</Envelope>",
            PACS008.split_once("?>").unwrap().1
        )
    };
    let (cover, copy) = (PACS008.replace("CLRG", "COVE"), add_header("<CpyDplct>DUPL</CpyDplct>"));
    let overdraft = build_message(1, "UETR").replace("125.50", "2000000");
    for (message, expected) in [
        (cover.clone(), "RJCT AG03"),
        (copy.clone(), "RJCT AG03"),
        (PACS008.into(), "ACSC"),
        (PACS008.replace("09:15", "10:30").replace('\n', "\r\n"), "ACSC"),
        (add_header("<PssblDplct>true</PssblDplct>"), "ACSC"),
        (copy, "ACSC"),
        (cover, "RJCT AG03"),
        (add_header("<MsgDefIdr>camt.056.001.08</MsgDefIdr>"), "FF01"),
        (PACS008.replace("Harbor", "Other"), "RJCT AM05 ORIGINAL-ACSC"),
        (PACS008.replace("BKABZZ00", "NONEZZ00"), "RJCT AM05 ORIGINAL-ACSC"),
        (overdraft.clone(), "RJCT AM04"),
        (overdraft.replace("09:15", "10:30"), "RJCT AM04"),
        (overdraft.replace("2000000", "20"), "RJCT AM05 ORIGINAL-RJCT-AM04"),
    ] {
        let report = fixture.submit_message(DEBTOR, &message);
        assert_eq!(summarize_report(&report), expected, "{message}");
        assert!(report.original_id.is_some());
    }
    assert_eq!(fixture.get_net_paid_amount(), 12_550);
}

#[test]
fn a_repeated_id_is_refused_whatever_the_clock_and_the_configuration_say_of_its_first_use() {
    let fixture = Fixture::new(Uetr);
    let combine_with_repeat = |index: u32, edit: &dyn Fn(&str) -> String| {
        let second =
            build_message(index + 10, "TxId UETR").replace(&format!("TX-1{index}"), "TX-0");
        let first =
            edit(&build_message(index, "TxId UETR").replace(&format!("TX-{index}"), "TX-0"));
        combine_messages([first, second])
    };
    let add = |element: &'static str| move |message: &str| add_element(message, element);
    let deadline = "<AddtlDtTm><XpryDtTm>2020-01-01T00:00:00Z</XpryDtTm></AddtlDtTm>";
    let advice = "<PmtTpInf><LclInstrm><Prtry>ADV</Prtry></LclInstrm></PmtTpInf>";
    fixture.assert_statuses(
        DEBTOR,
        [
            (combine_with_repeat(1, &add(deadline)), "RJCT TM01, RJCT AM05"),
            (combine_with_repeat(2, &|text| text.replace("EUR", "CHF")), "RJCT AM03, RJCT AM05"),
            (combine_with_repeat(3, &add(advice)), "RJCT AG03, ACSC"),
        ],
    );
    assert_eq!(fixture.get_net_paid_amount(), 12_550);
}

#[test]
fn resolving_an_invalid_transaction_never_contradicts_a_corrected_copy() {
    let fixture = Fixture::new(Uetr);
    assert_eq!(fixture.resolve_message(DEBTOR, &build_message(1, "")), "RJCT CH21");
    fixture.assert_statuses(DEBTOR, [(build_message(1, "UETR"), "ACSC"), (PACS008.into(), "ACSC")]);

    let misaddress = |index| build_message(index, "TxId UETR").replace("BKABZZ00", "NONEZZ00");
    let build_transfer = |number| Row { amount: 12_550, ..build_row(Tx(number)) };
    fixture.settle_transaction(DEBTOR, build_transfer(2));
    assert_eq!(fixture.resolve_message(DEBTOR, &misaddress(2)), "RJCT AM05 ORIGINAL-ACSC");
    assert_eq!(fixture.resolve_message(DEBTOR, &misaddress(3)), "RJCT AB03");
    // A close takes no key.
    fixture
        .assert_statuses(DEBTOR, [(build_message(4, "TxId UETR").replace("TX-4", "TX-3"), "ACSC")]);
    fixture.assert_answers(DEBTOR, [(build_submission(build_transfer(3)), "RJCT AM05")]);

    let corrected = build_return("R-1", "10");
    fixture.assert_statuses(CREDITOR, [(corrected.clone(), "ACSC")]);
    for message in [
        corrected.replace("BKAAZZ00", "NONEZZ00"),
        replace_element(&corrected, "OrgnlUETR", ""),
        corrected.replace("EXAMPLE-0008", "OTHER"),
    ] {
        assert_eq!(fixture.resolve_message(CREDITOR, &message), "RJCT AM05 ORIGINAL-ACSC");
    }
    assert_eq!(fixture.resolve_message(CREDITOR, &corrected), "ACSC");
}
