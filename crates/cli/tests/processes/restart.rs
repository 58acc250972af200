//! Restarts, restores and lost disks of real validator processes (n = 6, f = 1, q = 4).

#![allow(clippy::unwrap_used, reason = "a failure should fail the test")]

use std::{fs, ops::Range, path::Path};

use pelham_cluster::Signal;
use pelham_runtime::get_mirror_path;
use pelham_types::ValidatorIndex;
use serde_json::Value;

use crate::support::{
    CommandResult, TIMEOUT, TestCluster, copy_directory, golden::start_upgraded_cluster, wait_until,
};

/// Settles a transfer of 1.00, and saves its receipt as `ID.json`.
fn settle_transfer(test: &TestCluster, id: &str) -> Value {
    let transfer = "transfer --to 1 --amount 1 --currency EUR --json --timeout 80";
    test.run_as(0, &format!("{transfer} --id {id} --receipt {id}.json")).expect_json(0)
}

fn assert_lookup(test: &TestCluster, id: &str, validator: u16, expected: &Value) {
    let lookup = format!("lookup {id} --validator {validator} --json --timeout 80");
    assert_eq!(test.run_as(0, &lookup).expect_json(0)["height"], expected["height"]);
}

fn spawn_validators(test: &mut TestCluster, indexes: Range<u16>, arguments: &[&str]) {
    indexes.for_each(|index| test.spawn_validator(index, arguments));
}

fn wipe_disks(test: &TestCluster, indexes: Range<u16>) {
    indexes.for_each(|index| {
        fs::remove_dir_all(test.cluster.get_data_directory(ValidatorIndex(index))).unwrap()
    });
}

/// Does to a stopped validator what a reboot does.
fn clear_mirror(test: &TestCluster, index: u16) {
    fs::remove_file(get_mirror_path(test.cluster.get_network().id, ValidatorIndex(index))).unwrap();
}

fn wait_for_reason(test: &TestCluster, index: u16, text: &str) {
    wait_until(&format!("/readyz of validator {index} contains {text:?}"), || {
        test.fetch_page(index, "/readyz").filter(|(code, body)| *code == 503 && body.contains(text))
    });
}

/// Waits until `indexes` hold their chunks of every certified batch, which needs only four.
fn wait_for_chunks(test: &TestCluster, indexes: Range<u16>) {
    let height = test.run_as(0, "balance --all --json").expect_json(0)["height"].as_u64().unwrap();
    for index in indexes {
        wait_until("the validator has the chunks that it has missed", || {
            let status: Value = serde_json::from_str(&test.fetch_page(index, "/status")?.1).ok()?;
            let is_current = status["certified_height"].as_u64() >= Some(height);
            (is_current && status["unrepaired_batch_count"] == 0).then_some(())
        });
    }
}

/// Returns the output of a validator that refuses to start.
fn expect_refusal(test: &mut TestCluster, index: u16) -> String {
    test.spawn_validator(index, &[]);
    let status = test.take_validator(index).wait_for_exit(TIMEOUT);
    assert_eq!(status.and_then(|status| status.code()), Some(1));
    fs::read_to_string(test.cluster.get_log_file(ValidatorIndex(index))).unwrap()
}

fn run_restart_step(test: &TestCluster, index: u16, options: &str) -> CommandResult {
    let config = format!("--config cluster/members/{index}/validator.toml");
    test.run_command(&format!("validator restart-network {config} --json {options}"))
}

#[test]
fn network_resumes_after_two_lost_disks_and_a_restart() {
    let mut test = TestCluster::start();
    let before = settle_transfer(&test, "before");
    test.kill_validators(0..3);
    wipe_disks(&test, 0..2);
    spawn_validators(&mut test, 0..3, &[]);
    settle_transfer(&test, "after");
    (0..3).for_each(|index| assert_lookup(&test, "before", index, &before));
}

