//! Settlement and reads through the HTTP API.

use std::{
    collections::BTreeSet,
    fs,
    io::{BufRead, BufReader},
    thread,
};

use base64::{Engine, prelude::BASE64_STANDARD};
use serde_json::{Value, json};

use crate::{
    PACS008, PACS009, UETR, list_texts,
    process::TestConnector,
    support::{TestCluster, wait_until},
};

fn build_transfer(id: &str, amount: &str) -> Value {
    let payload = BASE64_STANDARD.encode(format!("payload of {id}"));
    json!({
        "id": id, "creditor": "BKABZZ00", "amount": amount, "currency": "EUR",
        "payload_base64": payload,
    })
}

fn get_balance(connector: &TestConnector, min_height: &Value) -> Value {
    let path = format!("/v1/balances?min_height={min_height}");
    connector.get_path(&path).expect_json(200)["balances"]["EUR"].take()
}

/// Reads pages from `cursor` until there are `count` transfers.
fn read_transfers(
    connector: &TestConnector,
    query: &str,
    cursor: &str,
    count: usize,
) -> Vec<Value> {
    let (mut transfers, mut cursor) = (Vec::new(), cursor.to_owned());
    wait_until("the stream has all transfers", || {
        let page = connector.get_path(&format!("/v1/transfers?cursor={cursor}&{query}"));
        let page = page.expect_json(200);
        transfers.extend_from_slice(page["transfers"].as_array().unwrap());
        cursor = page["next_cursor"].as_str().unwrap().into();
        (transfers.len() >= count).then_some(())
    });
    transfers
}

/// Reads `count` server-sent events with payloads from `cursor` on.
fn read_events(connector: &TestConnector, cursor: &str, count: usize) -> Vec<Value> {
    let request = connector.agent.get(connector.url.clone() + "/v1/stream?payloads=true");
    let request = request.header("authorization", &connector.authorization);
    let body = request.header("last-event-id", cursor).call().unwrap().into_body();
    let events = (BufReader::new(body.into_reader()).lines())
        .filter_map(|line| serde_json::from_str(line.unwrap().strip_prefix("data:")?).ok());
    events.take(count).collect()
}

#[test]
fn a_transfer_settles_once_and_both_parties_can_read_it() {
    let cluster = TestCluster::start();
    let [debtor, creditor, other] =
        [0, 1, 2].map(|member| TestConnector::start(&cluster, member, ""));
    let submit = |transfer| debtor.post_body("/v1/transfers?receipt=true", transfer);
    let result = submit(build_transfer("INV/1", "125.50")).expect_json(200);
    let (transfer, height) = (&result["transfer"], &result["transfer"]["height"]);
    assert_eq!((&result["outcome"], &transfer["amount"]), (&json!("settled"), &json!("125.50")));
    assert_eq!(submit(build_transfer("INV/1", "125.5")).expect_json(200)["transfer"], *transfer);
    assert_eq!(submit(build_transfer("INV/1", "9")).expect_json(409)["transfer"], *transfer);
    let rejected = submit(build_transfer("INV/2", "2000000")).expect_json(422);
    assert_eq!(rejected["outcome"], "insufficient_funds");
    let last_height = &rejected["transfer"]["height"];
    assert_eq!(get_balance(&debtor, last_height), "999874.50");
    assert_eq!(get_balance(&creditor, last_height), "1000125.50");

    let read = |connector: &TestConnector, suffix: &str| {
        connector.get_path(&format!("/v1/transfers/INV%2F1{suffix}?debtor=0&min_height={height}"))
    };
    assert_eq!(read(&creditor, "").expect_json(200), *transfer);
    assert_eq!(read(&creditor, "/payload").expect_text(200), "payload of INV/1");
    assert_eq!(read(&other, "/payload").expect_json(403)["error"], "forbidden");
    for receipt in [read(&creditor, "/receipt").expect_text(200), result["receipt"].to_string()] {
        fs::write(cluster.get_path("receipt.json"), receipt).unwrap();
        cluster.run_command("verify receipt.json --genesis cluster/genesis.json").expect_exit(0);
    }
    assert_eq!(debtor.get_path("/v1/transfers/absent").expect_json(404)["error"], "not_found");
    let block = other.get_path(&format!("/v1/blocks/{height}")).expect_json(200);
    assert_eq!(block["transfers"].as_array().unwrap(), std::slice::from_ref(transfer));
}

#[test]
fn a_retry_after_a_connector_crash_pays_once() {
    let cluster = TestCluster::start();
    let transfers: Vec<_> =
        (0..3000).map(|index| build_transfer(&format!("{index}"), "1")).collect();
    let batch = json!({ "transfers": transfers }).to_string();
    let observer = TestConnector::start(&cluster, 1, "");
    let first = TestConnector::start(&cluster, 0, "");
    let request = first.agent.post(first.url.clone() + "/v1/batches");
    let request = request.header("authorization", &first.authorization);
    thread::scope(|scope| {
        scope.spawn(|| request.send(&batch).ok());
        wait_until("the first transfer has settled", || {
            (observer.get_path("/v1/transfers/0?debtor=0").status == 200).then_some(())
        });
        drop(first);
    });

    let second = TestConnector::start(&cluster, 0, "");
    let response = second.post_body("/v1/batches", &batch).expect_json(200);
    let results = response["results"].as_array().unwrap();
    assert_eq!(results.iter().filter(|result| result["outcome"] == "settled").count(), 3000);
    let marker =
        second.post_body("/v1/transfers", build_transfer("marker", "0.01")).expect_json(200);
    assert_eq!(get_balance(&second, &marker["transfer"]["height"]), "996999.99");
}

