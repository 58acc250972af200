//! The runbook's disk replacement, on real validator processes (n = 6).

#![allow(clippy::unwrap_used, reason = "a failure should fail the test")]

use std::fs;

use pelham_types::ValidatorIndex;

use crate::support::{TestCluster, wait_until};

const TRANSFER_COUNT: usize = 400;

fn build_payload(index: usize) -> String {
    format!("{index:06}").repeat(10_000)
}

#[test]
fn every_payload_survives_replacing_each_disk_as_soon_as_the_last_is_ready() {
    let mut test = TestCluster::create();
    test.start_validators(0..6);
    let rows = (0..TRANSFER_COUNT).map(|x| format!("pay-{x},1,EUR,1.00,{}\n", build_payload(x)));
    let file = format!("id,creditor,currency,amount,payload\n{}", String::from_iter(rows));
    fs::write(test.get_path("payments.csv"), file).unwrap();
    // The debtor has no funds. Rejected transfers keep their payloads too.
    test.run_as(0, "submit payments.csv --intact-ids").expect_exit(1);

    for index in 0..6 {
        test.kill_validators([index]);
        fs::remove_dir_all(test.cluster.get_data_directory(ValidatorIndex(index))).unwrap();
        test.spawn_validator(index, &[]);
        wait_until(&format!("validator {index} is ready"), || {
            test.fetch_page(index, "/readyz").filter(|(code, _)| *code == 200)
        });
    }

    fs::create_dir(test.get_path("payloads")).unwrap();
    let watch = format!("watch --from 1 --payload-directory payloads --count {TRANSFER_COUNT}");
    let mut command = test.build_client_command(1, &watch);
    command.stdout(std::process::Stdio::null());
    let mut watcher = pelham_cluster::ChildProcess::spawn(command).unwrap();
    let status = watcher.wait_for_exit(crate::support::TIMEOUT);
    assert!(status.is_some_and(|status| status.success()), "the payloads are unreadable");
    let files = fs::read_dir(test.get_path("payloads")).unwrap();
    let mut payloads: Vec<_> =
        files.map(|x| fs::read_to_string(x.unwrap().path()).unwrap()).collect();
    payloads.sort();
    assert!(payloads.into_iter().eq((0..TRANSFER_COUNT).map(build_payload)));
}
