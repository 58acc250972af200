//! The README's known issues in which a final answer is wrong or changes. Member 0 pays member 1.
//!
//! `.ci/run` selects those that need a released program by the `payments_of_the_program` in their names.

use std::process::Command;

use pelham_client::Transfer;
use pelham_config::{load_secret, save_secret};
use pelham_golden::RELEASE_0_2;
use pelham_types::{AccountId, ClientKeys, OPERATOR};
use serde_json::Value;

use crate::{
    copies::{EUR, send_transfer},
    exceptions::{PACS028, assert_statuses},
    files::{read_file, write_files},
    identity::name_original,
    lost_keys::replace_lost_key,
    messages::{build_message, post_message, summarize_report},
    overlapping_references::{rotate_and_delete_key, start_cluster_with_aliases},
    process::TestConnector,
    rejections::resolve_message,
    return_selection::{build_return, format_uetr, start_connectors},
    support::{
        OPENING_BALANCE, TestCluster,
        golden::{GoldenCluster, start_upgraded_cluster},
        wait_until,
    },
};

const PROGRAM_0_4: &str = "RELEASED_PROGRAM_0_4";
const PROGRAM_0_5: &str = "RELEASED_PROGRAM_0_5";

/// Waits until every validator has certified all earlier entries. Until then, f + k + 1 that are
/// behind can tell another process that such an entry is absent.
pub fn wait_for_certificates(cluster: &TestCluster) {
    let last = cluster.run_as(1, "transfer --to 0 --amount 1 --currency EUR --json").expect_json(0);
    let height = last["height"].as_u64().unwrap();
    for index in 0..6 {
        wait_until("the validator has certified the last transfer", || {
            let status: Value =
                serde_json::from_str(&cluster.fetch_page(index, "/status")?.1).ok()?;
            (status["certified_height"].as_u64()? >= height).then_some(())
        });
    }
}

/// Runs the `command` of `member` on `message` with the program in the environment variable
/// `variable_name`. Returns the status.
fn run_program(
    cluster: &TestCluster,
    variable_name: &str,
    member: u16,
    command: &str,
    message: &str,
) -> String {
    write_files(cluster, &[("a.xml", message)]);
    let template = cluster.build_client_command(member, &format!("{command} a.xml"));
    let mut program = Command::new(std::env::var(variable_name).unwrap());
    wait_for_certificates(cluster);
    program.args(template.get_args()).current_dir(cluster.get_path("")).output().unwrap();
    wait_for_certificates(cluster);
    let status = summarize_report(&read_file(cluster, "a.pacs002.xml"));
    std::fs::remove_file(cluster.get_path("a.pacs002.xml")).unwrap();
    status
}

/// Calls `callback` after `delete_key` for member 0. Returns a connector with the restored key.
fn run_without_key(
    cluster: &TestCluster,
    delete_key: fn(&TestCluster, u16) -> TestConnector,
    callback: impl FnOnce(&TestConnector),
) -> TestConnector {
    let key_path = cluster.get_path("cluster/members/0/client.key");
    let mut keys: ClientKeys = load_secret(&key_path).unwrap();
    callback(&delete_key(cluster, 0));
    wait_for_certificates(cluster);
    keys.rotate(load_secret::<ClientKeys>(&key_path).unwrap().get_current().clone());
    save_secret(&key_path, &keys).unwrap();
    TestConnector::start(cluster, 0, "")
}

/// See `journal/lost-key-refusal-and-fallback-id.md`.
#[test]
#[ignore = "needs the program of release 0.4.0 in RELEASED_PROGRAM_0_4"]
#[should_panic(expected = "the refused transaction settled")]
fn known_issue_refused_payments_of_the_program_0_4_settle_after_a_key_is_restored() {
    let cluster = TestCluster::start();
    cluster.run_as(0, "register EndToEndId").expect_exit(0);
    let original = build_message(1, "TxId UETR").replace("TX-1", "ORDER-2");
    assert_eq!(run_program(&cluster, PROGRAM_0_4, 0, "submit", &original), "ACSC");
    let refused = build_message(2, "TxId UETR").replace("125.50", "7");
    let connector = run_without_key(&cluster, replace_lost_key, |_| {
        assert_eq!(run_program(&cluster, PROGRAM_0_4, 0, "submit", &refused), "RJCT AM05");
    });
    let report = post_message(&connector, &refused);
    assert_ne!(summarize_report(&report), "ACSC", "the refused transaction settled");
}