#[test]
fn exactly_a_quorum_resumes_after_sigkill() {
    let mut test = TestCluster::start();
    test.kill_validators(4..6);
    let before = settle_transfer(&test, "before");
    test.kill_validators(0..4);
    spawn_validators(&mut test, 0..4, &[]);
    settle_transfer(&test, "after");
    assert_lookup(&test, "before", 0, &before);
}

#[test]
fn exactly_a_quorum_resumes_after_a_reboot_with_an_attestation() {
    let mut test = TestCluster::start();
    test.kill_validators(0..6);
    clear_mirror(&test, 0);
    spawn_validators(&mut test, 0..4, &[]);
    wait_for_reason(&test, 0, "1 more validators that are not recovering must answer");
    wait_for_reason(&test, 0, "restart with --attest-current");
    test.kill_validators([0]);
    test.spawn_validator(0, &["--attest-current"]);
    settle_transfer(&test, "after");
}

#[test]
fn attestation_withdraws_recover() {
    let mut test = TestCluster::start();
    let before = settle_transfer(&test, "before");
    test.kill_validators(0..3);
    for arguments in [&["--recover"][..], &[]] {
        spawn_validators(&mut test, 0..3, arguments);
        (0..3).for_each(|index| wait_for_reason(&test, index, "--attest-current to withdraw it"));
        test.kill_validators(0..3);
    }
    spawn_validators(&mut test, 0..3, &["--attest-current"]);
    wait_until("/readyz shows the attestation", || {
        test.fetch_page(0, "/readyz")
            .filter(|(_, body)| body == "ok\nstarted with --attest-current\n")
    });
    settle_transfer(&test, "after");
    assert_lookup(&test, "before", 0, &before);
    let both = "validator run --config cluster/members/0/validator.toml --recover --attest-current";
    test.run_command(both).expect_error(2, "cannot be used with");
}

#[test]
fn mirror_exposes_a_restored_directory_without_peers_and_despite_an_attestation() {
    let mut test = TestCluster::start();
    let (directory, backup) =
        (test.cluster.get_data_directory(ValidatorIndex(0)), test.get_path("backup"));
    test.kill_validators([0]);
    copy_directory(&directory, &backup).unwrap();
    test.start_validators([0]);
    settle_transfer(&test, "before");
    test.kill_validators(0..6);
    wipe_disks(&test, 0..1);
    copy_directory(&backup, &directory).unwrap();
    test.spawn_validator(0, &["--attest-current"]);
    wait_for_reason(&test, 0, "the log is incomplete");
    test.start_validators(1..6);
    test.cluster.wait_until_ready([0].map(ValidatorIndex), TIMEOUT).unwrap();
}

#[test]
fn recovery_leaves_foreign_files_and_earlier_damaged_logs() {
    let mut test = TestCluster::start();
    let directory = test.cluster.get_data_directory(ValidatorIndex(5));
    let mut foreign_names = vec!["log", "logs.txt", "log.1.segment", "log.format.bak"];
    foreign_names.extend([
        "store.notes",
        "store.history.txt",
        "store.ids.7.run",
        "store.repair.md",
    ]);
    foreign_names.iter().for_each(|name| fs::write(directory.join(name), name).unwrap());
    for content in ["first damage", "second damage"] {
        test.kill_validators([5]);
        for name in ["log.format", "log.format.copy"] {
            fs::write(directory.join(name), content).unwrap();
        }
        test.start_validators([5]);
    }
    let read_file = |name: &str| fs::read_to_string(directory.join(name)).ok();
    foreign_names.iter().for_each(|name| assert_eq!(read_file(name).as_deref(), Some(*name)));
    assert_eq!(read_file("damaged-log.format").unwrap(), "first damage");
    assert_eq!(read_file("damaged-2-log.format").unwrap(), "second damage");
}

