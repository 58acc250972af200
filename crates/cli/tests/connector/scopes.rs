//! A token reaches only the routes of its scopes, and a health check needs none.

use pelham_config::{load_secret, save_secret};
use pelham_types::ClientKeys;
use serde_json::json;

use crate::{
    PACS008, UETR,
    examples::{CAMT056, PACS004, PACS028, replace_element},
    files::read_file,
    process::{Response, TestConnector},
    support::{TestCluster, wait_until},
};

#[test]
fn each_route_accepts_only_tokens_with_its_scope() {
    let cluster = TestCluster::start();
    let arguments = "--scoped-token-file metrics=metrics --scoped-token-file read=read \
                     --scoped-token-file control=control \
                     --scoped-token-file submit=submit --scoped-token-file submit,read=submit,read";
    let connector = TestConnector::start(&cluster, 0, arguments);
    let document = connector.get_path("/openapi.json").expect_json(200);
    let mut metrics_paths = Vec::new();
    for (path, item) in document["paths"].as_object().unwrap() {
        for (method, operation) in item.as_object().unwrap() {
            let scope = operation["security"][0]["token"][0].as_str().unwrap();
            let write_scope = if path == "/v1/controls" { "control" } else { "submit" };
            assert_eq!(method != "get", scope == write_scope, "{method} {path}");
            metrics_paths.extend((scope == "metrics").then_some(path));
            for scopes in ["control", "metrics", "read", "submit", "submit,read"] {
                // The invalid query ends a permitted request early.
                let url = format!("{}{}?cursor=x", connector.url, path.replace(['{', '}'], ""));
                let request =
                    ureq::http::Request::builder().method(&*method.to_uppercase()).uri(url).header(
                        "authorization",
                        format!("Bearer {}", read_file(&cluster, scopes).trim()),
                    );
                let status = connector.agent.run(request.body("").unwrap()).unwrap().status();
                assert_ne!(status, 401);
                assert_eq!(status == 403, !scopes.contains(scope), "{method} {path} as {scopes}");
            }
        }
    }
    assert_eq!(metrics_paths, ["/metrics", "/v1/status"]);
}

#[test]
fn a_metrics_token_reads_no_payment() {
    let cluster = TestCluster::start();
    let mut connector = TestConnector::start(&cluster, 0, "--scoped-token-file metrics=metrics");
    let transfer = json!({"id": "INVOICE-1", "creditor": 1, "amount": "1", "currency": "EUR"});
    connector.post_body("/v1/transfers", transfer).expect_json(200);
    connector.get_path("/v1/transfers/INVOICE-1").expect_json(200);

    connector.authorization = format!("Bearer {}", read_file(&cluster, "metrics").trim());
    let refusal = connector.get_path("/v1/transfers/INVOICE-1").expect_json(403);
    assert_eq!(
        refusal["message"],
        "the route needs the scope read, but the token has only metrics"
    );
    assert!(!connector.get_path("/metrics").expect_text(200).contains("INVOICE-1"));

    for (value, expected) in [("metric=a", "is not a scope"), ("a", "expected SCOPE,...=FILE")] {
        cluster
            .run_as(0, &format!("connector --scoped-token-file {value}"))
            .expect_error(2, expected);
    }
}

#[test]
fn a_read_token_rejects_no_payment() {
    let cluster = TestCluster::start();
    let debtor = TestConnector::start(&cluster, 0, "");
    let reserve_path = "/v1/iso20022?mode=two_phase&timeout_ms=600000&wait=false";
    assert!(debtor.post_body(reserve_path, PACS008).expect_text(200).contains("ACSP"));
    // The creditor loses the key of the payload.
    cluster.run_as(1, "key rotate").expect_exit(0);
    let key_file = cluster.get_path("cluster/members/1/client.key");
    let keys: ClientKeys = load_secret(&key_file).unwrap();
    save_secret(&key_file, &ClientKeys::from(keys.get_current().clone())).unwrap();
    let arguments = "--scoped-token-file read=read --scoped-token-file submit=submit";
    let mut creditor = TestConnector::start(&cluster, 1, arguments);
    let build_header = |name| format!("Bearer {}", read_file(&cluster, name).trim());

    creditor.authorization = build_header("read");
    let reservation = debtor.get_path(&format!("/v1/transfers/{UETR}")).expect_json(200);
    let height = &reservation["height"];
    let list_path = format!("/v1/transfers?open=true&payloads=true&cursor={height}");
    let item = wait_until("the reservation is listed", || {
        creditor.get_path(&list_path).expect_json(200)["transfers"].get(0).cloned()
    });
    assert_eq!(item["payload_error"], "missing_key");

    // The stream's rejection would have preceded this one, with AB09.
    creditor.authorization = build_header("submit");
    let answer = json!({ "debtor": 0, "id": UETR, "answer": "reject", "reason": "AC04" });
    let body = creditor.post_body("/v1/answers", json!({ "answers": [answer] })).expect_text(200);
    assert!(body.contains("AC04"), "{body}");
}

