//! The README's known issues that need entries of release 0.4.0. Member 0 pays member 1.
//!
//! `.ci/run` selects these tests by the `payments_of_the_program` in their names.

use std::process::Command;

use crate::{
    exceptions::{PACS004, PACS028, assert_statuses},
    files::{read_file, write_files},
    identity::{convert_to_pacs009, name_original},
    list_texts,
    lost_keys::replace_lost_key,
    messages::{build_message, combine_messages, post_message, summarize_report},
    process::TestConnector,
    support::TestCluster,
};

/// Runs the `command` of `member` on `message` with the program of release 0.4.0. Returns the status.
fn run_program_0_4(cluster: &TestCluster, member: u16, command: &str, message: &str) -> String {
    write_files(cluster, &[("a.xml", message)]);
    let template = cluster.build_client_command(member, &format!("{command} a.xml"));
    let mut program = Command::new(std::env::var("RELEASED_PROGRAM_0_4").unwrap());
    program.args(template.get_args()).current_dir(cluster.get_path("")).output().unwrap();
    let status = summarize_report(&read_file(cluster, "a.pacs002.xml"));
    std::fs::remove_file(cluster.get_path("a.pacs002.xml")).unwrap();
    status
}

/// See `journal/shared-reference-selects-other-payment.md`.
#[test]
#[ignore = "needs the program of release 0.4.0 in RELEASED_PROGRAM_0_4"]
#[should_panic(expected = "the corrected copy paid again")]
fn known_issue_wrongly_returned_payments_of_the_program_0_4_stop_no_copy_after_a_key_loss() {
    let cluster = TestCluster::start();
    cluster.run_as(0, "register TxId").expect_exit(0);
    let [debtor, creditor] = [0, 1].map(|member| TestConnector::start(&cluster, member, ""));
    let payments = [1, 2].map(|x| build_message(x, "TxId").replace(&format!("ORDER-{x}"), "TX-1"));
    assert_statuses(&debtor, [(combine_messages(payments), "ACSC ACSC")]);
    // That release settles this return against TX-1, although it also matches TX-2.
    let items = "pacs.008=M-1 EndToEndId=TX-1";
    assert_eq!(run_program_0_4(&cluster, 1, "submit", &name_original(PACS004, items)), "ACSC");
    let copy = name_original(PACS004, &format!("{items} TxId=TX-2"));
    assert_statuses(&creditor, [(copy.clone(), "RJCT AM05 ORIGINAL-ACSC")]);
    let report = post_message(&replace_lost_key(&cluster, 1), &copy);
    let is_paid = summarize_report(&report) == "ACSC" && !report.contains("already settled");
    assert!(!is_paid, "the corrected copy paid again");
}

/// See `journal/ambiguous-content-copy.md`.
#[test]
#[ignore = "needs the program of release 0.4.0 in RELEASED_PROGRAM_0_4"]
#[should_panic(expected = "the copy got the outcome of another transaction")]
fn known_issue_copies_of_rejected_payments_of_the_program_0_4_get_another_outcome() {
    let cluster = TestCluster::start();
    cluster.run_as(0, "register UETR --message-type pacs.008").expect_exit(0);
    cluster.run_as(0, "register TxId --message-type pacs.009").expect_exit(0);
    let settled = convert_to_pacs009(&build_message(1, "TxId"));
    let rejected = settled.replace("TX-1", "TX-2");
    assert_eq!(run_program_0_4(&cluster, 0, "submit", &settled), "ACSC");
    assert_eq!(run_program_0_4(&cluster, 0, "resolve --message", &rejected), "RJCT AB03");
    let report = post_message(&TestConnector::start(&cluster, 0, ""), &build_message(1, "UETR"));
    assert_ne!(
        summarize_report(&report),
        "RJCT AM05 ORIGINAL-ACSC",
        "the copy got the outcome of another transaction"
    );
}

