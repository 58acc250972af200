//! Addresses and process control, with `sleep` in place of a validator.

#![allow(clippy::unwrap_used, reason = "a failure should fail the test")]

use std::{collections::BTreeSet, fs, process::Command, thread, time::Duration};

use pelham_cluster::{Addresses, Cluster, ClusterError, ClusterOptions};
use pelham_types::{AccountId, ValidatorIndex};
use tempfile::TempDir;

fn create_cluster(options: &ClusterOptions) -> (TempDir, Cluster) {
    let directory = tempfile::tempdir().unwrap();
    let cluster = Cluster::create(directory.path(), options).unwrap();
    (directory, cluster)
}

fn build_script(script: &str) -> Command {
    let mut command = Command::new("sh");
    command.args(["-c", script, "sh"]);
    command
}

#[test]
fn concurrent_clusters_get_distinct_ports_below_the_ephemeral_range() {
    let options = ClusterOptions::new(25).unwrap();
    let clusters: Vec<_> = (0..4).map(|_| create_cluster(&options)).collect();
    let members = clusters.iter().flat_map(|(_, cluster)| &cluster.get_network().genesis.members);
    let ports: BTreeSet<u16> = members
        .flat_map(|member| [&member.mesh_address, &member.service_address])
        .map(|address| address.strip_prefix("127.0.0.1:").unwrap().parse().unwrap())
        .collect();
    assert_eq!(ports.len(), 4 * 25 * 2);
    assert!(*ports.last().unwrap() < 32768);
}

#[test]
fn validators_on_one_host_get_consecutive_ports() {
    let hosts = ["a.test", "b.test", "a.test"].map(String::from).to_vec();
    let mut options = ClusterOptions::for_hosts(hosts, 30).unwrap();
    let (_directory, cluster) = create_cluster(&options);
    let members = cluster.get_network().genesis.members.iter();
    let addresses: Vec<_> = members.map(|member| member.mesh_address.as_str()).collect();
    assert_eq!(addresses, ["a.test:7400", "b.test:7400", "a.test:7403"]);

    options.addresses = Addresses::Hosts { hosts: Vec::new(), base_port: 7400 };
    let result = Cluster::create(tempfile::tempdir().unwrap().path(), &options);
    assert!(matches!(result, Err(ClusterError::HostCount { .. })));
}

#[test]
fn stop_spares_a_process_that_reuses_the_pid() {
    let (_directory, cluster) = create_cluster(&ClusterOptions::new(3).unwrap());
    let mut children = cluster.start_children(|_| build_script("exec sleep 600")).unwrap();
    let pid_file = cluster.get_member_directory(AccountId(1)).join("validator.pid");
    let mut fields: Vec<_> =
        fs::read_to_string(&pid_file).unwrap().split(' ').map(String::from).collect();
    fields[1] = "1".into(); // the start time of an earlier process with this pid
    fs::write(&pid_file, fields.join(" ")).unwrap();

    assert_eq!(cluster.stop_validators().unwrap(), 2);
    let exited: Vec<_> =
        children.iter_mut().map(|child| child.get_exit_status().is_some()).collect();
    assert_eq!(exited, [true, false, true]);
}

#[test]
fn child_outlives_its_spawning_thread_but_not_its_handle() {
    let (_directory, cluster) = create_cluster(&ClusterOptions::new(3).unwrap());
    let spawn = || cluster.start_child(ValidatorIndex(0), build_script("exec sleep 600")).unwrap();
    let mut child = thread::scope(|scope| scope.spawn(spawn).join().unwrap());
    assert_eq!(child.wait_for_exit(Duration::from_millis(200)), None);
    assert_eq!(cluster.find_pid(ValidatorIndex(0)), Some(child.get_pid()));
    drop(child);
    assert_eq!(cluster.find_pid(ValidatorIndex(0)), None);
}

#[test]
fn waiting_reports_the_last_line_of_an_exited_validator() {
    let (_directory, cluster) = create_cluster(&ClusterOptions::new(3).unwrap());
    let _child = cluster
        .start_child(ValidatorIndex(0), build_script("echo first; echo the cause >&2"))
        .unwrap();
    let error =
        cluster.wait_until_ready([0].map(ValidatorIndex), Duration::from_secs(60)).unwrap_err();
    assert!(error.to_string().contains("validator 0 has exited: the cause"), "{error}");
}
