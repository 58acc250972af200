//! Proposals whose content or context has changed since they were written.

use std::fs;

use serde_json::Value;

use crate::{OPERATOR, support::TestCluster};

#[test]
fn pending_proposals_cannot_together_leave_no_spare_operator_key() {
    let test = TestCluster::start();
    test.require_two_operators();
    test.create_client_directory("fourth", "ceremony operator-keygen");
    let apply_proposal = |name: &str| test.run_json("second", &format!("approve {name}.json"), 0);
    let propose_change = |name: &str, options: &str| {
        test.run_as(OPERATOR, &format!("operator change {options} --proposal {name}.json"))
            .expect_exit(0)
    };
    propose_change("addition", "--add fourth/operator.json");
    apply_proposal("addition");
    let key = pelham_ceremony::load_operator_key(&test.get_path("fourth/operator.json")).unwrap();
    propose_change("threshold", "--threshold 3");
    propose_change("revocation", &format!("--revoke {key}"));
    apply_proposal("revocation");
    test.run_command("approve threshold.json --config second/client.toml")
        .expect_error(2, "3 of 3 keys, so that none is spare");

    propose_change("deliberate", "--threshold 3 --allow-no-spare-key");
    assert_eq!(apply_proposal("deliberate")["outcome"], "applied");
}

#[test]
fn proposal_that_is_valid_for_more_than_720_hours_is_not_signed() {
    let test = TestCluster::start();
    test.run_as(OPERATOR, "currency add CHF --proposal long.json --valid-hours 720").expect_exit(0);
    test.run_as(OPERATOR, "approve long.json --offline").expect_exit(0);
    let path = test.get_path("long.json");
    let mut file: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    let proposal = &mut file["proposal"];
    proposal["expires_at_ms"] = (proposal["expires_at_ms"].as_u64().unwrap() + 3_600_000).into();
    proposal["approvals"] = Value::Array(Vec::new());
    fs::write(&path, file.to_string()).unwrap();
    test.run_as(OPERATOR, "approve long.json --offline").expect_error(2, "more than 720 hours");
    assert_eq!(fs::read_to_string(path).unwrap(), file.to_string());
}

#[test]
fn operator_reshares_after_a_proposal_has_rotated_its_key() {
    let test = TestCluster::start();
    test.run_as(OPERATOR, "key rotate --proposal rotation.json").expect_exit(0);
    test.apply_change("approve rotation.json");
    test.apply_change("committee change");
}
