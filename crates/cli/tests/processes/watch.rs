//! `pelham watch` with a consumer that stalls or exits, and with many readers of a backlog.

#![allow(clippy::unwrap_used, reason = "a failure should fail the test")]

use std::{
    fs,
    io::{self, BufRead, BufReader, Read},
    process::Stdio,
};

use pelham_client::Transfer;
use pelham_cluster::{ChildProcess, Signal};
use pelham_types::AccountId;
use serde_json::Value;

use crate::support::{TIMEOUT, TestCluster, wait_until};
use tokio::{runtime::Runtime, task::JoinSet};

/// Their lines exceed the capacity of a pipe.
const PAYMENT_COUNT: usize = 1000;

#[test]
fn a_stalled_or_closed_pipe_neither_blocks_nor_aborts_nor_skips_a_transfer() {
    let test = TestCluster::start();
    let rows: String = (0..PAYMENT_COUNT).map(|index| format!("A-{index},1,1.00,EUR\n")).collect();
    fs::write(test.get_path("a.csv"), format!("id,creditor,amount,currency\n{rows}")).unwrap();
    test.run_as(0, "submit a.csv").expect_exit(0);
    let start_watch = |errors: Option<Stdio>| {
        let (reader, writer) = io::pipe().unwrap();
        let mut command = test.build_client_command(1, "watch --from 1 --json");
        command.stderr(errors.unwrap_or_else(|| writer.try_clone().unwrap().into())).stdout(writer);
        let (process, mut output) = (ChildProcess::spawn(command).unwrap(), BufReader::new(reader));
        let mut lines = output.by_ref().lines().map(Result::unwrap);
        assert!(lines.any(|line| line.contains("\"debtor\":0")));
        (process, output)
    };
    let read_errors = |process: &mut ChildProcess| {
        io::read_to_string(process.get_child().stderr.take().unwrap()).unwrap()
    };

    for signal in [Signal::TERM, Signal::INT] {
        let (mut process, output) = start_watch(Some(Stdio::piped()));
        process.send_signal(signal);
        assert_eq!(process.wait_for_exit(TIMEOUT).unwrap().code(), Some(0));
        let errors = read_errors(&mut process);
        let resume_option = errors.rsplit_once("resume with ").unwrap().1;
        let remaining_count = PAYMENT_COUNT - 1 - output.lines().count();
        let arguments = format!("watch --json {resume_option} --count {remaining_count}");
        let rest = test.run_as(1, &arguments).expect_exit(0).stdout;
        let last: Value = serde_json::from_str(rest.lines().last().unwrap()).unwrap();
        let after_last = format!("{}:{}", last["height"], last["position"].as_u64().unwrap() + 1);
        let marker = test.run_as(2, "transfer --to 1 --amount 1 --currency EUR").expect_exit(0);
        let next = test.run_as(1, &format!("watch --json --from {after_last} --count 1"));
        assert_eq!(next.expect_json(0)["debtor"], 2, "a line was repeated before {marker:?}");
    }

    let (mut process, output) = start_watch(Some(Stdio::piped()));
    drop(output);
    assert_eq!(process.wait_for_exit(TIMEOUT).unwrap().code(), Some(2));
    let errors = read_errors(&mut process);
    assert!(errors.contains("lines may be unread") && !errors.contains("--from"), "{errors}");

    let (mut process, output) = start_watch(None);
    drop(output);
    assert_eq!(process.wait_for_exit(TIMEOUT).unwrap().code(), Some(2));
}

/// Each reader's payloads lie in many batches, each of which costs every holder a read.
#[test]
fn thirteen_concurrent_readers_of_a_backlog_all_finish() {
    const BUNDLES_PER_DEBTOR: usize = 300;
    let (test, runtime) = (TestCluster::start(), Runtime::new().unwrap());
    let _context = runtime.enter();
    let mut debtors = JoinSet::new();
    for debtor in 0..6 {
        let client = test.cluster.create_client(AccountId(debtor)).unwrap();
        debtors.spawn(async move {
            for _ in 0..BUNDLES_PER_DEBTOR {
                let mut pending = Vec::new();
                for creditor in (0..6).filter(|&creditor| creditor != debtor) {
                    let transfer = Transfer::new(AccountId(creditor), "EUR".parse().unwrap(), 1);
                    pending.push(client.submit(transfer.with_payload(vec![7; 100])).await.unwrap());
                }
                for result in pending {
                    drop(result.await);
                }
            }
        });
    }
    runtime.block_on(debtors.join_all());
    let expected_count = 5 * BUNDLES_PER_DEBTOR;
    let start_reader = |index: u16| {
        let path = test.get_path(&format!("reader-{index}"));
        let arguments = format!("watch --incoming --json --from 1 --count {expected_count}");
        let mut command = test.build_client_command(index % 6, &arguments);
        command.stdout(fs::File::create(&path).unwrap());
        (ChildProcess::spawn(command).unwrap(), path)
    };
    for (mut process, path) in Vec::from_iter((0..13).map(start_reader)) {
        let mut line_count = 0;
        while line_count < expected_count {
            line_count = wait_until("the reader prints a further transfer", || {
                Some(fs::read_to_string(&path).unwrap().lines().count()).filter(|&x| x > line_count)
            });
        }
        assert!(process.wait_for_exit(TIMEOUT).unwrap().success());
    }
}
