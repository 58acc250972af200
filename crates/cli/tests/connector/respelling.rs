//! A CSV payment settles once, however a spreadsheet respells its id.

use std::{process::Stdio, thread, time::SystemTime};

use pelham_client::Transfer;
use pelham_iso20022::format_time;
use pelham_types::{AccountId, derive_transfer_id};
use serde_json::json;

use crate::{
    PACS008, UETR,
    copies::{EUR, send_transfer},
    exceptions::assert_statuses,
    files::{HEADER, read_file, select_columns, write_files},
    lost_keys::replace_lost_key,
    messages::{assert_payment_count, build_message},
    process::TestConnector,
    support::{CommandResult, TestCluster, golden::start_upgraded_cluster},
};

pub fn submit_row(cluster: &TestCluster, row: &str, options: &str) -> CommandResult {
    write_files(cluster, &[("a.csv", &format!("{HEADER}{row},EUR\n"))]);
    cluster.run_as(0, &format!("submit a.csv {options}"))
}

#[test]
fn an_unlisted_spelling_of_a_paid_row_is_refused() {
    let cluster = TestCluster::start();
    for (original, copy) in [("iNv-1", "INV-1"), ("2027/1/5", "2027-01-05"), ("1:30", "01:30:00")] {
        submit_row(&cluster, &format!("{original},1,5"), "").expect_exit(0);
        let expected = format!("settled with the id {}", derive_transfer_id(original));
        submit_row(&cluster, &format!("{copy},1,5"), "").expect_error(2, &expected);
        submit_row(&cluster, &format!("{copy},1,6"), "").expect_exit(0);
    }
}

#[test]
fn a_spelling_of_an_id_that_another_interface_paid_is_refused() {
    let cluster = TestCluster::start();
    for (original, copy) in [
        ("4711.00", "4711"),
        ("01.10", "1.1"),
        ("+0049", "49"),
        ("7", "007"),
        ("1-2", "2027-01-02"),
    ] {
        let transfer = format!("transfer --to 1 --amount 5 --currency EUR --id {original}");
        cluster.run_as(0, &transfer).expect_exit(0);
        submit_row(&cluster, &format!("{copy},1,5"), "").expect_error(2, &format!("{original:?}"));
    }
    let message = PACS008.replace("<UETR>", "<TxId>0042</TxId><UETR>");
    write_files(&cluster, &[("b.xml", &message)]);
    cluster.run_as(0, "submit b.xml").expect_exit(0);
    submit_row(&cluster, "42,1,125.50", "").expect_error(2, "\"0042\"");
}

#[test]
fn two_inputs_with_spellings_of_one_payment_are_refused() {
    let cluster = TestCluster::start();
    write_files(&cluster, &[("b.csv", &format!("{HEADER}0042,1,5,EUR\n"))]);
    submit_row(&cluster, "42,1,5", "b.csv")
        .expect_error(2, "b.csv line 2 repeats a.csv line 2 with another spelling");
    submit_row(&cluster, "42,1,5", "b.csv --intact-ids").expect_exit(0);
}

/// Each command may pass its look-ups before another has paid, so only the ledger can decide.
/// No row looks up these letter cases, so the guards are needed even if the commands do not overlap.
#[test]
fn concurrent_spellings_pay_once() {
    const ROW_COUNT: usize = 200;
    let cluster = TestCluster::start();
    let prefixes = ["iNv", "InV", "inV", "INv"];
    thread::scope(|scope| {
        for prefix in prefixes {
            let rows = String::from_iter(
                (0..ROW_COUNT).map(|index| format!("{prefix}-{index},1,1,EUR\n")),
            );
            write_files(&cluster, &[(&format!("{prefix}.csv"), &format!("{HEADER}{rows}"))]);
            let mut command = cluster.build_client_command(0, &format!("submit {prefix}.csv"));
            scope.spawn(move || {
                let status = command.stdout(Stdio::null()).status().unwrap();
                assert!(matches!(status.code(), Some(0..=2)), "{status}");
            });
        }
    });
    let names = prefixes.map(|prefix| format!("{prefix}.outcomes.csv"));
    let outcomes = (names.iter().filter(|name| cluster.get_path(name).exists()))
        .flat_map(|name| select_columns(&read_file(&cluster, name), "id outcome"));
    let (settled, others): (Vec<_>, Vec<_>) = outcomes.partition(|row| row.ends_with("settled"));
    assert_eq!(settled.len(), ROW_COUNT);
    assert!(others.iter().all(|row| row.ends_with("conflict")), "{others:?}");
}

