//! Opening the store's files.

use std::sync::Arc;

use pelham_ledger::IdChain;
use pelham_storage::{
    Access, File, FileSystem, IdIndex, IdIndexConfig, IoContext, SegmentedFile, Series,
    StorageError,
};
use pelham_types::{Height, Network, ValidatorIndex};

use crate::{
    DamageReport, Executor, ID_CHAIN_NAME, LOG_NAME, Store, StoreError,
    checkpoint::{
        INDEX_NAME, SavedState, create_missing_manifest_error, read_copy, remove_initial_marker,
        requires_manifest, write_copy, write_initial_marker,
    },
    error::Result,
    history::{
        BackfillProgress, CERTIFICATES_NAME, HistoryPart, RestoredHistory, Totals,
        create_damage_error,
    },
    rebuild::discard_ledger,
    repair::CHUNK_LOG_NAME,
};

/// Tuning parameters, which may change between restarts.
#[derive(Clone, Copy, Debug)]
pub struct StoreConfig {
    /// The number of empty blocks between two checkpoints.
    pub checkpoint_block_count: u64,
    /// The number of entries that count as much as `checkpoint_block_count` blocks.
    pub checkpoint_entry_count: u64,
    /// The size limit of the cache of recently executed blocks, and of that of rebuilt blocks.
    pub block_cache_bytes: usize,
    /// The number of recently executed blocks that are cached even at 16 times that size. Hedged
    /// bundles are answered from them, and rebuilding large blocks makes an overload persist.
    pub min_cached_block_count: usize,
    /// The size limit of the pending batches that are kept in memory.
    pub pending_cache_bytes: usize,
    /// The number of unexecuted blocks that are kept in memory. Further ones go to disk.
    pub pending_block_count: usize,
    /// With an archive, the size of new log segments. History segments have a quarter of it.
    pub segment_bytes: Option<u32>,
    /// The number of links of the ID chain in one request for a snapshot.
    pub snapshot_piece_link_count: u64,
    /// The parameters of the ID index.
    pub index: IdIndexConfig,
}

impl Default for StoreConfig {
    fn default() -> Self {
        Self {
            checkpoint_block_count: 256,
            checkpoint_entry_count: 400_000,
            block_cache_bytes: 16 << 20,
            min_cached_block_count: 24,
            pending_cache_bytes: 128 << 20,
            pending_block_count: 2048,
            snapshot_piece_link_count: 256,
            segment_bytes: None,
            index: IdIndexConfig::default(),
        }
    }
}

impl StoreConfig {
    pub(crate) fn get_history_segment_bytes(&self) -> Option<u32> {
        self.segment_bytes.map(|bytes| bytes / 4)
    }

    /// Returns the most data that one step of a restoration should write. Four segments are an eighth
    /// of `max_hot_bytes`, which is what remains when the archiver reports a backlog.
    pub(crate) fn get_max_step_bytes(&self) -> usize {
        self.segment_bytes.map_or(usize::MAX, |bytes| 4 * bytes as usize)
    }

    /// Returns limits so small that a short test exercises checkpoints, merges and cache misses.
    pub fn with_small_limits() -> Self {
        Self {
            checkpoint_block_count: 12,
            checkpoint_entry_count: 512,
            block_cache_bytes: 16 << 10,
            min_cached_block_count: 1,
            pending_cache_bytes: 16 << 10,
            pending_block_count: 16,
            snapshot_piece_link_count: 1,
            segment_bytes: None,
            index: IdIndexConfig { memtable_capacity: 64, max_filter_bytes: 4 << 10 },
        }
    }
}

/// Opens the store at its last checkpoint. If that is damaged, the store rebuilds its ID index, or
/// else starts again from its snapshot or from height 0.
pub fn open_store(
    file_system: Arc<dyn FileSystem>,
    network: Arc<Network>,
    own_index: ValidatorIndex,
) -> Result<(Arc<Store>, Executor)> {
    open_store_with_config(file_system, network, own_index, StoreConfig::default())
}

