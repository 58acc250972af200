//! Proposals whose content or context has changed since they were written.

use std::fs;

use pelham_crypto::signature::SigningKey;
use pelham_types::{Configuration, Digest, Operation, OperationContext};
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

#[test]
fn pending_rename_keeps_a_name_that_changed_after_it_was_written() {
    let test = TestCluster::start();
    let rename = "member rename --member 2 --name Renamed --id rename";
    test.run_as(OPERATOR, &format!("{rename} --proposal name.json")).expect_exit(0);
    test.apply_change("member rename --member 2 --bic NEWBDEFF");
    test.apply_change("approve name.json");
    let member = &test.run_as(OPERATOR, "configuration --json").expect_json(0)["members"][2];
    assert_eq!([&member["name"], &member["bic"]], ["Renamed", "NEWBDEFF"]);
    test.apply_change("member rename --member 2 --clearing-id 555");
    test.apply_change(rename);
}

#[test]
fn revocation_of_the_supervisors_key_states_that_it_loses_payloads() {
    let test = TestCluster::start();
    test.apply_change("supervisor set --member 5");
    let result = test.run_as(OPERATOR, "member revoke-key --member 5 --proposal revocation.json");
    assert!(result.expect_exit(0).stdout.contains("can never read the payloads"));
}

#[test]
fn receipt_and_proposal_have_the_format_version_of_their_operation() {
    let test = TestCluster::start();
    for (name, change, version) in [
        ("rename", "member rename --member 2 --name Renamed", 2),
        ("currency", "currency add CHF", 1),
    ] {
        test.run_as(OPERATOR, &format!("{change} --proposal {name}.json")).expect_exit(0);
        test.apply_change(&format!("approve {name}.json --receipt {name}-receipt.json"));
        for file_name in [format!("{name}.json"), format!("{name}-receipt.json")] {
            let file: Value =
                serde_json::from_slice(&fs::read(test.get_path(&file_name)).unwrap()).unwrap();
            assert_eq!(file["format_version"], version, "{file_name}");
        }
        test.run_command(&format!("verify {name}-receipt.json --genesis cluster/genesis.json"))
            .expect_exit(0);
    }
}

/// `approve` checks each against the certified configuration, so both pass if they are submitted at once.
#[test]
#[should_panic(expected = "no operator key is spare")]
fn known_issue_simultaneous_operator_changes_leave_no_spare_key() {
    let network = TestCluster::create().cluster.get_network().clone();
    let keys = [1, 2, 3].map(|seed| SigningKey::from_bytes(&[seed; 32]).get_public_key());
    let mut configuration = Configuration::clone(&network.genesis_configuration);
    let changes = [
        (keys.to_vec(), vec![], Some(2)),
        (vec![], vec![keys[0]], None),
        (vec![], vec![], Some(3)),
    ];
    for (height, (added, revoked, threshold)) in (1..).zip(changes) {
        let context = OperationContext {
            block_digest: Digest::ZERO,
            network_id: network.id,
            height,
            debtor: pelham_types::OPERATOR,
            has_balance: &|_| false,
        };
        let operation = Operation::ChangeOperators { added, revoked, threshold };
        configuration = configuration.apply_operation(&operation, &context).unwrap();
    }
    let key_count = configuration.operator_keys.iter_current().count();
    assert!(key_count > configuration.operator_threshold.into(), "no operator key is spare");
}
