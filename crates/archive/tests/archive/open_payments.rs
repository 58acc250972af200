//! Nothing that an open payment needs is only in the archive.

use std::sync::{Arc, LazyLock};

use pelham_archive::{
    ArchiveOwner, ArchivedFileSystem,
    testing::{ArchiveFault, MemoryBackend},
};
use pelham_execution::{
    StoreConfig,
    testing::{EUR, TestChain, install_snapshot},
};
use pelham_faultfs::MemoryFileSystem;
use pelham_storage::FileSystem;
use pelham_types::{
    AccountId, Height, Instruction, Kind, Outcome, TransferId,
    client_protocol::Cursor,
    peer_protocol::{BundleAddress, PeerRequest, PeerResponse, SliceQuery},
};

use crate::{OWN_INDEX, Process, SEGMENT_BYTES, assert_unavailable, create_archived_ledger};

const NO_HEIGHTS: [Height; 0] = [];
const DEBTOR: AccountId = AccountId(0);
const PAYLOAD_BYTES: usize = 100;
/// Each multiple of this height up to `LAST_OPENING_HEIGHT` opens payments.
const OPENING_INTERVAL: Height = 50;
const LAST_OPENING_HEIGHT: Height = 1700;
/// The payments of all opening heights but the first are cancelled here.
const CANCELLATION_HEIGHT: Height = 1701;
/// Those of the payments, of their keys and of two markers. The bundle starts at position 2, after another one.
const OPEN_POSITIONS: [u32; 6] = [3, 4, 5, 7, 8, 9];

static CHAIN: LazyLock<TestChain> = LazyLock::new(|| {
    let mut chain = TestChain::new(6, 1);
    for height in iter_opening_heights() {
        chain.add_random_blocks(OPENING_INTERVAL as usize - 1);
        let kind = Kind::QueuedTransfer { deadline_ms: 3_600_000, is_urgent: false };
        let (mut instructions, mut payloads) = (Vec::new(), Vec::new());
        for index in 0..5 {
            let id = TransferId::from_u128(u128::from(height) << 8 | index);
            let payload = [index as u8; PAYLOAD_BYTES];
            let transfer = Instruction::new(id, AccountId(1), EUR, 1, &payload);
            payloads.extend(payload);
            match index % 2 {
                0 => instructions.push(transfer),
                _ => instructions.extend([
                    Instruction { kind, amount: 1 << 40, ..transfer },
                    Instruction::new_key(TransferId::from_u128(id.as_u128() | 128), id),
                ]),
            }
        }
        let build_marker = |index: u128| {
            let id = TransferId::from_u128(u128::from(height) << 8 | 64 | index);
            Instruction::new_marker(id, [0; 16])
        };
        instructions.insert(6, build_marker(0));
        instructions.insert(1, build_marker(1));
        let bundles = vec![
            chain.generate_bundle(AccountId(2), 2, 30),
            chain.sign_bundle(DEBTOR, instructions, payloads),
            chain.sign_bundle(DEBTOR, vec![build_marker(2)], Vec::new()),
        ];
        chain.add_block(vec![bundles]);
    }
    let cursors = iter_opening_heights().skip(1).flat_map(|x| [4, 7].map(|y| (x, y)));
    let build_cancellation = |(height, position): (Height, u32)| {
        let entry = &chain.get_block(height).entries[position as usize];
        assert_eq!(entry.outcome, Outcome::Queued);
        Instruction::new_cancel(entry, Cursor { height, position })
    };
    let cancellations = cursors.map(build_cancellation).collect();
    chain.add_block(vec![vec![chain.sign_bundle(DEBTOR, cancellations, Vec::new())]]);
    assert_eq!(chain.get_ledger().count_open_payments(), 2);
    chain.add_random_blocks(1200);
    chain
});

fn iter_opening_heights() -> impl Iterator<Item = Height> {
    (OPENING_INTERVAL..=LAST_OPENING_HEIGHT).step_by(OPENING_INTERVAL as usize)
}

struct Fixture {
    disk: Arc<MemoryFileSystem>,
    backend: Arc<MemoryBackend>,
    process: Process,
}

impl Fixture {
    fn new() -> Self {
        let (disk, backend) = (MemoryFileSystem::new(1), Arc::new(MemoryBackend::default()));
        let process = Process::open(&disk, backend.clone()).unwrap();
        Self { disk, backend, process }
    }