#[test]
fn data_directory_of_another_network_or_validator_is_refused() {
    let (mut test, mut other) = (TestCluster::create(), TestCluster::create());
    let replace_directory = |target: &Path, source: &Path| {
        fs::remove_dir_all(target).unwrap();
        copy_directory(source, target).unwrap();
    };
    let source = other.cluster.get_data_directory(ValidatorIndex(0));
    let targets = [
        test.cluster.get_data_directory(ValidatorIndex(0)),
        other.cluster.get_data_directory(ValidatorIndex(1)),
    ];
    replace_directory(&targets[0], &source);
    assert!(expect_refusal(&mut test, 0).contains("belongs to network"));

    other.start_validators(0..6);
    other.kill_validators(0..6);
    // Release 0.1.0 wrote no owner file, so there the log's content decides.
    for has_owner_file in [true, false] {
        for (cluster, index, kind) in [(&mut test, 0, "network"), (&mut other, 1, "validator")] {
            let target = &targets[usize::from(index)];
            replace_directory(target, &source);
            if !has_owner_file {
                fs::remove_file(target.join("owner")).unwrap();
            }
            fs::remove_file(cluster.cluster.get_log_file(ValidatorIndex(index))).unwrap();
            let output = expect_refusal(cluster, index);
            assert!(output.contains("belongs to") && output.contains(kind), "{output}");
            assert_eq!(target.join("owner").exists(), has_owner_file);
        }
    }
}

#[test]
fn operators_restart_the_network_after_three_lost_disks() {
    const OPTIONS: &str = "--directory exchange --incident fire";
    let mut test = TestCluster::start();
    // Validator 3 fetches the transfer's block, so none of its votes holds that block.
    test.kill_validators([3]);
    let before = settle_transfer(&test, "before");
    test.start_validators([3]);
    assert_lookup(&test, "before", 3, &before);
    test.kill_validators(0..3);
    wipe_disks(&test, 0..3);
    spawn_validators(&mut test, 0..3, &["--attest-current"]);
    wait_for_reason(&test, 0, "pelham validator restart-network");
    run_restart_step(&test, 0, OPTIONS).expect_error(2, "in use by another process");
    test.kill_validators(0..6);

    for index in 0..5 {
        assert_eq!(
            run_restart_step(&test, index, OPTIONS).expect_json(3)["step"],
            "awaiting_reports"
        );
    }
    run_restart_step(&test, 0, "--directory exchange --incident flood").expect_error(2, "\"fire\"");
    fs::write(test.get_path("exchange/receipt"), "{}").unwrap();
    run_restart_step(&test, 5, OPTIONS).expect_error(2, "exchange/receipt");
    fs::copy(test.get_path("before.json"), test.get_path("exchange/receipt")).unwrap();
    for (index, missing_count) in [(5, 3), (4, 2), (3, 1)] {
        let step = run_restart_step(&test, index, OPTIONS).expect_json(3);
        assert_eq!(step["missing_count"], missing_count);
        assert_eq!(step["plan"]["intact_log_count"], 3);
        assert!(step["plan"]["recovered_height"].as_u64() >= before["height"].as_u64());
    }
    for index in [0, 1, 2, 3, 4, 5, 0] {
        assert_eq!(run_restart_step(&test, index, OPTIONS).expect_json(0)["step"], "applied");
    }
    // With exactly q running, every certificate needs the three new disks.
    spawn_validators(&mut test, 0..4, &[]);
    settle_transfer(&test, "after");
    spawn_validators(&mut test, 4..6, &[]);
    (0..6).for_each(|index| assert_lookup(&test, "before", index, &before));
    test.run_command("verify after.json --genesis cluster/genesis.json").expect_exit(0);

    let mut validator = test.take_validator(0);
    validator.send_signal(Signal::TERM);
    validator.wait_for_exit(TIMEOUT).unwrap();
    let audit = test.run_command("audit --config cluster/members/0/validator.toml --json");
    assert_eq!(audit.expect_json(0)["totals"]["EUR"], "6000000.00");
}

