//! `prepare`, `node` and `report`, with one process for each machine on loopback.

mod support;

use std::{
    fs,
    net::TcpListener,
    time::{SystemTime, UNIX_EPOCH},
};

use support::{build_command, lock_machine, parse_clean_report};

#[test]
fn results_of_separate_nodes_merge_into_one_report() {
    let (_guard, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let run_command =
        |arguments: &str| build_command(directory.path(), arguments).output().unwrap();
    // The reserved port makes the hosts' addresses unique to this test on this machine.
    let reservation = TcpListener::bind("127.0.0.1:0").unwrap();
    let [high, low] = reservation.local_addr().unwrap().port().to_be_bytes();
    let hosts: Vec<_> = (1..=6).map(|host| format!("127.{high}.{low}.{host}")).collect();
    let arguments =
        format!("prepare --cluster cluster --round-trip-ms 1 --hosts {}", hosts.join(","));
    assert!(run_command(&arguments).status.success());

    let start_at_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() + 6000;
    let spawn_node = |index| {
        let arguments = format!(
            "node --cluster cluster --index {index} --start-at {start_at_ms} --results results \
             --rate 300 --duration 2 --drain-timeout 4 --linger 3 \
             --byzantine 1 --attacker alternate --silence-by pause"
        );
        build_command(directory.path(), &arguments).spawn().unwrap()
    };
    let nodes: Vec<_> = (0..6).map(spawn_node).collect();
    let statuses: Vec<_> = nodes.into_iter().map(|mut node| node.wait().unwrap()).collect();
    assert!(statuses.iter().all(|status| status.success()), "{statuses:?}");

    let report = parse_clean_report(&run_command("report --json results"));
    assert_eq!(report["certified_count"], 600);
    assert_eq!(report["checks"]["compared_validator_count"], 5);
    assert_eq!(report["final_balances"]["EUR"].as_array().unwrap().len(), 6);

    fs::remove_file(directory.path().join("results/2.result")).unwrap();
    assert_eq!(run_command("report results").status.code(), Some(1));
}
