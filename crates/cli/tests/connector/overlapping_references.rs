//! A `TxId` that is the transfer id of another payment, also after a key loss. Member 0 pays member 1.

use pelham_client::{Guard, Transfer};
use pelham_config::{load_secret, save_secret};
use pelham_golden::RELEASE_0_2;
use pelham_types::{AccountId, ClientKeys, derive_transfer_id};

use crate::{
    copies::{EUR, build_record, send_transfer},
    exceptions::{PACS028, assert_statuses},
    identity::{convert_to_pacs009, name_original},
    list_texts,
    lost_keys::replace_lost_key,
    messages::{assert_payment_count, build_message, combine_messages},
    process::TestConnector,
    support::{OPENING_BALANCE, TestCluster, golden::GoldenCluster},
};

const SETTLED_DUPLICATE: &str = "RJCT AM05 ORIGINAL-ACSC";

fn start_registered_cluster(pacs008_element: &str, pacs009_element: &str) -> TestCluster {
    let cluster = TestCluster::start();
    for (element, type_name) in [(pacs008_element, "pacs.008"), (pacs009_element, "pacs.009")] {
        cluster.run_as(0, &format!("register {element} --message-type {type_name}")).expect_exit(0);
    }
    cluster
}

/// Like [`build_message`] with a `UETR` and the `TxId` `transaction_id`.
fn build_with_transaction_id(index: u32, transaction_id: &str) -> String {
    build_message(index, "TxId UETR").replace(&format!("TX-{index}"), transaction_id)
}

fn convert_to_overdraft(message: &str) -> String {
    message.replace("125.50", &(2 * OPENING_BALANCE).to_string())
}

#[test]
fn a_refusal_by_transaction_id_is_final_after_a_key_is_lost_and_restored() {
    let cluster = start_registered_cluster("UETR", "TxId");
    let build_reuse = |index| build_with_transaction_id(index, "TX-1").replace("125.50", "7");
    let duplicate = build_reuse(2).replace("M-2", "M-1").replace("ORDER-2", "ORDER-1");
    let overdraft = convert_to_overdraft(&build_with_transaction_id(5, "TX-1"));
    assert_statuses(
        &TestConnector::start(&cluster, 0, ""),
        [
            (convert_to_pacs009(&build_message(1, "TxId UETR")), "ACSC"),
            (duplicate.clone(), SETTLED_DUPLICATE),
            (build_reuse(3), "ACSC"),
            (overdraft.clone(), "RJCT AM04"),
        ],
    );
    let key_path = cluster.get_path("cluster/members/0/client.key");
    let mut keys: ClientKeys = load_secret(&key_path).unwrap();
    let cases = [
        (build_reuse(3), "ACSC"),
        (build_reuse(4), "RJCT AM05"),
        (overdraft, "RJCT AM04"),
        (build_with_transaction_id(6, "TX-1"), "RJCT AM05"),
    ];
    let connector = replace_lost_key(&cluster, 0);
    assert_statuses(&connector, [(duplicate.clone(), "RJCT AM05")]);
    assert_statuses(&connector, cases.clone());
    drop(connector);

    keys.rotate(load_secret::<ClientKeys>(&key_path).unwrap().get_current().clone());
    save_secret(&key_path, &keys).unwrap();
    let connector = TestConnector::start(&cluster, 0, "");
    assert_statuses(&connector, [(duplicate, SETTLED_DUPLICATE)]);
    assert_statuses(&connector, cases);
    assert_payment_count(&cluster, 2);
}

#[test]
fn a_transaction_id_never_gives_the_outcome_of_an_unreadable_end_to_end_id() {
    let cluster = start_registered_cluster("EndToEndId", "EndToEndId");
    let amount = OPENING_BALANCE.to_string();
    let [first, rejected, third, settled] =
        [(1, "TX-1"), (2, "ORDER-1"), (3, "TX-3"), (4, "ORDER-3")]
            .map(|(index, id)| build_with_transaction_id(index, id).replace("125.50", &amount));
    let connector = TestConnector::start(&cluster, 0, "");
    assert_statuses(
        &connector,
        [(first, "ACSC"), (rejected.clone(), "RJCT AM04"), (third, "RJCT AM04")],
    );
    cluster.run_as(1, &format!("transfer --to 0 --amount {amount} --currency EUR")).expect_exit(0);
    assert_statuses(&connector, [(settled.clone(), "ACSC")]);
    drop(connector);
    assert_statuses(
        &replace_lost_key(&cluster, 0),
        [(rejected, "RJCT AM05"), (settled, SETTLED_DUPLICATE)],
    );
}

