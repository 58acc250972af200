//! `pelham-bench run` against real validator processes.

#![allow(clippy::unwrap_used, reason = "a failure in a test's helper fails the test")]

use std::{
    fs,
    path::Path,
    thread,
    time::{Duration, Instant},
};

use serde_json::{Value, json};

use crate::support::{build_command, lock_machine, parse_clean_report};
use tempfile::{TempDir, tempdir};

fn create_files(files: &[(&str, &str)]) -> TempDir {
    let directory = tempdir().unwrap();
    files.iter().for_each(|(name, text)| fs::write(directory.path().join(name), text).unwrap());
    directory
}

/// Returns `None` if the run needs a network namespace, which this machine does not allow.
fn run_bench(directory: &Path, arguments: &str) -> Option<Value> {
    let _guard = lock_machine();
    let output = build_command(directory, &format!("run --json {arguments}")).output().unwrap();
    if !output.status.success()
        && String::from_utf8_lossy(&output.stderr).contains("needs a network namespace")
    {
        eprintln!("skipped: a network namespace is unavailable");
        return None;
    }
    Some(parse_clean_report(&output))
}

fn wait_until<T>(mut poll: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + Duration::from_secs(60);
    loop {
        if let Some(value) = poll() {
            return value;
        }
        assert!(Instant::now() < deadline, "the condition did not hold within 60 s");
        thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn trace_gives_retries_conflicts_and_rejections() {
    let trace = "submit_at_us,id,debtor,creditor,amount,currency,payload_bytes
        0,a,0,1,60,CHF,2048
        0,b,1,2,9223372036854775807,EUR,65536
        0,c,3,4,1,CHF,0
        0,d,0,0,1,CHF,1
        0,e,0,9,1,CHF,1
        1,a,0,1,60,CHF,2048
        900000,a,0,1,60,CHF,2048
        3000000,a,0,1,61,CHF,2048";
    let balances = "member,currency,balance\n0,CHF,100\n1,EUR,9223372036854775807";
    let directory = create_files(&[("trace.csv", trace), ("balances.csv", balances)]);
    let arguments = "--trace trace.csv --balances balances.csv --outcomes out.csv --no-namespace";
    let report = run_bench(directory.path(), arguments).unwrap();
    assert_eq!(report["submitted_count"], 5);
    assert_eq!(report["final_balances"]["CHF"], json!([40, 60, 0, 0, 0, 0]));
    assert_eq!(report["final_balances"]["EUR"], json!([0, 0, i64::MAX, 0, 0, 0]));

    let outcomes = fs::read_to_string(directory.path().join("out.csv")).unwrap();
    let (header, rows) = outcomes.split_once('\n').unwrap();
    assert_eq!(
        header,
        "id,debtor,creditor,amount,currency,submit_at_us,certified_at_us,height,position,outcome,\
         final_at_us,final_height,final_position,final_outcome"
    );
    let rows: Vec<Vec<_>> = rows.lines().map(|row| row.split(',').collect()).collect();
    let names: Vec<_> = rows.iter().map(|row| format!("{} {}", row[0], row[9])).collect();
    assert_eq!(
        names.join(", "),
        "a settled, b settled, c insufficient_funds, d self_transfer, e unknown_creditor, \
         a settled, a settled, a conflict"
    );
    assert_eq!([&rows[5][7..10], &rows[6][7..10]], [&rows[0][7..10]; 2]);
    assert!(rows.iter().all(|row| row[6..10] == row[10..]));
}

#[test]
fn trace_gives_final_outcomes_of_reservations_queues_and_links() {
    let trace = "submit_at_us,id,debtor,creditor,amount,currency,payload_bytes,\
                 mode,timeout_ms,answer,answer_after_ms,priority,link
        0,accepted,0,1,1,CHF,100,two_phase,600000,accept,200,,
        0,rejected,0,1,2,CHF,100,two_phase,600000,reject,,,
        0,ignored,0,1,4,CHF,100,two_phase,5000,none,,,
        0,out,2,3,900,CHF,0,queued,,,,1,
        0,back,3,2,900,CHF,0,queued,,,,0,
        0,funded,0,1,8,CHF,0,,,,,,one
        0,unfunded,0,1,99,EUR,0,immediate,,,,,one
        0,francs,0,1,16,CHF,0,two_phase,600000,,,,trade
        500000,euros,1,0,32,EUR,0,two_phase,600000,,,,trade
        1000000,accepted,0,1,1,CHF,100,two_phase,600000,,,,";
    let balances = "member,currency,balance\n0,CHF,100\n1,EUR,100";
    let directory = create_files(&[("trace.csv", trace), ("balances.csv", balances)]);
    let arguments = "--trace trace.csv --balances balances.csv --outcomes out.csv --no-namespace";
    let report = run_bench(directory.path(), arguments).unwrap();
    assert_eq!(report["final_balances"]["CHF"], json!([83, 17, 0, 0, 0, 0]));
    let outcomes = fs::read_to_string(directory.path().join("out.csv")).unwrap();
    let rows = outcomes.lines().skip(1).map(|row| Vec::from_iter(row.split(',')));
    assert_eq!(
        Vec::from_iter(rows.map(|row| format!("{} {}", row[9], row[13]))).join(", "),
        "reserved settled, reserved rejected, reserved expired, queued settled, queued settled, \
         linked_failed linked_failed, insufficient_funds insufficient_funds, reserved settled, \
         reserved settled, reserved settled"
    );
}

#[test]
fn creditors_accept_each_two_phase_payment_through_either_interface() {
    for interface in ["library", "iso20022", "iso20022-streams"] {
        let arguments =
            format!("--two-phase --rate 100 --duration 2 --no-namespace --interface {interface}");
        let report = run_bench(tempdir().unwrap().path(), &arguments).unwrap();
        assert_eq!(report["outcome_counts"], json!({ "reserved": 200 }));
        assert_eq!(report["final_outcome_counts"], json!({ "settled": 200 }));
        assert!(report["final_latency_ms"]["p50"].as_f64() > report["latency_ms"]["p50"].as_f64());
    }
}

#[test]
fn validators_recover_from_disk_faults_and_power_loss() {
    let faults = "at_ms,action,validators
        0,snapshot,1
        300,pause,0
        600,resume,0
        900,restore,1
        3000,power-loss,0 1 2 3 4 5
        3100,start,0 1 2 3 4 5
        5000,wipe,2";
    let directory = create_files(&[("faults.csv", faults)]);
    let report =
        run_bench(directory.path(), "--rate 200 --duration 6 --faults faults.csv").unwrap();
    assert_eq!(report["certified_count"], 1200);
    assert_eq!(report["checks"]["compared_validator_count"], 6);
}

#[test]
fn payloads_need_exactly_two_of_six_holders() {
    let directory = tempdir().unwrap();
    let arguments = "--rate 200 --duration 1 --silenced-holders 2-2 --deleted-holders 3-5";
    let report = run_bench(directory.path(), arguments).unwrap();
    assert_eq!(report["checks"]["recovered_payload_count"], 200);

    let _guard = lock_machine();
    let arguments =
        "run --json --rate 200 --duration 1 --silenced-holders 1-1 --deleted-holders 2-5";
    let output = build_command(directory.path(), arguments).output().unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(output.status.code(), Some(1));
    let violation = report["violations"][0].as_str().unwrap();
    assert!(violation.starts_with("the certified payloads of member"), "{violation}");
}

/// At n = 13, f + k is 4, d is 4, and a batch needs 8 ACKs, which is one less than q.
#[test]
fn payloads_with_the_fewest_holders_survive_exactly_f_plus_k_losses() {
    let directory = tempdir().unwrap();
    let options =
        "--validators 13 --rate 100 --duration 1 --non-holders 8-12 --deleted-holders 0-2";
    let report = run_bench(directory.path(), &format!("{options} --silenced-holders 3-3")).unwrap();
    assert_eq!(report["checks"]["recovered_payload_count"], 100);

    let _guard = lock_machine();
    let arguments = format!("run --json {options} --silenced-holders 3-4");
    let output = build_command(directory.path(), &arguments).output().unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    let violation = report["violations"][0].as_str().unwrap();
    assert!(violation.starts_with("the certified payloads of member"), "{violation}");
}

#[test]
fn nothing_is_certified_while_a_quorum_is_cut_off() {
    let faults = "at_ms,action,validators\n500,cut,0 1 2\n4000,heal,0 1 2";
    let directory = create_files(&[("faults.csv", faults)]);
    let arguments = "--rate 200 --duration 3 --faults faults.csv";
    let Some(report) = run_bench(directory.path(), arguments) else { return };
    assert_eq!([2, 3].map(|second| &report["timeline"][second]["certified_count"]), [0, 0]);
    assert!(report["late_count"].as_u64().unwrap() >= 300);
}

#[test]
fn every_attacker_silences_exactly_k_and_loses() {
    for attacker in ["static", "alternate --silence-by pause", "insider", "traffic", "partial"] {
        let arguments = format!("--rate 200 --duration 2 --byzantine 1 --attacker {attacker}");
        let Some(report) = run_bench(tempdir().unwrap().path(), &arguments) else { continue };
        assert_eq!(report["max_silenced_count"], 1, "{attacker}");
        assert!(report["attacker"]["round_count"].as_u64().unwrap() > 0, "{attacker}");
    }
}

#[test]
fn link_delay_and_impairments_bound_the_latency_from_below() {
    let common = "--rate 100 --duration 2 --byzantine 1 --strategy silent --attacker static";
    // A transfer takes at least four one-way trips and two fsyncs of every needed validator.
    for (options, min_latency_ms) in [
        ("--link-delay-ms 50", 200.0),
        ("--impair-delay-ms 100", 200.0),
        ("--impair-fsync-ms 100", 200.0),
    ] {
        let arguments = format!("{common} {options}");
        let Some(report) = run_bench(tempdir().unwrap().path(), &arguments) else { continue };
        let p50_ms = report["latency_ms"]["p50"].as_f64().unwrap();
        assert!(p50_ms >= min_latency_ms, "{options}: p50 is {p50_ms} ms");
    }
}

#[test]
fn replayed_schedule_stops_certificates_and_deliveries_until_it_releases_a_quorum() {
    let directory = create_files(&[("moves.csv", "at_us,validators,links\n0,0 1 2,\n3000000,,")]);
    let arguments =
        "--rate 100 --duration 2 --watchers 6 --attacker replay --silenced 3 --schedule moves.csv";
    let report = run_bench(directory.path(), arguments).unwrap();
    assert_eq!(report["timeline"][1]["certified_count"], 0);
    let reads = &report["reads"];
    assert_eq!([&reads["streamed_payload_count"], &reads["undelivered_count"]], [200, 0]);
    assert!(reads["delivery_p99_ms"].as_f64().unwrap() > 2000.0, "{reads}");
}

#[test]
fn payloads_of_uncertified_transfers_count_as_undelivered() {
    let directory = create_files(&[("faults.csv", "at_ms,action,validators\n0,pause,0 1 2")]);
    let arguments =
        "run --json --rate 50 --duration 2 --drain-timeout 1 --watchers 6 --faults faults.csv";
    let _guard = lock_machine();
    let output = build_command(directory.path(), arguments).output().unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    let undelivered_count = report["reads"]["undelivered_count"].as_u64().unwrap();
    assert!(undelivered_count >= report["unanswered_count"].as_u64().unwrap().max(50));
}

#[test]
fn flooding_banks_are_reported_apart() {
    for kind in ["junk", "reads", "retries"] {
        let arguments =
            format!("--rate 200 --duration 1 --byzantine 1 --flood {kind} --flood-rate 1000");
        let report = run_bench(tempdir().unwrap().path(), &arguments).unwrap();
        let get_count = |pointer| report.pointer(pointer).unwrap().as_u64().unwrap();
        assert!(get_count("/flood/request_count") > 0 && get_count("/flood/submitted_count") > 0);
        assert_eq!(get_count("/submitted_count") + get_count("/flood/submitted_count"), 200);
    }
}

/// Returns the attacker's report of the first run with `MIN_ROUND_COUNT` rounds, whatever its scores.
/// A busy machine has fewer rounds a second, and a smaller sample proves no leak.
fn capture_size_leak(directory: &Path, features_file: &str) -> Option<Value> {
    const MIN_ROUND_COUNT: u64 = 400;
    for duration_s in [8, 32, 128] {
        let arguments = format!(
            "--rate 50 --duration {duration_s} --control size-leak --features {features_file}"
        );
        let attacker = run_bench(directory, &arguments)?["attacker"].take();
        if attacker["round_count"].as_u64().unwrap() >= MIN_ROUND_COUNT {
            return Some(attacker);
        }
    }
    panic!("the longest run had fewer than {MIN_ROUND_COUNT} rounds");
}

#[test]
fn size_leak_is_caught_online_and_offline() {
    let directory = tempdir().unwrap();
    for features_file in ["train.csv", "test.csv"] {
        let Some(attacker) = capture_size_leak(directory.path(), features_file) else { return };
        assert_eq!(attacker["is_better_than_chance"], true, "{attacker}");
    }
    let arguments = "classify --json --suspects 1 --train train.csv --test test.csv";
    let output = build_command(directory.path(), arguments).output().unwrap();
    let score: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(score["is_better_than_chance"], true, "{score}");
}

#[test]
fn sigkill_leaves_no_validator_and_no_file() {
    let (_guard, directory) = (lock_machine(), tempdir().unwrap());
    let mut bench =
        build_command(directory.path(), "run --duration 60 --directory .").spawn().unwrap();
    let find_scratch = || Some(fs::read_dir(directory.path()).unwrap().next()?.unwrap().path());
    let read_pid = |index: usize| {
        let path = find_scratch()?.join(format!("cluster/members/{index}/validator.pid"));
        fs::read_to_string(path).ok()?.split(' ').next()?.parse::<u32>().ok()
    };
    let pids: Vec<_> = (0..6).map(|index| wait_until(|| read_pid(index))).collect();
    bench.kill().unwrap();
    bench.wait().unwrap();
    // A zombie's command line is empty.
    let has_ended = |pid| fs::read(format!("/proc/{pid}/cmdline")).unwrap_or_default().is_empty();
    wait_until(|| (pids.iter().all(has_ended) && find_scratch().is_none()).then_some(()));
}

#[test]
fn long_run_options_archive_segments_and_record_samples() {
    let directory = create_files(&[]);
    let arguments = "--validators 4 --rate 500 --duration 15 --max-hot-bytes 1000000 \
        --archive-directory archives --samples samples.csv --plot plot.svg --no-namespace";
    run_bench(directory.path(), arguments).unwrap();
    let read_file = |name| fs::read_to_string(directory.path().join(name)).unwrap();
    let samples = read_file("samples.csv");
    let rows: Vec<_> = samples.lines().collect();
    assert_eq!(
        rows[0],
        "second,validator,rss_bytes,descriptor_count,hot_bytes,id_index_bytes,archive_bytes"
    );
    assert_eq!(rows.len(), 1 + 3 * 4);
    let last: Vec<u64> = rows[12].split(',').map(|value| value.parse().unwrap()).collect();
    assert!(
        last[..2] == [15, 3] && [2, 3, 4, 6].iter().all(|column| last[*column] > 0),
        "{last:?}"
    );
    assert!(read_file("plot.svg").contains("<polyline"));
    assert_eq!(fs::read_dir(directory.path().join("archives")).unwrap().count(), 0);
}

#[test]
fn messages_through_connectors_are_checked_and_delivered_also_if_rejected_or_repeated() {
    let directory =
        create_files(&[("balances.csv", "member,currency,balance\n0,EUR,100000000000\n")]);
    let arguments = "--validators 6 --rate 200 --duration 2 --interface iso20022 --balances balances.csv --repeat-rate 50 --repeat-from 1";
    let report = run_bench(directory.path(), arguments).unwrap();
    assert_eq!(report["certified_count"], report["submitted_count"]);
    assert_eq!(report["reads"]["undelivered_count"], 0);
    assert!(report["reads"]["streamed_payload_count"].as_u64().unwrap() > 350, "{report}");
}
