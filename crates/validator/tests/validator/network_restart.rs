//! A restart plan keeps every block that a reported disk has executed.

use pelham_execution::{
    StoreConfig,
    testing::{TestChain, TestValidator},
};
use pelham_faultfs::MemoryFileSystem;
use pelham_types::{Height, ValidatorIndex};
use pelham_validator::{
    NetworkRestartError, NetworkRestartOptions, RestartFiles, RestartStep, advance_network_restart,
};

const EXECUTED_HEIGHT: Height = 20;

/// Five disks are empty. The last has executed [`EXECUTED_HEIGHT`], and has no notarization of it.
/// Returns the recovered height or the error of each validator that gets as far as one of them.
fn restart_from_one_disk(
    certified_height: Option<Height>,
) -> Vec<Result<Height, NetworkRestartError>> {
    let mut chain = TestChain::new(6, 1);
    chain.add_random_blocks(EXECUTED_HEIGHT as usize);
    let disks = Vec::from_iter((0..6).map(MemoryFileSystem::new));
    let (disk, network) = (disks[5].clone(), chain.network.clone());
    let mut survivor =
        TestValidator::open(disk, network, ValidatorIndex(5), StoreConfig::default()).unwrap();
    survivor.execute_heights(&chain, 1..=EXECUTED_HEIGHT, true).unwrap();
    if let Some(height) = certified_height {
        survivor.run_task(chain.certify_height(height)).unwrap();
    }
    survivor.write_checkpoint().unwrap();
    drop(survivor);

    let options = NetworkRestartOptions {
        incident: "loss".into(),
        are_receipts_complete: true,
        is_key_file_current: true,
        ..NetworkRestartOptions::default()
    };
    let (mut files, mut results) = (RestartFiles::default(), Vec::new());
    for (keys, disk) in chain.keys.validator_keys.iter().zip(&disks).cycle().take(3 * 6) {
        let setup = crate::create_setup(&chain.network, keys, disk.clone());
        match advance_network_restart(
            &setup,
            &options,
            &mut files,
            |_| Ok(()),
            |_| Default::default(),
        ) {
            Ok(RestartStep::Applied(plan)) => results.push(Ok(plan.base.round)),
            Ok(_) => {}
            Err(error) => results.push(Err(error)),
        }
    }
    results
}

#[test]
fn the_certificate_of_a_checkpoint_proves_it_without_a_notarization() {
    let results = restart_from_one_disk(Some(EXECUTED_HEIGHT));
    assert!(results.iter().all(|result| matches!(result, Ok(EXECUTED_HEIGHT))), "{results:?}");
    assert_eq!(results.len(), 6);
}

#[test]
fn no_validator_applies_a_plan_below_a_reported_checkpoint() {
    for certified_height in [None, Some(EXECUTED_HEIGHT - 1)] {
        let results = restart_from_one_disk(certified_height);
        assert!(results.len() >= 6 && results.iter().all(Result::is_err), "{results:?}");
    }
}

/// See `journal/bug-restart-plan-below-a-checkpoint.md`.
#[test]
#[should_panic(expected = "the only disk does not restart the network")]
fn known_issue_a_checkpoint_without_a_certificate_or_a_notarization_is_no_base() {
    let results = restart_from_one_disk(Some(EXECUTED_HEIGHT - 1));
    assert!(results.iter().all(Result::is_ok), "the only disk does not restart the network");
}
