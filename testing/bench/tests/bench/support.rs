//! Runs the `pelham-bench` program.

use std::{
    path::Path,
    process::{Command, Output},
    sync::{Mutex, MutexGuard, PoisonError},
};

use serde_json::Value;

/// Returns a guard that lets one cluster run at a time, so that the tests pass on two cores.
pub fn lock_machine() -> MutexGuard<'static, ()> {
    static LOCK: Mutex<()> = Mutex::new(());
    LOCK.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Returns a command with the space-separated `arguments`, which runs in `directory`.
pub fn build_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_pelham-bench"));
    command.current_dir(directory).args(arguments.split_whitespace());
    command
}

/// Returns the JSON report of a run that had no violation, no unanswered transfer and no lagging
/// validator.
pub fn parse_clean_report(output: &Output) -> Value {
    let [stdout, stderr] =
        [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(output.status.success(), "{stdout}\n{stderr}");
    let report: Value = serde_json::from_str(&stdout).expect("standard output is one JSON object");
    assert_eq!(report["unanswered_count"], 0, "{report}");
    assert_eq!(report["checks"]["lagging_validators"], serde_json::json!([]), "{report}");
    assert_eq!(report["certified_count"], report["submitted_count"]);
    report
}
