//! Today's program on the files of earlier releases. See `testing/golden/README.md`.

#![allow(clippy::unwrap_used, reason = "a failure should fail the test")]

mod release_0_1;
mod release_0_2;
#[path = "../support/mod.rs"]
mod support;

use std::{fs, path::Path};

use pelham_golden::Release;
use serde_json::Value;
use support::{CommandResult, build_command_in, wait_until};

fn run_in(directory: &Path, arguments: &str) -> CommandResult {
    build_command_in(directory, arguments).output().unwrap().into()
}

/// Verifies the finished ceremony of `release`. Then completes its unfinished copy with the first
/// `member_count` members and `options`, and returns the network id on which they agree.
fn finish_ceremony(release: Release, member_count: usize, options: &str) -> Value {
    let directory = release.extract_network();
    let plan_hash = fs::read_to_string(directory.path().join("plan-hash")).unwrap();
    let exchange = format!("--exchange exchange --plan-hash {plan_hash} --json");
    let verify = format!("ceremony verify --genesis genesis.json {exchange}");
    assert_eq!(run_in(directory.path(), &verify).expect_json(0)["network_id"], release.network_id);

    let unfinished = directory.path().join("unfinished-ceremony");
    let reports = wait_until("the ceremony is complete", || {
        let reports = Vec::from_iter((0..member_count).map(|index| {
            run_in(
                &unfinished,
                &format!("ceremony run --directory members/{index} {exchange} {options}"),
            )
        }));
        assert!(
            reports.iter().all(|report| matches!(report.exit_code, Some(0 | 3))),
            "{reports:#?}"
        );
        reports.iter().all(|report| report.exit_code == Some(0)).then_some(reports)
    });
    let mut network_ids = Vec::from_iter(
        reports.into_iter().map(|report| report.expect_json(0)["network_id"].take()),
    );
    network_ids.dedup();
    assert_eq!(network_ids.len(), 1, "{network_ids:?}");
    network_ids.remove(0)
}
