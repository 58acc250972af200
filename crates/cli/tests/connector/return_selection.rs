//! A return needs an original that is selected for certain, and AB03 needs a closure that stops every
//! copy. Member 0 pays member 1.

use std::process::Command;

use pelham_client::Transfer;
use pelham_types::{AccountId, OPERATOR, derive_transfer_id};

use crate::{
    UETR,
    copies::{EUR, build_record, send_transfer},
    exceptions::{PACS004, PACS028, assert_statuses},
    files::{read_file, write_files},
    identity::{convert_to_pacs009, name_original},
    list_texts,
    lost_keys::replace_lost_key,
    messages::{build_message, combine_messages, post_message, summarize_report},
    process::TestConnector,
    rejections::{assert_return_closure, resolve_message},
    support::{TestCluster, golden::start_upgraded_cluster},
};

/// Returns a pacs.004 of 40 EUR with the `items` of [`name_original`].
pub fn build_return(items: &str) -> String {
    name_original(PACS004, items).replace("ClrSysRef", "OrgnlClrSysRef").replace("120.00", "40")
}

pub fn format_uetr(index: u32) -> String {
    format!("{index:08}{}", &UETR[8..])
}

pub fn start_connectors(cluster: &TestCluster, element: &str) -> [TestConnector; 2] {
    cluster.run_as(0, &format!("register {element}")).expect_exit(0);
    [0, 1].map(|member| TestConnector::start(cluster, member, ""))
}

/// Returns the location of `message`.
pub fn settle_message(connector: &TestConnector, message: &str) -> String {
    list_texts(&post_message(connector, message), "ClrSysRef").remove(0)
}

/// Returns the message M-1, whose transactions TX-1 and TX-2 both have the `EndToEndId` TX-1.
pub fn build_shared_end_to_end_id() -> String {
    combine_messages(
        [1, 2].map(|x| build_message(x, "TxId").replace(&format!("ORDER-{x}"), "TX-1")),
    )
}

fn add_clearing_reference(message: &str) -> String {
    message.replace("</PmtId>", "<ClrSysRef>1-345</ClrSysRef></PmtId>")
}

#[test]
fn an_end_to_end_id_that_a_message_shares_selects_no_payment() {
    let cluster = TestCluster::start();
    let [debtor, creditor] = start_connectors(&cluster, "TxId");
    let items = "pacs.008=M-1 EndToEndId=TX-1";
    assert_statuses(
        &debtor,
        [(build_shared_end_to_end_id(), "ACSC ACSC"), (name_original(PACS028, items), "PDNG")],
    );
    assert_statuses(
        &creditor,
        [(build_return(items), "RJCT CH21"), (build_return(&format!("{items} TxId=TX-2")), "ACSC")],
    );
}

#[test]
fn a_reused_transaction_id_needs_values_that_no_other_payment_can_have() {
    let cluster = TestCluster::start();
    let [debtor, creditor] = start_connectors(&cluster, "EndToEndId");
    let build_payment = |x| build_message(x, "TxId UETR").replace(&format!("TX-{x}"), "ORDER-1");
    let same_message = build_payment(2).replace("M-2", "M-1").replace("125.50", "50");
    assert_statuses(
        &debtor,
        [build_payment(1), same_message, build_payment(3)].map(|x| (x, "ACSC")),
    );
    assert_statuses(
        &creditor,
        [
            (build_return("pacs.008=M-1 TxId=ORDER-1"), "RJCT CH21"),
            (build_return("TxId=ORDER-1 Amount=125.50"), "RJCT CH21"),
            (build_return("pacs.008=M-1 TxId=ORDER-1 Amount=125.50"), "ACSC"),
        ],
    );
}

#[test]
fn a_reused_transaction_id_and_an_amount_select_no_payment_without_its_creditor() {
    let cluster = TestCluster::start();
    let [debtor, _] = start_connectors(&cluster, "UETR");
    cluster.run_as(0, "transfer --id TX-1 --to 2 --amount 125.50 --currency EUR").expect_exit(0);
    let query = name_original(PACS028, "TxId=TX-1 Amount=125.50");
    assert_statuses(&debtor, [(build_message(1, "TxId UETR"), "ACSC"), (query, "PDNG")]);
}

