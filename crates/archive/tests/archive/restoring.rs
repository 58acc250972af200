//! The scan finds lost objects, and the fetcher replaces their data.

use std::ops::RangeInclusive;

use pelham_archive::{
    Scanner,
    testing::{ArchiveFault, MemoryBackend},
};
use pelham_execution::{ID_CHAIN_NAME, Scrubber, StoreError, testing::audit_directory};
use pelham_seed::create_rng;
use pelham_storage::Series;
use pelham_types::{
    AccountId, Height,
    peer_protocol::{PeerRequest, PeerResponse},
};
use rand::Rng;

use crate::{CHAIN, OWN_INDEX, Process, assert_unavailable, create_archived_ledger};

impl Process {
    /// Runs enough steps for the scanner to probe every object, and for the scrubber to read every height.
    pub fn scan_archive(&self, backend: &MemoryBackend) -> Result<u64, StoreError> {
        let (store, object_count) = (&self.validator.store, backend.objects.lock().len());
        let mut scanner = Scanner::new(self.file_system.clone(), store.clone());
        let mut scrubber = Scrubber::new(store.clone());
        for step_index in 0.. {
            scanner.run_step()?;
            if step_index > object_count && scrubber.is_local_scan_finished() {
                break;
            }
            scrubber.run_step(Default::default());
        }
        Ok(store.archive.count_lost_segments())
    }

    fn read_states(&self, heights: RangeInclusive<Height>) -> Vec<u8> {
        let store = &self.validator.store;
        let read_state = |height| {
            let balances = store.get_balances(Some(height)).unwrap().unwrap().balances;
            store.read_account_page(AccountId(0), height, || true).unwrap();
            (balances, store.get_state_proof(height).unwrap())
        };
        borsh::to_vec(&Vec::from_iter(heights.step_by(7).map(read_state))).unwrap()
    }

    pub fn check_all_data(&self, last_height: Height) {
        self.check_heights(1..=last_height).unwrap();
        assert!((1..=last_height).all(|height| self.has_chunks(height)));
        let report = audit_directory(self.file_system.clone(), CHAIN.network.clone(), OWN_INDEX);
        assert_eq!(report.unwrap().unrepaired_batch_count, 0);
    }
}

#[test]
fn scan_finds_each_kind_of_loss_in_any_object_and_no_loss_in_an_outage() {
    let (_, backend, process) = create_archived_ledger(200);
    assert_eq!(process.scan_archive(&backend).unwrap(), 0);
    *backend.fault.lock() = Some(ArchiveFault::Outage);
    assert_unavailable(process.scan_archive(&backend));
    assert!(process.validator.store.archive.is_unreachable());
    assert_eq!(process.validator.store.archive.count_lost_segments(), 0);
    *backend.fault.lock() = None;

    let objects = backend.objects.lock().clone();
    for (key, object) in objects.iter().filter(|(key, _)| key.contains(".part")).step_by(5) {
        let mut inverted = object.to_vec();
        inverted[object.len() / 2] ^= 1;
        for content in [None, Some(inverted.into()), Some(object.slice(..object.len() - 1))] {
            backend.objects.lock().remove(key);
            backend.objects.lock().extend(content.map(|content| (key.clone(), content)));
            assert_eq!(process.scan_archive(&backend).unwrap(), 1, "{key}");
            backend.objects.lock().insert(key.clone(), object.clone());
            assert_eq!(process.scan_archive(&backend).unwrap(), 0, "{key}");
        }
        backend.unreadable_keys.lock().push(key.clone());
        assert_eq!(process.scan_archive(&backend).unwrap(), 1, "{key}");
        backend.unreadable_keys.lock().clear();
    }
    assert!(!process.validator.store.archive.is_unreachable());
}

#[test]
fn lost_object_whose_blocks_are_cached_is_restored() {
    const HEIGHT: Height = 200;
    let (disk, backend, process) = create_archived_ledger(HEIGHT);
    process.check_all_data(HEIGHT);
    backend.objects.lock().retain(|key, _| !key.contains("log.00000001"));
    assert_eq!(process.scan_archive(&backend).unwrap(), 1);
    assert!(process.validator.restore_history(&CHAIN).unwrap() > 0);
    process.repair_chunks();
    drop(process);
    Process::open(&disk, backend).unwrap().check_all_data(HEIGHT);
}