/// Like [`open_store`], with other tuning parameters.
pub fn open_store_with_config(
    file_system: Arc<dyn FileSystem>,
    network: Arc<Network>,
    own_index: ValidatorIndex,
    config: StoreConfig,
) -> Result<(Arc<Store>, Executor)> {
    let damage = Arc::new(DamageReport::open(file_system.clone())?);
    let files = StoreFiles { file_system, network, own_index, config, damage };
    let mut result = files.open_store();
    if let Err(StoreError::Storage(error)) = &result
        && files.rebuild_index(error)?
    {
        result = files.open_store();
    }
    // These discard the history, which an I/O error that may be transient does not justify.
    for rebuild in [StoreFiles::return_to_snapshot, StoreFiles::return_to_genesis] {
        let Err(StoreError::Storage(error @ StorageError::Damaged { .. })) = &result else { break };
        if rebuild(&files, error)? {
            result = files.open_store();
        }
    }
    result
}

/// A store that is not open.
pub(crate) struct StoreFiles {
    pub file_system: Arc<dyn FileSystem>,
    pub network: Arc<Network>,
    pub own_index: ValidatorIndex,
    pub config: StoreConfig,
    pub damage: Arc<DamageReport>,
}

impl StoreFiles {
    fn open_store(&self) -> Result<(Arc<Store>, Executor)> {
        let Self { file_system, network, config, damage, .. } = self;
        if damage.is_index_damaged() {
            return Err(StorageError::damaged(INDEX_NAME, "a read found damage").into());
        }
        let state = self.read_state()?;
        // This is no damage, because a rebuild would delete the history of one of the two stores.
        if let Ok(Some(progress)) = BackfillProgress::read_file(&**file_system)
            && state.get_executed_height() < progress.snapshot.header.height
        {
            return Err(StoreError::CheckpointBelowSnapshot {
                checkpoint_height: state.get_executed_height(),
                snapshot_height: progress.snapshot.header.height,
            });
        }
        let (index, _) = IdIndex::open_with_config(file_system.clone(), INDEX_NAME, config.index)?;
        match RestoredHistory::check_files(file_system) {
            Err(error @ StorageError::Damaged { .. }) => self.discard_copies(&error)?,
            result => result?,
        }
        let (file_system, network) = (file_system.clone(), network.clone());
        let store =
            Store::open(file_system, network, &state, index.get_reader(), *config, damage.clone());
        let store = Arc::new(store?);
        store.check_id_chain(&state)?;
        store.check_backfilled_history()?;
        store.check_checkpoint_height(&state)?;
        let executor = Executor::open(store.clone(), state, index, *config)?;
        store.report_missing_segments()?;
        Ok((store, executor))
    }

    /// Returns the checkpoint, and makes its copy equal to it before the history is truncated to it.
    fn read_state(&self) -> Result<SavedState> {
        let file_system = &*self.file_system;
        let (saved, copy) =
            (IdIndex::read_user_state(file_system, INDEX_NAME)?, read_copy(file_system)?);
        let Some(bytes) = saved else {
            if requires_manifest(file_system)? {
                return Err(create_missing_manifest_error().into());
            }
            discard_ledger(file_system)?;
            write_initial_marker(file_system)?;
            return Ok(SavedState::new(&self.network, self.own_index));
        };
        let state = SavedState::decode(&self.network, self.own_index, &bytes)?;
        if copy.as_ref() != Some(&bytes) {
            write_copy(file_system, &bytes)?;
        }
        // A crash within `write_copy` can leave the marker beside a current copy.
        remove_initial_marker(file_system)?;
        Ok(state)
    }
}

impl Store {
    /// Reads the last heights of `state`. Damage there is an error if the store must be rebuilt.
    /// Otherwise it is reported, and a pass restores it like that of any other height.
    fn check_checkpoint_height(&self, state: &SavedState) -> pelham_storage::Result<()> {
        let (history, height) = (&self.history, state.get_executed_height());
        let read_heights = || {
            if height > history.get_base_height() {
                history.read_record(&history.read_summary(height)?)?;
            }
            match state.certified_height {
                height @ 1.. if history.read_certificate(height)?.is_none() => {
                    Err(create_damage_error(CERTIFICATES_NAME, height))
                }
                _ => Ok(()),
            }
        };
        let Err(error) = read_heights() else { return Ok(()) };
        let can_continue = match (&error, state.totals) {
            (_, None) => false,
            (StorageError::Damaged { .. }, Some(totals)) => {
                !self.is_rebuild_preferable(height, totals)?
            }
            _ => error.get_unreadable_file().is_some(),
        };
        if !can_continue {
            return Err(error);
        }
        self.damage.report_error(&error);
        self.damage.save_report()
    }