#[test]
fn network_restart_is_refused_until_a_disk_holds_the_presented_receipt() {
    let mut test = TestCluster::start();
    // Validator 3 fetches a block that is otherwise only on the disks that are lost or absent.
    test.kill_validators(3..5);
    settle_transfer(&test, "fetched");
    test.start_validators([3]);
    test.kill_validators([5]);
    let before = settle_transfer(&test, "before");
    // The finalize vote for a later block syncs all that validator 3 has fetched for this one.
    assert_lookup(&test, "before", 3, &before);
    settle_transfer(&test, "later");
    test.kill_validators(0..4);
    wipe_disks(&test, 0..3);
    let participants = [0, 1, 2, 4, 5];
    let options = "--directory first --incident first --absent 3";
    participants[..4]
        .iter()
        .for_each(|index| _ = run_restart_step(&test, *index, options).expect_exit(3));
    run_restart_step(&test, 5, options).expect_error(1, "--receipts-complete");
    fs::copy(test.get_path("before.json"), test.get_path("first/before.json")).unwrap();
    for index in participants {
        let result = run_restart_step(&test, index, &format!("{options} --receipts-complete"));
        result.expect_error(1, "presents a receipt of height");
    }

    // Validator 3 has the only copy. Validator 5 takes no part, and follows the result.
    let options = "--directory second --incident second --absent 5 --receipts-complete";
    fs::create_dir(test.get_path("second")).unwrap();
    fs::copy(test.get_path("before.json"), test.get_path("second/before.json")).unwrap();
    [0, 1, 2, 3, 4, 0, 1]
        .iter()
        .for_each(|index| _ = run_restart_step(&test, *index, options).expect_exit(3));
    [2, 3, 4, 0, 1]
        .iter()
        .for_each(|index| _ = run_restart_step(&test, *index, options).expect_exit(0));
    spawn_validators(&mut test, 0..6, &[]);
    settle_transfer(&test, "after");
    (0..6).for_each(|index| assert_lookup(&test, "before", index, &before));
}

#[test]
fn network_restart_asks_for_the_receipt_of_the_settlement_operator() {
    let mut test = TestCluster::start();
    let before = settle_transfer(&test, "before");
    // A pinned read returns its validator's view, which may precede the receipt.
    let balance = format!("balance --validator 5 --min-height {} --timeout 80", before["height"]);
    test.run_as(0, &balance).expect_exit(0);
    assert_lookup(&test, "before", 5, &before);
    let mut child = test.take_validator(5);
    child.send_signal(Signal::TERM);
    assert!(child.wait_for_exit(TIMEOUT).unwrap().success());
    let funding = "fund --member 0 --amount 1 --currency EUR --id late --receipt funding.json";
    test.run_as(pelham_types::OPERATOR.0, funding).expect_exit(0);
    test.kill_validators(0..5);
    wipe_disks(&test, 0..5);

    let options = "--directory first --incident first";
    (0..5).for_each(|index| _ = run_restart_step(&test, index, options).expect_exit(3));
    let refusal = run_restart_step(&test, 5, options);
    for name in ["first/funding.json", "first/funding.bin"] {
        fs::copy(test.get_path("funding.json"), test.get_path(name)).unwrap();
        let result = run_restart_step(&test, 5, &format!("{options} --receipts-complete"));
        result.expect_error(1, "presents a receipt of height");
        fs::remove_file(test.get_path(name)).unwrap();
    }
    refusal.expect_error(1, "settlement operator");
}

