use super::*;
use crate::{
    examples::{build_message, combine_messages},
    files::write_files,
};

const LINK: &str = include_str!("../../../../../examples/messages/link.json");

fn submit_link(connector: &TestConnector, query: &str, link: &str) -> String {
    let results =
        connector.post_body(&format!("/v1/links?{query}"), link).expect_json(200)["results"].take();
    list_fields(results.as_array().unwrap(), "outcome").join(" ")
}

#[test]
fn a_currency_trade_settles_with_its_last_leg_or_not_at_all() {
    let cluster = TestCluster::start();
    let connector = TestConnector::start(&cluster, 0, "");
    let unfunded = LINK.replace("FX-1", "FX-2").replace("1085.00", "9000000");
    write_files(&cluster, &[("link.json", LINK), ("unfunded.json", &unfunded)]);
    for link in [LINK, &unfunded] {
        assert_eq!(submit_link(&connector, "wait=false", link), "reserved");
    }
    wait_for_position(&cluster, 0, ["1000000.00", "2000.00"]);
    assert_eq!(cluster.run_as(1, "link link.json --json").expect_json(0)["outcome"], "settled");
    assert_eq!(
        cluster.run_as(1, "link unfunded.json --json").expect_json(1)["outcome"],
        "insufficient_funds"
    );
    assert_eq!(submit_link(&connector, "", LINK), "settled");
    assert_eq!(submit_link(&connector, "", &unfunded), "linked_failed");
    wait_for_position(&cluster, 0, ["999000.00", "0.00"]);
}

#[test]
fn linked_transactions_of_one_debtor_fail_together() {
    let cluster = TestCluster::start();
    let connector = TestConnector::start(&cluster, 0, "");
    let build_pair = |index, amount| {
        let second = build_message(index + 1, "TxId UETR").replace("125.50", amount);
        combine_messages([build_message(index, "TxId UETR"), second])
    };
    for _ in 0..2 {
        assert_eq!(
            submit_message(&connector, "linked=true", &build_pair(1, "999999")),
            "RJCT RJCT ED05 AM04"
        );
        assert_eq!(submit_message(&connector, "linked=true", &build_pair(3, "74.50")), "ACSC ACSC");
    }
    assert_eq!(
        submit_message(&connector, "linked=true", &build_pair(5, "0.001")),
        "RJCT RJCT ED05 CH20"
    );
    let legs = json!({ "legs": [build_transfer("A", 1, "300"), build_transfer("B", 2, "500")] });
    assert_eq!(submit_link(&connector, "", &legs.to_string()), "settled settled");
    let mut ambiguous = legs.clone();
    ambiguous["legs"][1]["debtor"] = "0".into();
    let error = connector.post_body("/v1/links", &ambiguous).expect_json(400).to_string();
    assert!(error.contains("legs[0]: debtor is missing"), "{error}");
    wait_for_position(&cluster, 0, ["999000.00", "0.00"]);

    let request = add_fields(legs, json!({ "xml": crate::PACS008 }));
    connector.post_body("/v1/messages?mode=queued", &request).expect_json(400);
    let request = json!({ "xml": crate::PACS008, "legs": [] });
    assert_eq!(
        connector.post_body("/v1/messages", &request).expect_json(200)["group_status"],
        "ACSC"
    );
}

#[test]
fn a_message_is_one_leg_of_a_link_with_another_debtor() {
    let cluster = TestCluster::start();
    let connector = TestConnector::start(&cluster, 0, "");
    let link = LINK.replace("FX-1-EUR", crate::UETR).replace("1000.00", "125.50");
    let request =
        add_fields(serde_json::from_str(&link).unwrap(), json!({ "xml": crate::PACS008 }));
    let mut with_payload = request.clone();
    with_payload["legs"][0]["payload_base64"] = "cmVudA==".into();
    connector.post_body("/v1/messages", &with_payload).expect_json(400);
    assert_eq!(
        connector.post_body("/v1/messages?wait=false", &request).expect_json(200)["group_status"],
        "ACSP"
    );
    write_files(&cluster, &[("link.json", &link)]);
    cluster.run_as(1, "link link.json").expect_exit(0);
    assert_eq!(
        connector.post_body("/v1/messages", &request).expect_json(200)["group_status"],
        "ACSC"
    );
}

#[test]
fn submit_links_a_files_transactions_with_each_other_or_with_another_debtors_leg() {
    let cluster = TestCluster::start();
    let unfunded = build_message(2, "TxId UETR").replace("125.50", "9999999");
    let pair = combine_messages([build_message(1, "TxId UETR"), unfunded]);
    let link = LINK.replace("FX-1-EUR", crate::UETR).replace("1000.00", "125.50");
    write_files(
        &cluster,
        &[("pair.xml", &pair), ("leg.xml", crate::PACS008), ("link.json", &link)],
    );
    cluster.run_as(0, "submit pair.xml --linked").expect_exit(1);
    wait_for_position(&cluster, 0, ["1000000.00", "0.00"]);
    cluster.run_as(0, "submit leg.xml --link link.json --no-wait").expect_exit(4);
    wait_for_position(&cluster, 0, ["1000000.00", "125.50"]);
    cluster.run_as(1, "link link.json").expect_exit(0);
    wait_for_position(&cluster, 0, ["999874.50", "0.00"]);
}
