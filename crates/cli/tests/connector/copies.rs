//! A copy pays nothing, and gets the status of its own original. Member 0 pays member 1.

use pelham_client::{Guard, Transfer, TransferResult};
use pelham_iso20022::derive_custom_id;
use pelham_types::{AccountId, CurrencyCode, OPERATOR, TransferId, derive_transfer_id, wire};

use crate::{
    PACS008, UETR,
    exceptions::{PACS004, PACS028, assert_statuses, build_return, format_agent, replace_element},
    files::write_files,
    identity::{convert_to_pacs009, name_original},
    list_texts,
    messages::{assert_payment_count, build_message, combine_messages, post_message},
    process::TestConnector,
    support::{TestCluster, golden::start_upgraded_cluster},
};

pub const EUR: CurrencyCode = CurrencyCode(*b"EUR");

/// Returns the record that a submitter writes for the transaction `id` of the message `M-1`, with
/// a `UETR` and the `EndToEndId` `ORDER-1`, and the key of that record's content.
pub fn build_record(
    id: TransferId,
    has_transaction_id: bool,
    cents: i64,
) -> (Vec<u8>, [TransferId; 2]) {
    let hashes = ["M-1", "ORDER-1"].map(|x| derive_custom_id("pelham/record/reference", &Some(x)));
    let mut record = Vec::new();
    wire::append_value(
        &mut record,
        &(2u8, id, true, has_transaction_id, hashes, AccountId(1), EUR, cents),
    );
    (record, hashes)
}

pub fn send_transfer(cluster: &TestCluster, transfer: Transfer) -> TransferResult {
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        cluster.cluster.create_client(AccountId(0)).unwrap().transfer(transfer).await.unwrap()
    })
}

#[test]
fn a_transaction_that_is_split_from_its_message_and_changes_its_type_pays_nothing() {
    let cluster = TestCluster::start();
    let build_part = |index: u32, names| {
        let message = build_message(index, names).replace(&format!("ORDER-{index}"), "ORDER-1");
        message.replace(&format!("M-{index}"), "M-1").replace("125.50", &index.to_string())
    };
    // Release 0.3.0 paid the third transaction, and guarded its content with its index.
    let id = list_texts(&build_part(3, "UETR"), "UETR")[0].parse().unwrap();
    let (record, hashes) = build_record(id, false, 300);
    let key = (hashes, 2u32, AccountId(1), EUR, 300i64);
    let guard =
        Guard { id: derive_custom_id("pelham/record/content", &key), payload: record.into() };
    let transfer = Transfer::new(AccountId(1), EUR, 300).with_id(id);
    let transfer = transfer.with_payload(build_part(3, "UETR"));
    send_transfer(&cluster, Transfer { guards: vec![guard], ..transfer });
    let parts = [1, 2, 3].map(|index| convert_to_pacs009(&build_part(index, "TxId")));
    let parts = parts.map(|part| part.replace("FICdtTrf>", "FIToFIBody>"));
    assert_statuses(
        &TestConnector::start(&cluster, 0, ""),
        [
            (combine_messages([1, 2].map(|index| build_part(index, "UETR"))), "ACSC ACSC"),
            (convert_to_pacs009(&build_part(2, "TxId")), "RJCT AM05 ORIGINAL-ACSC"),
            (
                combine_messages(parts).replace("FIToFIBody>", "FICdtTrf>"),
                "RJCT RJCT RJCT AM05 AM05 AM05 ORIGINAL-ACSC ORIGINAL-ACSC ORIGINAL-ACSC",
            ),
        ],
    );
    assert_payment_count(&cluster, 3);
}

