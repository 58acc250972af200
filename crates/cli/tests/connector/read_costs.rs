//! A large message needs few reads for each transaction. With more, it stays pending on a long link.

use std::time::Duration;

use pelham_client::{Client, ClientOptions, Transfer, TransferResult};
use pelham_config::ClientConfig;
use pelham_payments::{
    Settler,
    message::{PreparedMessage, render_report},
};
use pelham_types::AccountId;

use crate::{
    copies::EUR,
    csv_rules::submit_rows,
    exceptions::PACS004,
    identity::name_original,
    list_texts,
    messages::{build_message, combine_messages},
    support::{TIMEOUT, TestCluster},
};

const TRANSACTION_COUNT: u32 = 500;

/// Settles `message`. Returns its locations, and the cost of the reads for each transaction.
fn settle_message(cluster: &TestCluster, member: u16, message: String) -> (Vec<String>, u64) {
    submit_message(cluster, member, message, false)
}

/// Like [`settle_message`]. If `is_resolution`, it resolves `message` and expects only rejections.
fn submit_message(
    cluster: &TestCluster,
    member: u16,
    message: String,
    is_resolution: bool,
) -> (Vec<String>, u64) {
    let config = ClientConfig::load(&cluster.cluster.get_client_config_file(AccountId(member)));
    let credentials = config.unwrap().load_credentials().unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let options = ClientOptions { read_timeout: TIMEOUT, ..ClientOptions::default() };
        let client = Client::connect(credentials.network, credentials.key, options).await.unwrap();
        let configuration = client.fetch_recent_configuration(Duration::ZERO).await.unwrap();
        let mut message = PreparedMessage::new(&configuration, AccountId(member), &message.into());
        if is_resolution {
            message.expire_transactions();
        }
        let submission = Settler::new(client, TIMEOUT).begin_submission();
        let report = render_report(&submission.settle_message(&message).await);
        let report = String::from_utf8(report).unwrap();
        let expected = if is_resolution { "RJCT" } else { "ACSC" };
        assert_eq!(list_texts(&report, "GrpSts"), [expected], "{report:.2000}");
        (
            list_texts(&report, "ClrSysRef"),
            submission.get_read_cost() / u64::from(TRANSACTION_COUNT),
        )
    })
}

fn build_payments(indexes: impl Iterator<Item = u32>) -> String {
    let build = |index: u32| {
        let transaction_id = format!("TX-{}<", index % TRANSACTION_COUNT);
        build_message(index, "TxId UETR").replace(&format!("TX-{index}<"), &transaction_id)
    };
    combine_messages(indexes.map(build))
}

#[test]
fn a_repeat_whose_guards_conflict_needs_no_search_and_reads_its_payloads_in_batches() {
    let cluster = TestCluster::start();
    let first = build_payments(0..TRANSACTION_COUNT);
    let reusing = build_payments(TRANSACTION_COUNT..2 * TRANSACTION_COUNT);
    let originals = [&first, &reusing].map(|x| settle_message(&cluster, 0, x.clone()).0);
    cluster.run_as(0, "key rotate").expect_exit(0);
    for (message, expected) in [first, reusing].into_iter().zip(originals) {
        let (locations, cost) = settle_message(&cluster, 0, message);
        assert_eq!(locations, expected);
        // The expected cost is 2, and that of a search 10.
        assert!(cost < 6, "{cost}");
    }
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
    cluster.run_as(0, "register UETR").expect_exit(0);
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