#[test]
fn a_transaction_id_never_gives_acsc_for_an_unreadable_end_to_end_id_of_the_other_type() {
    for (element, expected) in [("TxId", SETTLED_DUPLICATE), ("UETR", "RJCT AM05")] {
        let cluster = start_registered_cluster(element, "EndToEndId");
        let original = convert_to_pacs009(&build_message(1, "UETR"));
        assert_statuses(&TestConnector::start(&cluster, 0, ""), [(original, "ACSC")]);
        let connector = replace_lost_key(&cluster, 0);
        assert_statuses(&connector, [(build_with_transaction_id(2, "ORDER-1"), expected)]);
        if element == "UETR" {
            let query = name_original(PACS028, "pacs.008=M-2 EndToEndId=ORDER-2 TxId=ORDER-1");
            assert_statuses(&connector, [(query, "PDNG")]);
        }
    }
}

#[test]
fn an_unreadable_payment_under_an_unregistered_end_to_end_id_stops_its_copy() {
    let cluster = TestCluster::start();
    // Release 0.1.0 paid a transaction without a `UETR` or a `TxId` like this.
    let transfer = Transfer::new(AccountId(1), EUR, 12_550).with_id(derive_transfer_id("ORDER-1"));
    send_transfer(&cluster, transfer.with_payload(build_message(1, "")));
    assert_statuses(
        &replace_lost_key(&cluster, 0),
        [(build_message(1, "UETR"), "RJCT AM05"), (build_message(2, "UETR"), "ACSC")],
    );
}

/// Asserts that `messages` get AM05 after member 0 has lost its key. Returns a connector with that key.
fn refuse_and_restore_key(cluster: &TestCluster, messages: &[&String]) -> TestConnector {
    refuse_without_key(cluster, messages, replace_lost_key)
}

/// Like [`replace_lost_key`] without the operator, whose action needs two keys on a released network.
pub fn rotate_and_delete_key(cluster: &TestCluster, member: u16) -> TestConnector {
    cluster.run_as(member, "key rotate").expect_exit(0);
    let key_path = cluster.get_path(&format!("cluster/members/{member}/client.key"));
    let keys: ClientKeys = load_secret(&key_path).unwrap();
    save_secret(&key_path, &ClientKeys::from(keys.get_current().clone())).unwrap();
    TestConnector::start(cluster, member, "")
}

/// Like [`refuse_and_restore_key`], with `delete_key` as the key loss.
fn refuse_without_key(
    cluster: &TestCluster,
    messages: &[&String],
    delete_key: fn(&TestCluster, u16) -> TestConnector,
) -> TestConnector {
    let key_path = cluster.get_path("cluster/members/0/client.key");
    let mut keys: ClientKeys = load_secret(&key_path).unwrap();
    let connector = delete_key(cluster, 0);
    for message in messages.repeat(2) {
        assert_statuses(&connector, [(message.clone(), "RJCT AM05")]);
    }
    drop(connector);
    keys.rotate(load_secret::<ClientKeys>(&key_path).unwrap().get_current().clone());
    save_secret(&key_path, &keys).unwrap();
    TestConnector::start(cluster, 0, "")
}

#[test]
fn a_refused_recurring_payment_gets_no_outcome_after_a_key_is_restored() {
    let cluster = TestCluster::start();
    // Release 0.1.0 paid a transaction without a `UETR` or a `TxId` like this.
    let transfer = Transfer::new(AccountId(1), EUR, 12_550).with_id(derive_transfer_id("ORDER-1"));
    send_transfer(&cluster, transfer.with_payload(build_message(1, "")));
    let copy = build_message(1, "UETR");
    let recurring = build_message(2, "TxId UETR").replace("ORDER-2", "ORDER-1");
    let connector = refuse_and_restore_key(&cluster, &[&copy, &recurring]);
    assert_statuses(&connector, [(copy, "ACSC"), (recurring, "RJCT AM05")]);
    assert_payment_count(&cluster, 1);
}

/// Starts the network of release 0.2.0, on which member 0 then registers `element` and migrates.
pub fn start_cluster_with_aliases(element: &str) -> GoldenCluster {
    let mut golden = GoldenCluster::from_release(RELEASE_0_2);
    golden.test.start_validators(0..6);
    golden.test.run_as(0, &format!("register {element}")).expect_exit(0);
    golden.test.run_as(0, "migrate").expect_exit(0);
    golden
}

#[test]
fn an_unreadable_alias_stops_a_copy_that_adds_a_transaction_id() {
    let golden = start_cluster_with_aliases("TxId");
    // Only the alias of `MsgId` and `EndToEndId` matches. Without its key, the original may lack a `TxId`.
    let copy = (build_message(7, "TxId").replace("BKA", "GLD"))
        .replace("M-7", "GOLDEN-2")
        .replace("ORDER-7", "E2E-3");
    let connector = refuse_without_key(&golden.test, &[&copy], rotate_and_delete_key);
    let unrelated = build_message(8, "TxId").replace("BKA", "GLD");
    assert_statuses(&connector, [(copy, "RJCT AM05"), (unrelated, "ACSC")]);
}

