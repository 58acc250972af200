//! A message that 0.1.0 or 0.2.0 paid cannot pay again under any of its other references.

use std::fs;

use pelham_client::{SubmitError, Transfer, TransferResult};
use pelham_golden::{RELEASE_0_1, RELEASE_0_2};
use pelham_types::{AccountId, CurrencyCode};

use crate::{
    connector_process::TestConnector,
    repeated_requests::{
        assert_released_balances, get_released_location, request_status, start_payments,
        submit_altered_request, summarize_report,
    },
    support::TestCluster,
};

/// Pays the values of `uetr-and-tx.xml` under its `TxId`, with the library.
fn transfer_under_transaction_id(test: &TestCluster) -> Result<TransferResult, SubmitError> {
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let transfer = Transfer::new(AccountId(1), CurrencyCode(*b"EUR"), 100_000);
        test.cluster
            .create_client(AccountId(0))
            .unwrap()
            .transfer(transfer.with_reference("TX-1"))
            .await
    })
}

#[test]
fn library_pays_nothing_before_the_migration_and_no_copy_after_it() {
    for release in [RELEASE_0_1, RELEASE_0_2] {
        let golden = start_payments(release);
        let test = &golden.test;
        let result = transfer_under_transaction_id(test);
        assert!(matches!(result, Err(SubmitError::NotMigrated)), "{result:?}");
        let report = test.run_as(0, "migrate --json").expect_json(0);
        assert_eq!(report["unreadable_locations"], serde_json::json!([]));
        let result = transfer_under_transaction_id(test);
        assert!(matches!(result, Ok(TransferResult::Conflict(_))), "{result:?}");
        assert_released_balances(test);
    }
}

#[test]
fn first_command_migrates_before_it_sends() {
    for release in [RELEASE_0_1, RELEASE_0_2] {
        let golden = start_payments(release);
        let test = &golden.test;
        // The second row has the `TxId` of the last transaction of a message with three.
        let rows = "id,creditor,amount,currency\nTX-6,1,1006.00,EUR\nTX-10,4,1010.00,EUR\n";
        fs::write(test.get_path("rows.csv"), rows).unwrap();
        test.run_as(0, "submit rows.csv").expect_exit(1);
        test.run_as(0, "register UETR").expect_exit(0);
        let status = submit_altered_request(test, 0, "uetr-and-tx", &[("8000-", "9000-")]);
        let location = get_released_location(test, "uetr-and-tx");
        assert_eq!(status, format!("RJCT AM05 ORIGINAL-ACSC {location}"));
        assert_released_balances(test);

        // A rejected message has used up only its own id.
        test.run_as(5, "register UETR").expect_exit(0);
        let status = submit_altered_request(test, 5, "rejected-uetr", &[("8000-", "9000-")]);
        assert!(status.starts_with("ACSC"), "{status}");
    }
}

#[test]
fn registering_end_to_end_id_migrates_again_also_in_a_running_connector() {
    let golden = start_payments(RELEASE_0_2);
    let test = &golden.test;
    test.run_as(3, "migrate").expect_exit(0);
    let connector = TestConnector::start(test, 3, "");
    let message = fs::read_to_string(test.get_path("cluster/requests/end-to-end-and-tx.xml"));
    let copy = message.unwrap().replace("<TxId>TX-32</TxId>", "");
    let post_copy = || summarize_report(&connector.post_body("/v1/iso20022", &copy).text);
    assert_eq!(post_copy(), "RJCT CH21");
    test.run_as(3, "register EndToEndId").expect_exit(0);
    let location = get_released_location(test, "end-to-end-and-tx");
    assert_eq!(post_copy(), format!("RJCT AM05 ORIGINAL-ACSC {location}"));
    assert_released_balances(test);
}

#[test]
fn migration_lists_unreadable_messages_and_covers_them_once_the_key_is_restored() {
    let golden = start_payments(RELEASE_0_2);
    let test = &golden.test;
    let list_unreadable =
        || test.run_as(4, "migrate --json").expect_json(0)["unreadable_locations"].take();
    let expected = ["lost-key", "lost-key-return", "lost-key-return-without-id"]
        .map(|name| get_released_location(test, name));
    assert_eq!(list_unreadable(), serde_json::json!(expected));

    let key_file = test.get_path("cluster/members/4/client.key");
    fs::rename(key_file.with_extension("backup"), key_file).unwrap();
    assert_eq!(list_unreadable(), serde_json::json!([]));
    test.run_as(4, "transfer --to 1 --amount 1041 --currency EUR --id TX-41").expect_exit(1);
    assert_released_balances(test);
}

#[test]
fn repeat_of_an_unreadable_message_uses_up_its_transaction_id() {
    for (element, status) in
        [("UETR", "PDNG ORIGINAL-ACSC"), ("EndToEndId", "RJCT AM05 ORIGINAL-ACSC")]
    {
        let golden = start_payments(RELEASE_0_2);
        let test = &golden.test;
        test.run_as(4, &format!("register {element}")).expect_exit(0);
        let location = get_released_location(test, "lost-key");
        let send_copy = |replacements| submit_altered_request(test, 4, "lost-key", replacements);
        assert_eq!(send_copy(&[]), format!("{status} {location}"));
        test.run_as(4, "transfer --to 1 --amount 1041 --currency EUR --id TX-41").expect_exit(1);
        assert_eq!(send_copy(&[("8000-", "9000-")]), format!("RJCT AM05 ORIGINAL-ACSC {location}"));
        assert_released_balances(test);
    }
}

#[test]
fn settled_message_names_its_own_entry_whatever_has_its_id() {
    let golden = start_payments(RELEASE_0_2);
    let test = &golden.test;
    test.run_as(3, "resolve E2E-32 --transfer-id").expect_exit(1);
    test.run_as(3, "register EndToEndId").expect_exit(0);
    // The first payment with the `TxId` of `reused-tx.xml` is `uetr-and-tx.xml`.
    test.run_as(0, "register TxId").expect_exit(0);
    for (member, name) in [(3, "end-to-end-and-tx"), (0, "reused-tx")] {
        let expected = format!("RJCT AM05 ORIGINAL-ACSC {}", get_released_location(test, name));
        assert_eq!(submit_altered_request(test, member, name, &[]), expected);
    }
    assert_released_balances(test);
}

#[test]
fn status_request_gets_the_outcome_of_a_migrated_message_and_not_of_its_duplicate() {
    let golden = start_payments(RELEASE_0_2);
    let test = &golden.test;
    test.run_as(2, "register TxId").expect_exit(0);
    let location = get_released_location(test, "tx-and-uetr");
    let duplicate = format!("RJCT AM05 ORIGINAL-ACSC {location}");
    assert_eq!(submit_altered_request(test, 2, "tx-and-uetr", &[("TX-22", "TX-29")]), duplicate);
    assert_eq!(request_status(test, 2, "<OrgnlTxId>TX-22</OrgnlTxId>"), format!("ACSC {location}"));
    assert_eq!(request_status(test, 2, "<OrgnlTxId>TX-29</OrgnlTxId>"), duplicate);
}