#[test]
fn an_unused_location_does_not_prove_that_the_original_is_absent() {
    let cluster = TestCluster::start();
    let [debtor, creditor] = start_connectors(&cluster, "UETR");
    settle_message(&debtor, &add_clearing_reference(&build_message(1, "TxId UETR")));
    let items = "pacs.008=M-1 EndToEndId=ORDER-1 ClrSysRef=1-345";
    let corrected = build_return(&format!("{items} UETR={}", format_uetr(1)));
    assert_statuses(&creditor, [(corrected, "ACSC")]);
    for items in [items, "ClrSysRef=1-345", "EndToEndId=ORDER-1 ClrSysRef=1-346"] {
        assert_eq!(resolve_message(&creditor, &build_return(items)), "RJCT AG09", "{items}");
    }
}

#[test]
fn an_unused_transaction_id_does_not_prove_that_a_payment_of_0_2_is_absent() {
    let cluster = start_upgraded_cluster();
    let transfer =
        Transfer::new(AccountId(1), EUR, 12_550).with_id(format_uetr(1).parse().unwrap());
    send_transfer(&cluster, transfer.with_payload(build_message(1, "TxId UETR")));
    let creditor = TestConnector::start(&cluster, 1, "");
    assert_statuses(&creditor, [(build_return(&format!("UETR={}", format_uetr(1))), "ACSC")]);
    assert_eq!(resolve_message(&creditor, &build_return("TxId=TX-1")), "RJCT AG09");
}

#[test]
fn a_settled_return_with_the_debtors_clearing_reference_is_not_rejected_after_a_key_loss() {
    let cluster = TestCluster::start();
    let [debtor, creditor] = start_connectors(&cluster, "UETR");
    settle_message(&debtor, &add_clearing_reference(&build_message(1, "UETR")));
    let message = build_return(&format!("ClrSysRef=1-345 UETR={}", format_uetr(1)));
    assert_statuses(&creditor, [(message.clone(), "ACSC")]);
    assert_statuses(&replace_lost_key(&cluster, 1), [(message, "PDNG")]);
}

#[test]
fn a_resolved_return_never_pays_an_unreadable_original_with_a_fallback_id() {
    let cluster = TestCluster::start();
    let [debtor, creditor] = start_connectors(&cluster, "EndToEndId");
    assert_return_closure(&creditor, &build_return("EndToEndId=ORDER-2"));
    settle_message(&debtor, &build_message(1, "TxId").replace("TX-1", "ORDER-2"));
    let location = settle_message(&debtor, &build_message(2, "TxId UETR"));
    // A fallback id takes two attempts, so a race decides whether the `UETR` is a guard.
    let copy = build_return(&format!("ClrSysRef={location}"));
    assert_statuses(&replace_lost_key(&cluster, 1), [(copy, "RJCT AB03")]);
}

#[test]
fn a_resolved_return_never_pays_an_unreadable_original_of_the_other_type() {
    let cluster = TestCluster::start();
    let [debtor, creditor] = start_connectors(&cluster, "TxId --message-type pacs.008");
    assert_return_closure(&creditor, &build_return("pacs.008=M-1 TxId=TX-1"));
    settle_message(&debtor, &convert_to_pacs009(&build_message(1, "TxId UETR")));
    let copy = build_return(&format!("UETR={}", format_uetr(1)));
    assert_statuses(&replace_lost_key(&cluster, 1), [(copy, "RJCT AB03")]);
}

#[test]
fn the_location_of_an_unreadable_payment_stops_no_return_of_another_payment() {
    let cluster = TestCluster::start();
    let [debtor, creditor] = start_connectors(&cluster, "UETR");
    let location = settle_message(&debtor, &build_message(1, "TxId UETR"));
    settle_message(&creditor, &build_return(&format!("ClrSysRef={location}")));
    let creditor = replace_lost_key(&cluster, 1);
    settle_message(&TestConnector::start(&cluster, 0, ""), &build_message(2, "TxId UETR"));
    assert_statuses(
        &creditor,
        [
            (build_return(&format!("UETR={} ClrSysRef={location}", format_uetr(2))), "PDNG"),
            // The unreadable payment may have this `TxId` too.
            (build_return(&format!("TxId=TX-2 ClrSysRef={location}")), "RJCT AM05"),
            (build_return(&format!("TxId=TX-2 UETR={}", format_uetr(2))), "ACSC"),
        ],
    );
}

#[test]
fn a_resolved_return_keeps_its_closure_report_after_unrelated_payments() {
    let cluster = TestCluster::start();
    let [debtor, creditor] = [0, 1].map(|member| TestConnector::start(&cluster, member, ""));
    let message = build_return("TxId=TX-1");
    assert_return_closure(&creditor, &message);
    // The first registers `UETR`, and the second uses the `TxId`.
    for index in [9, 1] {
        settle_message(&debtor, &build_message(index, "TxId UETR").replace("BKAB", "BKAC"));
        assert_return_closure(&creditor, &message);
        assert_return_closure(&creditor, &message.replace("11:05", "12:00"));
    }
}

