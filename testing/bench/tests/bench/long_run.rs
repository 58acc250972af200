//! `pelham-bench long-run` applies its faults, and claims no trend that a short run cannot show.

use std::fs;

use crate::support::{build_command, lock_machine};

#[test]
fn short_run_loses_nothing_through_an_archive_outage_and_shows_no_trend() {
    let _guard = lock_machine();
    let directory = tempfile::tempdir().unwrap();
    let arguments = "long-run --validators 6 --watchers 6 --rate 200 --duration 20";
    let output = build_command(directory.path(), arguments).output().unwrap();
    let [stdout, stderr] = [&output.stdout, &output.stderr].map(|x| String::from_utf8_lossy(x));
    let lines = stdout.lines().skip_while(|line| !line.is_empty());
    let verdicts = Vec::from_iter(lines.filter_map(|line| line.split_whitespace().next()));
    assert_eq!(verdicts[0], "held", "{stdout}\n{stderr}");
    assert_eq!(verdicts[2..5], ["unknown"; 3], "{stdout}\n{stderr}");
    assert_eq!(output.status.code(), Some(1));
    let faults = fs::read_to_string(directory.path().join("long-run/faults.csv")).unwrap();
    assert!(faults.contains("\n7000,archive-outage,0 1 2 3 4 5\n"), "{faults}");
}

#[test]
fn run_that_would_fill_the_disk_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let arguments = "long-run --payload-bytes 65536 --rate 1000000";
    let output = build_command(directory.path(), arguments).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("GB; pass --directory"), "{output:?}");
    assert_eq!(output.status.code(), Some(2));
}
