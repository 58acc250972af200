//! An output file has the whole result of one command, and no certified outcome is erased.

use std::{
    fs::{self, File},
    io::Read,
    os::unix::fs::{MetadataExt, PermissionsExt, chown, symlink},
    process::{Command, Stdio},
    thread,
};

use pelham_cluster::ChildProcess;

use crate::{
    PACS008, PAYMENTS,
    files::{HEADER, read_file, select_columns, write_files},
    list_texts,
    support::{TIMEOUT, TestCluster},
};

#[test]
fn a_run_with_unknown_outcomes_keeps_the_earlier_final_ones() {
    let mut cluster = TestCluster::start();
    write_files(&cluster, &[("a.csv", PAYMENTS), ("b.xml", PACS008)]);
    cluster.run_as(0, "submit a.csv b.xml").expect_exit(0);
    cluster.kill_validators(0..6);
    for _ in 0..2 {
        cluster.run_as(0, "submit a.csv b.xml --timeout 1").expect_exit(3);
    }
    assert_eq!(select_columns(&read_file(&cluster, "a.outcomes.csv"), "outcome"), ["unknown"; 3]);
    assert_eq!(select_columns(&read_file(&cluster, "a.outcomes.1.csv"), "outcome"), ["settled"; 3]);
    assert_eq!(list_texts(&read_file(&cluster, "b.pacs002.1.xml"), "TxSts"), ["ACSC"]);
    assert!(!cluster.get_path("a.outcomes.2.csv").exists());
    assert!(!cluster.get_path("b.pacs002.2.xml").exists());
}

/// A command that wrote in place would change the file under its reader, as under another writer.
#[test]
fn an_output_file_is_replaced_at_once_and_keeps_its_link_and_mode() {
    let cluster = TestCluster::start();
    write_files(&cluster, &[("a.csv", PAYMENTS)]);
    for (arguments, name) in [
        ("submit a.csv", "a.outcomes.csv"),
        ("statement --output statement.csv", "statement.csv"),
        ("transfer --to 1 --amount 1 --currency EUR --receipt receipt.json", "receipt.json"),
    ] {
        let target = cluster.get_path(&format!("{name}.target"));
        fs::write(&target, "earlier").unwrap();
        fs::set_permissions(&target, fs::Permissions::from_mode(0o660)).unwrap();
        symlink(&target, cluster.get_path(name)).unwrap();
        let (mut reader, mut content) = (File::open(&target).unwrap(), String::new());
        cluster.run_as(0, arguments).expect_exit(0);
        reader.read_to_string(&mut content).unwrap();
        assert_eq!(content, "earlier", "{arguments}");
        let metadata = fs::metadata(&target).unwrap();
        assert!(metadata.len() > 100 && metadata.permissions().mode() & 0o777 == 0o660);
    }
}

#[test]
fn a_named_pipe_gets_the_receipt_or_an_error() {
    let cluster = TestCluster::start();
    let path = cluster.get_path("pipe");
    assert!(Command::new("mkfifo").arg(&path).status().unwrap().success());
    let transfer = "transfer --to 1 --amount 1 --currency EUR --id A --receipt pipe";
    let reader = thread::spawn(move || fs::read_to_string(path).unwrap());
    let mut command = cluster.build_client_command(0, transfer);
    command.stdout(Stdio::null());
    let mut process = ChildProcess::spawn(command).unwrap();
    assert!(reader.join().unwrap().contains("merkle_path"));
    assert_eq!(process.wait_for_exit(TIMEOUT).unwrap().code(), Some(0));
    let result = cluster.run_as(0, transfer).expect_exit(3);
    assert!(result.stdout.contains("settled") && result.stderr.contains("no reader"), "{result:?}");
}

#[test]
fn inputs_that_differ_in_a_numbered_suffix_have_their_own_outcomes() {
    let cluster = TestCluster::start();
    for suffix in ["001", "002"] {
        let name = format!("payments.{suffix}");
        write_files(&cluster, &[(&name, &format!("{HEADER}A-{suffix},1,5,EUR\n"))]);
        cluster.run_as(0, &format!("submit {name}")).expect_exit(0);
    }
    assert_eq!(select_columns(&read_file(&cluster, "payments.001.outcomes.csv"), "id"), ["A-001"]);
}

#[test]
#[ignore = "needs root"]
fn replacement_by_root_keeps_the_owner_of_an_output_file() {
    let cluster = TestCluster::start();
    write_files(&cluster, &[("a.csv", PAYMENTS), ("a.outcomes.csv", "earlier")]);
    let path = cluster.get_path("a.outcomes.csv");
    chown(&path, Some(4321), Some(4322)).unwrap();
    cluster.run_as(0, "submit a.csv").expect_exit(0);
    let metadata = fs::metadata(path).unwrap();
    assert_eq!((metadata.uid(), metadata.gid()), (4321, 4322));
}
