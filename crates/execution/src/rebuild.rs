//! Rebuilds the ID index, continues a damaged log, and discards a store that cannot open.
//!
//! They delete only what the ID chain or the log reproduces. Copies and repaired chunks stay in use or
//! are set aside.

use std::sync::Arc;

use pelham_ledger::IdChain;
use pelham_storage::{
    File, FileSystem, IdIndex, IdIndexImporter, IoContext, Log, SegmentedFile, StorageError,
    set_aside_files,
};
use pelham_types::{Network, ValidatorIndex};

use crate::{
    DamageReport, ID_CHAIN_NAME, INDEX_NAME, LOG_NAME, StoreConfig,
    checkpoint::{COPY_NAME, INITIAL_MARKER_NAME, SavedState, read_copy, write_copy},
    damage::REPORT_NAME,
    error::Result,
    height_set::ALL_HEIGHTS,
    history::{
        COPIES_PREFIX, COPY_LOG_NAME, Copies, EXECUTED_NAMES, FETCHED_CERTIFICATES_NAME,
        LEGACY_COPIES_PREFIX, SegmentHeights,
    },
    open::StoreFiles,
    open_store_with_config, overflow,
    repair::Repair,
    retained,
};

/// The number of links of the ID chain in one read.
const READ_LINK_COUNT: u64 = 1024;

impl StoreFiles {
    /// Computes the ID index from the ID chain, if `cause` is in the index. Returns whether the
    /// store may open now.
    pub fn rebuild_index(&self, cause: &StorageError) -> Result<bool> {
        let file_system = &*self.file_system;
        if !cause.get_unreadable_file().is_some_and(|name| name.starts_with(INDEX_NAME)) {
            return Ok(false);
        }
        let saved = || IdIndex::read_user_state(file_system, INDEX_NAME).ok().flatten();
        let Some(bytes) = read_copy(file_system)?.or_else(saved) else { return Ok(false) };
        let state = SavedState::decode(&self.network, self.own_index, &bytes)?;
        self.reconcile_copies()?;
        let damage = DamageReport::open(self.file_system.clone())?;
        if self.has_id_chain(&state)? {
            tracing::warn!("{cause}; the ID index is rebuilt from the ID chain");
            self.import_index(&state)?;
        } else {
            // The index is the only source of the ID chain, so a mere report must not discard it.
            let index =
                IdIndex::open_with_config(self.file_system.clone(), INDEX_NAME, self.config.index);
            let is_intact = damage.is_index_damaged()
                && index.is_ok_and(|(x, saved)| {
                    saved.is_some() && x.get_reader().verify_entries().is_ok()
                });
            if !is_intact {
                return Ok(false);
            }
            let cause = StorageError::damaged(ID_CHAIN_NAME, "its digest differs");
            damage.report_heights(
                &[ALL_HEIGHTS].into_iter().collect(),
                Some(ID_CHAIN_NAME),
                &cause,
            );
        }
        damage.update_report(|report| report.is_index_damaged = false);
        Ok(damage.save_report().map(|()| true)?)
    }

    /// Returns whether the ID chain's file starts with the chain that `state` commits to.
    fn has_id_chain(&self, state: &SavedState) -> Result<bool> {
        let mut chain = IdChain::default();
        let result = self.visit_id_links(state, |_, links| {
            chain.append_ids(IdChain::iter_ids(links));
            Ok(())
        });
        match result {
            Err(error) if error.is_data_loss() => Ok(false),
            Err(error) => Err(error.into()),
            Ok(()) => Ok(state.has_accumulator && chain == *state.ledger.get_id_chain()),
        }
    }

    /// Replaces the ID index with that of `state`, whose ID chain must be verified.
    fn import_index(&self, state: &SavedState) -> Result<()> {
        write_copy(&*self.file_system, &state.encode())?;
        let mut importer =
            IdIndexImporter::create(self.file_system.clone(), INDEX_NAME, self.config.index)?;
        self.visit_id_links(state, |first_sequence, links| {
            let ids = IdChain::iter_ids(links).zip(first_sequence..);
            importer.add_entries(ids.map(|((debtor, id), value)| (debtor.0, id.as_u128(), value)))
        })?;
        Ok(importer.finish(state.encode())?)
    }

