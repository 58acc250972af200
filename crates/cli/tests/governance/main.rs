//! Changes to keys, members and currencies, against real validator processes.

#![allow(clippy::unwrap_used, reason = "a failure should fail the test")]

mod activation;
mod byzantine_gateway;
mod changed_committee;
mod committee;
mod committee_faults;
mod committee_interactions;
#[allow(dead_code, reason = "the connector's tests use the rest")]
#[path = "../connector/process.rs"]
mod connector;
mod key_changes;
mod keys;
mod member_lists;
mod members;
mod observer;
mod operators;
mod outages;
mod proposals;
mod rule_version;
mod shared_names;
mod skipped_epoch;
mod stale_validators;
#[path = "../support/mod.rs"]
mod support;
mod token_keys;
mod upgrade;

use std::fs;

use serde_json::Value;
use support::TestCluster;

const OPERATOR: u16 = pelham_types::OPERATOR.0;
const KEY_REFUSED: &str = "the validators refuse the key";

impl TestCluster {
    /// Runs a command with `DIRECTORY/client.toml`, and returns its JSON output.
    #[track_caller]
    fn run_json(&self, directory: &str, arguments: &str, exit_code: i32) -> Value {
        self.run_command(&format!("{arguments} --json --config {directory}/client.toml"))
            .expect_json(exit_code)
    }

    /// Applies a change for which the first operator's key suffices.
    #[track_caller]
    fn apply_change(&self, arguments: &str) -> Value {
        let report = self.run_json("cluster/operator", arguments, 0);
        assert_eq!(report["outcome"], "applied");
        report
    }

    /// Returns the outcome of a new transfer of 1 EUR.
    #[track_caller]
    fn pay_one_euro(&self, debtor: u16, creditor: u16) -> Value {
        let result = self
            .run_as(debtor, &format!("transfer --to {creditor} --amount 1 --currency EUR --json"));
        let report: Value = serde_json::from_str(&result.stdout).expect(&result.stderr);
        report["outcome"].clone()
    }

    /// Runs a `keygen` command for `directory`, and copies the genesis there.
    fn create_client_directory(&self, directory: &str, keygen: &str) {
        self.run_command(&format!("{keygen} --directory {directory}")).expect_exit(0);
        let genesis_file = self.get_path(directory).join("genesis.json");
        let config =
            pelham_config::ClientConfig::load(&self.get_path("cluster/operator/client.toml"));
        fs::copy(config.unwrap().genesis_file, genesis_file).unwrap();
    }

    /// Creates a client in `directory` with a copy of `key_file`.
    fn copy_key(&self, key_file: &str, directory: &str) {
        self.create_client_directory(directory, "member keygen --name Copy");
        fs::copy(self.get_path(key_file), self.get_path(directory).join("client.key")).unwrap();
    }

    /// Adds the operators in `second/` and `third/`, and requires two of the three keys.
    fn require_two_operators(&self) {
        for directory in ["second", "third"] {
            self.create_client_directory(directory, "ceremony operator-keygen");
        }
        self.apply_change(
            "operator change --add second/operator.json --add third/operator.json --threshold 2",
        );
    }

    /// Rotates the keys of one validator in each of six committee changes.
    fn rotate_all_validator_keys(&self) {
        for index in 0..6 {
            let config = format!("--config cluster/members/{index}/validator.toml");
            self.run_command(&format!("validator rotate-keys {config} --card {index}.json"))
                .expect_exit(0);
            self.apply_change(&format!("committee change --replace {index}.json"));
            self.wait_for_epoch(0..6, index + 1);
        }
    }

    /// Stops all validators, and returns the audit report of validator `index`.
    fn stop_and_audit(&mut self, index: u16) -> Value {
        self.kill_validators(0..6);
        let arguments = format!("audit --json --config cluster/members/{index}/validator.toml");
        self.run_command(&arguments).expect_json(0)
    }
}
