//! Health, readiness, metrics, the status document and the log of real validators.

#![allow(clippy::unwrap_used, reason = "a failure should fail the test")]

use std::{
    collections::BTreeMap,
    fs,
    io::{ErrorKind, Read, Write},
    net::TcpStream,
    process::{Command, Stdio},
    time::{Duration, Instant},
};

use pelham_config::{LogFormat, ValidatorConfig};
use pelham_types::ValidatorIndex;
use serde_json::Value;

use crate::support::{TIMEOUT, TestCluster, wait_until};

/// Returns each sample's value by its name and labels.
fn parse_metrics(document: &str) -> BTreeMap<&str, f64> {
    let samples = document.lines().filter(|line| !line.starts_with('#'));
    let samples = samples.filter_map(|line| line.rsplit_once(' '));
    samples.map(|(name, value)| (name, value.parse().unwrap_or(f64::NAN))).collect()
}

#[test]
fn readiness_follows_the_quorum_and_health_does_not() {
    let mut test = TestCluster::create();
    test.spawn_validator(0, &[]);
    let wait_for_reason = |test: &TestCluster, reason: &str| {
        let is_expected = |(code, body): &(u16, String)| *code == 503 && body.contains(reason);
        wait_until(reason, || test.fetch_page(0, "/readyz").filter(is_expected));
        assert_eq!(test.fetch_page(0, "/healthz"), Some((200, "ok\n".into())));
    };
    wait_for_reason(&test, "whether its disk is current; 1 validators are reachable");
    test.start_validators(1..6);
    wait_until("it is ready", || test.fetch_page(0, "/readyz").filter(|(code, _)| *code == 200));
    test.kill_validators(3..6);
    wait_for_reason(&test, "no recent certificate; 3 validators are reachable, the quorum is 4");
    assert_eq!(test.fetch_page(0, "/missing").unwrap().0, 404);
}

#[test]
fn status_shows_the_version_of_each_peer_and_client() {
    const VERSION: &str = env!("CARGO_PKG_VERSION");
    let mut test = TestCluster::create();
    test.start_validators(0..5);
    test.run_as(3, "balance --validator 0").expect_exit(0);
    let report = wait_until("the running validators have versions", || {
        let report: Value = serde_json::from_str(&test.fetch_page(0, "/status")?.1).unwrap();
        (0..5).all(|index| report["peers"][index]["version"] == VERSION).then_some(report)
    });
    assert_eq!(report["peers"][5].get("version"), Some(&Value::Null));
    let [client] = &report["clients"].as_array().unwrap()[..] else { panic!("{report}") };
    assert!(client["member"] == 3 && client["version"] == VERSION, "{client}");
}