    fn from_snapshot(height: Height) -> Self {
        let mut source = Self::new();
        source.execute_to(height, true);
        let (disk, backend) = (MemoryFileSystem::new(2), Arc::new(MemoryBackend::default()));
        let owner = ArchiveOwner { network_id: CHAIN.network.id, index: OWN_INDEX };
        let file_system =
            ArchivedFileSystem::open(disk.clone(), Some(backend.clone()), owner).unwrap();
        let config =
            StoreConfig { segment_bytes: Some(SEGMENT_BYTES), ..StoreConfig::with_small_limits() };
        let store = &source.process.validator.store;
        install_snapshot(&CHAIN, store, file_system, OWN_INDEX, config).unwrap();
        let process = Process::open(&disk, backend.clone()).unwrap();
        Self { disk, backend, process }
    }

    fn execute_to(&mut self, height: Height, has_chunks: bool) {
        let validator = &mut self.process.validator;
        for next in validator.store.get_executed_height() + 1..=height {
            validator.execute_heights(&CHAIN, next..=next, has_chunks).unwrap();
            if next % 64 == 0 || next == height {
                validator.run_task(CHAIN.certify_height(next)).unwrap();
            }
        }
        validator.write_checkpoint().unwrap();
    }

    /// Empties the caches, and sets the archive's `fault`.
    fn restart(&mut self, fault: Option<ArchiveFault>) {
        *self.backend.fault.lock() = fault;
        self.disk.lose_power(1);
        self.process = Process::open(&self.disk, self.backend.clone()).unwrap();
    }

    /// Returns whether all reads of the open payments of `height` succeed. None may be wrong.
    fn can_read_payments(&self, height: Height) -> bool {
        let (store, block) = (&self.process.validator.store, CHAIN.get_block(height));
        let read_entries = || {
            for entry in OPEN_POSITIONS.map(|position| block.entries[position as usize]) {
                let receipt = store.get_receipt(DEBTOR, entry.instruction.id).ok()?.unwrap();
                receipt.verify(&CHAIN.network).unwrap();
                assert_eq!(receipt.entry, entry);
            }
            let entries = store.prove_entries(height, &OPEN_POSITIONS).ok()?.unwrap();
            assert_eq!(entries.proof.header, block.header);
            entries.ranges.iter().for_each(|range| range.verify(&block.header).unwrap());
            let positions =
                entries.ranges.iter().flat_map(|x| (x.first_position..).take(x.entries.len()));
            assert!(positions.eq(OPEN_POSITIONS));
            store.locate_entries(height, &[7, 4]).ok()?
        };
        let Some(located) = read_entries() else { return false };
        let (batch, bundles) = &block.batches[0];
        let address = BundleAddress { height, batch: batch.id, bundle_index: 1 };
        for (located, (position, index)) in located.into_iter().zip([(7, 3), (4, 1)]) {
            let (entry, commitment, range) = located.unwrap();
            assert_eq!((entry, commitment.address), (block.entries[position], address));
            assert_eq!(commitment.chunk_root, bundles[1].bundle.chunk_root);
            assert_eq!(range, index * PAYLOAD_BYTES..(index + 1) * PAYLOAD_BYTES);
        }
        let chunk = bundles[1].chunks.get_validator_chunk(OWN_INDEX);
        let query = SliceQuery { address, ranges: vec![10..20, 20..50] };
        let slices = PeerResponse::Slices(vec![Some(chunk.data.slice(10..50))]);
        store.handle_peer_request(&PeerRequest::Slices(vec![query])) == slices
            && store.handle_peer_request(&PeerRequest::Chunks(vec![address]))
                == PeerResponse::Chunks(vec![Some(chunk)])
    }

    /// Returns the opening heights up to `last_height` whose payments need the archive.
    fn list_dependent_heights(&mut self, last_height: Height) -> Vec<Height> {
        self.restart(Some(ArchiveFault::Outage));
        assert_unavailable(self.process.validator.store.get_block(OPENING_INTERVAL));
        let heights = iter_opening_heights().take_while(|height| *height <= last_height);
        let dependent = heights.filter(|height| !self.can_read_payments(*height)).collect();
        self.restart(None);
        dependent
    }

    fn list_retained_files(&self) -> Vec<String> {
        let mut names = self.disk.list_files().unwrap();
        names.retain(|name| name.starts_with("store.retained.0"));
        names
    }

    fn measure_retained_bytes(&self) -> u64 {
        let open_file = |name: String| self.disk.open_file(&name, pelham_storage::Access::Buffered);
        self.list_retained_files()
            .into_iter()
            .map(|x| open_file(x).unwrap().get_length().unwrap())
            .sum()
    }
}