#[test]
fn a_guard_blocks_neither_a_repeat_after_a_rotation_nor_the_successor_of_a_rejection() {
    let cluster = TestCluster::start();
    submit_row(&cluster, "aB-1,1,5", "").expect_exit(0);
    cluster.run_as(0, "key rotate").expect_exit(0);
    assert_eq!(
        submit_row(&cluster, "aB-1,1,5", "--json").expect_json(0)["already_settled_count"],
        1
    );

    submit_row(&cluster, "aB-2,1,1500000", "").expect_exit(1);
    cluster.run_as(2, "transfer --to 0 --amount 1000000 --currency EUR").expect_exit(0);
    submit_row(&cluster, "Ab-2,1,1500000", "").expect_exit(0);
    submit_row(&cluster, "ab-2,1,1500000", "").expect_error(2, "would pay again");
    submit_row(&cluster, "aB-2,1,1500000", "").expect_exit(1);
}

#[test]
fn an_unlisted_spelling_that_another_interface_paid_is_refused() {
    let cluster = TestCluster::start();
    let connector = TestConnector::start(&cluster, 0, "");
    cluster.run_as(0, "register EndToEndId").expect_exit(0);
    cluster.run_as(0, "transfer --to 1 --amount 5 --currency EUR --id iNv-1").expect_exit(0);
    let body = json!({"id": "2027/1/5", "creditor": 1, "amount": "5", "currency": "EUR"});
    connector.post_body("/v1/transfers", body).expect_json(200);
    let build = |index, names| build_message(index, names).replace("125.50", "5");
    // The last one has more guards than one transfer can carry.
    let messages = [
        build(1, "TxId UETR").replace("TX-1", "tX-1"),
        build(2, "").replace("ORDER-2", "oRDER-2"),
        build(3, "TxId UETR").replace("TX-3", "tX-3").replace("ORDER-3", "oRDER-3"),
    ];
    (0..2).for_each(|_| assert_statuses(&connector, messages.clone().map(|x| (x, "ACSC"))));
    for copy in ["INV-1", "2027-01-05", "TX-1", "ORDER-2", "TX-3", "ORDER-3"] {
        submit_row(&cluster, &format!("{copy},1,5"), "").expect_error(2, "would pay again");
    }
    submit_row(&cluster, "INV-1,1,6", "").expect_exit(0);
    assert_payment_count(&cluster, 6);
}

#[test]
fn a_spelling_guard_stops_no_payment_of_another_interface() {
    let cluster = TestCluster::start();
    let pay = |id: &str, exit_code| {
        let arguments = format!("transfer --to 1 --amount 600000 --currency EUR --id {id} --json");
        cluster.run_as(0, &arguments).expect_json(exit_code)["already_settled"] == true
    };
    assert!(!pay("aBc", 0) && !pay("xYz", 1));
    cluster.run_as(2, "transfer --to 0 --amount 1000000 --currency EUR").expect_exit(0);
    assert!(!pay("abC", 0) && !pay("xyZ", 0));
    cluster.run_as(0, "key rotate").expect_exit(0);
    assert!(pay("aBc", 0) && pay("abC", 0));
    submit_row(&cluster, "XYZ,1,600000", "").expect_error(2, "would pay again");

    let build =
        |index: u32, text| build_message(index, "TxId UETR").replace(&format!("TX-{index}"), text);
    let messages = [build(1, "tXa"), build(2, "txA"), build(2, "txA")];
    assert_statuses(&TestConnector::start(&cluster, 0, ""), messages.map(|x| (x, "ACSC")));
    assert_payment_count(&cluster, 5);
}

