//! The rule version rises under load, after the validators were upgraded one at a time.

use std::{
    env, fs,
    process::Command,
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::{Duration, Instant},
};

use pelham_client::{Transfer, TransferResult};
use pelham_config::ValidatorConfig;
use pelham_runtime::{Hooks, RunOptions, StartMode};
use pelham_types::{AccountId, CurrencyCode, Outcome, ValidatorIndex, get_latest_rule_version};

use crate::{
    OPERATOR,
    support::{OPENING_BALANCE, TIMEOUT, TestCluster},
};

const CONFIG_VARIABLE: &str = "LATER_RELEASE_CONFIG";
/// The promised bound on a transfer's latency.
const MAX_GAP: Duration = Duration::from_secs(2);

/// The `main` of a validator of the next release, which is this test program.
#[test]
#[ignore = "a subprocess of the other test"]
fn run_later_validator() {
    pelham_types::simulate_later_release();
    let config = ValidatorConfig::load(env::var(CONFIG_VARIABLE).unwrap().as_ref()).unwrap();
    let options = RunOptions { start_mode: StartMode::Normal };
    pelham_runtime::run_validator(config, options, Hooks::default()).unwrap();
    pelham_runtime::exit_process(0)
}

pub fn upgrade_validator(test: &mut TestCluster, index: u16) {
    pelham_cluster::stop_children(test.validators[usize::from(index)].take());
    let mut command = Command::new(env::current_exe().unwrap());
    // The cluster appends `--config FILE`, which the test harness takes for filters after `--`.
    command.args([
        "--ignored",
        "--exact",
        "rule_version::run_later_validator",
        "--nocapture",
        "--",
    ]);
    command.env(CONFIG_VARIABLE, test.cluster.get_validator_config_file(ValidatorIndex(index)));
    let child = test.cluster.start_child(ValidatorIndex(index), command).unwrap();
    test.validators[usize::from(index)] = Some(child);
    test.cluster.wait_until_ready([ValidatorIndex(index)], TIMEOUT).unwrap();
}

/// Sets its flag when it is dropped, so that a failed assertion also ends the load.
struct StopGuard<'a>(&'a AtomicBool);

impl Drop for StopGuard<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// Pays 1 cent, 50 at a time, until `is_stopped`. Returns the count, and the longest wait for 50.
async fn pay_until(client: &pelham_client::Client, is_stopped: &AtomicBool) -> (i64, Duration) {
    let (mut settled_count, mut max_gap) = (0, Duration::ZERO);
    while !is_stopped.load(Ordering::Relaxed) {
        let (started_at, mut pending) = (Instant::now(), Vec::new());
        for _ in 0..50 {
            let transfer = Transfer::new(AccountId(1), CurrencyCode(*b"EUR"), 1);
            pending.push(client.submit(transfer.with_payload(vec![0; 2048])).await.unwrap());
        }
        for result in pending {
            let TransferResult::Certified(entry) = result.await else { panic!("no certificate") };
            assert_eq!(entry.get_outcome(), Outcome::Settled);
            settled_count += 1;
        }
        max_gap = max_gap.max(started_at.elapsed());
    }
    (settled_count, max_gap)
}

#[test]
fn the_rule_version_rises_under_load_without_a_gap() {
    let mut test = TestCluster::start();
    let (runtime, is_stopped) = (tokio::runtime::Runtime::new().unwrap(), AtomicBool::new(false));
    let client = runtime.block_on(async { test.cluster.create_client(AccountId(0)).unwrap() });
    let next_version = get_latest_rule_version() + 1;
    let activate = format!("rules activate --rule-version {next_version}");
    let (settled_count, max_gap) = thread::scope(|scope| {
        let load = scope.spawn(|| runtime.block_on(pay_until(&client, &is_stopped)));
        let stop_guard = StopGuard(&is_stopped);
        (0..3).for_each(|index| upgrade_validator(&mut test, index));
        test.run_as(OPERATOR, &format!("{activate} --waive 3 --waive 4 --waive 5"))
            .expect_error(1, "fewer than q = 4");
        upgrade_validator(&mut test, 3);
        test.run_as(OPERATOR, &activate)
            .expect_error(1, "n - k = 5 must be; validators [4, 5] lack");
        upgrade_validator(&mut test, 4);
        let height = test.apply_change(&format!("{activate} --id decision"))["height"].take();

        assert_eq!(test.take_validator(5).wait_for_exit(TIMEOUT).unwrap().code(), Some(2));
        let log = fs::read_to_string(test.cluster.get_log_file(ValidatorIndex(5))).unwrap();
        assert!(log.contains("upgrade required"), "{log}");
        upgrade_validator(&mut test, 5);
        test.run_as(OPERATOR, &activate).expect_error(1, "is not above the active version");
        assert_eq!(test.apply_change(&format!("{activate} --id decision"))["height"], height);
        let other = format!("rules activate --rule-version {} --id decision", next_version + 1);
        assert_eq!(test.run_json("cluster/operator", &other, 1)["outcome"], "conflict");
        drop(stop_guard);
        load.join().unwrap()
    });
    assert!(max_gap < MAX_GAP, "the longest gap was {max_gap:?}");
    assert_eq!(test.run_json("cluster/operator", "configuration", 0)["rule_version"], next_version);
    // Only validator 5 completes the quorum now.
    test.kill_validators([0, 1]);
    assert_eq!(test.pay_one_euro(2, 3), "settled");
    let balances =
        runtime.block_on(client.get_balances(None, Default::default())).unwrap().balances;
    assert_eq!(balances[1][0], OPENING_BALANCE * 100 + settled_count);
}