#[test]
#[ignore = "needs the program of release 0.5.0 in RELEASED_PROGRAM_0_5"]
fn an_expiry_before_payments_of_the_program_0_5_is_permanent_after_unrelated_payments() {
    let cluster = TestCluster::start();
    let [debtor, creditor] = [0, 1].map(|member| TestConnector::start(&cluster, member, ""));
    let message = build_return("TxId=TX-1");
    let status = run_program(&cluster, "RELEASED_PROGRAM_0_5", "resolve --message", &message);
    assert_eq!(status, "RJCT AB03");
    // The first registers `UETR`, and the second uses the `TxId`.
    for index in [9, 1] {
        settle_message(&debtor, &build_message(index, "TxId UETR").replace("BKAB", "BKAC"));
        let copies = [message.clone(), message.replace("11:05", "12:00")];
        assert_statuses(&creditor, copies.map(|copy| (copy, "RJCT AB03")));
        assert_eq!(resolve_message(&creditor, &message), "RJCT AB03");
    }
}

/// Settles TX-1 after an earlier attempt has recorded its `UETR`. Returns its `UETR` and location items.
fn settle_second_attempt(cluster: &TestCluster, debtor: &TestConnector) -> String {
    let (record, _) = build_record(derive_transfer_id("TX-1"), true, 12_550);
    let transfer = Transfer::new(OPERATOR, EUR, 0).with_id(format_uetr(1).parse().unwrap());
    send_transfer(cluster, transfer.with_payload(record));
    let location = settle_message(debtor, &build_message(1, "TxId UETR"));
    format!("UETR={} ClrSysRef={location}", format_uetr(1))
}

#[test]
fn a_settled_return_of_a_payment_that_took_two_attempts_is_final_after_a_key_loss() {
    let cluster = TestCluster::start();
    let [debtor, creditor] = start_connectors(&cluster, "TxId");
    let message = build_return(&settle_second_attempt(&cluster, &debtor));
    assert_statuses(&creditor, [(message.clone(), "ACSC")]);
    assert_statuses(&replace_lost_key(&cluster, 1), [(message, "RJCT AM05")]);
}

/// See `journal/wrong-location-after-key-loss.md`.
#[test]
#[should_panic(expected = "the location and the UETR selected no payment")]
fn known_issue_a_uetr_selects_no_unreadable_payment_that_took_two_attempts() {
    let cluster = TestCluster::start();
    let [debtor, _] = start_connectors(&cluster, "TxId");
    let message = build_return(&settle_second_attempt(&cluster, &debtor));
    let status = summarize_report(&post_message(&replace_lost_key(&cluster, 1), &message));
    assert_eq!(status, "ACSC", "the location and the UETR selected no payment");
}

#[test]
fn a_transaction_id_selects_no_unreadable_payment_with_that_end_to_end_id() {
    let cluster = TestCluster::start();
    let [debtor, creditor] = start_connectors(&cluster, "EndToEndId");
    cluster.run_as(0, "transfer --id INV-1 --to 1 --amount 500 --currency EUR").expect_exit(0);
    settle_message(&debtor, &build_message(1, "TxId UETR"));
    for index in 2..5 {
        settle_message(&debtor, &build_message(index, "TxId UETR").replace("TX-", "ORDER-"));
    }
    let settled_return = build_return("TxId=ORDER-4");
    assert_statuses(&creditor, [(settled_return.clone(), "ACSC")]);
    let [debtor, creditor] = [0, 1].map(|member| replace_lost_key(&cluster, member));
    for (items, expected) in [
        ("pacs.008=M-9 EndToEndId=ORDER-9 TxId=ORDER-1", "PDNG"),
        ("TxId=ORDER-1", "PDNG"),
        (&format!("EndToEndId=ORDER-9 TxId=ORDER-1 UETR={}", format_uetr(1)), "PDNG"),
        ("pacs.008=M-2 EndToEndId=ORDER-2 TxId=ORDER-2", "ACSC"),
        (&format!("TxId=ORDER-3 UETR={}", format_uetr(3)), "ACSC"),
        ("TxId=INV-1", "ACSC"),
    ] {
        assert_statuses(&debtor, [(name_original(PACS028, items), expected)]);
        assert_statuses(&creditor, [(build_return(items), expected)]);
    }
    assert_statuses(&creditor, [(settled_return, "RJCT AM05")]);
}

