//! A large message needs few reads for each transaction. With more, it stays pending on a long link.

use std::time::Duration;

use pelham_client::{Client, ClientOptions, Transfer, TransferResult};
use pelham_config::ClientConfig;
use pelham_payments::{
    Settler,
    message::{PreparedMessage, render_report},
};
use pelham_types::{AccountId, CurrencyCode};

use crate::{
    csv_rules::submit_rows,
    examples::{PACS004, build_message, combine_messages, name_original},
    list_texts,
    support::{TIMEOUT, TestCluster},
};

const EUR: CurrencyCode = CurrencyCode(*b"EUR");
const TRANSACTION_COUNT: u32 = 500;

/// Settles `message`. Returns its locations, and the cost of the reads for each transaction.
fn settle_message(cluster: &TestCluster, member: u16, message: String) -> (Vec<String>, u64) {
    let config = ClientConfig::load(&cluster.cluster.get_client_config_file(AccountId(member)));
    let credentials = config.unwrap().load_credentials().unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let options = ClientOptions { read_timeout: TIMEOUT, ..ClientOptions::default() };
        let client = Client::connect(credentials.network, credentials.key, options).await.unwrap();
        let configuration = client.fetch_recent_configuration(Duration::ZERO).await.unwrap();
        let message =
            PreparedMessage::new((&*configuration).into(), AccountId(member), &message.into());
        let submission = Settler::new(client, TIMEOUT).begin_submission();
        let report = render_report(&submission.settle_message(&message).await);
        let report = String::from_utf8(report).unwrap();
        assert_eq!(list_texts(&report, "GrpSts"), ["ACSC"], "{report:.2000}");
        (
            list_texts(&report, "ClrSysRef"),
            submission.get_read_cost() / u64::from(TRANSACTION_COUNT),
        )
    })
}

fn build_payments(indexes: impl Iterator<Item = u32>) -> String {
    combine_messages(indexes.map(|index| build_message(index, "TxId UETR")))
}

#[test]
fn a_payment_and_its_repeat_after_a_rotation_need_no_read() {
    let cluster = TestCluster::start();
    let message = build_payments(0..TRANSACTION_COUNT);
    let first = settle_message(&cluster, 0, message.clone());
    cluster.run_as(0, "key rotate").expect_exit(0);
    assert_eq!(settle_message(&cluster, 0, message), first);
    assert_eq!(first.1, 0);
}

#[test]
fn returns_that_name_only_locations_read_each_block_once() {
    let cluster = TestCluster::start();
    let (locations, _) = settle_message(&cluster, 0, build_payments(0..TRANSACTION_COUNT));
    let returns = locations.iter().map(|location| {
        let message = name_original(PACS004, &format!("ClrSysRef={location}"));
        message.replace("ClrSysRef", "OrgnlClrSysRef").replace("RETURN-1", location)
    });
    let (_, cost) = settle_message(&cluster, 1, combine_messages(returns));
    assert!(cost < 128, "{cost}");
}

fn submit_numbered_rows(cluster: &TestCluster, row_count: usize, amount: u32, exit_code: i32) {
    let rows = Vec::from_iter((0..row_count).map(|index| format!("PAY-{index},1,{amount}")));
    submit_rows(cluster, &(rows.join(",EUR\n") + ",EUR\n"), "").expect_exit(exit_code);
}

/// A look-up of an absent id takes at least 10 ms, so sequential ones exceed `TIMEOUT`.
#[test]
fn the_conflicts_of_a_batch_are_resolved_concurrently() {
    const TRANSFER_COUNT: usize = 10_000;
    let cluster = TestCluster::start();
    submit_numbered_rows(&cluster, TRANSFER_COUNT, 1, 0);
    let results = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let settler = Settler::new(cluster.cluster.create_client(AccountId(0)).unwrap(), TIMEOUT);
        let transfers = (0..TRANSFER_COUNT).map(|index| {
            Transfer::new(AccountId(1), EUR, 200).with_reference(&format!("PAY-{index}"))
        });
        settler.begin_submission().settle_transfers(transfers.collect()).await
    });
    let conflicts = results.iter().filter(|result| matches!(result, TransferResult::Conflict(_)));
    assert_eq!(conflicts.count(), TRANSFER_COUNT);
}
