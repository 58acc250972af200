//! What a connector does while no validator runs.

use std::{fs, os::unix::fs::PermissionsExt, thread};

use serde_json::json;

use crate::{
    PACS008, list_texts,
    process::{Response, TestConnector},
    support::{CommandResult, TIMEOUT, TestCluster},
};

#[test]
fn every_route_needs_the_token() {
    let cluster = TestCluster::create();
    let connector = TestConnector::start(&cluster, 0, "");
    let document = connector.get_path("/openapi.json").expect_json(200);
    let paths = document["paths"].as_object().unwrap().keys().map(String::as_str);
    for path in paths.chain(["/openapi.json", "/unknown"]) {
        let url = connector.url.clone() + &path.replace(['{', '}'], "");
        let wrong_token = format!("{}0", connector.authorization);
        for response in [
            connector.agent.get(&url).call(),
            connector.agent.post(&url).header("authorization", wrong_token).send_empty(),
        ] {
            assert_eq!(Response::from(response.unwrap()).expect_json(401)["error"], "unauthorized");
        }
    }
}

#[test]
fn an_address_other_than_loopback_needs_tls() {
    let cluster = TestCluster::start();
    cluster.run_as(0, "connector --listen 0.0.0.0:0").expect_error(2, "needs --tls-certificate");

    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let [certificate_file, key_file] = ["tls.crt", "tls.key"].map(|name| cluster.get_path(name));
    fs::write(&certificate_file, identity.cert.pem()).unwrap();
    fs::write(&key_file, identity.signing_key.serialize_pem()).unwrap();
    fs::set_permissions(&key_file, fs::Permissions::from_mode(0o600)).unwrap();
    let connector =
        TestConnector::start(&cluster, 2, "--tls-certificate tls.crt --tls-key tls.key");
    assert!(connector.url.starts_with("https://"));
    let mut curl = connector.build_curl_command("/v1/network");
    let output = curl.arg("--cacert").arg(certificate_file).output().unwrap();
    assert_eq!(CommandResult::from(output).expect_json(0)["member"], 2);
}

#[test]
fn invalid_and_expensive_bodies_get_short_refusals() {
    let cluster = TestCluster::start();
    let connector = TestConnector::start(&cluster, 0, "");
    let valid = json!({"id": "A", "creditor": 1, "amount": "1.50", "currency": "EUR"}).to_string();
    let nesting = "[".repeat(1_000_000);
    let entities = "<!DOCTYPE a [<!ENTITY b 'x'><!ENTITY c '&b;&b;&b;'>]><a>&c;</a>";
    for (path, body, status, expected) in [
        ("transfers", valid.replace("\"1.50\"", "1.5"), 400, "amount: invalid type"),
        ("transfers", valid.replace("1.50", "1.505"), 400, "decimal digits"),
        ("transfers", valid.replace("1.50", &"9".repeat(100_000)), 400, "exceeds"),
        ("transfers", valid.replace(",\"id\":\"A\"", ""), 400, "missing field `id`"),
        ("transfers", valid.replace("\"A\"", "\"\""), 400, "the id is empty"),
        ("transfers", valid.replace(":1,", ":6,"), 400, "not a member"),
        ("transfers", valid.replace(":1,", &format!(":{nesting}")), 400, "creditor: invalid type"),
        ("transfers", format!("{{\"extra\":{nesting}"), 400, "unknown field"),
        ("batches", nesting.clone(), 400, "invalid JSON"),
        ("batches", format!("{{\"transfers\":[{valid},{valid}]}}"), 400, "repeats the id"),
        ("batches", " ".repeat(9 << 20), 413, "exceeds"),
        ("iso20022", " ".repeat(257 << 20), 413, "exceeds"),
        ("iso20022", "<a>".repeat(1_000_000), 400, "nested elements"),
        ("iso20022", entities.into(), 400, "DOCTYPE"),
        ("iso20022", PACS008.replace("Order 4471", &"x".repeat(70_000)), 200, "limit is 65536"),
    ] {
        let text = connector.post_body(&format!("/v1/{path}"), body).expect_text(status);
        assert!(text.contains(expected) && text.len() < 1500, "{text:?} lacks {expected:?}");
        if text.starts_with('<') {
            assert_eq!(list_texts(&text, "Rsn/Cd"), ["FF01"]);
        }
    }
}

#[test]
fn without_a_quorum_outcomes_are_unknown_and_excess_load_gets_429() {
    let cluster = TestCluster::create();
    let connector = TestConnector::start(&cluster, 0, "--timeout 3 --max-pending-transfers 1");
    let transfer = json!({"id": "A", "creditor": 1, "amount": "1", "currency": "EUR"});
    let mut responses = thread::scope(|scope| {
        let requests =
            [(); 2].map(|()| scope.spawn(|| connector.post_once("/v1/transfers", &transfer)));
        requests.map(|request| request.join().unwrap())
    });
    responses.sort_by_key(|response| response.status);
    let [refused, admitted] = responses;
    assert_eq!(refused.headers["retry-after"], "1");
    assert_eq!(refused.expect_json(429)["error"], "overloaded");
    assert_eq!(admitted.expect_json(504)["outcome"], "unknown");

    let report = connector.post_body("/v1/iso20022", PACS008).expect_text(200);
    assert_eq!(list_texts(&report, "TxSts"), ["PDNG"]);
}

#[test]
fn sigterm_stops_the_connector_despite_an_open_stream() {
    let cluster = TestCluster::create();
    let mut connector = TestConnector::start(&cluster, 0, "--timeout 1");
    let request = connector.agent.get(connector.url.clone() + "/v1/stream?cursor=7-2");
    let stream = request.header("authorization", &connector.authorization).call().unwrap();
    connector.process.send_signal(pelham_cluster::Signal::TERM);
    assert!(Response::from(stream).expect_text(200).starts_with("id: 7-2\n"));
    assert!(connector.process.wait_for_exit(TIMEOUT).unwrap().success());
}
