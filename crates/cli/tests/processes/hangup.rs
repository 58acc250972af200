//! SIGHUP ends no command.

use std::fs::{self, File};

use pelham_cluster::{ChildProcess, Signal};

use crate::support::{TIMEOUT, TestCluster, wait_until};

#[test]
fn validators_and_watch_outlive_sighup() {
    let mut cluster = TestCluster::start();
    let mut command = cluster.build_client_command(1, "watch --count 1");
    command.stderr(File::create(cluster.get_path("notes")).unwrap());
    command.stdout(File::create(cluster.get_path("transfers")).unwrap());
    let mut watch = ChildProcess::spawn(command).unwrap();
    let directory = cluster.get_path("");
    let read_text = |name| fs::read_to_string(directory.join(name)).unwrap();
    wait_until("watch has started", || read_text("notes").contains("watching").then_some(()));

    for process in cluster.validators.iter_mut().flatten().chain([&mut watch]) {
        process.send_signal(Signal::HUP);
    }
    cluster.run_as(0, "transfer --to 1 --amount 12.34 --currency EUR").expect_exit(0);
    assert!(watch.wait_for_exit(TIMEOUT).unwrap().success());
    assert!(read_text("transfers").contains("12.34"));
}