#[test]
fn a_copy_pays_nothing_although_a_third_payment_had_its_transaction_id_first() {
    let cluster = TestCluster::start();
    cluster.run_as(0, "register EndToEndId").expect_exit(0);
    // Each has its own `EndToEndId` and `UETR`, and the `TxId` TX-0.
    let build = |index: u32, names, message_id, amount| {
        let message = build_message(index, names).replace(&format!("TX-{index}"), "TX-0");
        message.replace(&format!("M-{index}"), message_id).replace("125.50", amount)
    };
    let duplicate = "RJCT AM05 ORIGINAL-ACSC";
    assert_statuses(
        &TestConnector::start(&cluster, 0, ""),
        [
            (build(1, "TxId UETR", "A", "1"), "ACSC"),
            (build(2, "TxId UETR", "B", "2"), "ACSC"),
            (build(3, "TxId", "B", "2"), duplicate),
            (build(4, "TxId", "C", "2"), duplicate),
            (build(5, "TxId UETR", "B", "5"), "ACSC"),
            (build(6, "TxId UETR", "B", "5"), duplicate),
            (build(7, "TxId", "D", "7"), "ACSC"),
            (build(8, "TxId UETR", "E", "7"), duplicate),
            (build(9, "TxId", "F", "9"), duplicate),
            (build(10, "TxId UETR", "G", "2"), "ACSC"),
        ],
    );
    assert_payment_count(&cluster, 5);
}

#[test]
fn an_end_to_end_id_may_be_the_transaction_id_of_another_payment() {
    let cluster = TestCluster::start();
    cluster.run_as(0, "register EndToEndId").expect_exit(0);
    let [debtor, creditor] = [0, 1].map(|member| TestConnector::start(&cluster, member, ""));
    let build = |index: u32, names, transaction_index: u32| {
        let message = build_message(index, names).replace("125.50", &(200 + index).to_string());
        message.replace(&format!("TX-{index}"), &format!("ORDER-{transaction_index}"))
    };
    let bulk = combine_messages((3..8).map(|index| build(index, "TxId UETR", index + 1)));
    let uetr = list_texts(&build(2, "UETR", 0), "UETR").remove(0);
    assert_statuses(
        &debtor,
        [
            (build(1, "TxId UETR", 2), "ACSC"),
            (build(2, "TxId UETR", 3), "ACSC"),
            (build(2, "TxId UETR", 3), "ACSC"),
            (build(2, "", 3), "ACSC"),
            (build(2, "", 3).replace("202", "1"), "RJCT AM05 ORIGINAL-ACSC"),
            (build(2, "UETR", 3).replace("ORDER-2", "OTHER"), "RJCT AM05 ORIGINAL-ACSC"),
            (bulk.clone(), "ACSC ACSC ACSC ACSC ACSC"),
            (bulk, "ACSC ACSC ACSC ACSC ACSC"),
            (build(20, "TxId", 30), "ACSC"),
            (build(21, "TxId", 20), "ACSC"),
            (name_original(PACS028, "EndToEndId=ORDER-2 Amount=202"), "ACSC"),
        ],
    );
    let items = format!("EndToEndId=ORDER-2 UETR={uetr} Amount=202");
    assert_statuses(&creditor, [(name_original(PACS004, &items), "ACSC")]);
    assert_payment_count(&cluster, 9);
}

#[test]
fn a_debtors_own_clearing_reference_may_look_like_a_location() {
    let cluster = TestCluster::start();
    let payment = PACS008.replace("</PmtId>", "<ClrSysRef>20270108-17</ClrSysRef></PmtId>");
    let add_reference = |text| {
        PACS004.replace(
            "</OrgnlUETR>",
            &format!("</OrgnlUETR><OrgnlClrSysRef>{text}</OrgnlClrSysRef>"),
        )
    };
    assert_statuses(&TestConnector::start(&cluster, 0, ""), [(payment, "ACSC")]);
    assert_statuses(
        &TestConnector::start(&cluster, 1, ""),
        [(add_reference("20270108-18"), "RJCT AG09"), (add_reference("20270108-17"), "ACSC")],
    );
}

