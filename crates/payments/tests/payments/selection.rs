//! One stated value selects one entry, and every other stated value must agree with it.

use pelham_client::Transfer;
use pelham_types::IdElement::{self, EndToEndId, TransactionId, Uetr};

use crate::{
    examples::{
        CAMT029, CAMT056, PACS004, PACS008, PACS028, UETR, build_message, combine_messages,
        name_original, replace_element,
    },
    fixture::{
        CREDITOR, DEBTOR, Fixture, OPENING_BALANCE, build_resolution, build_submission,
        summarize_report,
    },
    requests::{
        Credit, EUR, Original, Query,
        Reference::{Order, Tx, Uuid},
        Request,
    },
};

fn build_query(original: Original) -> Request {
    Request::Query(Query::Payment(original))
}

#[test]
fn the_location_the_registered_element_or_a_key_selects_a_payment() {
    for element in IdElement::ALL {
        let fixture = Fixture::new(element);
        let location = Some(fixture.settle_transaction(DEBTOR, Credit::new(1)));
        let empty = Original::default();
        let by_order = if element == EndToEndId { "ACSC" } else { "PDNG" };
        fixture.assert_answers(
            DEBTOR,
            [
                (build_query(Original { location, ..empty }), "ACSC"),
                (build_query(Original { uetr: Some(Uuid(1)), ..empty }), "ACSC"),
                (build_query(Original { transaction_id: Some(Tx(1)), ..empty }), "ACSC"),
                (build_query(Original { end_to_end_id: Some(Order(1)), ..empty }), by_order),
            ],
        );
    }
}

#[test]
fn a_selector_without_an_entry_never_falls_back_to_the_next() {
    let fixture = Fixture::new(Uetr);
    let original = Credit::new(1).to_original();
    fixture.assert_answers(
        DEBTOR,
        [
            (build_submission(Credit::new(1)), "ACSC"),
            (build_query(Original { uetr: Some(Uuid(2)), ..original }), "PDNG"),
            (Request::ResolveId { id: Tx(3), is_transfer_id: true }, "RJCT AB03"),
            (build_query(Credit::new(3).to_original()), "PDNG"),
        ],
    );
}

#[test]
fn a_key_selects_the_settled_attempt_and_an_id_its_own() {
    let fixture = Fixture::new(TransactionId);
    let build_attempt = |number| Credit { transaction_id: Some(Tx(number)), ..Credit::new(1) };
    let by_key = || build_query(Original { uetr: Some(Uuid(1)), ..Original::default() });
    fixture.assert_answers(
        DEBTOR,
        [
            (
                build_submission(Credit { amount: OPENING_BALANCE + 1, ..build_attempt(1) }),
                "RJCT AM04",
            ),
            (build_resolution(build_attempt(2)), "RJCT AB03"),
            (by_key(), "PDNG"),
            (build_submission(build_attempt(3)), "ACSC"),
            (by_key(), "ACSC"),
            (build_query(build_attempt(1).to_original()), "RJCT AM04"),
            (build_query(build_attempt(2).to_original()), "RJCT AB03"),
        ],
    );
}

#[test]
fn references_are_compared_after_a_key_loss() {
    let fixture = Fixture::new(Uetr);
    let original = Credit::new(1).to_original();
    fixture.settle_transaction(DEBTOR, Credit::new(1));
    fixture.access_chain(|chain| chain.replace_lost_key(DEBTOR));
    fixture.assert_answers(
        DEBTOR,
        [
            (build_query(original), "ACSC"),
            (build_query(Original { message_id: Some(2), ..original }), "PDNG"),
            (build_query(Original { end_to_end_id: Some(Order(2)), ..original }), "PDNG"),
            (build_query(Original { transaction_id: Some(Tx(2)), ..original }), "PDNG"),
        ],
    );
    fixture.assert_answers(CREDITOR, [(build_query(original), "PDNG")]);
}

#[test]
fn every_stated_reference_must_be_that_of_the_original() {
    let fixture = Fixture::new(Uetr);
    for id in ["1001", "1002"] {
        fixture.settle_transfer(DEBTOR, Transfer::new(CREDITOR, EUR, 1000).with_reference(id));
    }
    let build_query = |items| name_original(PACS028, items);
    fixture.assert_statuses(
        DEBTOR,
        [
            (build_query("EndToEndId=1001"), "PDNG"),
            (build_query("pacs.008=M-1 EndToEndId=1001"), "PDNG"),
            (build_query("pacs.008=M-1 TxId=1001"), "PDNG"),
            (build_query("EndToEndId=1001 TxId=TX-9"), "PDNG"),
            (build_query("pacs.008=NOTPROVIDED TxId=1001"), "ACSC"),
            (build_message(1, "TxId UETR").replace("ORDER-1", "1001"), "ACSC"),
        ],
    );
    let build_return = |items: &str| {
        name_original(PACS004, items)
            .replace("120.00", "10")
            .replace("RETURN-1", &items[items.len() - 6..])
    };
    for items in ["EndToEndId=1001", "pacs.008=M-1 EndToEndId=1001"] {
        let report = fixture.submit_message(CREDITOR, &build_return(items));
        assert_eq!(summarize_report(&report), "RJCT CH21", "{items}");
        assert!(format!("{report:?}").contains("OrgnlUETR"), "{report:?}");
    }
    let uetr = Uuid(1);
    fixture.assert_statuses(
        CREDITOR,
        [
            (build_return(&format!("pacs.008=M-2 UETR={uetr}")), "RJCT AG09"),
            (build_return(&format!("TxId=1001 UETR={uetr}")), "RJCT AG09"),
            (build_return(&format!("pacs.008=M-1 TxId=TX-1 UETR={uetr}")), "ACSC"),
            (build_return("TxId=1001"), "ACSC"),
            (build_return("TxId=1002 Amount=10"), "ACSC"),
        ],
    );
}

