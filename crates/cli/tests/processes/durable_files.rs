//! A command syncs each file that it writes, and each directory that it changes.

#![allow(clippy::unwrap_used, reason = "a failure should fail the test")]

use std::{fs, os::unix::fs::symlink, path::Path, process::Command};

use crate::support::{CommandResult, TestCluster};

/// Runs `pelham ARGUMENTS` in `directory`, and returns its syncs and renames in order.
fn trace_command(directory: &Path, arguments: &str) -> Vec<String> {
    let mut command = Command::new("strace");
    command.args("-f -y -s 4096 -o trace -e trace=fsync,/^rename".split(' '));
    command.arg(env!("CARGO_BIN_EXE_pelham")).args(arguments.split_whitespace());
    CommandResult::from(command.current_dir(directory).output().unwrap()).expect_exit(0);
    fs::read_to_string(directory.join("trace")).unwrap().lines().map(Into::into).collect()
}

fn has_sync(calls: &[String], path_suffix: &str) -> bool {
    calls.iter().any(|call| call.contains("fsync(") && call.contains(&format!("{path_suffix}>")))
}

/// Asserts that a synced file was renamed to `path`, and that its directory was synced afterwards.
#[track_caller]
fn assert_durable(calls: &[String], path: &Path) {
    let target = format!("/{}\"", path.file_name().unwrap().display());
    let index = calls.iter().rposition(|call| call.contains("rename") && call.contains(&target));
    let index = index.unwrap_or_else(|| panic!("no rename to {path:?} in {calls:#?}"));
    let temporary_name = calls[index].split('"').nth(1).unwrap().rsplit('/').next().unwrap();
    assert!(has_sync(&calls[..index], temporary_name), "{path:?} is not synced in {calls:#?}");
    let directory = path.parent().unwrap().to_str().unwrap();
    assert!(has_sync(&calls[index..], directory), "{directory} is not synced in {calls:#?}");
}

#[test]
#[ignore = "needs strace on PATH, and permission to trace"]
fn keygen_syncs_the_parent_of_each_new_directory() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path().canonicalize().unwrap();
    let arguments = "ceremony keygen --directory keys/bank --name Bank \
                     --mesh-address 127.0.0.1:7400 --service-address 127.0.0.1:7401";
    let calls = trace_command(&root, arguments);
    for parent in ["", "/keys", "/keys/bank", "/keys/bank/pending"] {
        assert!(has_sync(&calls, &format!("{}{parent}", root.display())), "{parent} in {calls:#?}");
    }
}

#[test]
#[ignore = "needs strace on PATH, and permission to trace"]
fn each_output_file_is_synced_before_its_rename_and_its_directory_afterwards() {
    let test = TestCluster::start();
    let root = test.get_path("").canonicalize().unwrap();
    let table = "id,creditor,amount,currency\n0198c0de-0000-7000-8000-000000000001,1,5,EUR\n";
    fs::write(root.join("a.csv"), table).unwrap();
    fs::create_dir(root.join("out")).unwrap();
    symlink("out/linked.json", root.join("link.json")).unwrap();
    let transfer = "transfer --to 1 --amount 1 --currency EUR --id A --payload a.csv";
    for (account, arguments, output_path) in [
        ("members/0", &*format!("{transfer} --receipt out/receipt.json"), "out/receipt.json"),
        ("members/0", "lookup A --receipt out/receipt.json", "out/receipt.json"),
        ("members/0", "lookup A --receipt link.json", "out/linked.json"),
        ("members/0", "lookup A --payload out/payload", "out/payload"),
        ("members/0", "submit a.csv --output-directory new", "new/a.outcomes.csv"),
        ("members/0", "statement --output out/statement.csv", "out/statement.csv"),
        ("members/0", "key generate", "cluster/members/0/client.key"),
        ("operator", "currency add CHF --proposal proposals/a.json", "proposals/a.json"),
    ] {
        let arguments = format!("{arguments} --config cluster/{account}/client.toml");
        let path = root.join(output_path);
        let is_directory_new = !path.parent().unwrap().exists();
        let calls = trace_command(&root, &arguments);
        assert_durable(&calls, &path);
        assert!(!is_directory_new || has_sync(&calls, root.to_str().unwrap()), "{calls:#?}");
    }
}
