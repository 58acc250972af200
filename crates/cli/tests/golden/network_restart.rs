//! Today's program on the unfinished network restarts of earlier releases.
//!
//! The stages of one release share their sequence mirrors, so each test runs them in sequence.

use std::fs;

use pelham_golden::extract_restart_into;
use serde_json::{Value, json};

use crate::support::{CommandResult, golden::GoldenCluster};

const STAGES: [&str; 2] = ["reported", "applied"];
const RELEASED_INCIDENT: &str = "--directory cluster/restart --incident golden";

fn extract_stage(version: &str, stage: &str) -> GoldenCluster {
    GoldenCluster::from_extractor(|directory| {
        extract_restart_into(version, directory);
        for name in (0..6).map(|index| format!("members/{index}/data")).chain(["restart".into()]) {
            let source = directory.join("stages").join(stage).join(&name);
            fs::rename(source, directory.join(name)).unwrap();
        }
    })
}

fn run_restart_step(golden: &GoldenCluster, index: u16, options: &str) -> CommandResult {
    let config = format!("--config cluster/members/{index}/validator.toml");
    golden.test.run_command(&format!("validator restart-network {config} --json {options}"))
}

/// Runs the command three times on each validator, and returns the plan.
fn finish_restart(golden: &GoldenCluster, options: &str) -> Value {
    let mut plans = Vec::new();
    for index in (0..6).cycle().take(3 * 6) {
        let result = run_restart_step(golden, index, options);
        let expected_exit_code = if result.exit_code == Some(3) { 3 } else { 0 };
        plans.push(result.expect_json(expected_exit_code)["plan"].take());
    }
    (0..6).for_each(|index| _ = run_restart_step(golden, index, options).expect_exit(0));
    plans.retain(Value::is_object);
    plans.dedup();
    assert_eq!(plans.len(), 1, "{plans:?}");
    plans.remove(0)
}

fn assert_network_resumes(mut golden: GoldenCluster) {
    golden.test.start_validators(0..6);
    let transfer = "transfer --to 1 --amount 1 --currency EUR --id after --timeout 80";
    golden.test.run_as(0, transfer).expect_exit(0);
    (0..6).for_each(|index| golden.assert_payload("first", 0, 1, index));
    golden.test.kill_validators(0..6);
    for index in [0, 3] {
        let audit = format!("audit --config cluster/members/{index}/validator.toml --json");
        golden.test.run_command(&audit).expect_exit(0);
    }
}

/// Finishes each stage of the release `version` with its own files.
fn check_continued_incident(
    version: &str,
    format_version: u32,
    unconfirmed_validators: [Value; 2],
) {
    for (stage, expected) in STAGES.into_iter().zip(unconfirmed_validators) {
        let golden = extract_stage(version, stage);
        let read_first_approval =
            || fs::read(golden.test.get_path("cluster/restart/approval-0.bin"));
        let released_approval = read_first_approval().ok();
        let plan = finish_restart(&golden, &format!("{RELEASED_INCIDENT} --attest-current"));
        // Validator 3 has applied the released plan, so the others must approve no other.
        assert_eq!(released_approval.is_some(), stage == "applied");
        if let Some(expected) = released_approval {
            assert!(read_first_approval().unwrap() == expected, "the plan has changed");
        }
        assert_eq!(plan["intact_log_count"], 3);
        assert_eq!(plan["unconfirmed_history"]["validators"], expected, "{stage}");
        let approval = fs::read(golden.test.get_path("cluster/restart/approval-4.bin")).unwrap();
        assert!(approval.starts_with(&format_version.to_le_bytes()));
        assert_network_resumes(golden);
    }
}

/// Asserts that each stage of the release `version` is refused, and finishes as a new incident.
fn check_refused_incident(version: &str) {
    for stage in STAGES {
        let golden = extract_stage(version, stage);
        for index in 0..6 {
            run_restart_step(&golden, index, RELEASED_INCIDENT).expect_error(2, "format version 1");
        }
        let plan = finish_restart(&golden, "--directory second --incident second --attest-current");
        assert!(plan["unconfirmed_history"].is_null());
        assert_network_resumes(golden);
    }
}

#[test]
fn restart_of_release_0_2_is_refused_and_finishes_as_a_new_incident() {
    check_refused_incident("0.2.0");
}

#[test]
fn restart_of_release_0_3_is_refused_and_finishes_as_a_new_incident() {
    check_refused_incident("0.3.0");
}

#[test]
fn restart_of_release_0_4_finishes_with_unconfirmed_history() {
    // In the first stage, validator 5 reports with today's program, and confirms every height.
    check_continued_incident("0.4.0", 2, [Value::Null, json!([3, 4, 5])]);
}

#[test]
fn restart_of_release_0_5_finishes() {
    check_continued_incident("0.5.0", 3, [Value::Null, Value::Null]);
}

#[test]
fn restart_of_release_0_6_finishes() {
    check_continued_incident("0.6.0", 3, [Value::Null, Value::Null]);
}

#[test]
fn restart_of_release_0_7_finishes() {
    check_continued_incident("0.7.0", 3, [Value::Null, Value::Null]);
}
