use super::*;
use crate::list_texts;

const CAMT050: &str = include_str!("../../../../../examples/messages/camt050.xml");

fn submit_liquidity_transfer(connector: &TestConnector, message: &str) -> String {
    let receipt = connector.post_body("/v1/iso20022", message).text;
    list_texts(validate_schema(&receipt), "StsCd").join(" ")
}

#[test]
fn the_operator_funds_through_its_connector_and_reads_its_statement() {
    let cluster = TestCluster::start();
    let operator = TestConnector::start(&cluster, OPERATOR, "");
    for _ in 0..2 {
        assert_eq!(submit_liquidity_transfer(&operator, CAMT050), "ACSC");
    }
    let order = json!({ "id": "W-1", "direction": "defund", "member": 0, "amount": "1000", "currency": "EUR" });
    assert_eq!(operator.post_body("/v1/funding", order).expect_json(200)["outcome"], "settled");
    wait_for_position(&cluster, 0, ["1004000.00", "0.00"]);
    let totals = operator.get_path("/v1/statement").expect_json(200)["totals"][0].take();
    assert_eq!([&totals["closing_balance"], &totals["debit_sum"]], ["6004000.00", "1000.00"]);
    validate_schema(&operator.get_path("/v1/statement?format=camt053").expect_text(200));
    let items = wait_for_items(&TestConnector::start(&cluster, 0, ""), "documents=true", 2);
    let notifications = list_fields(&items, "notification").into_iter().map(validate_schema);
    let indicators = notifications.flat_map(|xml| list_texts(xml, "Ntry/CdtDbtInd"));
    assert_eq!(Vec::from_iter(indicators), ["CRDT", "DBIT"]);
}

#[test]
fn a_banks_request_moves_money_only_with_the_operators_answer() {
    let cluster = TestCluster::start();
    let [bank, operator] = [0, OPERATOR].map(|member| TestConnector::start(&cluster, member, ""));
    assert_eq!(submit_liquidity_transfer(&bank, &CAMT050.replace("0-EUR", "1-EUR")), "RJCT");
    assert_eq!(submit_liquidity_transfer(&bank, CAMT050), "ACSP");
    let request = json!({ "id": "W-1", "direction": "defund", "amount": "300", "currency": "EUR" });
    assert_eq!(bank.post_body("/v1/funding", &request).expect_json(202)["outcome"], "reserved");
    cluster.run_as(0, "defund --id W-2 --amount 20 --currency EUR").expect_exit(4);
    wait_for_position(&cluster, 0, ["1000000.00", "320.00"]);

    let items = wait_for_items(&operator, "open=true", 3);
    assert_eq!(list_fields(&items, "amount"), ["-5000.00", "300.00", "20.00"]);
    let references = [&*list_texts(CAMT050, "EndToEndId")[0], "W-1", "W-2"].map(String::from);
    assert_eq!(list_fields(&items, "reference"), references);
    let by_uuid = add_fields(request, json!({ "id": items[1]["id"] }));
    assert_eq!(bank.post_body("/v1/funding", by_uuid).expect_json(202)["outcome"], "reserved");
    let answers =
        items[..2].iter().map(|x| json!({ "debtor": 0, "id": x["id"], "answer": "accept" }));
    let results = operator.post_body("/v1/answers", json!({ "answers": Vec::from_iter(answers) }));
    assert_eq!(
        list_fields(results.expect_json(200)["results"].as_array().unwrap(), "outcome"),
        ["settled"; 2]
    );
    cluster.run_as(OPERATOR, "reject W-2 --debtor 0 --reason AM04").expect_exit(0);
    assert_eq!(submit_liquidity_transfer(&bank, CAMT050), "ACSC");
    wait_for_position(&cluster, 0, ["1004700.00", "0.00"]);
    let totals = operator.get_path("/v1/statement").expect_json(200)["totals"][0].take();
    assert_eq!(totals["closing_balance"], "6004700.00");
}