    /// Calls `visit` with the consecutive links of `state`, and the sequence number of their first ID.
    fn visit_id_links(
        &self,
        state: &SavedState,
        mut visit: impl FnMut(u64, &[u8]) -> pelham_storage::Result<()>,
    ) -> pelham_storage::Result<()> {
        const READ_ID_COUNT: u64 = READ_LINK_COUNT * IdChain::LINK_ID_COUNT;
        let file = SegmentedFile::open(self.file_system.clone(), ID_CHAIN_NAME)?;
        let id_count = state.ledger.get_entry_count();
        for sequence in (0..id_count).step_by(READ_ID_COUNT as usize) {
            let start = sequence / IdChain::LINK_ID_COUNT * IdChain::LINK_BYTES as u64;
            let end = IdChain::count_bytes(id_count.min(sequence + READ_ID_COUNT));
            let mut links = vec![0; (end - start) as usize];
            file.read_exact_at(&mut links, start).for_file(ID_CHAIN_NAME)?;
            visit(sequence, &links)?;
        }
        Ok(())
    }
}

/// Makes a store that is not open start from height 0, with its repaired chunks. A crash leaves the
/// old store or one without a checkpoint.
pub(crate) fn discard_ledger(file_system: &dyn FileSystem) -> pelham_storage::Result<()> {
    remove_files(file_system, |name| [COPY_NAME, INITIAL_MARKER_NAME].contains(&name))?;
    IdIndex::remove(file_system, INDEX_NAME)?;
    file_system.sync_directory().for_file(INDEX_NAME)?;
    // Without a log the files of the copies have no data.
    if !Log::list_files(file_system, COPY_LOG_NAME)?.is_empty() {
        set_aside_files(file_system, COPIES_PREFIX, &list_files(file_system, Copies::owns_file)?)?;
    }
    let legacy_names = list_files(file_system, |name| name.starts_with(LEGACY_COPIES_PREFIX))?;
    set_aside_files(file_system, LEGACY_COPIES_PREFIX, &legacy_names)?;
    remove_files(file_system, |name| {
        EXECUTED_NAMES.owns_file(name)
            || Copies::owns_file(name)
            || SegmentedFile::owns_file(ID_CHAIN_NAME, name)
            || IdIndex::owns_file(INDEX_NAME, name)
            || SegmentHeights::owns_file(name)
            || retained::owns_file(name)
            || [overflow::FILE_NAME, FETCHED_CERTIFICATES_NAME].contains(&name)
            || name.strip_suffix(".copy").unwrap_or(name) == REPORT_NAME
    })
}

/// Empties a store that is not open, because its log is replaced. The next log may hold another
/// ledger, as after a network restart, so the repaired chunks are set aside too.
pub fn discard_store(file_system: Arc<dyn FileSystem>) -> Result<()> {
    discard_ledger(&*file_system)?;
    Ok(Repair::discard_files(&*file_system)?)
}

/// Makes the log of a store that is not open usable again, after its replay has failed with `cause`.
/// After a crash here the replay may fail again.
///
/// A store that has a checkpoint keeps its heights, and the log continues after the damage. Any other
/// is discarded with the log, because a snapshot is faster than a catch-up from height 0.
pub fn recover_log(
    file_system: Arc<dyn FileSystem>,
    network: Arc<Network>,
    own_index: ValidatorIndex,
    config: StoreConfig,
    cause: &StorageError,
) -> Result<()> {
    let has_format = match Log::read_salt(&*file_system, LOG_NAME) {
        Err(error @ StorageError::Io { .. }) if !error.is_data_loss() => return Err(error.into()),
        result => result.is_ok(),
    };
    let executor = open_store_with_config(file_system.clone(), network, own_index, config)?.1;
    if has_format && executor.get_checkpoint().block.round > 0 {
        return executor.skip_log_tail(cause);
    }
    drop(executor);
    discard_store(file_system.clone())?;
    set_aside_files(&*file_system, LOG_NAME, &Log::list_files(&*file_system, LOG_NAME)?)?;
    Ok(Log::create(file_system, LOG_NAME).map(drop)?)
}

/// Returns the files that satisfy `is_selected`. A state file is first written as `NAME.tmp`.
pub(crate) fn list_files(
    file_system: &dyn FileSystem,
    is_selected: impl Fn(&str) -> bool,
) -> pelham_storage::Result<Vec<String>> {
    let mut names = file_system.list_files().for_file("the data directory")?;
    names.retain(|name| is_selected(name.strip_suffix(".tmp").unwrap_or(name)));
    Ok(names)
}

/// Durably removes the files that satisfy `is_selected`.
pub(crate) fn remove_files(
    file_system: &dyn FileSystem,
    is_selected: impl Fn(&str) -> bool,
) -> pelham_storage::Result<()> {
    for name in list_files(file_system, is_selected)? {
        file_system.remove_file(&name).for_file(&name)?;
    }
    file_system.sync_directory().for_file("the data directory")
}
