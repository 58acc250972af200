//! What the interfaces say about an id without an outcome, and about a ledger that has halted.

use serde_json::json;

use crate::{process::TestConnector, support::TestCluster};

#[test]
fn resolving_an_id_gives_a_final_answer_and_never_pays() {
    let cluster = TestCluster::start_with_element(None);
    let connector = TestConnector::start(&cluster, 0, "");
    let pay = |id| {
        cluster.run_as(0, &format!("transfer --to 1 --amount 5 --currency EUR --json --id {id}"))
    };
    let mut settled = pay("A").expect_json(0);
    settled["already_settled"] = true.into();
    assert_eq!(cluster.run_as(0, "resolve A --json").expect_json(0), settled);
    assert_eq!(
        connector.post_body("/v1/transfers/A/resolve", "").expect_json(200)["outcome"],
        "settled"
    );

    let absent = connector.get_path("/v1/transfers/B");
    assert_eq!(absent.headers["cache-control"], "no-store");
    assert_eq!(absent.expect_json(404)["outcome"], "unknown");
    assert!(cluster.run_as(0, "lookup B").expect_exit(3).stdout.contains("may still settle"));
    assert_eq!(
        connector.post_body("/v1/transfers/B/resolve", "").expect_json(200)["outcome"],
        "expired"
    );
    assert_eq!(
        cluster.run_as(0, "resolve C --json --receipt r").expect_json(1)["outcome"],
        "expired"
    );
    cluster.run_command("verify r --genesis cluster/genesis.json").expect_exit(4);

    assert_eq!(pay("B").expect_json(1)["outcome"], "expired");
    let late = json!({"id": "C", "creditor": 1, "amount": "5", "currency": "EUR"});
    assert_eq!(connector.post_body("/v1/transfers", late).expect_json(422)["outcome"], "expired");
    assert_eq!(connector.get_path("/v1/balances").expect_json(200)["balances"]["EUR"], "999995.00");
}

#[test]
fn without_a_quorum_the_status_is_503_and_nothing_is_final() {
    let mut cluster = TestCluster::start();
    let connector = TestConnector::start(&cluster, 0, "");
    let height = connector.get_path("/v1/status").expect_json(200)["height"].clone();
    cluster.kill_validators(3..6);
    // The blocks that were in flight may still be certified.
    cluster
        .run_as(0, "transfer --to 1 --amount 1 --currency EUR --id A --timeout 3")
        .expect_exit(3);
    let status = connector.get_path("/v1/status").expect_json(503);
    assert!(status["message"].as_str().unwrap().contains("quorum"), "{status}");
    assert_eq!(
        cluster.run_as(0, "resolve A --json --timeout 1").expect_json(3)["outcome"],
        "unknown"
    );
    connector.get_path(&format!("/v1/blocks/{height}")).expect_json(200);
}

#[test]
fn the_hint_after_an_unknown_outcome_names_the_reference() {
    let mut cluster = TestCluster::start();
    cluster.kill_validators(3..6);
    let arguments = "transfer --to 1 --amount 1 --currency EUR --id INV#1 --timeout 3";
    let result = cluster.run_as(0, arguments).expect_exit(3);
    assert!(result.stdout.contains("--id 'INV#1', or"), "{result:?}");
}