#[test]
fn a_submit_token_finds_no_payment_by_its_location() {
    let cluster = TestCluster::start();
    let mut connector = TestConnector::start(&cluster, 0, "--scoped-token-file submit=submit");
    let report = connector.post_body("/v1/iso20022", PACS008).expect_text(200);
    let (_, text) = report.split_once("<ClrSysRef>").unwrap();
    let location = format!("<ClrSysRef>{}</ClrSysRef>", text.split_once('<').unwrap().0);
    let remove_references = |message| {
        replace_element(&replace_element(message, "OrgnlEndToEndId", ""), "OrgnlUETR", &location)
    };
    let query = remove_references(PACS028);
    assert!(connector.post_body("/v1/iso20022", &query).expect_text(200).contains("ACSC"));

    connector.authorization = format!("Bearer {}", read_file(&cluster, "submit").trim());
    let answer = include_str!("../../../../examples/messages/pacs002.xml");
    for message in [query, remove_references(answer).replace("BKAAZZ00", "BKABZZ00")] {
        connector.post_body("/v1/iso20022", &message).expect_json(403);
        connector.post_body("/v1/messages", json!({ "xml": message })).expect_json(403);
    }
    let query = PACS028.replace("</TxInf>", &format!("{location}</TxInf>"));
    assert!(connector.post_body("/v1/iso20022", query).expect_text(200).contains("ACSC"));
}

#[test]
fn a_submit_token_cancels_no_payment_by_its_location() {
    let cluster = TestCluster::start();
    let mut connector = TestConnector::start(&cluster, 0, "--scoped-token-file submit=submit");
    let queued = "transfer --to 1 --amount 2000000 --currency EUR --mode queued --id Q --json";
    let settled = "transfer --to 1 --amount 1 --currency EUR --id S --json";
    let [cancellation, notice] = [(queued, 4), (settled, 0)].map(|(command, exit_code)| {
        let entry = cluster.run_as(0, command).expect_json(exit_code);
        let location = format!("{}-{}", entry["height"], entry["position"]);
        let element = format!("<TxInf><OrgnlClrSysRef>{location}</OrgnlClrSysRef></TxInf>");
        replace_element(CAMT056, "TxInf", &element)
    });
    assert!(connector.post_body("/v1/iso20022", &notice).expect_text(200).contains("ACTC"));

    connector.authorization = format!("Bearer {}", read_file(&cluster, "submit").trim());
    assert!(connector.post_body("/v1/iso20022", &notice).expect_text(200).contains("ACTC"));
    let derive_notice_id =
        |id: &str| pelham_iso20022::derive_custom_id("pelham/notice", &("camt.056", 1_u16, id));
    cluster.run_as(0, &format!("lookup {}", derive_notice_id("EXAMPLE-0056"))).expect_exit(0);
    let path = format!("/v1/transfers/{}/resolve?transfer_id=true", derive_notice_id("CLOSED"));
    assert_eq!(connector.post_body(&path, "").expect_json(200)["outcome"], "expired");
    // The first has the id of the delivered notice.
    for id in ["EXAMPLE-0056", "OTHER", "CLOSED"] {
        let message = cancellation.replace("EXAMPLE-0056", id);
        connector.post_body("/v1/iso20022", &message).expect_json(403);
        connector.post_body("/v1/messages", json!({ "xml": message })).expect_json(403);
    }
    cluster.run_as(0, "lookup Q").expect_exit(4);
}