#[test]
fn return_ids_that_differ_in_letter_case_are_one_only_with_one_amount() {
    let cluster = TestCluster::start();
    assert_statuses(&TestConnector::start(&cluster, 0, ""), [(PACS008.into(), "ACSC")]);
    assert_statuses(
        &TestConnector::start(&cluster, 1, ""),
        [
            (build_return("R0A", "10"), "ACSC"),
            (build_return("R0a", "20"), "ACSC"),
            (build_return("r0a", "10"), "RJCT AM05 ORIGINAL-ACSC"),
        ],
    );
}

#[test]
fn a_copy_never_settles_under_the_uetr_of_an_interrupted_transaction() {
    let cluster = TestCluster::start();
    cluster.run_as(0, "register UETR").expect_exit(0);
    let interrupted = build_message(1, "TxId UETR");
    let (record, _) =
        build_record(list_texts(&interrupted, "UETR")[0].parse().unwrap(), true, 12_550);
    let transfer = Transfer::new(OPERATOR, EUR, 0).with_id(derive_transfer_id("TX-1"));
    send_transfer(&cluster, transfer.with_payload(record));
    let copy = build_message(1, "TxId other-UETR");
    assert_statuses(
        &TestConnector::start(&cluster, 0, ""),
        [(copy, "RJCT AM05"), (interrupted, "ACSC")],
    );
    cluster.run_as(0, &format!("lookup 00000001{}", &UETR[8..])).expect_exit(0);
    assert_payment_count(&cluster, 1);
}

