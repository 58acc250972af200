//! Partitions divide a bank's stream, and any connector resumes any of them.

use serde_json::{Value, json};

use crate::{
    process::TestConnector,
    support::{TestCluster, wait_until},
};

/// Pays member 1 under the ids that end in `numbers`, each with a payload.
fn pay_numbers(debtor: &TestConnector, numbers: std::ops::Range<u8>) {
    let build_transfer = |number| {
        let id = format!("00000000-0000-4000-8000-0000000000{number:02x}");
        json!({"id": id, "creditor": 1, "amount": "1", "currency": "EUR", "payload_base64": "YWJj"})
    };
    let transfers = Vec::from_iter(numbers.map(build_transfer));
    debtor.post_body("/v1/batches", json!({"transfers": transfers})).expect_json(200);
}

/// Polls `partition` from `cursor` until it has `count` payments. Returns the last byte of their ids.
fn read_numbers(
    reader: &TestConnector,
    partition: &str,
    cursor: &mut Value,
    count: usize,
) -> Vec<u8> {
    let mut numbers = Vec::new();
    wait_until("the partition is read", || {
        let query = format!("payloads=true&partition={partition}&cursor={}", cursor.as_str()?);
        let page = reader.get_path(&format!("/v1/transfers?{query}")).expect_json(200);
        for item in page["transfers"].as_array()?.iter().filter(|item| item["debtor"] == 0) {
            assert_eq!(item["payload_base64"], "YWJj");
            numbers.push(u8::from_str_radix(&item["id"].as_str()?[34..], 16).unwrap());
        }
        *cursor = page["next_cursor"].clone();
        (numbers.len() >= count).then_some(())
    });
    numbers.sort_unstable();
    numbers
}

#[test]
fn a_partition_continues_on_another_connector_and_in_halves() {
    let cluster = TestCluster::start();
    let [debtor, first, second] =
        [0, 1, 1].map(|member| TestConnector::start(&cluster, member, ""));
    let (mut even_cursor, mut odd_cursor) = (json!("1"), json!("1"));
    pay_numbers(&debtor, 0..8);
    assert_eq!(read_numbers(&first, "0/2", &mut even_cursor, 4), [0, 2, 4, 6]);
    assert_eq!(read_numbers(&second, "1/2", &mut odd_cursor, 4), [1, 3, 5, 7]);
    drop(second);
    pay_numbers(&debtor, 8..16);
    assert_eq!(read_numbers(&first, "0/2", &mut even_cursor, 4), [8, 10, 12, 14]);
    assert_eq!(read_numbers(&first, "1/4", &mut odd_cursor.clone(), 2), [9, 13]);
    assert_eq!(read_numbers(&first, "3/4", &mut odd_cursor, 2), [11, 15]);
    let text = first.get_path("/v1/stream?partition=2/2").expect_text(400);
    assert!(text.contains("INDEX/COUNT"), "{text}");
}
