//! Today's program on the files of release 0.1.0.

use std::fs;

use pelham_golden::RELEASE_0_1;
use pelham_types::ValidatorIndex;
use serde_json::Value;

use crate::{
    finish_ceremony, run_in,
    support::{golden::GoldenCluster, wait_until},
};

/// Each member's balance in EUR.
const BALANCES: [&str; 6] = ["8623.00", "11338.50", "33.50", "5.00", "0.00", "0.00"];

#[test]
fn released_network_resumes_with_its_payloads_and_ids() {
    let mut golden = GoldenCluster::create();
    golden.interrupt_upgrades();
    golden.test.start_validators(0..6);
    let test = &golden.test;
    golden.assert_released_transfers();
    golden.assert_balances(BALANCES);

    // The transfer that was in flight has one outcome. Its first attempt has expired by now.
    let transfer = "transfer --to 4 --amount 7 --currency EUR --id unfinalized \
                    --payload cluster/payloads/unfinalized --json";
    let [first, second] = [0; 2].map(|_| test.run_as(0, transfer));
    let [first, second]: [Value; 2] =
        [first, second].map(|result| serde_json::from_str(&result.stdout).unwrap());
    assert!(first["outcome"] == "settled" || first["outcome"] == "expired", "{first}");
    assert_eq!((&first["outcome"], &first["height"]), (&second["outcome"], &second["height"]));
    fs::write(test.get_path("cluster/payloads/new"), "encrypted under the released keys").unwrap();
    let transfer = "transfer --to 5 --amount 1 --currency EUR --id new \
                    --payload cluster/payloads/new --receipt new.json";
    test.run_as(1, transfer).expect_exit(0);
    assert!(fs::read_to_string(test.get_path("new.json")).unwrap().contains("payload_opening"));
    golden.assert_payload("new", 1, 5, 5);

    // The snapshot has a version 2 header, and the backfill starts with those of the release.
    golden.test.kill_validators([3]);
    let data_directory = golden.test.cluster.get_data_directory(ValidatorIndex(3));
    fs::remove_dir_all(&data_directory).unwrap();
    golden.test.start_validators([3]);
    wait_until("validator 3 is ready", || {
        golden.test.fetch_page(3, "/readyz").filter(|(code, _)| *code == 200)
    });
    assert!(data_directory.join("store.history.backfill.records").exists());
    golden.assert_payload("first", 0, 1, 3);

    golden.test.kill_validators(0..6);
    for index in [0, 3, 5] {
        let arguments = format!("audit --config cluster/members/{index}/validator.toml");
        golden.test.run_command(&arguments).expect_exit(0);
    }
}

#[test]
fn released_repaired_chunk_reconstructs_its_payload() {
    let mut golden = GoldenCluster::create();
    golden.test.start_validators(0..6);
    // Reconstruction needs two chunks, and validator 5 has only a repaired one.
    golden.test.kill_validators(0..4);
    golden.assert_payload("repaired", 1, 2, 5);
}

#[test]
fn released_first_logs_start_a_network() {
    let mut golden = GoldenCluster::create();
    for index in 0..6 {
        let data_directory = golden.test.cluster.get_data_directory(ValidatorIndex(index));
        fs::remove_dir_all(&data_directory).unwrap();
        fs::create_dir(&data_directory).unwrap();
        for entry in fs::read_dir(golden.test.get_path("cluster/first-log")).unwrap() {
            let entry = entry.unwrap();
            fs::copy(entry.path(), data_directory.join(entry.file_name())).unwrap();
        }
    }
    golden.test.start_validators(0..6);
    golden.assert_balances(["0.00"; 6]);
}

#[test]
fn released_data_directories_and_proofs_verify_offline() {
    let directory = RELEASE_0_1.extract_network();
    let run_command = |arguments: &str| run_in(directory.path(), arguments);
    for index in 0..6 {
        let verdict = run_command(&format!("audit --config members/{index}/validator.toml --json"));
        let verdict = verdict.expect_json(0);
        assert_eq!(verdict["totals"]["EUR"], "20000.00");
        // The last of the 11 transfers is above the checkpoint.
        assert_eq!(verdict["verified"]["entry_count"], 11);
        assert_eq!(verdict["verified"]["chunk_count"], verdict["verified"]["bundle_count"]);
    }
    run_command("verify receipts/first.json --genesis genesis.json --payload payloads/first")
        .expect_exit(0);
    fs::copy(RELEASE_0_1.get_path("evidence-3.json"), directory.path().join("evidence")).unwrap();
    let verdict = run_command("evidence evidence --genesis genesis.json --json").expect_json(0);
    assert_eq!(verdict["signer"], 3);
}

#[test]
fn released_ceremony_verifies_and_its_unfinished_copy_completes() {
    assert_eq!(finish_ceremony(RELEASE_0_1, 6, ""), RELEASE_0_1.network_id);
}

#[test]
fn files_of_a_future_version_are_refused_as_such() {
    let verify = "verify receipts/first.json --genesis genesis.json";
    let audit = "audit --config members/0/validator.toml";
    let ceremony = format!(
        "ceremony verify --genesis genesis.json --exchange exchange --plan-hash {}",
        RELEASE_0_1.network_id
    );
    for (name, arguments) in [
        ("genesis.json", verify),
        ("receipts/first.json", verify),
        ("evidence.json", "evidence evidence.json --genesis genesis.json"),
        ("members/0/validator.toml", audit),
        ("members/0/validator.key", audit),
        ("members/0/client.toml", "balance --config members/0/client.toml"),
        ("members/0/client.key", "balance --config members/0/client.toml"),
        ("exchange/plan.json", &ceremony),
    ] {
        let directory = RELEASE_0_1.extract_network();
        let content = match name.ends_with(".toml") {
            true => "format_version = 99\nnew_field = 1\n",
            false => r#"{"new_field": 1, "format_version": 99}"#,
        };
        fs::write(directory.path().join(name), content).unwrap();
        run_in(directory.path(), arguments)
            .expect_error(2, &format!("{name} has format_version 99"));
    }
}