#[test]
fn a_copy_without_optional_references_gets_the_status_of_the_original() {
    let cluster = TestCluster::start();
    cluster.run_as(0, "register EndToEndId").expect_exit(0);
    let add_instruction_id =
        |id| build_message(1, "").replace("<PmtId>", &format!("<PmtId><InstrId>{id}</InstrId>"));
    assert_statuses(
        &TestConnector::start(&cluster, 0, ""),
        [
            (add_instruction_id("I-1"), "ACSC"),
            (build_message(1, ""), "ACSC"),
            (add_instruction_id("I-1").replace("M-1", "M-2"), "ACSC"),
            (add_instruction_id("I-2"), "RJCT AM05 ORIGINAL-ACSC"),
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
            (message, "RJCT AM05 ORIGINAL-ACSC"),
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
fn a_return_keeps_the_status_that_an_earlier_release_gave_its_chain() {
    let cluster = TestCluster::start();
    assert_statuses(&TestConnector::start(&cluster, 0, ""), [(PACS008.into(), "ACSC")]);
    let creditor = TestConnector::start(&cluster, 1, "");
    let build = |number: u32, parent: &str, banks: &str| {
        let format_bank = |(role, letter)| match format_agent(role, &format!("BKA{letter}ZZ00")) {
            bank if role.len() > "Cdtr".len() => bank,
            bank => format!("<{role}>{}</{role}>", bank.replace(role, "Agt")),
        };
        let banks = banks.split(' ').map(|bank| format_bank(bank.split_once('=').unwrap()));
        let element = format!("<{parent}>{}</{parent}>", String::from_iter(banks));
        replace_element(&build_return(&format!("R-{number}"), "1"), "InstdAgt", &element)
    };
    for (number, (banks, refusal)) in (1..).zip([
        ("DbtrAgt=B IntrmyAgt1=C IntrmyAgt2=B CdtrAgt=A", "RJCT AGNT"),
        ("CdtrAgt=A Cdtr=B", "RJCT AG01"),
        ("IntrmyAgt1=A CdtrAgt=B Cdtr=Z", "RJCT CNOR"),
        ("IntrmyAgt1=A CdtrAgt=B Cdtr=C", "RJCT AG09"),
    ]) {
        let message = build(number, "RtrChain", banks);
        write_files(&cluster, &[("payload", &message)]);
        let values = "--to 0 --amount 1 --currency EUR --payload payload";
        cluster
            .run_as(1, &format!("transfer --id pacs.004/0/{UETR}/{number} {values}"))
            .expect_exit(0);
        assert_statuses(&creditor, [(build(9, "RtrChain", banks), refusal), (message, "ACSC")]);
    }
    assert_statuses(&creditor, [(build(5, "OrgnlTxRef", "Dbtr=B DbtrAgt=A"), "ACSC")]);
}

#[test]
fn a_transaction_that_is_not_yet_due_keeps_its_index_among_equal_ones() {
    let cluster = TestCluster::start();
    let build_part = |index: u32, names| {
        build_message(index, names).replace(&format!("ORDER-{index}"), "ORDER-1")
    };
    let future = "<IntrBkSttlmDt>2999-01-01</IntrBkSttlmDt><ChrgBr>";
    let original = [build_part(1, "UETR").replace("<ChrgBr>", future), build_part(2, "UETR")];
    let copy = [1, 2].map(|index| convert_to_pacs009(&build_part(index, "TxId")));
    let copy = combine_messages(copy.map(|part| part.replace("FICdtTrf>", "FIToFIBody>")));
    assert_statuses(
        &TestConnector::start(&cluster, 0, ""),
        [
            (combine_messages(original), "RJCT ACSC DT01"),
            (copy.replace("FIToFIBody>", "FICdtTrf>"), "ACSC RJCT AM05 ORIGINAL-ACSC"),
        ],
    );
}

#[test]
fn a_status_request_never_gets_the_outcome_of_another_return() {
    let cluster = TestCluster::start();
    let [debtor, creditor] = [0, 1].map(|member| TestConnector::start(&cluster, member, ""));
    assert_statuses(&debtor, [(PACS008.into(), "ACSC")]);
    let build_part = |id, amount| PACS004.replace("RETURN-1", id).replace("120.00", amount);
    let build_query = |items: &str| {
        name_original(
            PACS028,
            &format!("pacs.004=EXAMPLE-0004 {items}UETR={UETR} InstdAgt=BKAAZZ00"),
        )
    };
    assert_statuses(
        &creditor,
        [
            (build_part("R-1", "100"), "ACSC"),
            (build_part("R-2", "100"), "RJCT AM09"),
            (build_query("InstrId=R-1 "), "ACSC"),
            (build_query("InstrId=R-2 "), "PDNG"),
            (build_query(""), "ACSC"),
            (build_part("R-3", "1"), "ACSC"),
            (build_query(""), "PDNG"),
            (replace_element(&build_query("InstrId=R-3 "), "StsReqId", ""), "ACSC"),
        ],
    );
}

#[test]
fn a_return_keeps_its_status_after_one_with_its_message_id_and_a_placeholder() {
    let cluster = TestCluster::start();
    assert_statuses(&TestConnector::start(&cluster, 0, ""), [(PACS008.into(), "ACSC")]);
    let creditor = TestConnector::start(&cluster, 1, "");
    // Release 0.3.0 took the placeholder for a `RtrId`, and sent both.
    for (number, (id, amount)) in (1..).zip([("NOTPROVIDED", "40"), ("R-2", "30")]) {
        let message = PACS004.replace("RETURN-1", id).replace("120.00", amount);
        write_files(&cluster, &[("payload", &message)]);
        let values = format!("--to 0 --amount {amount} --currency EUR --payload payload");
        cluster
            .run_as(1, &format!("transfer --id pacs.004/0/{UETR}/{number} {values}"))
            .expect_exit(0);
        assert_statuses(
            &creditor,
            [(message.replace("11:05", "12:00"), "ACSC"), (message, "ACSC")],
        );
    }
}

#[test]
fn a_status_request_is_pending_if_returns_of_several_payments_have_its_names() {
    let cluster = TestCluster::start();
    let creditor = TestConnector::start(&cluster, 1, "");
    let names = [("M-1", "R-1"), ("M-1", "R-2"), ("M-2", "R-1"), ("M-2", "R-2"), ("M-2", "R-3")];
    let locations = Vec::from_iter(names.iter().enumerate().map(|(index, (message_id, id))| {
        let arguments = format!("transfer --id INV-{index} --to 1 --amount 120 --currency EUR");
        cluster.run_as(0, &arguments).expect_exit(0);
        let message = name_original(PACS004, &format!("TxId=INV-{index}"))
            .replace("EXAMPLE-0004", message_id)
            .replace("RETURN-1", id);
        list_texts(&post_message(&creditor, &message), "ClrSysRef").remove(0)
    }));
    let fetch_report = |(message_id, id): (&str, &str)| {
        let items = format!("pacs.004={message_id} TxId={id} InstdAgt=BKAAZZ00");
        post_message(&creditor, &name_original(PACS028, &items))
    };
    let report = fetch_report(("NOTPROVIDED", "R-1"));
    assert!(report.contains("PDNG") && report.contains("several"), "{report}");
    assert_eq!(list_texts(&fetch_report(("NOTPROVIDED", "R-3")), "ClrSysRef"), locations[4..]);
    for (name, location) in names.into_iter().zip(locations) {
        assert_eq!(list_texts(&fetch_report(name), "ClrSysRef"), [location], "{name:?}");
    }
}

/// Sends `message` as the first return of member 0's `payment_id`, without any index entry or marker.
fn send_unindexed_return(cluster: &TestCluster, payment_id: TransferId, message: &str) {
    write_files(cluster, &[("payload", message)]);
    let values = "--to 0 --amount 120 --currency EUR --payload payload";
    cluster.run_as(1, &format!("transfer --id pacs.004/0/{payment_id}/1 {values}")).expect_exit(0);
}

/// Returns a pacs.028 about a return to member 0. `items` starts with the value of `OrgnlMsgId`.
fn build_return_query(items: &str) -> String {
    name_original(PACS028, &format!("pacs.004={items} InstdAgt=BKAAZZ00"))
}

#[test]
fn resending_an_unindexed_return_repairs_the_index() {
    let cluster = TestCluster::start();
    let creditor = TestConnector::start(&cluster, 1, "");
    let [first, second] = ["INV-1", "INV-2"].map(|reference| {
        let arguments = format!("transfer --id {reference} --to 1 --amount 120 --currency EUR");
        cluster.run_as(0, &arguments).expect_exit(0);
        name_original(PACS004, &format!("TxId={reference}"))
    });
    assert_statuses(&creditor, [(first, "ACSC")]);
    send_unindexed_return(&cluster, derive_transfer_id("INV-2"), &second);
    let query = build_return_query("NOTPROVIDED TxId=RETURN-1");
    assert_statuses(&creditor, [(query.clone(), "ACSC"), (second, "ACSC"), (query, "PDNG")]);
}

#[test]
fn an_end_to_end_id_that_one_message_type_has_registered_identifies_a_returned_payment() {
    for element in ["UETR", "TxId"] {
        let cluster = TestCluster::start();
        cluster.run_as(0, "register EndToEndId --message-type pacs.008").expect_exit(0);
        cluster.run_as(0, &format!("register {element} --message-type pacs.009")).expect_exit(0);
        let [debtor, creditor] = [0, 1].map(|member| TestConnector::start(&cluster, member, ""));
        let build_query = |index| {
            build_return_query(&format!("EXAMPLE-0004 EndToEndId=ORDER-{index} TxId=RETURN-1"))
        };
        for index in [1, 2] {
            assert_statuses(&debtor, [(build_message(index, ""), "ACSC")]);
            let items = format!("pacs.008=M-{index} EndToEndId=ORDER-{index}");
            let messages = [name_original(PACS004, &items), build_query(index), build_query(1)];
            assert_statuses(&creditor, messages.map(|message| (message, "ACSC")));
        }
        if element == "TxId" {
            let payment = build_message(3, "TxId").replace("ORDER-3", "ORDER-1");
            assert_statuses(&debtor, [(convert_to_pacs009(&payment), "ACSC")]);
            assert_statuses(&creditor, [(name_original(PACS004, "TxId=TX-3"), "ACSC")]);
            assert_statuses(&creditor, [(build_query(1), "PDNG"), (build_query(2), "ACSC")]);
        }
    }
}

#[test]
fn an_unregistered_uetr_identifies_a_returned_payment() {
    for element in ["TxId", "EndToEndId"] {
        let cluster = TestCluster::start();
        cluster.run_as(0, &format!("register {element}")).expect_exit(0);
        let [debtor, creditor] = [0, 1].map(|member| TestConnector::start(&cluster, member, ""));
        for index in 1..=3 {
            // A payment that reuses a `TxId` is in a later block than the record of its `UETR`.
            let id = if (element, index) == ("EndToEndId", 3) { "TX-1" } else { "TX-3" };
            let payment = build_message(index, "TxId UETR").replace("TX-3", id);
            assert_statuses(&debtor, [(payment, "ACSC")]);
            let items = format!("EndToEndId=ORDER-{index} TxId=TX-{index}").replace("TX-3", id);
            let uetr = format!("{index:08}{}", &UETR[8..]);
            let query = build_return_query(&format!("NOTPROVIDED TxId=RETURN-1 UETR={uetr}"));
            assert_statuses(&creditor, [(query.clone(), "PDNG")]);
            let [expected, report] =
                [name_original(PACS004, &items), query].map(|x| post_message(&creditor, &x));
            assert_eq!(list_texts(&report, "TxSts"), ["ACSC"], "{element} {index}");
            assert_eq!(list_texts(&report, "ClrSysRef"), list_texts(&expected, "ClrSysRef"));
        }
    }
}

#[test]
fn a_status_request_misses_no_return_of_0_3_that_reused_a_return_id() {
    let cluster = start_upgraded_cluster();
    let creditor = TestConnector::start(&cluster, 1, "");
    let [first, second, third] = ["INV-1", "INV-2", "INV-3"].map(|reference| {
        let arguments = format!("transfer --id {reference} --to 1 --amount 120 --currency EUR");
        cluster.run_as(0, &arguments).expect_exit(0);
        name_original(PACS004, &format!("TxId={reference}"))
    });
    // Release 0.3.0 wrote nothing else for a return whose names were in use, and 0.2.0 for none.
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = cluster.cluster.create_client(AccountId(1)).unwrap();
        for (reference, message) in [("INV-2", second), ("INV-3", third.replace("RETURN-1", "R-3"))]
        {
            let reference = format!("pacs.004/0/{}/1", derive_transfer_id(reference));
            let transfer = Transfer::new(AccountId(0), EUR, 12_000).with_reference(&reference);
            let result = client.transfer(transfer.with_payload(message)).await;
            assert!(matches!(result, Ok(TransferResult::Certified(_))));
        }
    });
    let query = build_return_query("NOTPROVIDED TxId=RETURN-1");
    let by_payment = build_return_query("NOTPROVIDED InstrId=RETURN-1 TxId=INV-2");
    assert_statuses(&creditor, [(first, "ACSC"), (query.clone(), "PDNG"), (by_payment, "ACSC")]);
    cluster.run_as(1, "migrate").expect_exit(0);
    assert_statuses(
        &creditor,
        [
            (query, "PDNG"),
            (build_return_query("EXAMPLE-0004 TxId=RETURN-1"), "PDNG"),
            (build_return_query("NOTPROVIDED TxId=R-3"), "ACSC"),
        ],
    );
}

#[test]
fn a_status_request_needs_the_uetr_if_returns_of_messages_share_a_return_id() {
    for (element, first_status) in [("UETR", "PDNG"), ("TxId", "ACSC")] {
        let cluster = TestCluster::start();
        cluster.run_as(0, &format!("register {element}")).expect_exit(0);
        let [debtor, creditor] = [0, 1].map(|member| TestConnector::start(&cluster, member, ""));
        let build_query = |items: &str| {
            let items = format!("pacs.004=NOTPROVIDED TxId=RETURN-1 {items}InstdAgt=BKAAZZ00");
            name_original(PACS028, &items)
        };
        for (index, expected) in [(1, first_status), (2, "PDNG")] {
            assert_statuses(&debtor, [(build_message(index, "TxId UETR"), "ACSC")]);
            let items = format!("TxId=TX-{index} UETR={index:08}{}", &UETR[8..]);
            assert_statuses(
                &creditor,
                [
                    (name_original(PACS004, &items), "ACSC"),
                    (build_query(""), expected),
                    (build_query(&format!("UETR=00000001{} ", &UETR[8..])), "ACSC"),
                ],
            );
        }
    }
}

#[test]
fn a_return_without_a_pair_entry_keeps_its_status_until_another_has_both_of_its_names() {
    let cluster = TestCluster::start();
    let build_named_return = |index: u32, message_id, id| {
        let arguments = format!("transfer --id INV-{index} --to 1 --amount 120 --currency EUR");
        cluster.run_as(0, &arguments).expect_exit(0);
        let message = name_original(PACS004, &format!("TxId=INV-{index}"));
        message.replace("EXAMPLE-0004", message_id).replace("RETURN-1", id)
    };
    let message = build_named_return(0, "M-1", "R-1");
    write_files(&cluster, &[("payload", &message)]);
    let (id, values) = (derive_transfer_id("INV-0"), "--currency EUR --payload payload");
    let arguments = format!("transfer --id pacs.004/0/{id}/1 --to 0 --amount 120 {values}");
    cluster.run_as(1, &arguments).expect_exit(0);
    // That release wrote an index entry for each name, and none for their pair.
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = cluster.cluster.create_client(AccountId(1)).unwrap();
        for name in ["M-1", "R-1"] {
            let key = (AccountId(0), (name, None::<&str>));
            let entry = Transfer::new(OPERATOR, EUR, 0)
                .with_id(derive_custom_id("pelham/return/index", &key))
                .with_payload([&[3], &id.as_bytes()[..]].concat());
            assert!(matches!(client.transfer(entry).await, Ok(TransferResult::Certified(_))));
        }
    });
    let creditor = TestConnector::start(&cluster, 1, "");
    let query = name_original(PACS028, "pacs.004=M-1 TxId=R-1 InstdAgt=BKAAZZ00");
    for (index, message_id, id, expected) in
        [(1, "M-2", "R-1", "ACSC"), (2, "M-1", "R-2", "ACSC"), (3, "M-1", "R-1", "PDNG")]
    {
        let message = build_named_return(index, message_id, id);
        assert_statuses(&creditor, [(message, "ACSC"), (query.clone(), expected)]);
    }
}