#[test]
fn open_payments_need_no_archive_after_any_move() {
    let mut fixture = Fixture::new();
    fixture.execute_to(LAST_OPENING_HEIGHT, true);
    let mut file_count = usize::MAX;
    while fixture.process.archiver.move_segment(&fixture.process.validator.store).unwrap() {
        let count = fixture.disk.list_files().unwrap().len();
        if count + 8 < file_count {
            fixture.restart(Some(ArchiveFault::Outage));
            assert!(iter_opening_heights().all(|height| fixture.can_read_payments(height)));
            fixture.restart(None);
            file_count = count;
        }
    }
    assert_eq!(fixture.list_dependent_heights(LAST_OPENING_HEIGHT), NO_HEIGHTS);
    assert!(fixture.list_retained_files().len() <= 16);
}

/// The search for an id's height passes older summaries.
#[test]
fn local_entries_are_found_by_id_although_older_summaries_are_archived() {
    let (disk, backend, _) = create_archived_ledger(1700);
    *backend.fault.lock() = Some(ArchiveFault::Outage);
    let mut local_count = 0;
    for height in 1..1100 {
        let Some(entry) = crate::CHAIN.get_block(height).entries.first() else { continue };
        if local_count < 20 || height % 50 == 0 {
            // A new store has no samples of earlier searches.
            let store = Process::open(&disk, backend.clone()).unwrap().validator.store;
            let is_local = store.get_header_proof(height).is_ok();
            let cursor = store.find_transfer(entry.debtor, entry.instruction.id);
            assert!(cursor.is_ok() || !is_local, "height {height}");
            assert!(cursor.is_err() || cursor.unwrap() == Some(Cursor { height, position: 0 }));
            local_count += usize::from(is_local);
        }
    }
    assert!(local_count > 20);
}

#[test]
fn copies_stay_until_their_completions_are_archived_and_then_free_their_space() {
    let mut fixture = Fixture::new();
    for height in (200..=LAST_OPENING_HEIGHT).step_by(50) {
        fixture.execute_to(height, true);
        fixture.process.move_segments().unwrap();
    }
    assert!(fixture.list_retained_files().len() <= 16);
    let initial_bytes = fixture.measure_retained_bytes();
    fixture.execute_to(CANCELLATION_HEIGHT + 10, true);
    fixture.restart(None);
    fixture.process.move_segments().unwrap();
    assert_eq!(fixture.list_dependent_heights(1000), NO_HEIGHTS);

    // Restarts must not postpone the expiry.
    for height in (CANCELLATION_HEIGHT + 100..CHAIN.get_height()).step_by(64) {
        fixture.execute_to(height, true);
        fixture.restart(None);
        fixture.process.move_segments().unwrap();
    }
    assert!(fixture.measure_retained_bytes() < initial_bytes / 10);
    let expired = Vec::from_iter(iter_opening_heights().skip(1));
    assert_eq!(fixture.list_dependent_heights(LAST_OPENING_HEIGHT), expired);
}

/// An earlier release has moved its segments without copies too.
#[test]
fn payments_of_segments_that_have_left_a_full_disk_are_copied_from_the_archive() {
    let mut fixture = Fixture::new();
    fixture.execute_to(LAST_OPENING_HEIGHT, true);
    let Process { archiver, validator, .. } = &mut fixture.process;
    while archiver.free_store_space(&validator.store).unwrap() {}
    assert!(fixture.list_retained_files().is_empty());
    assert!(fixture.list_dependent_heights(LAST_OPENING_HEIGHT).len() > 20);
    fixture.process.move_segments().unwrap();
    assert_eq!(fixture.list_dependent_heights(LAST_OPENING_HEIGHT), NO_HEIGHTS);
}

#[test]
fn validator_that_has_loaded_a_snapshot_retains_backfilled_payments_and_repaired_chunks() {
    let mut fixture = Fixture::from_snapshot(1500);
    fixture.execute_to(1600, true);
    fixture.process.move_segments().unwrap();
    let store = fixture.process.validator.store.clone();
    let list_lost_heights =
        || store.list_unrestored_heights(&Default::default()).into_iter().flatten();
    assert!(list_lost_heights().eq(1..=1500));
    fixture.process.validator.restore_history(&CHAIN).unwrap();
    fixture.process.move_segments().unwrap();
    assert!(list_lost_heights().eq(1..=1500), "the chunks are still missing");
    fixture.process.validator.repair_chunks(&CHAIN).unwrap();
    assert!(list_lost_heights().all(|height| CHAIN.get_block(height).batches.is_empty()));
    fixture.execute_to(LAST_OPENING_HEIGHT, true);
    fixture.process.move_segments().unwrap();
    assert_eq!(fixture.list_dependent_heights(LAST_OPENING_HEIGHT), NO_HEIGHTS);
}

