//! A copy pays nothing, and gets the status of its own original. Member 0 pays member 1.

use pelham_types::CurrencyCode;
use pelham_types::IdElement;

use crate::{
    PACS008,
    exceptions::{PACS004, assert_statuses},
    files::write_files,
    identity::{convert_to_pacs009, name_original},
    list_texts,
    messages::{assert_payment_count, build_message, post_message},
    process::TestConnector,
    support::TestCluster,
};

pub const EUR: CurrencyCode = CurrencyCode(*b"EUR");

#[test]
fn a_copy_without_optional_references_gets_the_status_of_the_original() {
    let cluster = TestCluster::start_with_element(Some(IdElement::EndToEndId));
    let add_instruction_id =
        |id| build_message(1, "").replace("<PmtId>", &format!("<PmtId><InstrId>{id}</InstrId>"));
    assert_statuses(
        &TestConnector::start(&cluster, 0, ""),
        [
            (add_instruction_id("I-1"), "ACSC"),
            (build_message(1, ""), "ACSC"),
            (add_instruction_id("I-1").replace("M-1", "M-2"), "ACSC"),
            (add_instruction_id("I-2"), "ACSC"),
            (add_instruction_id("I-1").replace("Harbor", "Other"), "RJCT AM05 ORIGINAL-ACSC"),
        ],
    );
    assert_payment_count(&cluster, 1);
}

#[test]
fn a_transfer_with_a_message_as_its_payload_settles_only_its_own_values() {
    let cluster = TestCluster::start();
    let connector = TestConnector::start(&cluster, 0, "");
    for (index, values) in (1..).zip([
        "--to 2 --amount 125.50 --currency EUR",
        "--to 1 --amount 1 --currency EUR",
        "--to 1 --amount 125.50 --currency USD",
    ]) {
        let message = build_message(index, "UETR");
        write_files(&cluster, &[("payload", &message)]);
        let id = &list_texts(&message, "UETR")[0];
        cluster.run_as(0, &format!("transfer --id {id} {values} --payload payload")).expect_exit(0);
        assert_statuses(&connector, [(message, "RJCT AM05 ORIGINAL-ACSC")]);
    }
}

#[test]
fn a_placeholder_is_no_return_id() {
    let cluster = TestCluster::start();
    assert_statuses(&TestConnector::start(&cluster, 0, ""), [(PACS008.into(), "ACSC")]);
    let message = PACS004.replace("120.00", "30");
    assert_statuses(
        &TestConnector::start(&cluster, 1, ""),
        [
            (message.replace("RETURN-1", "NOTPROVIDED"), "ACSC"),
            (message.replace("<RtrId>RETURN-1</RtrId>", ""), "RJCT AM05 ORIGINAL-ACSC"),
            (message, "RJCT AM09"),
        ],
    );
}

#[test]
fn a_return_cannot_be_returned() {
    let cluster = TestCluster::start();
    let [debtor, creditor] = [0, 1].map(|member| TestConnector::start(&cluster, member, ""));
    assert_statuses(&debtor, [(PACS008.into(), "ACSC")]);
    let location = list_texts(&post_message(&creditor, PACS004), "ClrSysRef").remove(0);
    let message = name_original(PACS004, &format!("ClrSysRef={location}"))
        .replace("ClrSysRef", "OrgnlClrSysRef")
        .replace("InstgAgt", "Swapped")
        .replace("InstdAgt", "InstgAgt")
        .replace("Swapped", "InstdAgt");
    assert_statuses(&debtor, [(message, "RJCT AG09")]);
}

#[test]
fn a_copy_of_the_other_message_type_is_a_duplicate() {
    let cluster = TestCluster::start();
    let message = build_message(1, "TxId UETR");
    let copy = convert_to_pacs009(&message);
    assert_statuses(
        &TestConnector::start(&cluster, 0, ""),
        [(message, "ACSC"), (copy, "RJCT AM05 ORIGINAL-ACSC")],
    );
    assert_payment_count(&cluster, 1);
}