#[test]
fn a_submit_token_returns_no_payment_by_its_location() {
    let cluster = TestCluster::start();
    let mut connector = TestConnector::start(&cluster, 1, "--scoped-token-file submit=submit");
    let payment = "transfer --to 1 --amount 100 --currency EUR --id S --json";
    let entry = cluster.run_as(0, payment).expect_json(0);
    let location =
        format!("<OrgnlClrSysRef>{}-{}</OrgnlClrSysRef>", entry["height"], entry["position"]);
    let message = ["OrgnlGrpInf", "OrgnlEndToEndId"]
        .into_iter()
        .fold(replace_element(PACS004, "OrgnlUETR", &location), |text, name| {
            replace_element(&text, name, "")
        })
        .replace(r#"<OrgnlIntrBkSttlmAmt Ccy="EUR">125.50</OrgnlIntrBkSttlmAmt>"#, "")
        .replace("120.00", "1.00");
    assert!(connector.post_body("/v1/iso20022", &message).expect_text(200).contains("ACSC"));

    connector.authorization = format!("Bearer {}", read_file(&cluster, "submit").trim());
    assert!(connector.post_body("/v1/iso20022", &message).expect_text(200).contains("ACSC"));
    let new_return = message.replace("RETURN-1", "RETURN-2");
    connector.post_body("/v1/iso20022", &new_return).expect_json(403);
    connector.post_body("/v1/messages", json!({ "xml": new_return })).expect_json(403);
    let references = format!("<OrgnlTxId>S</OrgnlTxId>{location}");
    let referenced = new_return.replace(&location, &references);
    assert!(connector.post_body("/v1/iso20022", referenced).expect_text(200).contains("ACSC"));
}

#[test]
fn a_submit_token_gets_one_report_for_used_and_unused_locations() {
    let cluster = TestCluster::start();
    let mut connector = TestConnector::start(&cluster, 0, "--scoped-token-file submit=submit");
    connector.authorization = format!("Bearer {}", read_file(&cluster, "submit").trim());
    let payments = [(0, 1, "", 0), (1, 0, "", 0), (1, 0, "--mode queued", 4)];
    let locations = payments.map(|(debtor, creditor, mode, exit_code)| {
        let amount = if mode.is_empty() { 200 } else { 2_000_000 };
        let command =
            format!("transfer --to {creditor} --amount {amount} --currency EUR --json {mode}");
        let entry = cluster.run_as(debtor, &command).expect_json(exit_code);
        format!("{}-{}", entry["height"], entry["position"])
    });
    let answer = include_str!("../../../../examples/messages/pacs002.xml");
    let swap_banks = |x: &str| {
        x.replace("BKAAZZ00", "@").replace("BKABZZ00", "BKAAZZ00").replace('@', "BKABZZ00")
    };
    for (message, name) in [
        (PACS028.into(), "ClrSysRef"),
        (swap_banks(answer), "ClrSysRef"),
        (swap_banks(PACS004), "OrgnlClrSysRef"),
        (CAMT056.into(), "OrgnlClrSysRef"),
    ] {
        let get_status = |location: &str| {
            let elements = format!("</OrgnlUETR><{name}>{location}</{name}>");
            let message = (message.replace("</OrgnlUETR>", &elements))
                .replace("RETURN-1", location)
                .replace("EXAMPLE-0056", location);
            let response = connector.post_body("/v1/iso20022", message);
            let (_, reason) = response.text.split_once("<StsRsnInf>").unwrap();
            (response.status, reason.split_once("</StsRsnInf>").unwrap().0.replace(location, ""))
        };
        let expected = get_status("1-9999");
        locations.iter().for_each(|location| assert_eq!(get_status(location), expected));
        assert!(expected.1.contains("the scope read"), "{expected:?}");
    }
}

#[test]
fn health_checks_need_no_token_and_follow_the_validators() {
    let mut cluster = TestCluster::create();
    let connector = TestConnector::start(&cluster, 0, "");
    let probe_path =
        |path| Response::from(connector.agent.get(connector.url.clone() + path).call().unwrap());
    assert_eq!(probe_path("/healthz").expect_text(200), "ok\n");
    assert_eq!(probe_path("/readyz").expect_text(503), "unavailable\n");

    cluster.start_validators(0..6);
    wait_until("the connector is ready", || (probe_path("/readyz").text == "ok\n").then_some(()));
    cluster.kill_validators(0..6);
    wait_until("the connector is unready", || (probe_path("/readyz").status == 503).then_some(()));
    probe_path("/healthz").expect_text(200);
}