#[test]
fn a_status_request_without_the_uetr_misses_no_return_by_uetr() {
    for is_message in [true, false] {
        let cluster = TestCluster::start();
        let creditor = TestConnector::start(&cluster, 1, "");
        cluster.run_as(0, "transfer --id INV-1 --to 1 --amount 120 --currency EUR").expect_exit(0);
        assert_statuses(&creditor, [(name_original(PACS004, "TxId=INV-1"), "ACSC")]);
        if is_message {
            assert_statuses(&TestConnector::start(&cluster, 0, ""), [(PACS008.into(), "ACSC")]);
            send_unindexed_return(&cluster, UETR.parse().unwrap(), PACS004);
        } else {
            send_transfer(
                &cluster,
                Transfer::new(AccountId(1), EUR, 12_000).with_id(UETR.parse().unwrap()),
            );
            assert_statuses(&creditor, [(name_original(PACS004, &format!("UETR={UETR}")), "ACSC")]);
        }
        assert_statuses(
            &creditor,
            [
                (build_return_query("NOTPROVIDED TxId=RETURN-1"), "PDNG"),
                (build_return_query("EXAMPLE-0004 TxId=RETURN-1"), "PDNG"),
                (build_return_query("NOTPROVIDED InstrId=RETURN-1 TxId=INV-1"), "ACSC"),
                (build_return_query(&format!("NOTPROVIDED TxId=RETURN-1 UETR={UETR}")), "ACSC"),
            ],
        );
    }
}