#[test]
fn references_that_the_ledger_contradicts_select_no_unreadable_payment() {
    let cluster = TestCluster::start();
    let [debtor, _] = start_connectors(&cluster, "UETR");
    let short_id = format_uetr(8).parse().unwrap();
    for (id, payload_length) in [(short_id, 10), (derive_transfer_id("TX-9"), 300)] {
        let transfer = Transfer::new(AccountId(1), EUR, 12_550).with_id(id);
        send_transfer(&cluster, transfer.with_payload("x".repeat(payload_length)));
    }
    cluster.run_as(0, "transfer --id TX-1 --to 1 --amount 500 --currency EUR").expect_exit(0);
    settle_message(&debtor, &build_message(1, "TxId UETR"));
    let [debtor, creditor] = [0, 1].map(|member| replace_lost_key(&cluster, member));
    for (items, expected) in [
        ("pacs.008=M-9 TxId=TX-9", "PDNG"),
        (&format!("pacs.008=M-8 UETR={short_id}"), "PDNG"),
        (&format!("TxId=TX-9 UETR={}", format_uetr(1)), "PDNG"),
        (&format!("pacs.008=M-1 TxId=TX-1 UETR={}", format_uetr(1)), "ACSC"),
        (&format!("UETR={short_id}"), "ACSC"),
        ("TxId=TX-9", "ACSC"),
    ] {
        assert_statuses(&debtor, [(name_original(PACS028, items), expected)]);
        assert_statuses(&creditor, [(build_return(items), expected)]);
    }
}

/// See `journal/contradicted-unreadable-original.md`.
#[test]
#[should_panic(expected = "the request got another transaction's status")]
fn known_issue_the_registered_element_selects_an_unreadable_payment_with_other_references() {
    let cluster = TestCluster::start();
    let [debtor, _] = start_connectors(&cluster, "EndToEndId");
    let message = build_message(1, "TxId UETR");
    let duplicate = message.replace("TX-1", "ORDER-1").replace("125.50", "50");
    assert_statuses(&debtor, [(message, "ACSC"), (duplicate, "RJCT AM05 ORIGINAL-ACSC")]);
    let items = format!("EndToEndId=ORDER-1 TxId=ORDER-1 UETR={}", format_uetr(1));
    let report = post_message(&replace_lost_key(&cluster, 0), &name_original(PACS028, &items));
    assert_ne!(summarize_report(&report), "ACSC", "the request got another transaction's status");
}

/// See `journal/contradicted-unreadable-original.md`.
#[test]
#[should_panic(expected = "the request got the status of the pacs.009")]
fn known_issue_a_registered_transaction_id_selects_an_unreadable_payment_of_the_other_type() {
    let cluster = TestCluster::start();
    cluster.run_as(0, "register EndToEndId --message-type pacs.009").expect_exit(0);
    let [debtor, _] = start_connectors(&cluster, "TxId --message-type pacs.008");
    settle_message(&debtor, &convert_to_pacs009(&build_message(1, "TxId")));
    let query = name_original(PACS028, "pacs.008=M-9 EndToEndId=ORDER-9 TxId=ORDER-1");
    let report = post_message(&replace_lost_key(&cluster, 0), &query);
    assert_ne!(summarize_report(&report), "ACSC", "the request got the status of the pacs.009");
}

#[test]
fn a_copy_of_a_resolved_transaction_reports_the_settled_payment_with_its_uetr() {
    let cluster = TestCluster::start();
    cluster.run_as(0, "register TxId --message-type pacs.009").expect_exit(0);
    let [debtor, _] = start_connectors(&cluster, "UETR --message-type pacs.008");
    settle_message(&debtor, &build_message(1, "UETR"));
    let resolved = convert_to_pacs009(&build_message(2, "TxId"));
    assert_eq!(resolve_message(&debtor, &resolved), "RJCT AB03");
    let copy = build_message(2, "TxId UETR").replace(&format_uetr(2), &format_uetr(1));
    let copy = convert_to_pacs009(&copy);
    assert_statuses(&debtor, [(copy.clone(), "RJCT AB03 ORIGINAL-ACSC"), (resolved, "RJCT AB03")]);
    assert_eq!(resolve_message(&debtor, &copy), "RJCT AB03 ORIGINAL-ACSC");
}