#[test]
fn a_refusal_by_an_unreadable_alias_is_final_after_a_key_is_restored() {
    for element in ["UETR", "EndToEndId"] {
        let golden = start_cluster_with_aliases(element);
        let [unrelated, recurring, with_used_id] = [(6, "ORDER-8"), (7, "TX-3"), (8, "TX-3")]
            .map(|(index, id)| build_with_transaction_id(index, id).replace("BKA", "GLD"));
        assert_statuses(&TestConnector::start(&golden.test, 0, ""), [(unrelated, "ACSC")]);
        let connector =
            refuse_without_key(&golden.test, &[&recurring, &with_used_id], rotate_and_delete_key);
        assert_statuses(&connector, [(recurring, "RJCT AM05"), (with_used_id, "RJCT AM05")]);
    }
}

#[test]
fn an_unreadable_alias_gives_am05_if_another_payment_has_the_fallback_id() {
    let golden = start_cluster_with_aliases("EndToEndId");
    let [unrelated, with_fallback_id, recurring] = [(6, "ORDER-8"), (8, "TX-8"), (9, "TX-3")]
        .map(|(index, id)| build_with_transaction_id(index, id).replace("BKA", "GLD"));
    assert_statuses(
        &TestConnector::start(&golden.test, 0, ""),
        [(unrelated, "ACSC"), (with_fallback_id, "ACSC")],
    );
    let recurring = recurring.replace("ORDER-9", "ORDER-8");
    let connector = refuse_without_key(&golden.test, &[&recurring], rotate_and_delete_key);
    assert_statuses(&connector, [(recurring, SETTLED_DUPLICATE)]);
}

#[test]
fn an_unreadable_alias_of_a_message_selects_no_payment_by_the_transaction_id() {
    let golden = start_cluster_with_aliases("EndToEndId");
    let [unrelated, message] = [(6, "TX-6"), (7, "ORDER-6")]
        .map(|(index, id)| build_with_transaction_id(index, id).replace("BKA", "GLD"));
    let connector = rotate_and_delete_key(&golden.test, 0);
    assert_statuses(&connector, [(unrelated, "ACSC")]);
    let message = message.replace("M-7", "GOLDEN-2").replace("ORDER-7", "E2E-3");
    assert_statuses(&connector, [(message, "RJCT AM05")]);
}

#[test]
fn a_refusal_by_registered_end_to_end_id_is_final_after_a_key_is_restored() {
    let cluster = start_registered_cluster("EndToEndId", "EndToEndId");
    let original = build_with_transaction_id(1, "ORDER-2");
    let original_cases = [
        (original, "ACSC"),
        (name_original(PACS028, "pacs.008=M-1 EndToEndId=ORDER-1 TxId=ORDER-2"), "ACSC"),
        (name_original(PACS028, "pacs.008=M-1 TxId=ORDER-2"), "PDNG"),
    ];
    assert_statuses(&TestConnector::start(&cluster, 0, ""), original_cases.clone());
    let refused = build_message(2, "TxId UETR").replace("125.50", "7");
    let connector = refuse_and_restore_key(&cluster, &[&refused]);
    assert_statuses(&connector, [(refused, "RJCT AM05")]);
    assert_statuses(&connector, original_cases);
    assert_payment_count(&cluster, 1);
}

#[test]
fn an_unreadable_settlement_is_not_reported_as_late() {
    let cluster = start_registered_cluster("EndToEndId", "TxId");
    let add_past_deadline = |message: String| {
        let date = "</IntrBkSttlmAmt><IntrBkSttlmDt>2020-01-01</IntrBkSttlmDt>\
                    <SttlmTmReq><RjctTm>12:00:00</RjctTm></SttlmTmReq>";
        message.replace("</IntrBkSttlmAmt>", date)
    };
    let by_end_to_end_id = add_past_deadline(build_message(1, "UETR"));
    let by_transaction_id = add_past_deadline(convert_to_pacs009(&build_message(2, "TxId")));
    // These are the entries of submissions on the settlement date.
    let id = derive_transfer_id("ORDER-1");
    let uetr = list_texts(&by_end_to_end_id, "UETR")[0].parse().unwrap();
    let guards = vec![Guard { id: uetr, payload: build_record(id, false, 12_550).0.into() }];
    let build_transfer = |id, message: &String| {
        Transfer::new(AccountId(1), EUR, 12_550).with_id(id).with_payload(message.clone())
    };
    send_transfer(&cluster, Transfer { guards, ..build_transfer(id, &by_end_to_end_id) });
    send_transfer(&cluster, build_transfer(derive_transfer_id("TX-2"), &by_transaction_id));
    assert_statuses(
        &TestConnector::start(&cluster, 0, ""),
        [
            (build_with_transaction_id(3, "TX-2").replace("125.50", "7"), "ACSC"),
            (by_end_to_end_id.clone(), "ACSC"),
            (by_transaction_id.clone(), "ACSC"),
        ],
    );
    assert_statuses(
        &replace_lost_key(&cluster, 0),
        [(by_transaction_id, SETTLED_DUPLICATE), (by_end_to_end_id, "RJCT AM05")],
    );
}