/// See `journal/contradicted-unreadable-original.md`.
#[test]
#[should_panic(expected = "the request got the status of the CSV row")]
fn known_issue_a_transaction_id_selects_an_unreadable_csv_row_despite_another_end_to_end_id() {
    let cluster = TestCluster::start();
    let [debtor, _] = start_connectors(&cluster, "EndToEndId");
    write_files(&cluster, &[("a.csv", "id,creditor,amount,currency\nTX-1,BKABZZ00,7.00,EUR\n")]);
    cluster.run_as(0, "submit a.csv").expect_exit(0);
    let overdraft = build_message(2, "TxId").replace("125.50", &(2 * OPENING_BALANCE).to_string());
    let query = name_original(PACS028, "EndToEndId=ORDER-2 TxId=TX-1");
    assert_statuses(&debtor, [(overdraft, "RJCT AM04"), (query.clone(), "PDNG")]);
    let report = post_message(&replace_lost_key(&cluster, 0), &query);
    assert_ne!(summarize_report(&report), "ACSC", "the request got the status of the CSV row");
}

/// See `journal/released-expiry-after-upgrade.md`.
#[test]
#[ignore = "needs the program of release 0.4.0 in RELEASED_PROGRAM_0_4"]
#[should_panic(expected = "the return's AB03 became AG09")]
fn known_issue_an_expiry_before_payments_of_the_program_0_4_changes_without_a_uetr() {
    let cluster = TestCluster::start();
    let [debtor, creditor] = start_connectors(&cluster, "TxId");
    let message = build_return("TxId=TX-1");
    assert_eq!(run_program(&cluster, PROGRAM_0_4, 1, "resolve --message", &message), "RJCT AB03");
    assert_statuses(&debtor, [(build_message(1, "TxId").replace("BKAB", "BKAC"), "ACSC")]);
    wait_for_certificates(&cluster);
    assert_ne!(resolve_message(&creditor, &message), "RJCT AG09", "the return's AB03 became AG09");
}

/// Settles a return, and resolves its incorrect copy `message` with the program in `variable_name`.
/// Asserts that a second resolution does not give AB03.
fn check_incorrect_return(variable_name: &str, message: &str) {
    let cluster = TestCluster::start();
    let [debtor, creditor] = start_connectors(&cluster, "UETR");
    assert_statuses(&debtor, [(build_message(1, "TxId UETR"), "ACSC")]);
    assert_statuses(&creditor, [(build_return_with_uetr(1), "ACSC")]);
    assert_eq!(run_program(&cluster, variable_name, 1, "resolve --message", message), "RJCT AB03");
    let status = resolve_message(&creditor, message);
    assert_ne!(status, "RJCT AB03", "the return kept AB03 although its corrected copy had settled");
}

fn build_return_with_uetr(index: u32) -> String {
    build_return(&format!("pacs.008=M-1 EndToEndId=ORDER-1 UETR={}", format_uetr(index)))
}

/// See `journal/no-expiry-without-a-selected-original.md`.
#[test]
#[ignore = "needs the program of release 0.4.0 in RELEASED_PROGRAM_0_4"]
#[should_panic(expected = "the return kept AB03 although its corrected copy had settled")]
fn known_issue_returned_payments_of_the_program_0_4_keep_ab03_for_a_wrong_uetr() {
    check_incorrect_return(PROGRAM_0_4, &build_return_with_uetr(9));
}

/// See `journal/no-expiry-without-a-selected-original.md`.
#[test]
#[ignore = "needs the program of release 0.5.0 in RELEASED_PROGRAM_0_5"]
#[should_panic(expected = "the return kept AB03 although its corrected copy had settled")]
fn known_issue_returned_payments_of_the_program_0_5_keep_ab03_for_a_wrong_uetr() {
    check_incorrect_return(PROGRAM_0_5, &build_return_with_uetr(9));
}

/// See `journal/no-expiry-without-a-selected-original.md`.
#[test]
#[ignore = "needs the program of release 0.5.0 in RELEASED_PROGRAM_0_5"]
#[should_panic(expected = "the return kept AB03 although its corrected copy had settled")]
fn known_issue_returned_payments_of_the_program_0_5_keep_ab03_for_a_wrong_receiver() {
    check_incorrect_return(PROGRAM_0_5, &build_return("TxId=TX-1").replace("BKAA", "BKAC"));
}

