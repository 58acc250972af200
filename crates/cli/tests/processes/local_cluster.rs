//! `pelham demo` and `pelham cluster`, and the lifetime of the processes that they start.

#![allow(clippy::unwrap_used, reason = "a failure should fail the test")]

use std::{
    fs,
    net::{SocketAddr, TcpListener},
    path::Path,
};

use pelham_cluster::{ChildProcess, Cluster, Signal};
use pelham_runtime::get_mirror_path;
use pelham_types::ValidatorIndex;

use crate::support::{CommandResult, TIMEOUT, TestCluster, build_command_in, wait_until};

/// Stops detached validators even if the test fails.
struct StopGuard<'a>(&'a Path);

impl Drop for StopGuard<'_> {
    fn drop(&mut self) {
        Cluster::open(self.0).and_then(|cluster| cluster.stop_validators()).ok();
    }
}

fn is_running(pid: u32) -> bool {
    fs::read_to_string(format!("/proc/{pid}/stat")).is_ok_and(|stat| !stat.contains(") Z "))
}

fn count_mirrors(cluster: &Cluster) -> usize {
    let network = cluster.get_network();
    let indexes = network.bounds.iter_members();
    indexes.filter(|index| get_mirror_path(network.id, *index).exists()).count()
}

/// Keeps other tests' clusters off the ports of `cluster` while it is stopped. `pelham cluster start`
/// holds the port below the first validator's only until it exits, and other tests probe it briefly.
fn reserve_port_block(cluster: &Cluster) -> TcpListener {
    let mut address: SocketAddr =
        cluster.get_network().genesis.members[0].mesh_address.parse().unwrap();
    address.set_port(address.port() - 1);
    wait_until("the block's first port is free", || TcpListener::bind(address).ok())
}

#[test]
fn demo_settles_and_cleans_up() {
    let directory = tempfile::tempdir().unwrap();
    let mut command = build_command_in(directory.path(), "demo --transfers 300 --json");
    let result = CommandResult::from(command.env("TMPDIR", directory.path()).output().unwrap());
    let report = result.expect_json(0);
    assert_eq!(report["settled_count"], 300);
    assert_eq!(report["accepted_payment"]["outcome"], "settled");
    assert_eq!(report["refused_payment"]["outcome"], "rejected");
    let gridlock = report["cleared_gridlock"].as_array().unwrap();
    assert_eq!(Vec::from_iter(gridlock.iter().map(|payment| &payment["outcome"])), ["settled"; 3]);
    assert_eq!(report["verified_receipt"]["payload_length"], 2048);
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
}

#[test]
fn no_validator_outlives_the_demo() {
    for signal in [Signal::INT, Signal::KILL] {
        let directory = tempfile::tempdir().unwrap();
        let mut command = build_command_in(directory.path(), "demo --transfers 1000 --rate 1");
        command.env("TMPDIR", directory.path()).stderr(std::process::Stdio::null());
        let mut demo = ChildProcess::spawn(command).unwrap();
        let (pids, cluster) = wait_until("all validators run", || {
            let entry = fs::read_dir(directory.path()).ok()?.next()?.ok()?;
            let cluster = Cluster::open(&entry.path()).ok()?;
            let pids: Option<Vec<_>> =
                (0..6).map(|index| cluster.find_pid(ValidatorIndex(index))).collect();
            (count_mirrors(&cluster) == 6).then_some((pids?, cluster))
        });
        demo.send_signal(signal);
        assert!(!demo.wait_for_exit(TIMEOUT).unwrap().success());
        wait_until("no validator runs", || (!pids.iter().copied().any(is_running)).then_some(()));
        if signal == Signal::INT {
            assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
            assert_eq!(count_mirrors(&cluster), 0);
        }
        cluster.remove_mirrors();
    }
}