#[test]
fn metrics_and_status_count_transfers_and_name_no_proposer() {
    let mut test = TestCluster::start();
    test.kill_validators([5]);
    // A client may hedge through another validator, which then records the latency.
    let mut transfer_count = 6.0 * 4.0; // the opening balances
    wait_until("validator 0 records a latency", || {
        test.run_as(0, "transfer --to 1 --amount 1 --currency EUR").expect_exit(0);
        transfer_count += 1.0;
        let (_, document) = test.fetch_page(0, "/metrics")?;
        (parse_metrics(&document)["pelham_receipt_latency_seconds_count"] >= 1.0).then_some(())
    });
    let document = wait_until("the metrics show the transfer and the lost link", || {
        let (_, document) = test.fetch_page(0, "/metrics")?;
        let metrics = parse_metrics(&document);
        let is_current = metrics["pelham_transfers_total"] == transfer_count
            && metrics["pelham_connected_peers"] == 4.0;
        is_current.then_some(document)
    });
    let metrics = parse_metrics(&document);
    assert!(metrics.values().all(|value| value.is_finite()));
    assert_eq!(metrics[r#"pelham_phase{phase="ready"}"#], 1.0);
    assert_eq!(metrics[r#"pelham_peer_link_up{peer="4"}"#], 1.0);
    assert_eq!(metrics[r#"pelham_peer_link_up{peer="5"}"#], 0.0);
    assert_eq!(
        metrics[r#"pelham_receipt_latency_seconds_bucket{le="+Inf"}"#],
        metrics["pelham_receipt_latency_seconds_count"]
    );
    assert!(metrics["pelham_fsync_latency_seconds_count"] >= 1.0);
    assert!(metrics["pelham_fsync_latency_seconds_sum"] > 0.0);
    let alerts = include_str!("../../../../packaging/alerts.yml");
    let words = alerts.split(|letter: char| !letter.is_alphanumeric() && letter != '_');
    for name in words.filter(|word| word.starts_with("pelham_")) {
        assert!(metrics.keys().any(|key| key.split('{').next() == Some(name)), "{name}");
    }

    let (_, status) = test.fetch_page(0, "/status").unwrap();
    assert_eq!(serde_json::from_str::<Value>(&status).unwrap()["peers"][5]["is_link_up"], false);
    let log = fs::read_to_string(test.cluster.get_log_file(ValidatorIndex(0))).unwrap();
    for text in [document, status, log] {
        let mut words = text.split(|letter: char| !letter.is_alphabetic());
        assert!(
            !words.any(|word| ["proposer", "leader", "tag", "winner"].contains(&word)),
            "{text}"
        );
    }
}

#[test]
fn metrics_omit_the_totals_of_the_ledger_until_a_start_has_caught_up() {
    let mut test = TestCluster::start();
    let fetch_metric = |test: &TestCluster, name: &str| {
        parse_metrics(&test.fetch_page(0, "/metrics")?.1).get(name).copied()
    };
    let count = wait_until("the opening balances are executed", || {
        fetch_metric(&test, "pelham_transfers_total").filter(|count| *count > 0.0)
    });
    test.kill_validators(0..6);
    fs::remove_dir_all(test.cluster.get_data_directory(ValidatorIndex(0))).unwrap();
    test.spawn_validator(0, &[]);
    wait_until("the metrics are served", || fetch_metric(&test, "pelham_ready"));
    for name in ["pelham_transfers_total", "pelham_certified_height", "pelham_disk_loss_margin"] {
        assert_eq!(fetch_metric(&test, name), None, "{name}");
    }
    (1..6).for_each(|index| test.spawn_validator(index, &[]));
    let first_count =
        wait_until("the total returns", || fetch_metric(&test, "pelham_transfers_total"));
    assert!(first_count >= count, "{first_count} < {count}");
}

#[test]
fn json_log_has_one_object_per_line() {
    let mut test = TestCluster::create();
    let path = test.cluster.get_validator_config_file(ValidatorIndex(0));
    let config = ValidatorConfig::load(&path).unwrap();
    ValidatorConfig { log_format: LogFormat::Json, ..config }.save(&path).unwrap();
    test.start_validators(0..6);
    pelham_cluster::stop_children([test.take_validator(0)]);
    let log = fs::read_to_string(test.cluster.get_log_file(ValidatorIndex(0))).unwrap();
    let events: Vec<Value> = log.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert!(events.iter().any(|event| event["level"] == "INFO" && event["phase"] == "ready"));
}

fn fetch_report(test: &TestCluster, index: u16) -> Option<Value> {
    serde_json::from_str(&test.fetch_page(index, "/status")?.1).ok()
}

#[test]
fn idle_connections_do_not_delay_a_probe() {
    let mut test = TestCluster::create();
    test.spawn_validator(0, &[]);
    wait_until("the status port listens", || test.fetch_page(0, "/healthz"));
    let url = test.cluster.get_status_url(ValidatorIndex(0)).unwrap();
    let connect = || TcpStream::connect(url.trim_start_matches("http://")).unwrap();
    let idle_streams: Vec<_> = (0..200).map(|_| connect()).collect();
    assert_eq!(test.fetch_page(0, "/healthz"), Some((200, "ok\n".into())));

    // The probe did not wait for a timeout, which would have closed most of these connections.
    let is_open = |mut stream: &TcpStream| {
        stream.set_nonblocking(true).unwrap();
        stream.read(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
    };
    assert!(idle_streams.iter().filter(|stream| is_open(stream)).count() >= 100);
    idle_streams[0].set_nonblocking(false).unwrap();
    idle_streams[0].set_read_timeout(Some(TIMEOUT)).unwrap();
    assert_eq!((&idle_streams[0]).read(&mut [0]).unwrap(), 0);
}

#[test]
fn restarted_peer_that_cannot_vote_does_not_count() {
    let mut test = TestCluster::start();
    let wait_for_report = |test: &TestCluster, settlement: &str, voting_count: u64, state: &str| {
        wait_until(&format!("{voting_count} validators vote and validator 5 is {state}"), || {
            let report = fetch_report(test, 0)?;
            (report["settlement"] == settlement
                && report["voting_count"] == voting_count
                && report["peers"][5]["state"] == state)
                .then_some(())
        })
    };
    wait_for_report(&test, "settling", 6, "voting");
    test.kill_validators(3..5);
    wait_for_report(&test, "settling", 4, "voting");
    test.kill_validators([5]);
    wait_for_report(&test, "stopped", 3, "unreachable");
    test.spawn_validator(5, &["--recover"]);
    wait_for_report(&test, "stopped", 3, "not_voting");
    test.kill_validators([1, 2]);
    wait_for_report(&test, "unknown", 1, "not_voting");
}

#[test]
fn unreachable_validators_lower_the_margin_at_once() {
    let mut test = TestCluster::start();
    wait_until("disk_loss_margin is 2", || {
        fetch_report(&test, 0).filter(|report| report["disk_loss_margin"] == 2)
    });
    let mut paused = [4, 5].map(|index| test.take_validator(index));
    paused.iter_mut().for_each(|child| child.send_signal(pelham_cluster::Signal::STOP));
    let report = wait_until("two validators are unreachable", || {
        fetch_report(&test, 0).filter(|report| report["connected_peer_count"] == 3)
    });
    assert_eq!(report["disk_loss_margin"], 0);
}

#[test]
fn voting_peer_whose_service_address_is_blocked_lowers_the_margin() {
    let mut test = TestCluster::start();
    let wait_for_margin = |test: &TestCluster, margin: u64, is_service_failing: bool| {
        wait_until(&format!("disk_loss_margin is {margin} while validator 5 votes"), || {
            fetch_report(test, 0).filter(|report| {
                let peer = &report["peers"][5];
                (peer["state"] == "voting" && peer["is_repaired"] == true)
                    && peer["is_service_failing"] == is_service_failing
                    && report["disk_loss_margin"] == margin
            })
        })
    };
    wait_for_margin(&test, 2, false);
    let path = test.cluster.get_validator_config_file(ValidatorIndex(5));
    let config = ValidatorConfig::load(&path).unwrap();
    for (service_listen_address, margin) in [(Some("127.0.0.1:0".into()), 1), (None, 2)] {
        pelham_cluster::stop_children([test.take_validator(5)]);
        ValidatorConfig { service_listen_address, ..config.clone() }.save(&path).unwrap();
        test.spawn_validator(5, &[]);
        wait_for_margin(&test, margin, margin == 1);
    }
}

#[test]
fn validator_that_resumes_or_starts_never_reports_a_stopped_network() {
    let mut test = TestCluster::start();
    let wait_for_conclusion = |test: &TestCluster| {
        let deadline = Instant::now() + TIMEOUT;
        while !fetch_report(test, 0)
            .inspect(|report| assert_ne!(report["settlement"], "stopped"))
            .is_some_and(|report| report["is_conclusive"] == true)
        {
            assert!(Instant::now() < deadline);
            std::thread::sleep(Duration::from_millis(5));
        }
    };
    wait_for_conclusion(&test);
    let mut validator = test.take_validator(0);
    validator.send_signal(pelham_cluster::Signal::STOP);
    std::thread::sleep(Duration::from_secs(6));
    validator.send_signal(pelham_cluster::Signal::CONT);
    wait_for_conclusion(&test);
    drop(validator);
    test.spawn_validator(0, &[]);
    wait_for_conclusion(&test);
}

#[test]
fn rejections_are_counted_apart_from_settled_transfers() {
    let test = TestCluster::start();
    test.run_as(0, "transfer --to 1 --amount 2000000 --currency EUR").expect_exit(1);
    let report = wait_until("validator 0 has executed the rejection", || {
        fetch_report(&test, 0).filter(|report| report["rejected_transfer_count"] == 1)
    });
    assert_eq!(report["settled_transfer_count"], 6 * 4);
}

#[test]
#[ignore = "needs promtool on PATH"]
fn promtool_accepts_the_metrics_and_the_alert_rules() {
    let test = TestCluster::start();
    let mut command = Command::new("promtool");
    let mut child = command.args(["check", "metrics"]).stdin(Stdio::piped()).spawn().unwrap();
    let (_, document) = test.fetch_page(0, "/metrics").unwrap();
    child.stdin.take().unwrap().write_all(document.as_bytes()).unwrap();
    assert!(child.wait().unwrap().success());
    let rule_tests = concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging/tests/alerts.yml");
    assert!(
        Command::new("promtool").args(["test", "rules", rule_tests]).status().unwrap().success()
    );
}

#[test]
fn payloads_survive_replacing_every_disk_after_readyz() {
    let mut test = TestCluster::start();
    let payload: String = (0..5000).map(|line| format!("{line}\n")).collect();
    fs::write(test.get_path("payload"), &payload).unwrap();
    let transfer = "transfer --to 1 --amount 1 --currency EUR --id kept --payload payload";
    test.run_as(0, transfer).expect_exit(0);
    for index in 0..6 {
        test.kill_validators([index]);
        fs::remove_dir_all(test.cluster.get_data_directory(ValidatorIndex(index))).unwrap();
        test.spawn_validator(index, &[]);
        wait_until("it is ready", || {
            test.fetch_page(index, "/readyz").filter(|(code, _)| *code == 200)
        });
        let report = fetch_report(&test, index).unwrap();
        assert_eq!(
            (&report["is_repaired"], &report["unrepaired_batch_count"]),
            (&true.into(), &0.into())
        );
    }
    let wait_for_margin = |test: &TestCluster, margin: u64| {
        let description = format!("disk_loss_margin is {margin}");
        wait_until(&description, || {
            fetch_report(test, 5).filter(|report| report["disk_loss_margin"] == margin)
        })
    };
    wait_for_margin(&test, 2);
    test.kill_validators(0..2);
    // A failed probe can lower the margin before the link is down.
    wait_until("validator 0 does not count as repaired", || {
        (wait_for_margin(&test, 0)["peers"][0]["is_repaired"] == false).then_some(())
    });
    test.run_as(1, "lookup kept --debtor 0 --payload copy --timeout 80").expect_exit(0);
    assert_eq!(fs::read_to_string(test.get_path("copy")).unwrap(), payload);
}
