//! The files of a data directory, opened without a lock and without changing any.

use std::{
    collections::BTreeSet,
    ops::{ControlFlow, Range},
    sync::Arc,
    thread,
    time::Duration,
};

use pelham_storage::{
    File, FileSystem, IdIndex, IdIndexConfig, IdIndexReader, LogLocation, LogPosition, LogReader,
    ReadOnlyFileSystem, Series, StorageError,
};
use pelham_types::{BatchId, Height, Network, ValidatorIndex};

use super::AuditError;
use crate::{
    DamageReport, LOG_NAME, LossState, StoreError,
    checkpoint::{
        INDEX_NAME, SavedState, create_missing_manifest_error, has_initial_marker,
        requires_manifest,
    },
    decode_batch_record_id,
    history::{BACKFILL_LOG_NAME, History},
    repair::RepairedChunks,
};

/// The audit may run beside the validator, and looks up only repeated IDs.
const MAX_FILTER_BYTES: u64 = 64 << 20;
/// Sixteen times the default interval between checkpoints. Earlier releases wrote no copy of the
/// checkpoint, so only the length of their history shows that a manifest is missing.
const MAX_HEIGHT_WITHOUT_CHECKPOINT: Height = 4096;
/// The delay before a new view. A running validator writes its first manifest just after the copy.
const MANIFEST_RETRY_DELAY: Duration = Duration::from_secs(1);

/// A consistent view, also beside a running validator: each file is opened after those that refer
/// to it. The open runs of the index stay readable when a merge removes them.
pub struct Source {
    pub network: Arc<Network>,
    pub checkpoint: SavedState,
    /// The IDs up to the checkpoint.
    pub index: IdIndexReader,
    pub history: History,
    pub last_height: Height,
    pub log: LogReader,
    /// The batches after the checkpoint's replay position.
    pub logged_batches: BTreeSet<BatchId>,
    pub repaired_chunks: RepairedChunks,
    backfill_log: Option<LogReader>,
    pub damage: DamageReport,
}

impl Source {
    pub fn open(
        file_system: Arc<dyn FileSystem>,
        network: Arc<Network>,
        own_index: ValidatorIndex,
    ) -> Result<Self, AuditError> {
        let file_system: Arc<dyn FileSystem> = Arc::new(ReadOnlyFileSystem::new(file_system));
        let damage = DamageReport::read_file(file_system.clone())?;
        let config = IdIndexConfig { max_filter_bytes: MAX_FILTER_BYTES, ..Default::default() };
        // A running validator removes the marker at its first checkpoint, so it is read first.
        let is_initial = has_initial_marker(&*file_system)?;
        let (index, saved) = IdIndex::open_with_config(file_system.clone(), INDEX_NAME, config)?;
        let last_height = History::open(&file_system, None)?.read_last_height()?;
        // Each history file knows only the segments that existed when it was opened.
        let history = History::open(&file_system, None)?;
        if !history.get_missing_heights().is_empty() {
            return Err(AuditError::Incomplete(history.get_missing_heights()));
        }
        if history.restored.has_files() {
            history.restored.open_reader()?;
        }
        let checkpoint = match saved {
            Some(bytes) => SavedState::decode(&network, own_index, &bytes)?,
            None if last_height > MAX_HEIGHT_WITHOUT_CHECKPOINT
                || requires_manifest(&*file_system)? =>
            {
                thread::sleep(MANIFEST_RETRY_DELAY);
                return Err(create_missing_manifest_error().into());
            }
            None => {
                let state = create_initial_state(&history, &network, own_index)?;
                is_initial.then_some(state).ok_or(AuditError::NoCheckpoint)?
            }
        };
        let mut logged_batches = BTreeSet::new();
        let add_batch = |_, record: &[u8]| {
            logged_batches.extend(decode_batch_record_id(record).map(|(id, _)| id));
        };
        let log =
            LogReader::open(file_system.clone(), LOG_NAME, checkpoint.replay_position, add_batch)?;
        let backfill_log = history.get_backfill_progress().map(|progress| {
            LogReader::open(
                file_system.clone(),
                BACKFILL_LOG_NAME,
                progress.log_position,
                |_, _| (),
            )
        });
        Ok(Self {
            network,
            index: index.get_reader(),
            history,
            last_height: last_height.max(checkpoint.get_executed_height()),
            checkpoint,
            log,
            logged_batches,
            damage,
            backfill_log: backfill_log.transpose()?,
            repaired_chunks: RepairedChunks::open(file_system)?,
        })
    }

    /// Returns the log that holds the batches of `height`.
    pub fn get_log(&self, height: Height) -> &LogReader {
        let restored = &self.history.restored;
        let restored_log = restored.locate_height(height).ok().flatten().and(restored.get_reader());
        let backfill_log = self.history.get_backfilled(height).and(self.backfill_log.as_ref());
        restored_log.or(backfill_log).unwrap_or(&self.log)
    }

    /// Verifies the checksums of the log in `range`, except in the segments that are replaced.
    pub fn scan_log(&self, range: Range<LogPosition>) -> Result<(), StorageError> {
        let lost = &self.history.restored.get_progress().lost_segments;
        let is_replaced = |index| {
            let name = Series::from_log_name(LOG_NAME).get_file_name(index);
            [lost.get_state(LOG_NAME, index), self.damage.get_file_state(&name)]
                .contains(&Some(LossState::Replaced))
        };
        let visit_record =
            |location: LogLocation, _: &[u8]| match location.get_end_position() < range.end {
                true => ControlFlow::Continue(()),
                false => ControlFlow::Break(()),
            };
        self.log.scan_segments(range.start, is_replaced, visit_record).map(drop)
    }
}

/// Returns the state of a validator that stopped before its first checkpoint.
fn create_initial_state(
    history: &History,
    network: &Network,
    own_index: ValidatorIndex,
) -> Result<SavedState, AuditError> {
    if history.read_last_height()? == 0 {
        return Err(AuditError::NoLedger);
    }
    match history.read_summary(1)?.header.previous_header {
        found if found == network.id => Ok(SavedState {
            has_accumulator: history.id_chain.get_length().is_ok_and(|length| length > 0),
            ..SavedState::new(network, own_index)
        }),
        found => Err(StoreError::WrongNetwork { found, expected: network.id }.into()),
    }
}
