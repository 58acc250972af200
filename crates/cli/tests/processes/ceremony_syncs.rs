//! The ceremony's directory syncs, observed with `strace`.

#![allow(clippy::unwrap_used, reason = "a failure should fail the test")]

use std::{fs, process::Command};

#[test]
#[ignore = "needs strace on PATH, and permission to trace"]
fn keygen_syncs_the_parent_of_each_new_directory() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path().canonicalize().unwrap();
    let arguments = "ceremony keygen --directory keys/bank --name Bank \
                     --mesh-address 127.0.0.1:7400 --service-address 127.0.0.1:7401";
    let mut command = Command::new("strace");
    command.args(["-f", "-y", "-e", "trace=fsync", "-o", "trace", env!("CARGO_BIN_EXE_pelham")]);
    assert!(
        command.args(arguments.split_whitespace()).current_dir(&root).status().unwrap().success()
    );
    let trace = fs::read_to_string(root.join("trace")).unwrap();
    for parent in ["", "/keys", "/keys/bank", "/keys/bank/pending"] {
        assert!(trace.contains(&format!("<{}{parent}>", root.display())), "{parent:?} in {trace}");
    }
}
