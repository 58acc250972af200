//! Once a command may have sent a payment, no failure gives the exit code of a usage error.

use std::{fs::File, io, process::Stdio};

use pelham_cluster::{ChildProcess, Signal};

use crate::{
    PACS008, PAYMENTS,
    files::{HEADER, read_file, select_columns, write_files},
    list_texts,
    support::{TIMEOUT, TestCluster, wait_until},
};

#[test]
fn a_failure_of_the_output_exits_with_3() {
    let cluster = TestCluster::start();
    write_files(&cluster, &[("a.csv", PAYMENTS), ("b.xml", PACS008)]);
    let open_full_device = || Stdio::from(File::options().write(true).open("/dev/full").unwrap());
    let open_closed_pipe = || Stdio::from(io::pipe().unwrap().1);
    for arguments in ["submit a.csv", "submit b.xml", "transfer --to 1 --amount 1 --currency EUR"] {
        for open_output in [open_full_device, open_closed_pipe] {
            let mut command = cluster.build_client_command(0, arguments);
            let status = command.stdout(open_output()).stderr(open_output()).status().unwrap();
            assert_eq!(status.code(), Some(3), "{arguments}");
        }
    }
    assert_eq!(select_columns(&read_file(&cluster, "a.outcomes.csv"), "outcome"), ["settled"; 3]);
}

#[test]
fn a_signal_exits_with_3_and_leaves_complete_outputs() {
    let mut cluster = TestCluster::start_with_small_polls();
    // The others serve the configuration, and certify nothing.
    cluster.kill_validators(3..6);
    for (index, signal) in [Signal::INT, Signal::TERM, Signal::QUIT].into_iter().enumerate() {
        let [first, second] = ["a", "b"].map(|name| format!("{name}{index}"));
        write_files(
            &cluster,
            &[
                (&format!("{first}.xml"), "<"),
                (&format!("{second}.xml"), PACS008),
                ("c.csv", &format!("{HEADER}-1,1,5,EUR\n-2,1,5,EUR\n-3,1,5,EUR\n")),
            ],
        );
        let arguments =
            format!("submit {first}.xml {second}.xml c.csv --intact-ids --timeout 3600");
        let mut command = cluster.build_client_command(0, &arguments);
        command.stdout(Stdio::null());
        let mut process = ChildProcess::spawn(command).unwrap();
        wait_until("the malformed message has its report", || {
            let metadata = cluster.get_path(&format!("{first}.pacs002.xml")).metadata().ok()?;
            (metadata.len() > 0).then_some(())
        });
        process.send_signal(signal);
        assert_eq!(process.wait_for_exit(TIMEOUT).unwrap().code(), Some(3));
        assert_eq!(
            list_texts(&read_file(&cluster, &format!("{second}.pacs002.xml")), "TxSts"),
            ["PDNG"]
        );
        assert_eq!(
            select_columns(&read_file(&cluster, "c.outcomes.csv"), "outcome"),
            ["unknown"; 3]
        );
    }
}

#[test]
fn a_signal_during_the_wait_for_the_configuration_leaves_complete_outputs() {
    let cluster = TestCluster::create();
    let address = &cluster.cluster.get_network().genesis.members[0].service_address;
    for (index, signal) in [Signal::INT, Signal::TERM, Signal::QUIT].into_iter().enumerate() {
        let [table, message] = [format!("a{index}.csv"), format!("b{index}.xml")];
        write_files(&cluster, &[(&table, PAYMENTS), (&message, PACS008)]);
        // Until its `exec`, a child of another test holds a copy of the previous listener.
        let silent_validator =
            wait_until("the port is free", || std::net::TcpListener::bind(address).ok());
        let command =
            cluster.build_client_command(0, &format!("submit {table} {message} --timeout 3600"));
        let mut process = ChildProcess::spawn(command).unwrap();
        let _connection = silent_validator.accept().unwrap();
        process.send_signal(signal);
        assert_eq!(process.wait_for_exit(TIMEOUT).unwrap().code(), Some(3));
        let outcomes = read_file(&cluster, &format!("a{index}.outcomes.csv"));
        assert_eq!(select_columns(&outcomes, "outcome"), ["unknown"; 3]);
        let report = read_file(&cluster, &format!("b{index}.pacs002.xml"));
        assert_eq!(list_texts(&report, "TxSts"), ["PDNG"]);
    }
}
