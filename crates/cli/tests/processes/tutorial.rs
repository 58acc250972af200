//! The commands of `docs/integration/first-day.md` work as written.

#![allow(clippy::unwrap_used, reason = "a failure should fail the test")]

use std::{env, fs, net::TcpListener, path::Path, process::Command};

use pelham_cluster::{ChildProcess, Cluster};

use crate::support::TIMEOUT;

const TUTORIAL: &str = include_str!("../../../../docs/integration/first-day.md");

#[test]
fn first_day_ends_with_the_stated_balance() {
    let blocks = TUTORIAL.split("```sh\n").skip(1).map(|text| text.split_once("```").unwrap().0);
    let host = std::net::Ipv4Addr::new(127, 78, rand::random(), rand::random_range(1..255));
    let address = TcpListener::bind((host, 0)).unwrap().local_addr().unwrap();
    let script = String::from_iter(blocks).replace("127.0.0.1:8020", &address.to_string());
    let script = format!("trap 'kill $(jobs -p) 2> /dev/null || true' EXIT\n{script}");

    let directory = tempfile::tempdir().unwrap();
    let output_file = directory.path().join("output");
    let output = fs::File::create(&output_file).unwrap();
    let programs = Path::new(env!("CARGO_BIN_EXE_pelham")).parent().unwrap();
    let mut command = Command::new("bash");
    command.args(["-e", "-c", &script]).current_dir(&directory).env("no_proxy", "*");
    command.env("PATH", format!("{}:{}", programs.display(), env::var("PATH").unwrap()));
    command.stderr(output.try_clone().unwrap()).stdout(output);
    let status = ChildProcess::spawn(command).unwrap().wait_for_exit(TIMEOUT);
    if let Ok(cluster) = Cluster::open(&directory.path().join("net")) {
        cluster.stop_validators().ok();
        cluster.remove_mirrors();
    }

    let output = fs::read_to_string(output_file).unwrap();
    assert!(status.is_some_and(|status| status.success()), "{status:?}\n{output}");
    for expected in ["<TxSts>ACSC</TxSts>", r#""amount":"300.00""#, " 8300.00"] {
        assert!(output.contains(expected), "expected {expected:?} in\n{output}");
    }
}
