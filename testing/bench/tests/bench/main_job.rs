//! `pelham-bench main-job` gives each promise a verdict.

use crate::support::{build_command, lock_machine};

#[test]
fn halt_breaks_the_deadline_and_a_low_rate_proves_no_throughput() {
    let _guard = lock_machine();
    let directory = tempfile::tempdir().unwrap();
    let faults = "at_ms,action,validators\n0,pause,0 1 2\n3000,resume,0 1 2\n";
    std::fs::write(directory.path().join("faults.csv"), faults).unwrap();
    let arguments = "main-job --prefault-mib 16 --validators 6 --byzantine 0 --attacker static --silenced 0 \
        --watchers 6 --rate 100 --duration 2 --faults faults.csv";
    let output = build_command(directory.path(), arguments).output().unwrap();
    let [stdout, stderr] = [&output.stdout, &output.stderr].map(|x| String::from_utf8_lossy(x));
    let lines = stdout.lines().skip_while(|line| !line.is_empty());
    let verdicts = Vec::from_iter(lines.filter_map(|line| line.split_whitespace().next()));
    assert_eq!(verdicts, ["held", "BROKEN", "unknown", "held", "unknown"], "{stdout}\n{stderr}");
    assert_eq!(output.status.code(), Some(1));
}