#[test]
fn a_status_request_is_pending_if_two_returned_payments_have_its_transaction_id() {
    let cluster = TestCluster::start();
    cluster.run_as(0, "transfer --id TX-1 --to 1 --amount 120 --currency EUR").expect_exit(0);
    let [debtor, creditor] = [0, 1].map(|member| TestConnector::start(&cluster, member, ""));
    assert_statuses(&debtor, [(build_message(1, "TxId UETR"), "ACSC")]);
    assert_statuses(
        &creditor,
        [
            (name_original(PACS004, "TxId=TX-1 Amount=120"), "ACSC"),
            (name_original(PACS004, &format!("TxId=TX-1 UETR=00000001{}", &UETR[8..])), "ACSC"),
            (build_return_query("EXAMPLE-0004 TxId=TX-1"), "PDNG"),
        ],
    );
}

#[test]
fn a_status_request_is_pending_if_only_one_return_states_a_shared_end_to_end_id() {
    let cluster = TestCluster::start();
    let [debtor, creditor] = [0, 1].map(|member| TestConnector::start(&cluster, member, ""));
    let build_payment = |index| build_message(index, "TxId").replace("ORDER-2", "ORDER-1");
    assert_statuses(&debtor, [1, 2].map(|index| (build_payment(index), "ACSC")));
    assert_statuses(
        &creditor,
        [
            (name_original(PACS004, "EndToEndId=ORDER-1 TxId=TX-1"), "ACSC"),
            (name_original(PACS004, "TxId=TX-2"), "ACSC"),
            (build_return_query("EXAMPLE-0004 EndToEndId=ORDER-1"), "PDNG"),
        ],
    );
}