/// See `journal/copy-after-reused-transaction-id.md`.
#[test]
#[ignore = "needs the program of release 0.5.0 in RELEASED_PROGRAM_0_5"]
#[should_panic(expected = "the copy's ACSC became CH21")]
fn known_issue_copies_of_payments_of_the_program_0_5_get_ch21_after_a_reused_transaction_id() {
    let cluster = TestCluster::start();
    let [debtor, _] = start_connectors(&cluster, "UETR");
    let original = build_message(1, "TxId UETR");
    let copy = build_message(1, "TxId").replace("M-1", "M-8");
    for message in [&original, &copy] {
        assert_eq!(run_program(&cluster, PROGRAM_0_5, 0, "submit", message), "ACSC");
    }
    let reuse = original.replace("M-1", "M-2").replace(&format_uetr(1), &format_uetr(2));
    assert_statuses(&debtor, [(reuse, "ACSC")]);
    let report = post_message(&debtor, &copy);
    assert_ne!(summarize_report(&report), "RJCT CH21", "the copy's ACSC became CH21");
}

/// See `journal/unreadable-alias.md`.
#[test]
#[should_panic(expected = "the duplicate's ACSC became AB03")]
fn known_issue_a_duplicate_with_a_resolved_end_to_end_id_gets_ab03_after_a_key_is_restored() {
    let cluster = start_upgraded_cluster();
    // Release 0.2.0 wrote this marker, and paid a message under its `UETR` without guards.
    let alias_marker_id = "70656c68-616d-8000-8000-000000000001".parse().unwrap();
    send_transfer(&cluster, Transfer::new(OPERATOR, EUR, 0).with_id(alias_marker_id));
    let transfer =
        Transfer::new(AccountId(1), EUR, 12_550).with_id(format_uetr(1).parse().unwrap());
    send_transfer(&cluster, transfer.with_payload(build_message(1, "TxId UETR")));
    cluster.run_as(0, "register EndToEndId --message-type pacs.008").expect_exit(0);
    cluster.run_as(0, "register UETR --message-type pacs.009").expect_exit(0);
    let [resolved, duplicate] =
        ["", "UETR"].map(|x| build_message(1, x).replace("ORDER-1", "TX-1"));
    let connector = run_without_key(&cluster, replace_lost_key, |connector| {
        assert_eq!(resolve_message(connector, &resolved), "RJCT AB03");
        assert_eq!(resolve_message(connector, &duplicate), "ACSC");
    });
    let status = summarize_report(&post_message(&connector, &duplicate));
    assert_ne!(status, "RJCT AB03 ORIGINAL-ACSC", "the duplicate's ACSC became AB03");
}

#[test]
fn a_readable_alias_stops_a_copy_also_if_an_equal_payment_has_its_transaction_id() {
    let mut golden = GoldenCluster::from_release(RELEASE_0_2);
    golden.test.start_validators(0..6);
    golden.test.run_as(0, "register EndToEndId").expect_exit(0);
    let connector = TestConnector::start(&golden.test, 0, "");
    let [unrelated, copy] = [6, 3].map(|index| build_message(index, "TxId").replace("BKA", "GLD"));
    assert_statuses(&connector, [(unrelated.replace("ORDER-6", "TX-3"), "ACSC")]);
    let report =
        post_message(&connector, &copy.replace("M-3", "GOLDEN-2").replace("ORDER-3", "E2E-3"));
    assert_eq!(summarize_report(&report), "RJCT AM05 ORIGINAL-ACSC");
    assert!(report.contains("<AddtlInf>57-0<"), "the report lacks the original's location");
}

/// See `journal/unreadable-alias.md`.
#[test]
#[ignore = "needs the program of release 0.5.0 in RELEASED_PROGRAM_0_5"]
#[should_panic(expected = "the refused transaction settled")]
fn known_issue_refused_payments_of_the_program_0_5_settle_after_the_key_of_an_alias_is_restored() {
    let golden = start_cluster_with_aliases("UETR");
    let refused = build_message(7, "TxId UETR").replace("TX-7", "TX-3").replace("BKA", "GLD");
    let connector = run_without_key(&golden.test, rotate_and_delete_key, |_| {
        assert_eq!(run_program(&golden.test, PROGRAM_0_5, 0, "submit", &refused), "RJCT AM05");
    });
    let report = post_message(&connector, &refused);
    assert_ne!(summarize_report(&report), "ACSC", "the refused transaction settled");
}