    /// Returns whether the log can be replayed from its start, and either is local, or replaces
    /// truncated files whose heights a pass would copy one by one. The files should end at `height`.
    fn is_rebuild_preferable(
        &self,
        height: Height,
        totals: Totals,
    ) -> pelham_storage::Result<bool> {
        let name = Series::from_log_name(LOG_NAME).get_file_name(0);
        if self.file_system.list_files().for_file(&name)?.contains(&name) {
            return Ok(true);
        }
        let part = &self.history.executed;
        let is_truncated = part.summaries.read_slot_count()? <= part.get_slot_index(height)
            || part.records.get_length().for_file(part.names.records)? < totals.record_bytes;
        let read_log =
            || self.file_system.open_file(&name, Access::Buffered)?.read_exact_at(&mut [0], 0);
        Ok(is_truncated && read_log().is_ok())
    }

    /// Reports the missing parts of the ID chain, and creates their files for a pass to fill.
    fn check_id_chain(&self, state: &SavedState) -> pelham_storage::Result<()> {
        let (file_system, id_count) = (&*self.file_system, state.ledger.get_entry_count());
        let names = file_system.list_files().for_file(ID_CHAIN_NAME)?;
        let missing = Series::from_file_name(ID_CHAIN_NAME).list_missing_files(file_system, &names);
        let length = self.history.id_chain.get_length().for_file(ID_CHAIN_NAME)?;
        if state.has_accumulator
            && id_count > 0
            && (length < IdChain::count_bytes(id_count) || !missing.is_empty())
        {
            self.damage.report_error(&StorageError::damaged(ID_CHAIN_NAME, "it is incomplete"));
            self.damage.save_report()?;
        }
        (missing.iter()).try_for_each(|name| {
            file_system.create_file(name, Access::Buffered).for_file(name).map(drop)
        })
    }

    /// Reads the last backfilled height, unless it may be archived. An unfinished backfill cannot
    /// continue without it.
    fn check_backfilled_history(&self) -> pelham_storage::Result<()> {
        let history = &self.history;
        let Some(backfilled) = &history.backfilled else { return Ok(()) };
        let (height, part) = (backfilled.get_progress().get_height(), &backfilled.part);
        let is_ended = |file: &SegmentedFile| {
            file.get_length().is_ok_and(|length| length > 0)
                && file.is_last_segment_empty().unwrap_or(false)
        };
        let has_ended = height == history.get_base_height()
            && is_ended(&part.records)
            && is_ended(&part.summaries.file);
        if has_ended {
            self.check_ended_segments(part)?;
        } else if height > 0 {
            match history.read_summary(height).and_then(|summary| history.read_record(&summary)) {
                Err(error @ StorageError::Damaged { .. }) if height < history.get_base_height() => {
                    return Err(error);
                }
                Err(error) => self.damage.report_error(&error),
                Ok(record) => (history.check_certificate_slot(height, &record))
                    .unwrap_or_else(|error| self.damage.report_error(&error)),
            }
        }
        let mut log = self.backfill_log.lock();
        log.iter_mut().try_for_each(|log| backfilled.end_segments(&*self.file_system, log))
    }

    /// Verifies the lengths of the local segments of `part`, which no longer grows.
    fn check_ended_segments(&self, part: &HistoryPart) -> pelham_storage::Result<()> {
        let report_once = |error: StorageError| self.damage.report_new_error(&error);
        // Without its format file, only the first segment counts.
        let slot_count = part.certificates.read_slot_count()?;
        if slot_count < self.history.get_base_height() {
            let reason = format!("it has only {slot_count} slots");
            report_once(StorageError::damaged(part.names.certificates, reason));
        }
        let names = self.file_system.list_files().for_file("the data directory")?;
        for (series, count) in part.count_ended_segments() {
            let indexes = names.iter().filter_map(|name| series.parse_file_name(name));
            for index in indexes.filter(|index| *index < count) {
                SegmentedFile::verify_segment(self.file_system.clone(), &series.name, index)
                    .unwrap_or_else(report_once);
            }
        }
        Ok(())
    }

    fn report_missing_segments(&self) -> pelham_storage::Result<()> {
        let names = self.file_system.list_files().for_file("the data directory")?;
        let logs = [LOG_NAME, CHUNK_LOG_NAME].map(Series::from_log_name);
        for series in self.history.list_series().into_iter().chain(logs) {
            for name in series.list_missing_files(&*self.file_system, &names) {
                self.damage
                    .report_new_error(&StorageError::damaged(&name, "the file does not exist"));
            }
        }
        Ok(())
    }
}
