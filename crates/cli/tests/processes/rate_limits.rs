//! Rate limits on real validator processes.

#![allow(clippy::unwrap_used, reason = "a failure should fail the test")]

use std::time::UNIX_EPOCH;

use pelham_storage::{DiskFileSystem, state_file};
use pelham_types::{OPERATOR, ValidatorIndex};

use crate::support::{TestCluster, wait_until};

/// The content of `rate_debts`: its time, and each member's index, limit and debt in milliseconds.
type DebtFile = (u64, Vec<(u16, Option<u32>, u64)>);

/// A gateway that lags charges a burst only in part, so the test writes the first files itself.
#[test]
fn member_that_is_ahead_of_its_limit_stays_refused_after_all_gateways_restart() {
    let mut test = TestCluster::start();
    test.run_as(OPERATOR.0, "member limit --member 0 --transfers-per-second 1").expect_exit(0);
    test.kill_validators(0..6);
    let directories =
        [0, 1, 2, 3, 4, 5].map(|x| test.cluster.get_data_directory(ValidatorIndex(x)));
    let written_at_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    // The second debt arose under a limit that is no longer in force.
    let file: DebtFile = (written_at_ms, vec![(0, Some(1), 3_600_000), (1, Some(5), 3_600_000)]);
    for directory in &directories {
        let file_system = DiskFileSystem::open(directory).unwrap();
        state_file::write_value(&file_system, "rate_debts", 1, &file).unwrap();
    }
    test.start_validators(0..6);
    for directory in &directories {
        let file_system = DiskFileSystem::open_read_only(directory).unwrap();
        wait_until("the gateway has saved the rest of the debt", || {
            let (saved_at_ms, debts): DebtFile =
                state_file::read_value(&file_system, "rate_debts", 1).ok()??;
            let is_rest = matches!(debts[..], [(0, Some(1), 3_000_000..3_601_000)]);
            (saved_at_ms != written_at_ms && is_rest).then_some(())
        });
    }
    let transfer = "transfer --to 2 --amount 1 --currency EUR";
    test.run_as(1, transfer).expect_exit(0);
    test.run_as(0, &format!("{transfer} --timeout 3")).expect_exit(3);
}
