//! The files of a data directory, opened without a lock and without changing any.

use std::{collections::BTreeSet, sync::Arc, thread, time::Duration};

use pelham_storage::{
    File, FileSystem, IdIndex, IdIndexConfig, IdIndexReader, LogPosition, LogReader,
    ReadOnlyFileSystem,
};
use pelham_types::{BatchId, Height, Network, ValidatorIndex};

use super::AuditError;
use crate::{
    LOG_NAME, StoreError,
    checkpoint::{
        INDEX_NAME, SavedState, create_missing_manifest_error, has_initial_marker,
        requires_manifest,
    },
    decode_batch_record_id,
    history::History,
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
}

impl Source {
    pub fn open(
        file_system: Arc<dyn FileSystem>,
        network: Arc<Network>,
        own_index: ValidatorIndex,
    ) -> Result<Self, AuditError> {
        let file_system: Arc<dyn FileSystem> = Arc::new(ReadOnlyFileSystem::new(file_system));
        let config = IdIndexConfig { max_filter_bytes: MAX_FILTER_BYTES, ..Default::default() };
        // A running validator removes the marker at its first checkpoint, so it is read first.
        let is_initial = has_initial_marker(&*file_system)?;
        let (index, saved) = IdIndex::open_with_config(file_system.clone(), INDEX_NAME, config)?;
        let last_height = History::open_view(&file_system)?.read_last_height()?;
        // Each history file knows only the segments that existed when it was opened.
        let history = History::open_view(&file_system)?;
        if !history.get_missing_heights().is_empty() {
            return Err(AuditError::Incomplete(history.get_missing_heights()));
        }
        history.copies.log.open_reader(history.copies.get_map().log_position)?;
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
        Ok(Self {
            network,
            index: index.get_reader(),
            history,
            last_height: last_height.max(checkpoint.get_executed_height()),
            checkpoint,
            log,
            logged_batches,
            repaired_chunks: RepairedChunks::open(file_system)?,
        })
    }

    /// Returns the end of the log of the last copies. It moves whenever a height is replaced.
    pub fn get_copy_position(&self) -> LogPosition {
        let History { copies, legacy_copies, .. } = &self.history;
        let position = Some(copies.get_map().log_position).filter(|x| *x != LogPosition::START);
        position.or(legacy_copies.as_ref().map(|x| x.log_position)).unwrap_or_default()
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