/// See `journal/incomplete-return-index.md`.
#[test]
#[should_panic(expected = "the request got the status of one of two returns")]
fn known_issue_a_status_request_misses_a_return_by_uetr_of_0_4_if_uetr_is_not_registered() {
    let (cluster, payment_id) = (TestCluster::start(), UETR.parse().unwrap());
    let creditor = TestConnector::start(&cluster, 1, "");
    for id in [payment_id, derive_transfer_id("INV-1")] {
        send_transfer(&cluster, Transfer::new(AccountId(1), EUR, 12_000).with_id(id));
    }
    send_unindexed_return(&cluster, payment_id, &name_original(PACS004, &format!("UETR={UETR}")));
    assert_statuses(&creditor, [(name_original(PACS004, "TxId=INV-1"), "ACSC")]);
    let report = post_message(&creditor, &build_return_query("NOTPROVIDED TxId=RETURN-1"));
    assert_eq!(
        list_texts(&report, "TxSts"),
        ["PDNG"],
        "the request got the status of one of two returns"
    );
}

/// See `journal/identified-return-stays-pending.md`.
#[test]
#[should_panic(expected = "the request got the status of one of two returns")]
fn known_issue_a_status_request_misses_a_return_by_uetr_with_a_registered_end_to_end_id() {
    let cluster = TestCluster::start();
    cluster.run_as(0, "register EndToEndId --message-type pacs.008").expect_exit(0);
    cluster.run_as(0, "register UETR --message-type pacs.009").expect_exit(0);
    let [debtor, creditor] = [0, 1].map(|member| TestConnector::start(&cluster, member, ""));
    let payments = [build_message(4471, ""), convert_to_pacs009(PACS008)];
    assert_statuses(&debtor, payments.map(|message| (message, "ACSC")));
    let returns = ["pacs.008=M-4471", &format!("UETR={UETR}")]
        .map(|item| (name_original(PACS004, &format!("{item} EndToEndId=ORDER-4471")), "ACSC"));
    assert_statuses(&creditor, returns);
    let query = build_return_query("EXAMPLE-0004 EndToEndId=ORDER-4471 TxId=RETURN-1");
    let statuses = list_texts(&post_message(&creditor, &query), "TxSts");
    assert_ne!(statuses, ["ACSC"], "the request got the status of one of two returns");
}
