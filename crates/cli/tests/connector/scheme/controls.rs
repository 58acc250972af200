use pelham_payments::{OperationResult, Settler, set_control};
use pelham_types::{AccountId, Control, Instruction, TransferId};

use super::*;
use crate::{examples::build_message, support::TIMEOUT};

#[test]
fn limits_tighten_at_once_and_loosen_only_with_the_administrators() {
    let cluster = TestCluster::start();
    let connector = TestConnector::start(&cluster, 0, "");
    let set_control = |control: Value| connector.post_body("/v1/controls", control);
    let build_limit =
        |name, amount| json!({ "control": name, "currency": "EUR", "amount": amount });
    let pay = |index| submit_message(&connector, "", &build_message(index, "UETR"));

    let account = set_control(build_limit("payment_limit", "100")).expect_json(200);
    assert_eq!(account["positions"]["EUR"]["payment_limit"], "100.00");
    assert_eq!(pay(1), "RJCT AM02");
    assert!(
        set_control(build_limit("payment_limit", "200"))
            .expect_text(422)
            .contains("not_authorized")
    );

    let keys = ["a", "b"].map(|name| {
        let result = cluster.run_command(&format!("administrator keygen --key-file {name}.key"));
        format!("--key {}", result.expect_exit(0).stdout.trim())
    });
    cluster
        .run_as(OPERATOR, &format!("administrator set --member 0 {} --threshold 2", keys.join(" ")))
        .expect_exit(0);
    let loosen = "control payment-limit --currency EUR --amount 200";
    cluster.run_as(0, loosen).expect_error(2, "--proposal");
    cluster.run_as(0, &format!("{loosen} --proposal p.json")).expect_exit(0);
    cluster.run_as(0, "approve p.json --administrator-key a.key").expect_exit(0);
    assert_eq!(pay(2), "RJCT AM02");
    cluster.run_as(0, "approve p.json --administrator-key b.key").expect_exit(0);
    assert_eq!(pay(3), "ACSC");

    let window = json!({ "window_ms": 600_000, "creditor": "BKABZZ00" });
    set_control(add_fields(build_limit("bilateral_limit", "130"), window)).expect_json(200);
    assert_eq!([pay(4), pay(5)], ["ACSC", "RJCT AM14"]);
    connector.post_body("/v1/transfers", build_transfer("A", 2, "150")).expect_json(200);
    cluster.run_as(0, "control freeze").expect_exit(0);
    let result = connector.post_body("/v1/transfers", build_transfer("B", 2, "1")).expect_json(422);
    assert_eq!(result["outcome"], "debtor_frozen");
    set_control(json!({ "control": "freeze", "off": true })).expect_json(422);
}

#[test]
fn the_stream_reports_a_low_balance_and_its_end() {
    let cluster = TestCluster::start();
    let connector = TestConnector::start(&cluster, 0, "");
    let alert = json!({ "control": "low_balance_alert", "currency": "EUR", "amount": "999000" });
    connector.post_body("/v1/controls", alert).expect_json(200);
    connector.post_body("/v1/transfers", build_transfer("A", 1, "1500")).expect_json(200);
    cluster.run_as(1, "transfer --to 0 --amount 600 --currency EUR").expect_exit(0);
    let items = wait_for_items(&connector, "events=true&direction=incoming", 4);
    assert_eq!(list_fields(&items, "event"), ["control", "balance_low", "-", "balance_restored"]);
    assert_eq!(items[1]["amount"], "998500.00");
}

#[test]
fn command_with_an_id_supersedes_a_delayed_request() {
    let (cluster, runtime) = (TestCluster::start(), tokio::runtime::Runtime::new().unwrap());
    let _context = runtime.enter();
    let arrived_at = tokio::time::Instant::now() - std::time::Duration::from_secs(30);
    for _ in 0..2 {
        cluster.run_as(0, "control sign-off --id A").expect_exit(0);
    }
    let client = cluster.cluster.create_client(AccountId(0)).unwrap();
    let submission = Settler::new(client, TIMEOUT).begin_submission();
    let control = Control::SignOff { is_signed_off: false };
    let instruction = Instruction::new_control(TransferId::now_v7(), control);
    let result = runtime.block_on(set_control(&submission, instruction, arrived_at..=arrived_at));
    assert!(matches!(result, OperationResult::Refusal(_)), "{result:?}");
}

/// Otherwise an interrupted command could leave a change whose id has no outcome, and its retry would apply again.
#[test]
fn command_with_an_id_makes_its_first_change_under_that_id() {
    let cluster = TestCluster::start();
    let connector = TestConnector::start(&cluster, 0, "");
    let entry = cluster.run_as(0, "control sign-off --id A --json").expect_json(0);
    let items = wait_for_items(&connector, "events=true&direction=incoming", 1);
    assert_eq!(list_fields(&items, "event"), ["control"]);
    assert_eq!(items[0]["id"].as_str().unwrap(), entry["id"]);
}

/// See `journal/delayed-stricter-controls.md`.
#[test]
#[should_panic(expected = "a delayed freeze has followed its later removal")]
fn known_issue_a_delayed_freeze_follows_a_loosening_by_the_administrators() {
    let (cluster, runtime) = (TestCluster::start(), tokio::runtime::Runtime::new().unwrap());
    let _context = runtime.enter();
    let key = cluster.run_command("administrator keygen --key-file a.key").expect_exit(0).stdout;
    let command = format!("administrator set --member 0 --key {} --threshold 1", key.trim());
    cluster.run_as(OPERATOR, &command).expect_exit(0);
    let arrived_at = tokio::time::Instant::now() - std::time::Duration::from_secs(30);
    for command in [
        "control freeze",
        "control freeze --off --proposal p.json",
        "approve p.json --administrator-key a.key",
    ] {
        cluster.run_as(0, command).expect_exit(0);
    }
    let client = cluster.cluster.create_client(AccountId(0)).unwrap();
    let submission = Settler::new(client, TIMEOUT).begin_submission();
    let freeze =
        Instruction::new_control(TransferId::now_v7(), Control::Freeze { is_frozen: true });
    let result = runtime.block_on(set_control(&submission, freeze, arrived_at..=arrived_at));
    assert!(
        matches!(result, OperationResult::Refusal(_)),
        "a delayed freeze has followed its later removal"
    );
}

/// See `journal/delayed-stricter-controls.md`.
#[test]
#[should_panic(expected = "a delayed request has undone a later one")]
fn known_issue_a_control_that_a_proxy_delays_follows_a_later_one() {
    let cluster = TestCluster::start();
    let connector = TestConnector::start(&cluster, 0, "");
    let held_request = json!({ "control": "sign_off", "off": true });
    connector.post_body("/v1/controls", json!({ "control": "sign_off" })).expect_json(200);
    // A proxy delivers the earlier request only now.
    let status = connector.post_body("/v1/controls", held_request).status;
    assert_ne!(status, 200, "a delayed request has undone a later one");
}