/// The scan of the member's entries ends before the last row is checked.
#[test]
fn a_large_file_is_checked_for_the_spellings_of_a_transaction_id() {
    let cluster = TestCluster::start();
    write_files(&cluster, &[("b.xml", &PACS008.replace("<UETR>", "<TxId>0042</TxId><UETR>"))]);
    cluster.run_as(0, "submit b.xml").expect_exit(0);
    let rows = String::from_iter((0..6000).map(|index| format!("R-{index},1,1,EUR\n")));
    submit_row(&cluster, &format!("{rows}42,1,125.50"), "").expect_error(2, "\"0042\"");
}

#[test]
fn a_large_file_is_checked_for_a_transaction_id_that_a_rejected_transfer_had_first() {
    let cluster = TestCluster::start();
    cluster.run_as(0, "transfer --to 1 --amount 9000000 --currency EUR --id 0042").expect_exit(1);
    write_files(&cluster, &[("b.xml", &PACS008.replace("<UETR>", "<TxId>0042</TxId><UETR>"))]);
    cluster.run_as(0, "submit b.xml").expect_exit(0);
    let rows = String::from_iter((0..6000).map(|index| format!("R-{index},1,1,EUR\n")));
    submit_row(&cluster, &format!("{rows}42,1,125.50"), "").expect_error(2, "would pay again");
}

fn pay_with_library(cluster: &TestCluster, reference: &str) {
    send_transfer(cluster, Transfer::new(AccountId(1), EUR, 500).with_reference(reference));
}

#[test]
fn an_unlisted_spelling_that_an_earlier_release_paid_is_refused() {
    let cluster = start_upgraded_cluster();
    pay_with_library(&cluster, "iNv-1");
    let message = PACS008.replace("<UETR>", "<TxId>tX-1</TxId><UETR>");
    let transfer = Transfer::new(AccountId(1), EUR, 12_550).with_id(UETR.parse().unwrap());
    send_transfer(&cluster, transfer.with_payload(message));
    submit_row(&cluster, "INV-1,1,5", "").expect_error(2, "would pay again");
    submit_row(&cluster, "TX-1,1,125.50", "").expect_error(2, "would pay again");
    submit_row(&cluster, "iNv-1,1,5", "").expect_exit(0);
    submit_row(&cluster, "INV-2,1,5", "").expect_exit(0);
    assert_payment_count(&cluster, 3);
}

#[test]
#[should_panic(expected = "the copy paid again")]
fn known_issue_an_unlisted_spelling_that_the_library_paid_pays_again() {
    let cluster = TestCluster::start();
    pay_with_library(&cluster, "iNv-1");
    assert_ne!(submit_row(&cluster, "INV-1,1,5", "").exit_code, Some(0), "the copy paid again");
}

#[test]
#[should_panic(expected = "the copy paid again")]
fn known_issue_an_unlisted_spelling_that_0_1_paid_without_its_text_pays_again() {
    let cluster = start_upgraded_cluster();
    let transfer = Transfer::new(AccountId(1), EUR, 500).with_id(derive_transfer_id("iNv-1"));
    send_transfer(&cluster, transfer);
    assert_ne!(submit_row(&cluster, "INV-1,1,5", "").exit_code, Some(0), "the copy paid again");
}

#[test]
#[should_panic(expected = "the copy paid again")]
fn known_issue_an_unlisted_spelling_under_a_lost_key_pays_again() {
    let cluster = start_upgraded_cluster();
    pay_with_library(&cluster, "iNv-1");
    drop(replace_lost_key(&cluster, 0));
    assert_ne!(submit_row(&cluster, "INV-1,1,5", "").exit_code, Some(0), "the copy paid again");
}

#[test]
fn a_date_serial_is_refused_beside_another_id_of_five_digits() {
    const UNIX_EPOCH_SERIAL: u64 = 25_569;
    let cluster = TestCluster::start();
    let time_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    submit_row(&cluster, &format!("{},1,5", &format_time(time_ms)[..10]), "").expect_exit(0);
    let rows = format!("12345,1,1,EUR\n{},1,5", UNIX_EPOCH_SERIAL + time_ms / 86_400_000);
    assert_ne!(submit_row(&cluster, &rows, "").exit_code, Some(0), "the copy paid again");
}

