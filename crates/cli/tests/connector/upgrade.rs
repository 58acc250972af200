//! What a member's first process of this release learns from its history. Member 0 pays member 1.

use pelham_client::{Cursor, Transfer};
use pelham_golden::RELEASE_0_1;
use pelham_iso20022::derive_custom_id;
use pelham_types::{AccountId, BATCH_WINDOW_ROUNDS, OPERATOR, wire};

use crate::{
    PACS008, UETR,
    copies::{EUR, send_transfer},
    exceptions::{assert_statuses, replace_element},
    files::{HEADER, write_files},
    process::TestConnector,
    support::{
        TestCluster,
        golden::{GoldenCluster, start_upgraded_cluster},
        wait_until,
    },
};

/// Pays [`PACS008`] without a registration, as releases 0.1.0 and 0.2.0 did.
fn pay_unregistered(cluster: &TestCluster) {
    let transfer = Transfer::new(AccountId(1), EUR, 12_550).with_id(UETR.parse().unwrap());
    send_transfer(cluster, transfer.with_payload(PACS008));
}

#[test]
fn a_copy_of_a_first_release_payment_without_its_uetr_pays_nothing() {
    let mut golden = GoldenCluster::from_release(RELEASE_0_1);
    golden.test.start_validators(0..6);
    golden.test.run_as(0, "register TxId").expect_exit(0);
    let message = std::fs::read_to_string(golden.test.get_path("cluster/inputs/pacs008.xml"));
    let copy = replace_element(&message.unwrap(), "UETR", "<TxId>TX-1</TxId>");
    assert_statuses(&TestConnector::start(&golden.test, 0, ""), [(copy, "ACSC ACSC")]);
    golden.test.run_as(0, "lookup TX-1").expect_error(3, "another reference");
}

#[test]
fn a_resolution_reads_no_entry_after_the_upgrade_marker() {
    let cluster = TestCluster::start();
    let rows = String::from_iter((0..1100).map(|index| format!("ROW-{index},1,1,EUR\n")));
    write_files(&cluster, &[("a.csv", &format!("{HEADER}{rows}"))]);
    cluster.run_as(0, "submit a.csv").expect_exit(0);
    let lookup = format!("lookup {}", derive_custom_id("pelham/upgrade", &()));
    wait_until("the marker has an entry", || {
        cluster.run_as(0, &lookup).stderr.contains("another reference").then_some(())
    });
    pay_unregistered(&cluster);
    cluster.run_as(0, "resolve UNUSED").expect_exit(1);
}

#[test]
fn a_scan_continues_at_its_last_saved_cursor() {
    for (saved_count, expected_exit_code) in [(0, 2), (5, 1)] {
        let cluster = TestCluster::start();
        pay_unregistered(&cluster);
        let payment = cluster.run_as(0, &format!("lookup {UETR} --json")).expect_json(0);
        for number in 0..saved_count {
            let is_last = number + 1 == saved_count;
            let height = payment["height"].as_u64().unwrap() + u64::from(is_last);
            let mut payload = Vec::new();
            wire::append_value(&mut payload, &(4u8, Cursor { height, position: 0 }));
            let id = derive_custom_id("pelham/scan", &("history", number as u32));
            send_transfer(
                &cluster,
                Transfer::new(OPERATOR, EUR, 0).with_id(id).with_payload(payload),
            );
        }
        cluster.run_as(0, "resolve UNUSED").expect_exit(expected_exit_code);
    }
}

#[test]
fn a_migration_reads_no_transfer_long_after_the_first_payment_of_this_release() {
    let cluster = start_upgraded_cluster();
    let transfer = "transfer --to 1 --amount 1 --currency EUR --json";
    let pay = || cluster.run_as(0, transfer).expect_json(0)["height"].as_u64().unwrap();
    let last_height = pay() + BATCH_WINDOW_ROUNDS;
    wait_until("the batch window has passed", || (pay() > last_height).then_some(()));
    let transfer = Transfer::new(AccountId(1), EUR, 12_550).with_id(UETR.parse().unwrap());
    send_transfer(
        &cluster,
        transfer.with_payload(PACS008.replace("<UETR>", "<TxId>TX-1</TxId><UETR>")),
    );
    cluster.run_as(0, "migrate").expect_exit(0);
    cluster.run_as(0, "transfer --to 1 --amount 1 --currency EUR --id TX-1").expect_exit(0);
}

#[test]
fn a_migration_waits_for_the_blocks_that_can_include_a_batch_in_flight() {
    let cluster = start_upgraded_cluster();
    let transfer = "transfer --to 2 --amount 1 --currency EUR --json";
    let fetch_height = || cluster.run_as(1, transfer).expect_json(0)["height"].as_u64().unwrap();
    let start_height = fetch_height();
    std::fs::write(cluster.get_path("rows.csv"), "id,creditor,amount,currency\nA,1,1,EUR\n")
        .unwrap();
    cluster.run_as(0, "submit rows.csv").expect_exit(0);
    let row_height =
        cluster.run_as(0, "lookup A --json").expect_json(0)["height"].as_u64().unwrap();
    assert!(row_height > start_height + BATCH_WINDOW_ROUNDS, "{start_height} {row_height}");
}