#[test]
fn a_copy_of_a_resolved_transaction_reports_the_settled_payment_with_its_transaction_id() {
    let cluster = TestCluster::start();
    cluster.run_as(0, "register EndToEndId --message-type pacs.009").expect_exit(0);
    let [debtor, _] = start_connectors(&cluster, "TxId --message-type pacs.008");
    assert_eq!(resolve_message(&debtor, &convert_to_pacs009(&build_message(1, ""))), "RJCT AB03");
    cluster.run_as(0, "transfer --id TX-1 --to 1 --amount 125.50 --currency EUR").expect_exit(0);
    let report = post_message(&debtor, &convert_to_pacs009(&build_message(1, "TxId UETR")));
    assert_eq!(summarize_report(&report), "RJCT AB03 ORIGINAL-ACSC");
}

/// See `journal/settled-return-by-end-to-end-id.md`.
#[test]
#[should_panic(expected = "the settled return is pending")]
fn known_issue_a_settled_return_by_a_registered_end_to_end_id_is_pending_after_a_key_loss() {
    let cluster = TestCluster::start();
    let [debtor, creditor] = start_connectors(&cluster, "EndToEndId");
    settle_message(&debtor, &build_message(1, "TxId UETR"));
    let message = build_return(&format!("EndToEndId=ORDER-1 UETR={}", format_uetr(1)));
    assert_statuses(&creditor, [(message.clone(), "ACSC")]);
    let report = post_message(&replace_lost_key(&cluster, 1), &message);
    assert_ne!(summarize_report(&report), "PDNG", "the settled return is pending");
}

/// Runs member 1's `command` on `message` with the program of release 0.4.0. Returns the status.
pub fn run_released_program(cluster: &TestCluster, command: &str, message: &str) -> String {
    run_program(cluster, "RELEASED_PROGRAM_0_4", command, message)
}

/// Like [`run_released_program`] with the program in the environment variable `variable_name`.
pub fn run_program(
    cluster: &TestCluster,
    variable_name: &str,
    command: &str,
    message: &str,
) -> String {
    write_files(cluster, &[("a.xml", message)]);
    let template = cluster.build_client_command(1, &format!("{command} a.xml"));
    let mut program = Command::new(std::env::var(variable_name).unwrap());
    program.args(template.get_args()).current_dir(cluster.get_path("")).output().unwrap();
    summarize_report(&read_file(cluster, "a.pacs002.xml"))
}

#[test]
#[ignore = "needs the program of release 0.4.0 in RELEASED_PROGRAM_0_4"]
fn closures_and_returned_payments_of_the_program_0_4_keep_their_effect() {
    let cluster = TestCluster::start();
    let [debtor, creditor] = start_connectors(&cluster, "TxId");
    let early_return = build_return("TxId=TX-3");
    assert_eq!(run_released_program(&cluster, "resolve --message", &early_return), "RJCT AB03");
    assert_statuses(&debtor, [(build_shared_end_to_end_id(), "ACSC ACSC")]);
    let location = settle_message(&debtor, &build_message(3, "TxId"));
    // That release settles this return against TX-1, although it also matches TX-2.
    let items = "pacs.008=M-1 EndToEndId=TX-1";
    assert_eq!(run_released_program(&cluster, "submit", &build_return(items)), "ACSC");
    assert_statuses(
        &creditor,
        [
            (build_return(&format!("ClrSysRef={location}")), "RJCT AB03"),
            (build_return(items), "ACSC"),
            (build_return(&format!("{items} TxId=TX-2")), "RJCT AM05 ORIGINAL-ACSC"),
            (build_return("TxId=TX-2"), "RJCT AM05 ORIGINAL-ACSC"),
            (build_return("TxId=TX-2").replace("RETURN-1", "RETURN-2"), "ACSC"),
        ],
    );
}

/// See `journal/expiry-without-an-original.md`.
#[test]
#[ignore = "needs the program of release 0.4.0 in RELEASED_PROGRAM_0_4"]
#[should_panic(expected = "the resolved return paid")]
fn known_issue_closures_for_later_payments_of_the_program_0_4_may_miss_an_unreadable_original() {
    let cluster = TestCluster::start();
    let [debtor, _] = start_connectors(&cluster, "TxId --message-type pacs.008");
    let message = build_return("pacs.008=M-1 TxId=TX-1");
    assert_eq!(run_released_program(&cluster, "resolve --message", &message), "RJCT AB03");
    settle_message(&debtor, &convert_to_pacs009(&build_message(1, "TxId UETR")));
    let copy = build_return(&format!("UETR={}", format_uetr(1)));
    let report = post_message(&replace_lost_key(&cluster, 1), &copy);
    assert_ne!(summarize_report(&report), "ACSC", "the resolved return paid");
}
