//! The files in `packaging/`.

use std::{fs, os::unix::fs::PermissionsExt, process::Command};

const CLOCK_UNIT: &str = include_str!("../../../../packaging/pelham-clock-sync.service");
/// An observer needs no clock.
const OBSERVER_UNIT: &str = include_str!("../../../../packaging/pelham-observer.service");
const PROGRAM_UNITS: [&str; 2] = [
    include_str!("../../../../packaging/pelham-validator.service"),
    include_str!("../../../../packaging/pelham-connector.service"),
];

fn find_value<'a>(unit: &'a str, section: &str, key: &str) -> Option<&'a str> {
    let lines = unit.lines().skip_while(|line| *line != section).skip(1);
    let settings = lines.take_while(|line| !line.starts_with('['));
    settings.filter_map(|line| line.strip_prefix(key)?.strip_prefix('=')).last()
}

#[test]
fn systemd_unit_never_stops_restarting() {
    for unit in PROGRAM_UNITS.into_iter().chain([OBSERVER_UNIT]) {
        assert_eq!(find_value(unit, "[Unit]", "StartLimitIntervalSec"), Some("0"));
        assert_eq!(find_value(unit, "[Service]", "Restart"), Some("always"));
        assert_eq!(find_value(unit, "[Service]", "RestartPreventExitStatus"), None);
    }
}

#[test]
fn systemd_units_wait_until_the_clock_is_synchronized() {
    for (unit, key) in PROGRAM_UNITS.iter().flat_map(|unit| [(unit, "Wants"), (unit, "After")]) {
        assert!(find_value(unit, "[Unit]", key).unwrap().contains("pelham-clock-sync.service"));
    }
    assert_eq!(find_value(CLOCK_UNIT, "[Service]", "Type"), Some("oneshot"));
    // The mock fails at its first call, and reports a synchronized clock from its third.
    let mock = r#"#!/bin/sh
echo >> calls
case $(wc -l < calls) in 1) exit 1;; 2) echo NTPSynchronized=no;; *) echo NTPSynchronized=yes;; esac
"#;
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let mock_file = directory.path().join("timedatectl");
    fs::write(&mock_file, mock).unwrap();
    fs::set_permissions(mock_file, fs::Permissions::from_mode(0o700)).unwrap();
    let mut command = Command::new("/bin/sh");
    command.args(["-c", find_value(CLOCK_UNIT, "[Service]", "ExecStart").unwrap()]);
    command.env("PATH", format!("{}:/usr/bin:/bin", directory.path().display()));
    assert!(command.current_dir(&directory).status().unwrap().success());
    assert_eq!(fs::read_to_string(directory.path().join("calls")).unwrap().lines().count(), 3);
}
