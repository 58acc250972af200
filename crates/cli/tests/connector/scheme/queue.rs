use std::time::UNIX_EPOCH;

use pelham_iso20022::format_time;

use super::*;
use crate::{
    PACS008,
    examples::{CAMT056, PACS028, add_element, build_message},
};

#[test]
fn opposing_payments_above_both_balances_settle_together() {
    let cluster = TestCluster::start();
    let connector = TestConnector::start(&cluster, 0, "");
    let transfer = add_fields(build_transfer("A", 1, "100000000"), json!({ "mode": "queued" }));
    assert_eq!(
        connector.post_body("/v1/transfers", &transfer).expect_json(202)["outcome"],
        "queued"
    );
    let arguments = "transfer --to 0 --amount 99500000 --currency EUR --mode queued --wait --json";
    let opposing = cluster.run_as(1, arguments).expect_json(0);
    let result = connector.post_body("/v1/transfers?wait=true", &transfer).expect_json(200);
    assert_eq!(result["transfer"]["height"], opposing["height"]);
    wait_for_position(&cluster, 0, ["500000.00", "0.00"]);
    let statement = connector.get_path("/v1/statement?format=camt053").expect_text(200);
    assert!(validate_schema(&statement).contains(">99500000.00<"));
}

#[test]
fn an_urgent_payment_passes_the_queue_and_a_cancellation_releases_it() {
    let cluster = TestCluster::start();
    let connector = TestConnector::start(&cluster, 0, "");
    let created_at = format_time(UNIX_EPOCH.elapsed().unwrap().as_millis() as u64);
    let build_queued = |message: &str, priority: &str| {
        let elements = format!(
            "<SttlmPrty>{priority}</SttlmPrty><SttlmTmReq><RjctTm>23:59:59-12:00</RjctTm></SttlmTmReq>"
        );
        add_element(&message.replace("2027-01-04T09:15:00Z", &created_at), &elements)
    };
    let large = build_queued(&PACS008.replace("125.50", "2000000"), "NORM");
    assert_eq!(submit_message(&connector, "", &large), "ACSP QUEUED");
    assert_eq!(submit_message(&connector, "", PACS028), "ACSP QUEUED");
    let urgent = build_queued(&build_message(1, "UETR"), "URGT");
    assert_eq!(submit_message(&connector, "", &urgent), "ACSC");
    let transfer = "transfer --to 2 --amount 5 --currency EUR --mode queued --json --id";
    for id in ["A", "B", "C"] {
        assert_eq!(
            cluster.run_as(0, &format!("{transfer} {id}")).expect_json(4)["outcome"],
            "queued"
        );
    }
    assert_eq!(
        connector.post_body("/v1/transfers/A/cancel", "").expect_json(200)["outcome"],
        "cancelled"
    );
    assert_eq!(cluster.run_as(0, "cancel B --json").expect_json(0)["outcome"], "cancelled");
    let cancellation = CAMT056.replace("125.50", "2000000");
    for message in [&cancellation, &cancellation, &large] {
        assert_eq!(submit_message(&connector, "", message), "RJCT DS02");
    }
    assert_eq!(
        cluster.run_as(0, &format!("{transfer} C --wait")).expect_json(0)["outcome"],
        "settled"
    );
    assert_eq!(cluster.run_as(0, "cancel C --json").expect_json(1)["outcome"], "settled");
    wait_for_position(&cluster, 0, ["999869.50", "0.00"]);
}