/// Later losses also hit the copies and the repaired chunks of earlier ones.
#[test]
fn repeated_losses_are_restored_across_power_losses() {
    const HEIGHT: Height = 1200;
    let ((disk, backend, mut process), mut rng) = (create_archived_ledger(HEIGHT), create_rng());
    let expected_states = process.read_states(1..=HEIGHT);
    for loss_probability in [0.1, 0.3, 1.0] {
        let is_kept =
            |key: &String, _: &mut _| key.ends_with("probe") || !rng.random_bool(loss_probability);
        backend.objects.lock().retain(is_kept);
        for is_interrupted in [true, true, true, false] {
            disk.lose_power(rng.random());
            process = Process::open(&disk, backend.clone()).unwrap();
            disk.fail_after_operations(is_interrupted.then(|| rng.random_range(0..3000)));
            let result = process
                .scan_archive(&backend)
                .and_then(|_| process.validator.restore_history(&CHAIN));
            assert!(is_interrupted || result.is_ok(), "{result:?}");
        }
        process.repair_chunks();
        process.move_segments().unwrap();
        process = Process::open(&disk, backend.clone()).unwrap();
        assert_eq!(process.scan_archive(&backend).unwrap(), 0);
        process.check_all_data(HEIGHT);
        assert!(process.read_states(1..=HEIGHT) == expected_states);
    }
}

#[test]
fn only_the_heights_of_an_unreadable_object_come_from_the_peers() {
    let (disk, backend, _) = create_archived_ledger(200);
    let keys = Vec::from_iter(backend.objects.lock().keys().cloned());
    let key = keys.into_iter().find(|key| key.contains("/log.00000003.segment")).unwrap();
    backend.unreadable_keys.lock().push(key);
    let process = Process::open(&disk, backend.clone()).unwrap();
    let lost_count = (1..=200).filter(|height| !process.has_chunks(*height)).count();
    assert!(lost_count > 0);
    assert_eq!(process.scan_archive(&backend).unwrap(), 1);
    assert_eq!(process.validator.restore_history(&CHAIN).unwrap(), lost_count);
    assert_eq!(process.repair_chunks().len(), lost_count);
    process.check_all_data(200);
}

/// No peer may have the chunks of objects that return.
#[test]
fn a_copy_hides_no_chunk_of_an_object_that_returns() {
    let (_, backend, process) = create_archived_ledger(200);
    let objects = backend.objects.lock().clone();
    backend.objects.lock().retain(|key, _| key.ends_with("probe"));
    assert!(process.scan_archive(&backend).unwrap() > 5);
    assert!(process.validator.restore_history(&CHAIN).unwrap() > 50);
    *backend.objects.lock() = objects;
    assert_eq!(process.scan_archive(&backend).unwrap(), 0);
    assert!((1..=200).all(|height| process.has_chunks(height)));
}

#[test]
fn snapshots_need_no_archive_even_if_an_earlier_release_moved_the_id_chain() {
    let (disk, backend, mut process) = create_archived_ledger(1700);
    let link_count = process.validator.store.get_executed_entry_count() / 256;
    let fetch_links_during_outage = || {
        *backend.fault.lock() = Some(ArchiveFault::Outage);
        let store = Process::open(&disk, backend.clone()).unwrap().validator.store;
        let response = store.handle_peer_request(&PeerRequest::IdLinks(0..link_count));
        *backend.fault.lock() = None;
        response
    };
    let expected = fetch_links_during_outage();
    assert!(matches!(expected, PeerResponse::IdLinks(_)));
    process
        .archiver
        .move_sealed_segments(&Series::from_file_name(ID_CHAIN_NAME), 0..4, None)
        .unwrap();
    process.validator.store.close_segments();
    assert_eq!(fetch_links_during_outage(), PeerResponse::Unavailable);
    let is_lost = |key: &str| key.contains("ids.part") || key.contains("ids.00000002");
    backend.objects.lock().retain(|key, _| !is_lost(key));
    process.move_segments().unwrap();
    assert!(fetch_links_during_outage() == expected);
}

/// The second iteration also covers the logs that the first one's restoration has written.
#[test]
fn unreadable_objects_of_any_series_block_no_restoration() {
    let (disk, backend, _) = create_archived_ledger(1700);
    for file_suffix in [".00000001.segment", ".00000000.segment"] {
        let mut keys = Vec::from_iter(backend.objects.lock().keys().cloned());
        keys.retain(|key| {
            let is_first_file = key.contains(".part") && !key.contains(".segment");
            key.contains(file_suffix) || (is_first_file && file_suffix.contains("00000000"))
        });
        for key in keys {
            println!("key = {key}");
            backend.unreadable_keys.lock().push(key);
            let mut process = Process::open(&disk, backend.clone()).unwrap();
            assert_eq!(process.scan_archive(&backend).unwrap(), 1);
            process.validator.restore_history(&CHAIN).unwrap();
            process.repair_chunks();
            process.move_segments().unwrap();
            assert!(!process.validator.store.has_unrestored_data());
        }
    }
    Process::open(&disk, backend).unwrap().check_all_data(1700);
}