#[test]
fn funding_and_answers_need_the_threshold_of_operators() {
    let cluster = TestCluster::start();
    cluster.run_command("ceremony operator-keygen --directory second").expect_exit(0);
    let config =
        pelham_config::ClientConfig::load(&cluster.get_path("cluster/operator/client.toml"));
    fs::copy(config.unwrap().genesis_file, cluster.get_path("second/genesis.json")).unwrap();
    cluster
        .run_as(
            OPERATOR,
            "operator change --add second/operator.json --threshold 2 --allow-no-spare-key",
        )
        .expect_exit(0);
    cluster.run_as(0, "defund --id W-1 --amount 20 --currency EUR").expect_exit(4);
    let first = TestConnector::start(&cluster, OPERATOR, "");
    let second = TestConnector::spawn(
        cluster.build_scratch_command("connector --config second/client.toml"),
    );

    let order = json!({ "id": "D-1", "direction": "fund", "member": 0, "amount": "1000", "currency": "EUR" });
    let funding = first.post_body("/v1/funding", &order).expect_json(202)["proposal"].take();
    wait_for_items(&first, "open=true", 1);
    let answers = json!({ "answers": [{ "debtor": 0, "id": "W-1", "answer": "accept" }] });
    let propose_answer = || {
        first.post_body("/v1/answers", &answers).expect_json(200)["results"][0]["proposal"].take()
    };
    // An answer that is approved too late must leave the request to a later one.
    let expired = add_fields(propose_answer(), json!({ "expires_at_ms": 1, "approvals": [] }));
    let expired = first.post_body("/v1/approvals", expired).expect_json(202)["proposal"].take();
    let refusal = second.post_body("/v1/approvals", expired).expect_json(400);
    assert!(refusal["message"].as_str().unwrap().contains("has expired"), "{refusal}");
    let answer = propose_answer();
    let item = &wait_for_items(&first, "open=true", 1)[0];
    let by_message = crate::examples::name_original(
        include_str!("../../../../../examples/messages/pacs002.xml"),
        &format!("ClrSysRef={}-{}", item["height"], item["position"]),
    );
    let report = first.post_body("/v1/iso20022", by_message).expect_text(200);
    assert!(report.contains("several operators"), "{report}");
    first.post_body("/v1/transfers/D-1/resolve", "").expect_json(400);
    let receipt = first.post_body("/v1/iso20022", CAMT050).expect_text(200);
    assert_eq!(list_texts(validate_schema(&receipt), "StsCd"), ["PDNG"]);
    let transfer: Value = list_texts(&receipt, "Proposal")[0].parse().unwrap();
    let result = second.post_body("/v1/messages", json!({ "xml": CAMT050 })).expect_json(200);
    assert_eq!(result["transactions"][0]["proposal"]["action"], transfer["action"]);
    let proposals = [funding, answer, transfer];
    for proposal in &proposals {
        assert_eq!(
            first.post_body("/v1/approvals", proposal).expect_json(202)["outcome"],
            "needs_approval"
        );
        for is_repeat in [false, true] {
            let result = second.post_body("/v1/approvals", proposal).expect_json(200);
            assert_eq!(result["outcome"], "settled");
            assert_eq!(result["already_settled"], is_repeat, "{proposal}");
        }
    }
    assert_eq!(first.post_body("/v1/funding", order).expect_json(200)["already_settled"], true);
    let result = first.post_body("/v1/answers", &answers).expect_json(200);
    assert_eq!(result["results"][0]["already_settled"], true);
    cluster
        .run_as(OPERATOR, "fund --member 0 --id D-1 --amount 1000 --currency EUR")
        .expect_exit(0);
    assert_eq!(submit_liquidity_transfer(&second, CAMT050), "ACSC");
    assert_eq!(submit_liquidity_transfer(&second, &CAMT050.replace("5000", "5001")), "RJCT");
    wait_for_position(&cluster, 0, ["1005980.00", "0.00"]);

    // A time reset voids only the earlier proposals whose ids have no entry.
    let propose_funding = |id| {
        let order =
            json!({ "id": id, "direction": "fund", "member": 0, "amount": "1", "currency": "EUR" });
        first.post_body("/v1/funding", order).expect_json(202)["proposal"].take()
    };
    let earlier = propose_funding("D-2");
    cluster.run_as(OPERATOR, "time reset --proposal reset.json").expect_exit(0);
    cluster.run_command("approve reset.json --config second/client.toml").expect_exit(0);
    let later = propose_funding("D-3");
    second.post_body("/v1/approvals", earlier).expect_json(400);
    assert_eq!(second.post_body("/v1/approvals", later).expect_json(200)["outcome"], "settled");
    for proposal in &proposals {
        let result = second.post_body("/v1/approvals", proposal).expect_json(200);
        assert_eq!(result["already_settled"], true, "{proposal}");
    }
    wait_for_position(&cluster, 0, ["1005981.00", "0.00"]);
}
