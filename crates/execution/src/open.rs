//! Opening the store's files.

use std::sync::Arc;

use pelham_storage::{FileSystem, IdIndex, IdIndexConfig, Series, StorageError, state_file};
use pelham_types::{Height, Network, ValidatorIndex};

use crate::{
    DamageReport, Executor, ID_CHAIN_NAME, Store, StoreError,
    checkpoint::{
        INDEX_NAME, SavedState, create_missing_manifest_error, read_copy, remove_initial_marker,
        requires_manifest, write_copy, write_initial_marker,
    },
    damage::REPORT_NAME,
    error::Result,
    history::{CopyMap, MAP_NAME, SUMMARIES_NAME, iter_series},
    rebuild::discard_ledger,
    repair::PROGRESS_NAME,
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
    /// The history stores the ledger at multiples of this height, as far as that adds little to it.
    /// A repair starts from there. A store that changes it does not find the earlier ones.
    pub stored_ledger_interval: Height,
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
            stored_ledger_interval: 1024,
            snapshot_piece_link_count: 256,
            segment_bytes: None,
            index: IdIndexConfig::default(),
        }
    }
}

impl StoreConfig {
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
            stored_ledger_interval: 16,
            snapshot_piece_link_count: 1,
            segment_bytes: None,
            index: IdIndexConfig { memtable_capacity: 64, max_filter_bytes: 4 << 10 },
        }
    }
}

/// Opens the store at its last checkpoint. If its ID index is damaged, it rebuilds that from the ID
/// chain. Only without a usable checkpoint or without both does it start again from height 0.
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
    let files = StoreFiles { file_system, network, own_index, config };
    let mut result = files.open_store();
    if let Err(StoreError::Storage(error)) = &result
        && files.rebuild_index(error)?
    {
        result = files.open_store();
    }
    // This discards the history, which an I/O error that may be transient does not justify.
    if let Err(StoreError::Storage(error @ StorageError::Damaged { .. })) = &result {
        tracing::warn!("{error}; the ledger is rebuilt from height 0");
        discard_ledger(&*files.file_system)?;
        result = files.open_store();
    }
    result
}

/// A store that is not open.
pub(crate) struct StoreFiles {
    pub file_system: Arc<dyn FileSystem>,
    pub network: Arc<Network>,
    pub own_index: ValidatorIndex,
    pub config: StoreConfig,
}

impl StoreFiles {
    fn open_store(&self) -> Result<(Arc<Store>, Executor)> {
        let Self { file_system, network, config, .. } = self;
        let state = self.read_state()?;
        self.reconcile_copies()?;
        let damage = DamageReport::open(file_system.clone())?;
        if damage.is_index_damaged() {
            return Err(StorageError::damaged(INDEX_NAME, "a read found damage").into());
        }
        // This is no damage, because a rebuild would delete the history of one of the two stores.
        let snapshot_height =
            CopyMap::read_file(&**file_system)?.unwrap_or_default().get_base_height();
        let checkpoint_height = state.get_executed_height();
        if checkpoint_height < snapshot_height {
            return Err(StoreError::CheckpointBelowSnapshot { checkpoint_height, snapshot_height });
        }
        let (index, _) = IdIndex::open_with_config(file_system.clone(), INDEX_NAME, config.index)?;
        let (file_system, network) = (file_system.clone(), network.clone());
        let store = Store::open(file_system, network, &state, index.get_reader(), *config, damage);
        let store = Arc::new(store?);
        store.check_base_height()?;
        let id_count = if state.has_accumulator { state.ledger.get_entry_count() } else { 0 };
        let executor = Executor::open(store.clone(), state, index, *config)?;
        store.truncate_id_chain(id_count)?;
        store.report_lost_files()?;
        Ok((store, executor))
    }

    /// Restores each small file that no peer can replace from its copy, if it is damaged.
    pub fn reconcile_copies(&self) -> Result<()> {
        let formats = iter_series().chain([Series::from_file_name(ID_CHAIN_NAME)]);
        let names = [REPORT_NAME, MAP_NAME, PROGRESS_NAME].map(String::from);
        for name in formats.map(|series| series.get_format_name()).chain(names) {
            if state_file::reconcile_copy(&*self.file_system, &name)? {
                tracing::warn!("{name} was damaged or missing, and is restored from its copy");
            }
        }
        Ok(())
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
    /// Fails if the executed heights follow another snapshot than the store's, as after the loss of
    /// both files that record it.
    fn check_base_height(&self) -> pelham_storage::Result<()> {
        let summaries = &self.history.executed.summaries;
        let slot = summaries.read_slot_count()?.saturating_sub(1);
        match summaries.read_slot(slot) {
            Ok(Some(summary)) if summary.header.height != self.get_snapshot_height() + slot => {
                Err(StorageError::damaged(MAP_NAME, format!("it does not match {SUMMARIES_NAME}")))
            }
            _ => Ok(()),
        }
    }

    /// Reports the missing segments, and reads the last executed heights, which finds a truncation.
    fn report_lost_files(&self) -> pelham_storage::Result<()> {
        let history = &self.history;
        history.report_missing_files(&*self.file_system)?;
        let last_heights = [self.get_executed_height(), self.get_certified_height()];
        for height in last_heights.into_iter().filter(|height| *height > self.get_snapshot_height())
        {
            _ = history
                .verify_record(height)
                .and_then(|(x, record)| history.verify_certificate(&x, &record));
        }
        self.damage.save_report()
    }
}
