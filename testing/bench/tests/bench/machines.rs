//! `prepare`, `series` of `node` runs, `report` and `table`, with one process for each machine on loopback.

use std::{
    fs,
    net::TcpListener,
    time::{SystemTime, UNIX_EPOCH},
};

use crate::support::{build_command, lock_machine, parse_clean_report};

/// Checks that the traces of separate processes have joined into rounds with ordered steps.
fn check_phases(phases: &serde_json::Value) {
    let steps = phases["round_steps"].as_array().expect("the report has this field");
    for name in ["entry", "vote", "notarization", "certificate"] {
        let step =
            steps.iter().find(|step| step["name"] == name).expect("the report has this field");
        let times_ms = ["half_ms", "p90_ms", "last_ms"]
            .map(|key| step[key].as_f64().expect("the report has this field"));
        assert!(times_ms.is_sorted() && times_ms[2] > 0.0, "{step}");
        assert!(
            step["validator_count"].as_f64().expect("the report has this field") > 1.0,
            "{step}"
        );
    }
    let intervals = phases["frame_thread"].as_array().expect("the report has this field");
    for key in ["computing_ms", "sending_ms", "waiting_ms"] {
        assert!(
            intervals
                .iter()
                .any(|interval| interval[key].as_f64().expect("the report has this field") > 0.0),
            "{phases}"
        );
    }
}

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

    let cases = "# Four cases.\nfirst --attacker alternate --silence-by pause\nsecond --rate 100 --interface iso20022 --split-rate 25 --committee-change 0\n\
        third --rate 100 --two-phase --split-rate 25\n\
        fourth --rate 100 --two-phase --split-rate 25 --interface iso20022";
    fs::write(directory.path().join("cases"), cases).unwrap();
    let start_at_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() + 6000;
    let spawn_node = |index| {
        let arguments = format!(
            "series --cases cases --start-at {start_at_ms} --setup-time 6 --results results -- \
             --cluster cluster --index {index} --rate 300 --duration 2 --drain-timeout 4 \
             --linger 3 --byzantine 1 --watchers 6"
        );
        build_command(directory.path(), &arguments).spawn().unwrap()
    };
    let nodes: Vec<_> = (0..6).map(spawn_node).collect();
    let statuses: Vec<_> = nodes.into_iter().map(|mut node| node.wait().unwrap()).collect();
    assert!(statuses.iter().all(|status| status.success()), "{statuses:?}");

    let report = parse_clean_report(&run_command("report --json results/first"));
    assert_eq!(report["certified_count"], 600);
    assert_eq!(report["checks"]["compared_validator_count"], 5);
    assert_eq!(report["final_balances"]["EUR"].as_array().unwrap().len(), 6);
    assert_eq!(report["reads"]["streamed_payload_count"], 600);
    assert!(report["health"]["clock_error_ms"].is_number(), "{}", report["health"]);
    let stages = report["stages"].as_object().unwrap();
    let total_ms: f64 = stages.values().map(|stage| stage["mean_ms"].as_f64().unwrap()).sum();
    assert!(total_ms <= report["latency_ms"]["max"].as_f64().unwrap(), "{stages:?}");
    assert!(stages.values().all(|stage| stage["p99_ms"].as_f64().unwrap() > 0.0), "{stages:?}");
    assert!(report["resources"]["frame_thread_ms_per_round"]["median"].as_f64().unwrap() > 0.0);
    check_phases(&report["phases"]);
    let tables = String::from_utf8(run_command("report --phases results/first").stdout).unwrap();
    assert!(tables.contains("\n| vote_quorum | "), "{tables}");
    let reports: serde_json::Value =
        serde_json::from_slice(&run_command("table --json results").stdout).unwrap();
    assert_eq!(reports["second"]["certified_count"], 200);
    assert_eq!(reports["second"]["committee_change"]["confirmation_count"], 6);

    for report in [&reports["third"], &reports["fourth"]] {
        assert_eq!(
            report["final_outcome_counts"],
            serde_json::json!({ "settled": 200 }),
            "{report}"
        );
        assert_eq!(report["violations"], serde_json::json!([]));
        assert_eq!(report["outcome_counts"]["reserved"], 200);
    }

    fs::remove_file(directory.path().join("results/first/2.result")).unwrap();
    assert_eq!(run_command("report results/first").status.code(), Some(1));
    let table = String::from_utf8(run_command("table results").stdout).unwrap();
    assert!(table.contains("first: machine 2 has no result"), "{table}");
}
