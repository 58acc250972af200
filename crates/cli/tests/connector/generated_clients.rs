//! What clients that are generated from the OpenAPI document need.

use serde_json::{Value, json};

use crate::{
    PACS008, UETR, list_texts,
    messages::{post_message, summarize_report},
    process::TestConnector,
    support::TestCluster,
};

#[test]
fn every_successful_response_has_one_type_that_generators_can_read() {
    let cluster = TestCluster::create();
    let document = TestConnector::start(&cluster, 0, "").get_path("/openapi.json").expect_json(200);
    for (path, item) in document["paths"].as_object().unwrap() {
        for operation in item.as_object().unwrap().values() {
            let content = operation["responses"]["200"]["content"].as_object().unwrap();
            let [(media_type, Value::Object(body))] = Vec::from_iter(content)[..] else {
                panic!("{path} has several media types");
            };
            let schema = body.get("schema").unwrap_or_else(|| panic!("{path} has no schema"));
            let is_readable = match media_type.as_str() {
                "application/json" | "text/event-stream" => schema["type"] != "string",
                "text/plain" => schema["type"] == "string",
                _ => schema["type"] == "string" && schema["format"] == "binary",
            };
            assert!(is_readable, "{path}: {media_type} {schema}");
            let mut parameters = operation["parameters"].as_array().into_iter().flatten();
            let has_format = parameters.any(|parameter| parameter["name"] == "format");
            assert!(!has_format || media_type == "application/octet-stream", "{path}");
        }
    }
}

#[test]
fn the_document_has_the_statuses_of_an_outage_and_the_range_of_a_window() {
    let cluster = TestCluster::create();
    let connector = TestConnector::start(&cluster, 0, "--timeout 1");
    let document = connector.get_path("/openapi.json").expect_json(200);
    let leg = json!({"id": "A", "creditor": "1", "amount": "1", "currency": "EUR"});
    for (path, body) in [
        ("/v1/answers", json!({"answers": [{"debtor": "1", "id": "A", "answer": "accept"}]})),
        ("/v1/messages", json!({"xml": PACS008, "legs": [leg]})),
    ] {
        let status = connector.post_once(path, &body).status.to_string();
        let responses = &document["paths"][path]["post"]["responses"];
        assert!(responses.get(&status).is_some(), "{path} does not declare {status}");
    }
    // A window of 25 days exceeds int32.
    for name in ["ControlRequest", "WindowLimit"] {
        let schema = &document["components"]["schemas"][name]["properties"]["window_ms"];
        assert_eq!(schema["format"], "int64", "{name}");
    }
}

#[test]
fn a_message_has_one_outcome_in_json_and_in_xml() {
    let cluster = TestCluster::start();
    let connector = TestConnector::start(&cluster, 0, "");
    let post_json =
        |path, xml: &str| connector.post_body(path, json!({"xml": xml})).expect_json(200);
    let result = post_json("/v1/messages", PACS008);
    let report = result["xml"].as_str().unwrap();
    let expected = json!([{"id": UETR, "status": "ACSC", "already_settled": false,
        "ledger_reference": list_texts(report, "ClrSysRef")[0]}]);
    assert_eq!((&result["group_status"], &result["transactions"]), (&json!("ACSC"), &expected));
    assert_eq!(
        connector.get_path(&format!("/v1/transfers/{UETR}/payload")).expect_text(200),
        PACS008
    );
    assert_eq!(summarize_report(&post_message(&connector, PACS008)), "ACSC");
    assert_eq!(post_json("/v1/messages", PACS008)["transactions"][0]["already_settled"], true);

    let conflict = &post_json("/v1/messages", &PACS008.replace("125.50", "1"))["transactions"][0];
    assert_eq!(conflict["rejection"]["reason"], "AM05");
    assert_eq!(conflict["original"], "ORIGINAL-ACSC");
    let unpaid = PACS008.replace(UETR, &UETR.replace('3', "4"));
    let resolved = post_json("/v1/messages/resolve", &unpaid);
    assert_eq!(resolved["group_status"], "RJCT");
    let malformed = post_json("/v1/messages", "<Document");
    assert_eq!(malformed["rejection"]["reason"], "FF01");
    assert_eq!(
        connector.post_body("/v1/messages", PACS008).expect_json(400)["error"],
        "invalid_request"
    );

    let file = connector.get_path("/v1/statement/file?format=camt053");
    assert_eq!(file.headers["content-type"], "application/octet-stream");
    assert_eq!(list_texts(&file.expect_text(200), "UETR"), [UETR]);
    assert_eq!(connector.get_path("/v1/balances").expect_json(200)["balances"]["EUR"], "999874.50");
}

#[test]
fn an_optional_field_may_be_null_and_a_deadline_may_be_the_last_date() {
    let cluster = TestCluster::start();
    let connector = TestConnector::start(&cluster, 0, "");
    for (id, payload, deadline) in [
        ("NULLS", Value::Null, Value::Null),
        ("FAR", json!("AA=="), json!("9999-12-31T23:59:59.9999999-12:00")),
    ] {
        let transfer = json!({"id": id, "creditor": "1", "amount": "1", "currency": "EUR",
            "payload_base64": payload, "deadline": deadline});
        let result = connector.post_body("/v1/transfers", transfer).expect_json(200);
        assert_eq!(result["transfer"]["payload_length"] == 0, payload.is_null());
    }
}