#[test]
fn cluster_keeps_its_ledger_across_stop_and_start() {
    let directory = tempfile::tempdir().unwrap();
    let _guard = StopGuard(&directory.path().join("net"));
    let run = |arguments: &str| -> CommandResult {
        build_command_in(directory.path(), arguments).output().unwrap().into()
    };
    run("cluster status --directory net").expect_error(2, "pelham cluster start");
    run("cluster start --directory net --validators 2").expect_error(2, "between 3 and 256");
    let started = run("cluster start --directory net --validators 7 --json").expect_json(0);
    assert_eq!(started["ready_count"], 7);
    run("cluster start --directory .").expect_error(2, "is not empty");
    run("cluster start --directory net --validators 6").expect_error(2, "of 7 validators");
    let repeated = run("cluster start --directory net --json").expect_json(0);
    assert_eq!(repeated["validators"][3]["pid"], started["validators"][3]["pid"]);

    let member = "--config net/members/6/client.toml --json";
    run(&format!("transfer {member} --to 0 --amount 0.01 --currency GBP")).expect_exit(0);
    let cluster = Cluster::open(&directory.path().join("net")).unwrap();
    let _reservation = reserve_port_block(&cluster);
    assert_eq!(count_mirrors(&cluster), 7);
    assert_eq!(run("cluster stop --directory net --json").expect_json(0)["stopped_count"], 7);
    assert_eq!(count_mirrors(&cluster), 0);
    assert!(!is_running(started["validators"][0]["pid"].as_u64().unwrap() as u32));
    assert_eq!(run("cluster status --directory net --json").expect_json(1)["ready_count"], 0);
    assert_eq!(run("cluster stop --directory net --json").expect_json(0)["stopped_count"], 0);

    run("cluster start --directory net").expect_exit(0);
    assert_eq!(run(&format!("balance {member}")).expect_json(0)["balances"]["GBP"], "999999999.99");
}

#[test]
fn cluster_stop_ends_a_validator_that_was_started_by_hand() {
    let test = TestCluster::create();
    let command = build_command_in(
        &test.get_path("cluster"),
        "validator run --config members/0/validator.toml",
    );
    let mut validator = ChildProcess::spawn(command).unwrap();
    wait_until("validator 0 runs", || test.fetch_page(0, "/healthz"));
    assert_eq!(
        test.run_command("cluster stop --directory cluster --json").expect_json(0)["stopped_count"],
        1
    );
    assert!(validator.wait_for_exit(TIMEOUT).is_some());
}

#[test]
fn commands_on_a_copy_of_a_running_cluster_leave_the_original_alone() {
    let test = TestCluster::start();
    let cluster = Cluster::open(&test.get_path("cluster")).unwrap();
    let _guard = StopGuard(&test.get_path("copy"));
    // A plain copy would race with the validators, which rename files in their data directories.
    let names = (0..6).flat_map(|x| ["toml", "pid"].map(|y| format!("members/{x}/validator.{y}")));
    for name in names.chain(["genesis.json".into()]) {
        let target = test.get_path("copy").join(&name);
        fs::create_dir_all(target.parent().unwrap()).unwrap();
        fs::copy(test.get_path("cluster").join(&name), target).unwrap();
    }
    let run = |action| test.run_command(&format!("cluster {action} --directory copy --json"));
    assert_eq!(run("status").expect_json(1)["ready_count"], 0);
    assert_eq!(run("stop").expect_json(0)["stopped_count"], 0);
    assert!((0..6).all(|index| cluster.find_pid(ValidatorIndex(index)).is_some()));
    assert_eq!(count_mirrors(&cluster), 6);
}

#[test]
fn moved_cluster_keeps_running_and_a_new_one_can_take_its_path() {
    let directory = tempfile::tempdir().unwrap();
    let [original, moved] = ["original", "moved"].map(|name| directory.path().join(name));
    let _guards = [StopGuard(&original), StopGuard(&moved)];
    let run_command = |arguments: &str| {
        let mut command = build_command_in(directory.path(), &format!("{arguments} --json"));
        CommandResult::from(command.output().unwrap()).expect_json(0)
    };
    run_command("cluster start --validators 4 --directory original");
    fs::rename(&original, &moved).unwrap();
    run_command("cluster start --validators 4 --directory original");
    run_command("timing set --round-trip-ms 40 --config moved/operator/client.toml");
    let has_timing = |cluster: &Path| cluster.join("members/0/data/timing.json").exists();
    wait_until("the moved validator has saved the timing", || has_timing(&moved).then_some(()));
    assert!(!has_timing(&original));
    for name in ["moved", "original"] {
        let config = format!("--config {name}/members/0/client.toml");
        run_command(&format!("transfer --to 1 --amount 1 --currency EUR {config}"));
        assert_eq!(run_command(&format!("cluster stop --directory {name}"))["stopped_count"], 4);
        run_command(&format!("audit --config {name}/members/0/validator.toml"));
    }
}

#[test]
fn cluster_starts_after_the_operator_threshold_was_raised() {
    let test = TestCluster::start();
    for name in ["second", "third"] {
        test.run_command(&format!("ceremony operator-keygen --directory {name}")).expect_exit(0);
    }
    for change in ["--add second/operator.json --add third/operator.json", "--threshold 2"] {
        let arguments = format!("operator change {change} --config cluster/operator/client.toml");
        test.run_command(&arguments).expect_exit(0);
    }
    test.run_command("cluster start --directory cluster").expect_exit(0);
}