#[test]
fn network_restart_continues_above_an_abandoned_plan() {
    let mut test = TestCluster::start();
    wait_for_chunks(&test, 4..6);
    test.kill_validators(4..6);
    ["first", "second"].iter().for_each(|id| _ = settle_transfer(&test, id));
    test.kill_validators(0..4);
    wipe_disks(&test, 0..3);
    let options = "--directory first --incident first --receipts-complete";
    (0..6).chain(0..2).for_each(|index| _ = run_restart_step(&test, index, options).expect_exit(3));
    let without_highest = format!("{options} --absent 3");
    run_restart_step(&test, 0, &without_highest).expect_error(2, "approved a longer plan");

    let options = "--directory second --incident second --receipts-complete --absent 3";
    [0, 1, 2, 4, 5, 0, 1]
        .iter()
        .for_each(|index| _ = run_restart_step(&test, *index, options).expect_exit(3));
    let participants = [2, 4, 5, 0, 1];
    participants
        .iter()
        .for_each(|index| _ = run_restart_step(&test, *index, options).expect_exit(0));
    test.start_validators(participants);
}

#[test]
fn network_restart_counts_a_log_as_intact_only_with_its_mirror_or_an_attestation() {
    let mut test = TestCluster::start();
    let get_backup_path = |test: &TestCluster, index| test.get_path(&format!("backup-{index}"));
    test.kill_validators(0..6);
    for index in 0..6 {
        let directory = test.cluster.get_data_directory(ValidatorIndex(index));
        copy_directory(&directory, &get_backup_path(&test, index)).unwrap();
    }
    test.start_validators(0..6);
    settle_transfer(&test, "after-backup");
    test.kill_validators(0..6);
    wipe_disks(&test, 0..6);
    for index in 0..6 {
        fs::rename(
            get_backup_path(&test, index),
            test.cluster.get_data_directory(ValidatorIndex(index)),
        )
        .unwrap();
        clear_mirror(&test, index);
    }

    // The backups are consistent, so no statement exposes them, and a plan would drop the transfer.
    let options = "--directory first --incident first";
    (0..5).for_each(|index| _ = run_restart_step(&test, index, options).expect_exit(3));
    run_restart_step(&test, 5, options).expect_error(1, "0 logs are intact");

    let options = "--directory second --incident second --attest-current";
    (0..5).for_each(|index| _ = run_restart_step(&test, index, options).expect_exit(3));
    assert_eq!(run_restart_step(&test, 5, options).expect_json(3)["plan"]["intact_log_count"], 6);
}

#[test]
fn network_restart_is_refused_until_a_disk_holds_the_heights_below_a_snapshot() {
    let mut test = TestCluster::start();
    let before = settle_transfer(&test, "before");
    let is_history_long =
        |index| settle_transfer(&test, &format!("filler-{index}"))["height"].as_u64() > Some(100);
    assert!((0..).any(is_history_long));
    test.kill_validators([5]);
    // The archive's path is below a regular file, so the backfill pauses at `max_hot_bytes`.
    let config_file = test.cluster.get_validator_config_file(ValidatorIndex(5));
    let config = fs::read_to_string(&config_file).unwrap();
    let url = format!("file://{}/archive", config_file.display());
    fs::write(&config_file, format!("{config}\narchive_url = {url:?}\nmax_hot_bytes = 1\n"))
        .unwrap();
    // A backfill may finish before the archiver's first step has paused it.
    wait_until("validator 5 has an unfinished backfill", || {
        wipe_disks(&test, 5..6);
        test.spawn_validator(5, &[]);
        wait_until("validator 5 has loaded a snapshot", || {
            let page = test.fetch_page(5, "/readyz");
            page.filter(|(code, body)| *code == 200 || body.contains("backfilling"))
        });
        test.kill_validators([5]);
        let audit = test.run_command("audit --config cluster/members/5/validator.toml");
        (audit.exit_code == Some(3)).then_some(())
    });
    fs::write(&config_file, config).unwrap();
    // With exactly q running, validator 4 logs every block up to these transfers.
    test.kill_validators([0]);
    ["first", "second"].iter().for_each(|id| _ = settle_transfer(&test, id));
    test.kill_validators(1..5);
    wipe_disks(&test, 0..4);

    let options = "--directory first --incident first --receipts-complete --absent 4";
    (0..4).for_each(|index| _ = run_restart_step(&test, index, options).expect_exit(3));
    for index in [5, 0, 1, 2, 3] {
        run_restart_step(&test, index, options).expect_error(1, "validator 5 has not backfilled");
    }

    let options = "--directory second --incident second --receipts-complete";
    (0..6).chain(0..2).for_each(|index| _ = run_restart_step(&test, index, options).expect_exit(3));
    (2..6).chain(0..2).for_each(|index| _ = run_restart_step(&test, index, options).expect_exit(0));
    spawn_validators(&mut test, 0..6, &[]);
    settle_transfer(&test, "after");
    (0..6).for_each(|index| assert_lookup(&test, "before", index, &before));
}

