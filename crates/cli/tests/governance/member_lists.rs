//! One action adds a file of members, whatever its length.

use std::{fs, ops::Range};

use pelham_crypto::{hash_value, signature::SigningKey};
use serde_json::{Value, json};

use crate::{OPERATOR, support::TestCluster};

/// Each card has a separate encryption key, so that 3,000 take four operations.
fn write_cards(test: &TestCluster, name: &str, indexes: impl Iterator<Item = u32>) {
    let derive_key =
        |domain, index: u32| SigningKey::from_bytes(&hash_value(domain, &index).0).get_public_key();
    let build_card = |index| {
        let identity =
            json!({"name": format!("Savings bank {index}"), "clearing_id": format!("S{index}")});
        let [key, encryption_key] =
            ["signing", "encryption"].map(|domain| derive_key(domain, index));
        let content =
            json!({"identity": identity, "client_key": key, "encryption_key": encryption_key});
        json!({"format_version": 1, "content": content})
    };
    fs::write(test.get_path(name), Value::from_iter(indexes.map(build_card)).to_string()).unwrap();
}

fn assert_added_members(test: &TestCluster, expected: Range<u32>) {
    let report = test.run_json("cluster/operator", "configuration", 0);
    let names = report["members"].as_array().unwrap()[6..].iter();
    let names = names.map(|member| member["name"].as_str().unwrap().to_owned());
    assert!(names.eq(expected.map(|index| format!("Savings bank {index}"))));
}

#[test]
fn long_list_is_added_once_and_not_at_all_if_its_last_card_is_invalid() {
    let test = TestCluster::start();
    write_cards(&test, "invalid.json", (0..3000).chain([0]));
    test.run_as(OPERATOR, "member add --members invalid.json").expect_error(2, "would reject");
    assert_added_members(&test, 0..0);
    write_cards(&test, "cards.json", 0..3000);
    for _ in 0..2 {
        test.apply_change("member add --members cards.json --id LIST-1");
        assert_added_members(&test, 0..3000);
    }
    write_cards(&test, "other.json", 3000..6000);
    test.run_as(OPERATOR, "member add --members other.json --id LIST-1")
        .expect_error(2, "another action");
    assert_added_members(&test, 0..3000);
    assert_eq!(test.pay_one_euro(0, 3005), "settled");
}

#[test]
fn long_list_takes_one_approval_of_each_operator() {
    let test = TestCluster::start();
    test.require_two_operators();
    write_cards(&test, "cards.json", 0..3000);
    test.run_as(OPERATOR, "member add --members cards.json --proposal add.json").expect_exit(0);
    let mut altered: Value =
        serde_json::from_slice(&fs::read(test.get_path("add.json")).unwrap()).unwrap();
    altered["part_approvals"].as_array_mut().unwrap().swap(0, 1);
    fs::write(test.get_path("altered.json"), altered.to_string()).unwrap();
    test.run_command("approve altered.json --config second/client.toml")
        .expect_error(2, "was altered");
    assert_added_members(&test, 0..0);
    assert_eq!(test.run_json("second", "approve add.json", 0)["outcome"], "applied");
    assert_added_members(&test, 0..3000);
}

#[test]
fn open_limit_refuses_further_open_payments_until_it_is_restored() {
    let test = TestCluster::start();
    let queue_payment = || {
        let command = "transfer --to 1 --amount 9000000 --currency EUR --mode queued --json";
        serde_json::from_str::<Value>(&test.run_as(0, command).stdout).unwrap()["outcome"].take()
    };
    test.apply_change("member open-limit --member 0 --count 1");
    assert_eq!([queue_payment(), queue_payment()], ["queued", "too_many_open_payments"]);
    test.apply_change("member open-limit --member 0");
    assert_eq!(queue_payment(), "queued");
}