#[test]
fn a_date_serial_is_refused_after_each_listed_notation_of_its_date() {
    let cluster = TestCluster::start();
    let notations = [
        ("2027-01-02", "46389"),
        ("2027/1/3", "46390"),
        ("2019-05", "43586"),
        ("2027-01-04 10:20", "46391.4305555556"),
        ("1-05", "46392"),
        ("06.01.2027", "46393"),
        ("1/7/27", "46394"),
        ("08-JAN", "46395"),
        ("9 January 2027", "46396"),
        ("Feb-27", "46419"),
        ("März 2027", "46447"),
        ("04/2027", "46478"),
    ];
    for (original, serial) in notations {
        submit_row(&cluster, &format!("{original},1,5"), "--intact-ids").expect_exit(0);
        let rows = format!("12345,1,1,EUR\n{serial},1,5");
        submit_row(&cluster, &rows, "").expect_error(2, "line 3: the same payment settled");
    }
    pay_with_library(&cluster, "2027-01-10");
    submit_row(&cluster, "12345,1,1,EUR\n46397,1,5", "").expect_error(2, "\"2027-01-10\"");
    submit_row(&cluster, "12345,1,1,EUR\n46389,1,7,EUR\n46398,1,5", "").expect_exit(0);
    submit_row(&cluster, "46390,1,5", "--intact-ids").expect_exit(0);
    let repeat = submit_row(&cluster, "12345,1,1,EUR\n46390,1,5", "--json").expect_json(0);
    assert_eq!(repeat["already_settled_count"], 2);
}

#[test]
fn a_date_serial_shares_the_guard_of_its_date() {
    let cluster = TestCluster::start();
    write_files(&cluster, &[("b.csv", &format!("{HEADER}2019/5/2,1,5,EUR\n"))]);
    submit_row(&cluster, "43587,1,5", "b.csv").expect_error(2, "with another spelling");
    submit_row(&cluster, "43587,1,5", "").expect_exit(0);
    cluster.run_as(0, "submit b.csv").expect_error(2, "would pay again");
    // Neither the library nor release 0.4.0 sends the guard of the date.
    pay_with_library(&cluster, "43588");
    submit_row(&cluster, "2019-05-03,1,5", "").expect_error(2, "\"43588\"");
}

#[test]
fn a_serial_row_sends_the_guard_of_its_date() {
    let cluster = TestCluster::start();
    // A date does not look up its serial with grouping.
    submit_row(&cluster, "43'587,1,5", "").expect_exit(0);
    let expected = format!("settled with the id {}", derive_transfer_id("43'587"));
    submit_row(&cluster, "2019-05-02,1,5", "").expect_error(2, &expected);
}

#[test]
fn a_date_with_a_time_is_refused_after_its_unguarded_serial() {
    let cluster = TestCluster::start();
    for (original, copy) in [
        ("46389", "2027-01-02 00:00:00"),
        ("46390.5", "2027-01-03 12:00"),
        ("46390,43056", "2027-01-03T10:20:00"),
        ("1-4", "2027-01-04 00:00:00"),
    ] {
        pay_with_library(&cluster, original);
        submit_row(&cluster, &format!("{copy},1,5"), "").expect_error(2, &format!("{original:?}"));
    }
}

#[test]
fn sequential_decimal_ids_are_distinct_payments() {
    let cluster = TestCluster::start();
    for prefix in [27009, 46009] {
        let rows = Vec::from_iter((1..=100).map(|index| format!("{prefix}.{index:05},1,5")));
        submit_row(&cluster, &rows.join(",EUR\n"), "").expect_exit(0);
    }
}

/// Pays 1 EUR and then 2 EUR with the `TxId` `1-1`.
fn pay_with_reused_transaction_id(cluster: &TestCluster) {
    for index in 1..=2 {
        let message = build_message(index, "TxId UETR").replace(&format!("TX-{index}"), "1-1");
        write_files(cluster, &[("b.xml", &message.replace("125.50", &index.to_string()))]);
        cluster.run_as(0, "submit b.xml").expect_exit(0);
    }
}