#[test]
fn damaged_copies_give_no_wrong_answer_and_are_made_again() {
    let mut fixture = Fixture::new();
    fixture.execute_to(1500, true);
    fixture.process.move_segments().unwrap();
    // The length of the directory, the directory, and the last record.
    for (name, offset) in fixture.list_retained_files().iter().zip([1, 30, u64::MAX].iter().cycle())
    {
        let file = fixture.disk.open_file(name, pelham_storage::Access::Buffered).unwrap();
        assert!(fixture.disk.corrupt_byte(name, *offset.min(&(file.get_length().unwrap() - 20))));
    }
    assert!(!fixture.list_dependent_heights(1500).is_empty());
    let mut heights = iter_opening_heights().take_while(|height| *height <= 1500);
    assert!(heights.all(|height| fixture.can_read_payments(height)));
    fixture.process.move_segments().unwrap();
    assert_eq!(fixture.list_dependent_heights(1500), NO_HEIGHTS);
    assert!(!fixture.process.validator.store.damage.has_heights());
}

/// No scan reads the copies, so only the read that needs one can find its damage.
#[test]
fn damage_anywhere_in_the_copies_changes_no_answer() {
    const POSITION_COUNT: usize = 3;
    let mut fixture = Fixture::new();
    fixture.execute_to(1500, true);
    fixture.process.move_segments().unwrap();
    fixture.restart(None);
    let intact_disk = fixture.disk.take_snapshot();
    let damage_contents: [fn(&mut Vec<u8>, usize); 4] = [
        |bytes, offset| bytes[offset] ^= 1,
        |bytes, offset| bytes[offset..].fill(0),
        |bytes, offset| bytes.truncate(offset),
        |bytes, offset| bytes.copy_within(offset.., 0),
    ];
    for index in 0..POSITION_COUNT * damage_contents.len() {
        fixture.disk.restore_snapshot(&intact_disk);
        fixture.restart(None);
        for name in fixture.list_retained_files() {
            let file = fixture.disk.open_file(&name, pelham_storage::Access::Buffered).unwrap();
            let mut bytes = vec![0; file.get_length().unwrap() as usize];
            file.read_exact_at(&mut bytes, 0).unwrap();
            let offset = bytes.len() * (index / damage_contents.len()) / POSITION_COUNT;
            damage_contents[index % damage_contents.len()](&mut bytes, offset);
            file.set_length(bytes.len() as u64).unwrap();
            file.write_all_at(&bytes, 0).and_then(|()| file.sync_data()).unwrap();
        }
        // The running process has read the directories, and the next one reads them again.
        for is_restarted in [false, true] {
            if is_restarted {
                fixture.restart(None);
            }
            let mut heights = iter_opening_heights().take_while(|height| *height <= 1500);
            assert!(heights.all(|height| fixture.can_read_payments(height)), "case {index}");
        }
    }
}

/// The payment has ended before its first entry moves, and its completion is still local.
#[test]
#[should_panic(expected = "a stream behind the completion needs the archive")]
fn known_issue_payment_that_has_ended_before_its_move_gets_no_copy() {
    let mut fixture = Fixture::new();
    fixture.execute_to(CANCELLATION_HEIGHT + 10, true);
    fixture.process.move_segments().unwrap();
    let heights = fixture.list_dependent_heights(1000);
    assert!(heights.is_empty(), "a stream behind the completion needs the archive");
}

/// A cancellation or an answer needs that receipt. See `journal/bug-lost-first-entry-stops-stream.md`.
#[test]
#[should_panic(expected = "a snapshot does not prove its open payments")]
fn known_issue_open_payment_of_a_lost_height_has_no_receipt() {
    let fixture = Fixture::from_snapshot(100);
    let id = CHAIN.get_block(OPENING_INTERVAL).entries[OPEN_POSITIONS[1] as usize].instruction.id;
    let receipt = fixture.process.validator.store.get_receipt(DEBTOR, id);
    assert!(receipt.is_ok(), "a snapshot does not prove its open payments");
}

/// The repeat of a link waits for that receipt. See `journal/bug-link-marker-has-no-copy.md`.
#[test]
#[should_panic(expected = "the marker needs the archive")]
fn known_issue_marker_in_another_bundle_gets_no_copy() {
    let mut fixture = Fixture::new();
    fixture.execute_to(1500, true);
    fixture.process.move_segments().unwrap();
    let id = CHAIN.get_block(OPENING_INTERVAL).entries[11].instruction.id;
    assert!(fixture.process.validator.store.get_receipt(DEBTOR, id).unwrap().is_some());
    fixture.restart(Some(ArchiveFault::Outage));
    let receipt = fixture.process.validator.store.get_receipt(DEBTOR, id);
    assert!(receipt.is_ok(), "the marker needs the archive");
}