#[test]
fn each_mix_of_absent_right_and_wrong_parts_matches_only_by_the_location_or_a_key() {
    let fixture = Fixture::new(Uetr);
    let [own, other] = [1, 2].map(|index| {
        let message = build_message(index, "TxId UETR").replace("125.50", &index.to_string());
        let location = fixture.settle_message(DEBTOR, &message);
        let uetr = Uuid(index);
        format!("pacs.008=M-{index} EndToEndId=ORDER-{index} TxId=TX-{index} UETR={uetr} ClrSysRef={location} Amount={index}")
    });
    let parts = Vec::from_iter(own.split(' ').zip(other.split(' ')));
    // Digit `i` of `mix` selects no value for part `i`, the first payment's, or the second's.
    for mix in 1..3usize.pow(parts.len() as u32) {
        let digits =
            Vec::from_iter((0..parts.len() as u32).map(|index| mix / 3usize.pow(index) % 3));
        let items = parts
            .iter()
            .zip(&digits)
            .filter_map(|(part, digit)| [None, Some(part.0), Some(part.1)][*digit]);
        let items = Vec::from_iter(items).join(" ");
        let expected = match digits[..] {
            [_, 0, 0, 0, 0, _] => "FF01",
            [_, _, 0, 0, 0, _] => "PDNG",
            _ if digits.contains(&1) && digits.contains(&2) => "PDNG",
            _ => "ACSC",
        };
        let report = fixture.submit_message(DEBTOR, &name_original(PACS028, &items));
        assert_eq!(summarize_report(&report), expected, "{items}");
    }
}

#[test]
fn only_the_other_party_of_a_matched_payment_gets_a_notice() {
    let fixture = Fixture::new(Uetr);
    let misaddressed = CAMT056.replace("BKABZZ00", "BKACZZ00");
    fixture.assert_statuses(
        DEBTOR,
        [
            (CAMT056.into(), "AG09"),
            (PACS008.into(), "ACSC"),
            (misaddressed.replace("125.50", "99"), "AGNT"),
            (misaddressed.replace("ORDER-4471", "ORDER-1"), "AG09"),
            (replace_element(&misaddressed, "OrgnlUETR", ""), "CH21"),
            (replace_element(&misaddressed, "TxInf", ""), "FF01"),
            (CAMT056.replace("125.50", "99"), "AM09"),
        ],
    );
    let add_part = |part| CAMT029.replace("<CxlDtls>", &format!("{part}<CxlDtls>"));
    fixture.assert_statuses(
        CREDITOR,
        [
            (CAMT029.replace("BKAAZZ00", "BKACZZ00"), "AG09"),
            (replace_element(CAMT029, "CxlDtls", "").replace("BKAAZZ00", "BKACZZ00"), "FF01"),
            (add_part("<ModDtls><OrgnlTxId>OTHER</OrgnlTxId></ModDtls>"), "FF01"),
            (add_part("<CxlDtls><OrgnlGrpInfAndSts/></CxlDtls>"), "FF01"),
        ],
    );
}

#[test]
fn a_return_with_both_references_finds_the_payment_whose_id_is_its_transaction_id() {
    let fixture = Fixture::new(TransactionId);
    let payments = (0..3).map(|x| build_message(x, "TxId UETR").replace("TX-1", "00001001"));
    fixture.assert_statuses(DEBTOR, [(combine_messages(payments), "ACSC, ACSC, ACSC")]);
    let format_items =
        |index: u32| format!("EndToEndId=ORDER-1 TxId=00001001 UETR={index:08}{}", &UETR[8..]);
    let query =
        format!("pacs.004=EXAMPLE-0004 InstrId=RETURN-1 {} InstdAgt=BKAAZZ00", format_items(1));
    fixture.access_chain(|chain| chain.replace_lost_key(CREDITOR));
    fixture.assert_statuses(
        CREDITOR,
        [
            (name_original(PACS004, &format_items(0)), "RJCT AG09"),
            (name_original(PACS004, &format_items(2)), "RJCT AG09"),
            (
                name_original(PACS004, &format!("TxId=TX-2 UETR=00000002{}", &UETR[8..]))
                    .replace("RETURN-1", "RETURN-2"),
                "ACSC",
            ),
            (name_original(PACS004, &format_items(1)), "ACSC"),
            (name_original(PACS004, &format_items(1)), "ACSC"),
            (name_original(PACS028, &query), "ACSC"),
            (name_original(PACS028, &query.replace("ORDER-1", "ORDER-2")), "PDNG"),
        ],
    );
}