#[test]
fn a_reused_transaction_id_stops_no_invoice_number_with_other_values() {
    let cluster = TestCluster::start();
    pay_with_reused_transaction_id(&cluster);
    // The serials of 1 January 1928 and 2027.
    submit_row(&cluster, "10228,1,5,EUR\n46388,1,5", "").expect_exit(0);
    submit_row(&cluster, "10228,1,1,EUR\n046388,1,1", "").expect_error(2, "line 3: the same");
}

#[test]
#[should_panic(expected = "the copy paid again")]
fn known_issue_the_serial_of_a_reused_transaction_id_pays_again() {
    let cluster = TestCluster::start();
    pay_with_reused_transaction_id(&cluster);
    let result = submit_row(&cluster, "12345,1,1,EUR\n46388,1,2", "");
    assert_ne!(result.exit_code, Some(0), "the copy paid again");
}

#[test]
#[should_panic(expected = "the copy paid again")]
fn known_issue_the_serial_of_a_date_before_2018_pays_again() {
    let cluster = TestCluster::start();
    submit_row(&cluster, "2017-12-31,1,5", "").expect_exit(0);
    assert_ne!(submit_row(&cluster, "43100,1,5", "").exit_code, Some(0), "the copy paid again");
}

#[test]
fn a_date_is_refused_after_a_command_has_paid_its_formatted_serial() {
    let cluster = TestCluster::start();
    for (original, copy) in
        [("46,389.00", "2027-01-02"), ("46390.50", "2027-01-03 12:00"), ("46,391", "2027-01-04")]
    {
        cluster
            .run_as(0, &format!("transfer --to 1 --amount 5 --currency EUR --id {original}"))
            .expect_exit(0);
        let expected = format!("settled with the id {}", derive_transfer_id(original));
        submit_row(&cluster, &format!("{copy},1,5"), "").expect_error(2, &expected);
    }
}

#[test]
fn a_date_is_refused_after_its_unguarded_serial_with_zeros() {
    let cluster = TestCluster::start();
    cluster.run_as(0, "transfer --to 1 --amount 5 --currency EUR --id 0046392").expect_exit(0);
    submit_row(&cluster, "2027-01-05,1,5", "").expect_error(2, "would pay again");
    // Like release 0.4.0, the library sends no guard of the date.
    send_transfer(&cluster, Transfer::new(AccountId(1), EUR, 500).with_reference("46393.00"));
    submit_row(&cluster, "2027-01-06,1,5", "").expect_error(2, "would pay again");
}

#[test]
fn a_row_is_refused_after_a_serial_with_another_precision_or_apostrophe() {
    let cluster = TestCluster::start();
    let exit_codes = [
        ("46399.4305555556", "46399.43056"),
        ("46400.43056", "46400.4305555556"),
        ("46’390", "2027-01-03"),
        ("2027-01-15", "46’402"),
    ]
    .map(|(original, copy)| {
        cluster
            .run_as(0, &format!("transfer --to 1 --amount 5 --currency EUR --id {original}"))
            .expect_exit(0);
        let result = submit_row(&cluster, &format!("10001,1,5,EUR\n{copy},1,5"), "");
        result.exit_code.filter(|_| result.stderr.contains("would pay again"))
    });
    assert_eq!(exit_codes, [Some(2); 4]);
}

#[test]
#[should_panic(expected = "a distinct row was refused")]
fn known_issue_an_unreadable_transaction_id_stops_the_serials_of_its_date() {
    let cluster = TestCluster::start();
    pay_with_reused_transaction_id(&cluster);
    crate::lost_keys::replace_lost_key(&cluster, 0);
    let result = submit_row(&cluster, "43101,2,7", "");
    assert_eq!(result.exit_code, Some(0), "a distinct row was refused");
}

/// Like release 0.4.0, the library sends no guard of the date.
#[test]
#[should_panic(expected = "the copy paid again")]
fn known_issue_a_date_pays_again_after_its_grouped_serial_without_a_guard() {
    let cluster = TestCluster::start();
    send_transfer(&cluster, Transfer::new(AccountId(1), EUR, 500).with_reference("46,392"));
    let result = submit_row(&cluster, "2027-01-05,1,5", "");
    assert_ne!(result.exit_code, Some(0), "the copy paid again");
}