/// Returns two transactions with one `MsgId`. The second's `TxId` is the first's `EndToEndId`.
fn build_overlapping_pair(index: u32) -> [String; 2] {
    let second = build_with_transaction_id(index + 1, &format!("ORDER-{index}"));
    let second = second.replace(&format!("M-{}", index + 1), &format!("M-{index}"));
    [build_message(index, "UETR"), second]
}

#[test]
fn different_uetrs_distinguish_a_transaction_id_from_an_equal_end_to_end_id() {
    let cluster = start_registered_cluster("EndToEndId", "UETR");
    let connector = TestConnector::start(&cluster, 0, "");
    let mut pairs = [10, 20, 30, 40].map(build_overlapping_pair);
    for pair in &mut pairs[2..] {
        pair[1] = convert_to_pacs009(&pair[1]);
    }
    pairs[1].reverse();
    pairs[3].reverse();
    for message in [pairs.concat(), pairs.concat()].concat() {
        assert_statuses(&connector, [(message, "ACSC")]);
    }
    assert_statuses(&connector, [(combine_messages(build_overlapping_pair(50)), "ACSC ACSC")]);
    // With one `UETR`, the later transaction is a copy that has moved a reference.
    for (index, original_index) in [(60, 0), (70, 1)] {
        let pair = build_overlapping_pair(index)
            .map(|x| x.replace(&format!("{:08}", index + 1), &format!("{index:08}")));
        let (original, copy) = (pair[original_index].clone(), pair[1 - original_index].clone());
        assert_statuses(&connector, [(original, "ACSC"), (copy, SETTLED_DUPLICATE)]);
    }
    assert_payment_count(&cluster, 12);
}

#[test]
fn a_transaction_that_0_4_may_have_refused_despite_its_uetr_pays_nothing() {
    let cluster = TestCluster::start();
    // Like those of release 0.4.0, these entries precede the marker that `register` writes.
    let [first, second] = build_overlapping_pair(10);
    let transfer = Transfer::new(AccountId(1), EUR, 12_550);
    let first_id = derive_transfer_id("ORDER-10");
    send_transfer(&cluster, transfer.clone().with_id(first_id).with_payload(first));
    let id = derive_transfer_id("ORDER-1");
    let payload = build_record(id, true, 12_550).0.into();
    let guards = vec![Guard { id: derive_transfer_id("ORDER-2"), payload }];
    let transfer = transfer.with_id(id).with_payload(build_with_transaction_id(1, "ORDER-2"));
    send_transfer(&cluster, Transfer { guards, ..transfer });
    cluster.run_as(0, "register EndToEndId").expect_exit(0);
    assert_statuses(
        &TestConnector::start(&cluster, 0, ""),
        [second, build_message(2, "UETR").replace("M-2", "M-1")].map(|x| (x, SETTLED_DUPLICATE)),
    );
    assert_payment_count(&cluster, 2);
}

/// See `journal/unreadable-alias.md`.
#[test]
#[should_panic(expected = "the copy paid again")]
fn known_issue_an_unreadable_alias_stops_no_copy_if_an_equal_payment_has_its_transaction_id() {
    let mut golden = GoldenCluster::from_release(RELEASE_0_2);
    golden.test.start_validators(0..6);
    golden.test.run_as(0, "register EndToEndId").expect_exit(0);
    let connector = rotate_and_delete_key(&golden.test, 0);
    let [unrelated, copy] = [6, 3].map(|index| build_message(index, "TxId").replace("BKA", "GLD"));
    assert_statuses(&connector, [(unrelated.replace("ORDER-6", "TX-3"), "ACSC")]);
    let copy = copy.replace("M-3", "GOLDEN-2").replace("ORDER-3", "E2E-3");
    let report = crate::messages::post_message(&connector, &copy);
    let is_paid = list_texts(&report, "TxSts") == ["ACSC"] && !report.contains("already settled");
    assert!(!is_paid, "the copy paid again");
}