#[test]
fn the_stream_resumes_after_any_transfer() {
    let cluster = TestCluster::start();
    let [debtor, creditor] = [0, 1].map(|member| TestConnector::start(&cluster, member, ""));
    let rejected = debtor.post_body("/v1/transfers", build_transfer("big", "2000000"));
    let start = rejected.expect_json(422)["transfer"]["height"].to_string();
    let transfers = ["a", "b", "c"].map(|id| build_transfer(id, "1"));
    debtor.post_body("/v1/batches", json!({ "transfers": transfers })).expect_json(200);

    let incoming = read_transfers(&creditor, "direction=incoming&payloads=true", &start, 3);
    let list_payloads = |transfers: &[Value]| -> BTreeSet<String> {
        transfers.iter().map(|transfer| transfer["payload_base64"].to_string()).collect()
    };
    assert_eq!(list_payloads(&incoming), list_payloads(&transfers));
    let outgoing = read_transfers(&debtor, "direction=outgoing&rejected=true", "0", 4);
    let outcomes: Vec<_> = outgoing.iter().map(|transfer| &transfer["outcome"]).collect();
    assert_eq!(outcomes, ["insufficient_funds", "settled", "settled", "settled"]);

    let cursor = incoming[0]["next_cursor"].as_str().unwrap();
    assert_eq!(read_transfers(&creditor, "payloads=true", cursor, 2), incoming[1..]);
    assert_eq!(read_events(&creditor, cursor, 2), incoming[1..]);
}

#[test]
fn messages_get_status_reports_and_reach_their_creditors() {
    let cluster = TestCluster::start();
    let [debtor, creditor] = [0, 3].map(|member| TestConnector::start(&cluster, member, ""));
    let submit = |message: &str| {
        let report = debtor.post_body("/v1/iso20022", message).expect_text(200);
        [list_texts(&report, "TxSts"), list_texts(&report, "Rsn/Cd")].concat().join(" ")
    };
    assert_eq!(submit(PACS008), "ACSC");
    assert_eq!(submit(PACS008), "ACSC");
    assert_eq!(submit(&PACS008.replace("125.50", "126")), "RJCT AM05");
    let other_id = PACS008.replace(UETR, &UETR.replace('3', "5"));
    assert_eq!(submit(&other_id.replace("125.50", "2000000")), "RJCT AM04");
    assert_eq!(submit(&PACS009.replace("0104-0002", "0104-0001")), "ACSC RJCT AM05");

    let [plain, split] = [("plain-", "00000001"), ("split-", "00000002")]
        .map(|(name, digits)| PACS009.replace("0104-", name).replace("5a1e7c90", digits));
    assert_eq!(submit(&plain.replace("USD", "CHF")), "RJCT ACSC AM03");
    assert_eq!(submit(&split), "ACSC ACSC");
    let read_payload = |id: &str| {
        let path = format!("/v1/transfers/{id}/payload?debtor=BKAAZZ00");
        wait_until("the creditor has it", || {
            Some(creditor.get_path(&path)).filter(|r| r.status != 404)
        })
    };
    for id in ["2027plain-0002", "2027split-0002"] {
        assert_eq!(list_texts(&read_payload(id).expect_text(200), "EndToEndId"), ["TREASURY-2"]);
    }
}

#[test]
fn payloads_that_span_several_pages_arrive_once_and_in_order() {
    let cluster = TestCluster::start();
    let [debtor, creditor] = [0, 1].map(|member| TestConnector::start(&cluster, member, ""));
    let build_large_transfer = |index: u8| {
        let mut transfer = build_transfer(&format!("T-{index}"), &format!("{index}"));
        transfer["payload_base64"] = BASE64_STANDARD.encode([index; 65_536]).into();
        transfer
    };
    let transfers: Vec<_> = (1..=80).map(build_large_transfer).collect();
    let start = debtor.get_path("/v1/status").expect_json(200)["height"].as_u64().unwrap() + 1;
    debtor.post_body("/v1/batches", json!({ "transfers": transfers })).expect_json(200);

    let paged = read_transfers(&creditor, "payloads=true", &start.to_string(), 80);
    let mut amounts = BTreeSet::new();
    for transfer in &paged {
        let amount: u8 = transfer["amount"].as_str().unwrap().replace(".00", "").parse().unwrap();
        assert!(amounts.insert(amount));
        assert!(transfer["payload_base64"] == BASE64_STANDARD.encode([amount; 65_536]));
    }
    assert!(read_events(&creditor, &start.to_string(), 80) == paged);
}