/// Loses four disks during the backfills of the other two, and follows `docs/operations/recovery.md`.
fn restart_from_snapshot(mut test: TestCluster) -> TestCluster {
    let mut ids = (0..).map(|index| format!("filler-{index}"));
    assert!(ids.any(|id| settle_transfer(&test, &id)["height"].as_u64() > Some(100)));
    test.kill_validators(4..6);
    // The archive's path is below a regular file, so the backfill pauses at `max_hot_bytes`.
    let configs = [4, 5].map(|index| {
        let path = test.cluster.get_validator_config_file(ValidatorIndex(index));
        let config = fs::read_to_string(&path).unwrap();
        let url = format!("file://{}/archive", path.display());
        fs::write(&path, format!("{config}\narchive_url = {url:?}\nmax_hot_bytes = 1\n")).unwrap();
        (path, config)
    });
    // A backfill may finish before the archiver's first step has paused it.
    wait_until("validators 4 and 5 have unfinished backfills", || {
        wipe_disks(&test, 4..6);
        for index in 4..6 {
            test.spawn_validator(index, &[]);
            wait_until("the validator has loaded a snapshot", || {
                let page = test.fetch_page(index, "/readyz");
                page.filter(|(code, body)| *code == 200 || body.contains("backfilling"))
            });
        }
        // With exactly q running, validator 4 logs every block up to validator 5's snapshot.
        test.kill_validators(0..2);
        ids.by_ref().take(2).for_each(|id| _ = settle_transfer(&test, &id));
        test.start_validators(0..2);
        test.kill_validators(4..6);
        let is_unfinished = |index| {
            let audit = format!("audit --config cluster/members/{index}/validator.toml");
            test.run_command(&audit).exit_code == Some(3)
        };
        (4..6).all(is_unfinished).then_some(())
    });
    configs.iter().for_each(|(path, config)| fs::write(path, config).unwrap());
    test.kill_validators(0..4);
    wipe_disks(&test, 0..4);

    let options = "--directory first --incident first --accept-lost-history";
    (0..5).for_each(|index| _ = run_restart_step(&test, index, options).expect_exit(3));
    run_restart_step(&test, 5, options).expect_error(1, "--receipts-complete");
    let options = &format!("{options} --receipts-complete");
    (0..3).for_each(|index| _ = run_restart_step(&test, index, options).expect_exit(3));
    (3..6).chain(0..3).for_each(|index| _ = run_restart_step(&test, index, options).expect_exit(0));
    spawn_validators(&mut test, 0..6, &[]);
    load_snapshots(test)
}

/// Replaces the disks of the stalled validators 0 to 3, one at a time.
fn load_snapshots(mut test: TestCluster) -> TestCluster {
    for index in 0..4 {
        let log_file = test.cluster.get_log_file(ValidatorIndex(index));
        // Validators 4 and 5 may have no snapshot to offer yet, or answer after the grace period.
        wait_until("the validator has loaded a snapshot", || {
            test.kill_validators([index]);
            wipe_disks(&test, index..index + 1);
            fs::remove_file(&log_file).unwrap();
            test.spawn_validator(index, &[]);
            let has_snapshot = wait_until("the snapshot download has ended", || {
                if fs::read_to_string(&log_file).ok()?.contains("no peer offers a snapshot") {
                    return Some(false);
                }
                let status: Value =
                    serde_json::from_str(&test.fetch_page(index, "/status")?.1).ok()?;
                (status["phase"] == "ready").then_some(true)
            });
            has_snapshot.then_some(())
        });
    }
    test
}

