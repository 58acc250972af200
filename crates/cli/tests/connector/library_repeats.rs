//! Known issues in which the library repeats a message of an earlier release by its `TxId`.
//! Member 0 pays member 1. See `journal/library-repeats-0.2.0-message.md`.

use pelham_client::{Client, ClientOptions, Transfer, TransferResult};
use pelham_config::load_secret;
use pelham_golden::{RELEASE_0_1, RELEASE_0_2};
use pelham_payments::settlement::get_result_name;
use pelham_types::{AccountId, ClientKeys};

use crate::{
    changed_answers::wait_for_certificates,
    copies::{EUR, send_transfer},
    messages::build_message,
    overlapping_references::rotate_and_delete_key,
    return_selection::format_uetr,
    support::golden::GoldenCluster,
};

fn build_transfer(reference: &str) -> Transfer {
    Transfer::new(AccountId(1), EUR, 12_550).with_reference(reference)
}

fn assert_unpaid(result: &TransferResult) {
    assert_ne!(get_result_name(result), "settled", "the library paid the TxId again");
}

#[test]
#[should_panic(expected = "the library paid the TxId again")]
fn known_issue_before_the_migration_the_library_repeats_a_message_of_0_1() {
    let mut golden = GoldenCluster::from_release(RELEASE_0_1);
    golden.test.start_validators(0..6);
    // Release 0.1.0 paid a message under its `UETR`, without guards or aliases.
    for index in [71, 72] {
        let transfer =
            Transfer::new(AccountId(1), EUR, 12_550).with_id(format_uetr(index).parse().unwrap());
        let result =
            send_transfer(&golden.test, transfer.with_payload(build_message(index, "TxId UETR")));
        assert_eq!(get_result_name(&result), "settled");
    }
    let result = send_transfer(&golden.test, build_transfer("TX-71"));
    golden.test.run_as(0, "migrate").expect_exit(0);
    wait_for_certificates(&golden.test);
    assert_eq!(get_result_name(&send_transfer(&golden.test, build_transfer("TX-72"))), "conflict");
    assert_unpaid(&result);
}

#[test]
#[should_panic(expected = "the library paid the TxId again")]
fn known_issue_before_the_migration_submit_marked_repeats_a_message_of_0_2() {
    let mut golden = GoldenCluster::from_release(RELEASE_0_2);
    golden.test.start_validators(0..6);
    assert_unpaid(&tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = golden.test.cluster.create_client(AccountId(0)).unwrap();
        client.submit_marked(build_transfer("TX-3"), &Default::default()).await.unwrap().await
    }));
}

#[test]
#[should_panic(expected = "the library paid the TxId again")]
fn known_issue_the_library_repeats_a_message_of_0_2_whose_key_was_lost_before_the_migration() {
    let mut golden = GoldenCluster::from_release(RELEASE_0_2);
    golden.test.start_validators(0..6);
    drop(rotate_and_delete_key(&golden.test, 0));
    golden.test.run_as(0, "migrate").expect_exit(0);
    wait_for_certificates(&golden.test);
    let network = golden.test.cluster.get_network().clone();
    let keys: ClientKeys =
        load_secret(&golden.test.get_path("cluster/members/0/client.key")).unwrap();
    assert_unpaid(&tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::connect(network, keys, ClientOptions::default()).await.unwrap();
        client.transfer(build_transfer("TX-3")).await.unwrap()
    }));
}
