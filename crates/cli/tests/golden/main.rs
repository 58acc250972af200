//! Today's program on the files of earlier releases. See `testing/golden/README.md`.

#![allow(clippy::unwrap_used, reason = "a failure should fail the test")]

mod archive_outage;
#[allow(dead_code, reason = "this program uses a part of the module")]
#[path = "../connector/process.rs"]
mod connector_process;
mod damaged_upgrade;
mod migration;
mod network_restart;
mod old_programs;
mod old_returns;
mod registration;
mod release_0_1;
mod release_0_2;
mod release_0_3;
mod release_0_4;
mod release_0_5;
mod release_0_6;
mod release_0_7;
mod repeated_requests;
#[path = "../support/mod.rs"]
mod support;

use std::{
    fs,
    path::{Path, PathBuf},
};

use pelham_golden::Release;
use serde_json::Value;
use support::{CommandResult, build_command_in, wait_until};
use tempfile::TempDir;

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

/// Checks the data directories and receipts of `release`, which is 0.2.0 or later. Returns its files, and
/// the paths of its proposals.
fn verify_released_files(release: Release) -> (TempDir, Vec<PathBuf>) {
    let directory = release.extract_network();
    let run_command = |arguments: &str| run_in(directory.path(), arguments);
    for (index, options) in [(0, "--state-file audit.state"), (1, ""), (2, ""), (3, ""), (5, "")] {
        let audit = format!("audit --config members/{index}/validator.toml --json {options}");
        assert_eq!(run_command(&audit).expect_json(0)["totals"]["EUR"], "20000.00");
    }
    for (name, payload, exit_code) in
        [("first", "first", 0), ("supervised", "supervised", 0), ("first", "supervised", 1)]
    {
        let options = format!("--genesis genesis.json --payload payloads/{payload}");
        run_command(&format!("verify receipts/{name}.json {options}")).expect_exit(exit_code);
    }
    let proposals = Vec::from_iter(fs::read_dir(directory.path().join("proposals")).unwrap());
    assert_eq!(proposals.len(), 14);
    (directory, proposals.into_iter().map(|entry| entry.unwrap().path()).collect())
}

/// Checks the data directories, receipts and proposals of `release`, which is 0.2.0 to 0.6.0.
fn assert_offline_checks(release: Release) {
    let (directory, proposals) = verify_released_files(release);
    run_in(directory.path(), "verify receipts/resolved.json --genesis genesis.json").expect_exit(0);
    for path in proposals {
        let show = format!("approve {} --show --config operator-3/client.toml", path.display());
        run_in(directory.path(), &show).expect_error(0, "each operator must approve it again");
    }
}