#[test]
fn network_restart_continues_from_a_snapshot_if_lost_history_is_accepted() {
    let test = start_upgraded_cluster();
    // Member 0 migrates with its first payment, and member 3 not before the loss.
    test.run_as(2, "migrate").expect_exit(0);
    let test = restart_from_snapshot(test);
    test.run_as(0, "balance").expect_exit(0);
    let height = settle_transfer(&test, "after")["height"].take();
    let transfer = "transfer --to 1 --amount 1 --currency EUR --id after";
    test.run_as(3, &format!("{transfer} --timeout 5")).expect_exit(3);
    test.run_as(3, "migrate --timeout 5").expect_error(3, "--from-height");
    test.run_as(3, &format!("migrate --from-height {height}")).expect_exit(0);
    for member in [2, 3] {
        test.run_as(member, &format!("{transfer} --timeout 80")).expect_exit(0);
    }
}

#[test]
fn payments_of_a_network_without_old_releases_settle_after_lost_history() {
    let test = restart_from_snapshot(TestCluster::start());
    settle_transfer(&test, "after");
    let message = include_str!("../../../../examples/messages/pacs008.xml");
    for (name, content) in
        [("rows.csv", "id,creditor,amount,currency\nROW-1,1,1,EUR\n"), ("message.xml", message)]
    {
        fs::write(test.get_path(name), content).unwrap();
        test.run_as(0, &format!("submit {name} --timeout 80")).expect_exit(0);
    }
}

#[test]
fn network_restart_continues_from_the_snapshot_of_one_surviving_disk() {
    let mut test = TestCluster::start();
    let rows = String::from_iter((0..1024).map(|index| format!("ROW-{index},1,1,EUR\n")));
    fs::write(test.get_path("rows.csv"), format!("id,creditor,amount,currency\n{rows}")).unwrap();
    test.run_as(0, "submit rows.csv").expect_exit(0);
    let mut ids = (0..).map(|index| format!("filler-{index}"));
    assert!(ids.any(|id| settle_transfer(&test, &id)["height"].as_u64() > Some(140)));
    // A validator may stop between the execution of a height and its certificate.
    wait_until("the checkpoint of validator 5 is certified", || {
        let mut child = test.take_validator(5);
        child.send_signal(Signal::TERM);
        assert!(child.wait_for_exit(TIMEOUT).unwrap().success());
        let audit = test.run_command("audit --json --config cluster/members/5/validator.toml");
        let report = &audit.expect_json(0)["verified"];
        let is_certified = report["certified_height"] == report["executed_height"];
        if !is_certified {
            test.start_validators([5]);
        }
        is_certified.then_some(())
    });
    test.kill_validators(0..5);
    wipe_disks(&test, 0..5);
    let path = test.cluster.get_data_directory(ValidatorIndex(5)).join("store.history.summaries");
    let mut bytes = fs::read(&path).unwrap();
    bytes[216 * 3] ^= 1;
    fs::write(&path, bytes).unwrap();

    let options = "--directory first --incident first --accept-lost-history --receipts-complete";
    (0..6).chain(0..2).for_each(|index| _ = run_restart_step(&test, index, options).expect_exit(3));
    (2..6).chain(0..2).for_each(|index| _ = run_restart_step(&test, index, options).expect_exit(0));
    spawn_validators(&mut test, 0..6, &[]);
    settle_transfer(&load_snapshots(test), "after");
}
