//! Today's program on the files of release 0.7.0.

use std::{fs, time::UNIX_EPOCH};

use pelham_golden::RELEASE_0_7;
use pelham_types::get_latest_rule_version;
use serde_json::Value;

use crate::{
    finish_ceremony, run_in,
    support::{TestCluster, clock::build_clock_environment, golden::GoldenCluster},
    verify_released_files,
};

/// All copies of a network share their validators' clock records, and these tests have different clocks.
/// So this removes the records, and returns a lock that keeps the other test waiting.
fn extract_scheme() -> (fs::File, GoldenCluster) {
    let lock = fs::File::open(RELEASE_0_7.get_path("scheme.tar.xz")).unwrap();
    lock.lock().unwrap();
    let golden =
        GoldenCluster::from_extractor(|directory| RELEASE_0_7.extract_scheme_into(directory));
    let network = golden.test.cluster.get_network();
    for index in network.bounds.iter_members() {
        fs::remove_file(pelham_runtime::get_clock_record_path(network.id, index)).ok();
    }
    (lock, golden)
}

fn read_text(test: &TestCluster, name: &str) -> String {
    fs::read_to_string(test.get_path("cluster").join(name)).unwrap()
}

/// The audit executes every block again, and compares each header with its certificate.
fn audit_directories(test: &TestCluster) {
    for index in 0..6 {
        let audit = format!("audit --config cluster/members/{index}/validator.toml --json");
        assert_eq!(test.run_command(&audit).expect_json(0)["totals"]["EUR"], "30000.00");
    }
}

/// Asserts that each member's statement of the closed day is the released one.
fn assert_released_statements(test: &TestCluster) {
    let date = read_text(test, "closed-date");
    for member in 0..6 {
        let statement = format!("statement --date {date} --format csv --timeout 80");
        let actual = test.run_as(member, &statement).expect_exit(0).stdout;
        assert_eq!(actual, read_text(test, &format!("statements/{member}.csv")));
    }
}

#[test]
fn released_network_resumes_with_its_records_and_its_archive() {
    let mut golden = GoldenCluster::from_release(RELEASE_0_7);
    golden.interrupt_upgrades();
    golden.test.start_validators(0..6);
    let test = &golden.test;
    golden.assert_transfers(("supervised", 1, 2, 20, 0));
    golden.assert_payload("supervised", 1, 5, 5);
    // Validator 3 has this height from its backfill.
    golden.assert_payload("first", 0, 1, 3);
    golden.assert_already_settled("pacs008-records");
    test.run_as(0, "submit cluster/inputs/camt056.xml").expect_exit(0);
    test.run_as(1, "submit cluster/inputs/pacs004.xml").expect_exit(0);
    test.run_as(1, "submit cluster/inputs/pacs004-without-id.xml").expect_exit(1);
    test.run_as(0, "transfer --to 1 --amount 1 --currency EUR --id resolved").expect_exit(1);
    test.run_as(0, "transfer --to 4 --amount 7 --currency EUR --id unfinalized").expect_exit(0);
    golden.assert_balances(["8573.50", "11381.00", "33.50", "5.00", "7.00", "0.00"]);

    golden.test.kill_validators(0..6);
    for index in [0, 2, 3] {
        let arguments = format!("audit --config cluster/members/{index}/validator.toml");
        golden.test.run_command(&arguments).expect_exit(0);
    }
}

#[test]
fn released_data_directories_and_proofs_verify_offline() {
    let (directory, proposals) = verify_released_files(RELEASE_0_7);
    // Its receipt proves a closed id, and no payment.
    run_in(directory.path(), "verify receipts/resolved.json --genesis genesis.json").expect_exit(4);
    for path in proposals {
        let show = format!("approve {} --show --config operator-3/client.toml", path.display());
        let result = run_in(directory.path(), &show).expect_exit(0);
        assert!(!result.stderr.contains("approve it again"), "{result:#?}");
    }
}

#[test]
fn released_ceremony_verifies_and_its_copy_completes_without_the_skipped_member() {
    assert!(finish_ceremony(RELEASE_0_7, 5, "--without 5").is_string());
}

#[test]
fn scheme_ledger_replays_to_its_certified_headers_and_keeps_its_closed_day() {
    let (_lock, mut golden) = extract_scheme();
    audit_directories(&golden.test);
    golden.interrupt_upgrades();
    golden.test.start_validators(0..6);
    let test = &golden.test;
    assert_released_statements(test);
    for name in ["BULK.csv", "indirect.xml"] {
        test.run_as(0, &format!("submit cluster/requests/{name}")).expect_exit(0);
    }
    golden.assert_balances(["9677.00", "10418.00", "9905.00", "0.00", "0.00", "0.00"]);
    golden.test.kill_validators(0..6);
    audit_directories(&golden.test);
}

#[test]
#[ignore = "needs faketime"]
fn open_payments_and_controls_survive_the_upgrade_and_the_activation() {
    let (_lock, mut golden) = extract_scheme();
    let test = &mut golden.test;
    let stopped_at_s: u64 = read_text(test, "stopped-at").trim().parse().unwrap();
    let age_s = UNIX_EPOCH.elapsed().unwrap().as_secs() - stopped_at_s;
    test.environment = build_clock_environment(&format!("-{}", age_s - 60));
    test.start_validators(0..6);
    let run_as_operator = |arguments: &str| {
        test.run_command(&format!("{arguments} --config cluster/operator/client.toml"))
    };
    let assert_released_accounts = || {
        for member in 0..6 {
            let released = read_text(test, &format!("accounts/{member}.json"));
            let mut expected: Value = serde_json::from_str(&released).unwrap();
            let actual = test.run_as(member, "account --json").expect_json(0);
            for key in ["height", "time"] {
                expected[key] = actual[key].clone();
            }
            assert_eq!(actual, expected);
        }
    };
    assert_released_accounts();
    let activate = format!("rules activate --rule-version {}", get_latest_rule_version());
    run_as_operator(&activate).expect_exit(0);
    assert_released_accounts();

    test.run_as(1, "accept OPEN-RESERVED --debtor 0").expect_exit(0);
    test.run_as(5, "accept OPEN-REQUIRED --debtor 0").expect_exit(0);
    test.run_as(1, "link cluster/requests/OPEN-LINK.json").expect_exit(0);
    run_as_operator("accept OPEN-FUNDING --debtor 4").expect_exit(0);
    test.run_as(4, "transfer --to 3 --amount 75 --currency EUR").expect_exit(0);
    let queued = "transfer --to 1 --amount 70 --currency EUR --id OPEN-QUEUED --mode queued --wait \
                  --payload cluster/payloads/OPEN-QUEUED";
    test.run_as(3, queued).expect_exit(0);
    run_as_operator("reject OPEN-DEFUNDING --debtor 2 --reason AC04").expect_exit(0);
    test.run_as(2, "transfer --to 0 --amount 1 --currency EUR").expect_exit(1);
    test.run_as(0, "transfer --to 1 --amount 5001 --currency EUR").expect_exit(1);
    assert_released_statements(test);
    golden.assert_balances(["9569.00", "10536.00", "9905.00", "5.00", "5.00", "60.00"]);
    golden.assert_payload("OPEN-RESERVED", 0, 1, 1);
}
