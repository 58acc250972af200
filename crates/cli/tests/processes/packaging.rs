//! The files in `packaging/`.

#[test]
fn systemd_unit_never_stops_restarting() {
    let unit = include_str!("../../../../packaging/pelham-validator.service");
    let find_value = |section: &str, key: &str| {
        let mut lines = unit.lines().skip_while(|line| *line != section).skip(1);
        let settings = lines.by_ref().take_while(|line| !line.starts_with('['));
        settings.filter_map(|line| line.strip_prefix(key)?.strip_prefix('=')).last()
    };
    assert_eq!(find_value("[Unit]", "StartLimitIntervalSec"), Some("0"));
    assert_eq!(find_value("[Service]", "Restart"), Some("always"));
    assert_eq!(find_value("[Service]", "RestartPreventExitStatus"), None);
}
