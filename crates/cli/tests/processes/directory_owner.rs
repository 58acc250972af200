//! A data directory is not changed by another network's validator, or after a later release.

#![allow(clippy::unwrap_used, reason = "a failure should fail the test")]

use std::fs;

use pelham_golden::{RELEASE_0_1, RELEASE_0_2};
use pelham_types::ValidatorIndex;

use crate::support::{
    TIMEOUT, TestCluster, copy_directory,
    golden::{GoldenCluster, assert_unchanged, read_files},
};

#[test]
fn validator_in_a_later_epoch_writes_nothing_into_another_networks_directory() {
    let mut golden = GoldenCluster::from_release(RELEASE_0_2);
    let test = &mut golden.test;
    test.start_validators(1..6);
    let (other, released) = (TestCluster::create(), RELEASE_0_1.extract_network());
    let directory = test.cluster.get_data_directory(ValidatorIndex(0));
    // Release 0.1.0 wrote no `owner`.
    let sources = [
        other.cluster.get_data_directory(ValidatorIndex(0)),
        released.path().join("members/0/data"),
    ];
    for source in sources {
        fs::remove_dir_all(&directory).unwrap();
        copy_directory(&source, &directory).unwrap();
        test.spawn_validator(0, &[]);
        assert_eq!(test.take_validator(0).wait_for_exit(TIMEOUT).unwrap().code(), Some(1));
        assert_unchanged(&directory, &read_files(&source), "the refused validator");
    }
}

#[test]
fn file_of_a_later_release_is_refused_with_exit_code_2() {
    let test = TestCluster::create();
    let directory = test.cluster.get_data_directory(ValidatorIndex(0));
    let commands =
        ["audit", "validator run", "validator restart-network --directory x --incident y"];
    for name in ["owner", "store.ids.manifest", "archive.catalog"] {
        let (path, files) = (directory.join(name), read_files(&directory));
        fs::write(&path, pelham_storage::state_file::encode_contents(99, &[])).unwrap();
        for command in commands {
            test.run_command(&format!("{command} --config cluster/members/0/validator.toml"))
                .expect_error(2, &format!("{name} has format version 99"));
        }
        files.get(name).map_or_else(|| fs::remove_file(&path), |x| fs::write(&path, x)).unwrap();
    }
}

#[test]
fn audit_reports_two_damaged_catalogs_as_an_invalid_ledger() {
    let test = TestCluster::create();
    let directory = test.cluster.get_data_directory(ValidatorIndex(0));
    for name in ["archive.catalog", "archive.catalog.copy"] {
        fs::write(directory.join(name), b"damaged").unwrap();
    }
    let result = test.run_command("audit --config cluster/members/0/validator.toml").expect_exit(1);
    assert!(result.stdout.starts_with("invalid ledger: archive.catalog is damaged"), "{result:#?}");
}