/// See `journal/incomplete-return-index.md`.
#[test]
#[ignore = "needs the program of release 0.4.0 in RELEASED_PROGRAM_0_4"]
#[should_panic(expected = "the request got the status of one of two returns")]
fn known_issue_returned_payments_of_the_program_0_4_have_no_index_of_an_omitted_end_to_end_id() {
    let cluster = TestCluster::start();
    let [debtor, creditor] = [0, 1].map(|member| TestConnector::start(&cluster, member, ""));
    let build_payment = |index| build_message(index, "TxId").replace("ORDER-2", "ORDER-1");
    assert_statuses(&debtor, [1, 2].map(|index| (build_payment(index), "ACSC")));
    let returns = ["EndToEndId=ORDER-1 TxId=TX-1", "TxId=TX-2"].map(|x| name_original(PACS004, x));
    for message in &returns {
        assert_eq!(run_program_0_4(&cluster, 1, "submit", message), "ACSC");
    }
    let query =
        name_original(PACS028, "pacs.004=EXAMPLE-0004 EndToEndId=ORDER-1 InstdAgt=BKAAZZ00");
    let report = post_message(&creditor, &query);
    // A repeat of the return repairs the index.
    assert_statuses(&creditor, [(returns[1].clone(), "ACSC"), (query, "PDNG")]);
    assert_ne!(
        list_texts(&report, "TxSts"),
        ["ACSC"],
        "the request got the status of one of two returns"
    );
}

/// See `journal/answered-copy-after-upgrade.md`.
#[test]
#[ignore = "needs the program of release 0.4.0 in RELEASED_PROGRAM_0_4"]
#[should_panic(expected = "the copy lost the rejection of its original")]
fn known_issue_copies_of_payments_of_the_program_0_4_lose_a_rejection_if_their_uetr_was_resolved() {
    let cluster = TestCluster::start();
    cluster.run_as(0, "register UETR --message-type pacs.008").expect_exit(0);
    cluster.run_as(0, "register TxId --message-type pacs.009").expect_exit(0);
    let invalid = build_message(2, "TxId UETR").replace("00000002", "00000001");
    let invalid = convert_to_pacs009(&invalid).replace("BKAB", "NONE");
    for message in [invalid, convert_to_pacs009(&build_message(1, "TxId"))] {
        assert_eq!(run_program_0_4(&cluster, 0, "resolve --message", &message), "RJCT AB03");
    }
    let (copy, expected) = (build_message(1, "UETR"), "RJCT AM05 ORIGINAL-RJCT-AB03");
    assert_eq!(run_program_0_4(&cluster, 0, "submit", &copy), expected);
    let report = post_message(&TestConnector::start(&cluster, 0, ""), &copy);
    assert_eq!(summarize_report(&report), expected, "the copy lost the rejection of its original");
}

/// See `journal/answered-copy-after-upgrade.md`.
#[test]
#[ignore = "needs the program of release 0.4.0 in RELEASED_PROGRAM_0_4"]
#[should_panic(expected = "the copy got the first attempt's rejection")]
fn known_issue_copies_of_payments_of_the_program_0_4_get_a_rejection_if_their_id_is_closed() {
    let cluster = TestCluster::start();
    cluster.run_as(0, "register UETR --message-type pacs.009").expect_exit(0);
    cluster.run_as(0, "register TxId --message-type pacs.008").expect_exit(0);
    let first = convert_to_pacs009(&build_message(1, "UETR"));
    assert_eq!(run_program_0_4(&cluster, 0, "resolve --message", &first), "RJCT AB03");
    let second = first.replace("00000001", "00000002");
    assert_eq!(run_program_0_4(&cluster, 0, "submit", &second), "ACSC");
    cluster.run_as(0, "resolve TX-1 --transfer-id").expect_exit(1);
    let report = post_message(&TestConnector::start(&cluster, 0, ""), &build_message(1, "TxId"));
    assert!(!report.contains("ORIGINAL-RJCT"), "the copy got the first attempt's rejection");
}
