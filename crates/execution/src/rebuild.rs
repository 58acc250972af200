//! The ways to make a store open again, from the one that repeats the least work.
//!
//! They delete only what the ID chain or the log reproduces. Backfilled and restored heights and
//! repaired chunks stay in use or are set aside.

use std::sync::Arc;

use pelham_ledger::IdChain;
use pelham_storage::{
    File, FileSystem, IdIndex, IdIndexImporter, IoContext, SegmentedFile, StorageError,
    set_aside_files,
};

use crate::{
    ID_CHAIN_NAME, INDEX_NAME, LossState,
    checkpoint::{COPY_NAME, INITIAL_MARKER_NAME, SavedState, read_copy, write_copy},
    damage::REPORT_NAME,
    error::Result,
    history::{
        BACKFILL_PREFIX, BackfillProgress, BackfilledHistory, FETCHED_CERTIFICATES_NAME,
        HISTORY_PREFIX, History, RESTORED_PREFIX, RestoredHistory,
    },
    open::StoreFiles,
    overflow,
    repair::Repair,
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
        let state = match SavedState::decode(&self.network, self.own_index, &bytes) {
            Err(crate::StoreError::Storage(StorageError::Damaged { .. })) => return Ok(false),
            result => result?,
        };
        if self.has_id_chain(&state)? {
            tracing::warn!("{cause}; the ID index is rebuilt from the ID chain");
            return self.import_index(&state).map(|()| true);
        }
        // The index is the only source of the ID chain, so a mere report must not discard it.
        let index =
            IdIndex::open_with_config(self.file_system.clone(), INDEX_NAME, self.config.index);
        let is_intact = self.damage.is_index_damaged()
            && index
                .is_ok_and(|(x, saved)| saved.is_some() && x.get_reader().verify_entries().is_ok());
        if is_intact {
            self.damage.report_error(&StorageError::damaged(ID_CHAIN_NAME, "its digest differs"));
            self.damage.set_index_intact()?;
        }
        Ok(is_intact)
    }

    /// Makes the snapshot the checkpoint again, if its backfill has finished. Returns whether it has.
    pub fn return_to_snapshot(&self, cause: &StorageError) -> Result<bool> {
        let progress = match BackfillProgress::read_file(&*self.file_system) {
            Ok(Some(progress)) => progress,
            Ok(None) | Err(StorageError::Damaged { .. }) => return Ok(false),
            Err(error) => return Err(error.into()),
        };
        let height = progress.snapshot.header.height;
        let initial = SavedState::new(&self.network, self.own_index);
        let state = SavedState { ledger: progress.ledger, certified_height: height, ..initial };
        if state.get_executed_height() != height || !self.has_id_chain(&state)? {
            return Ok(false);
        }
        tracing::warn!("{cause}; the ledger is rebuilt from its snapshot at height {height}");
        self.discard_copies(cause)?;
        remove_files(&*self.file_system, History::owns_executed_file)?;
        self.import_index(&state).map(|()| true)
    }

    /// Makes the store start from height 0. Returns true.
    pub fn return_to_genesis(&self, cause: &StorageError) -> Result<bool> {
        tracing::warn!("{cause}; the ledger is rebuilt from height 0");
        self.damage.forget_restored_files(HISTORY_PREFIX)?;
        discard_ledger(&*self.file_system)?;
        self.damage.set_index_intact()?;
        Ok(true)
    }

    /// Sets the restored heights aside, if any exist, and has a pass write them again.
    pub fn discard_copies(&self, cause: &StorageError) -> pelham_storage::Result<()> {
        let names = list_files(&*self.file_system, RestoredHistory::owns_file)?;
        if !names.is_empty() {
            self.damage.report_file(RESTORED_PREFIX.trim_end_matches('.'), cause);
            self.damage.replace_states(LossState::Replaced, LossState::Detected)?;
        }
        set_aside_files(&*self.file_system, RESTORED_PREFIX, &names)
    }

    /// Returns whether the ID chain's file starts with the chain that `state` commits to.
    fn has_id_chain(&self, state: &SavedState) -> Result<bool> {
        let mut chain = IdChain::default();
        let result = self.visit_id_links(state, |_, links| {
            chain.append_ids(IdChain::iter_ids(links));
            Ok(())
        });
        match result {
            Err(error) if error.is_damage() || error.get_unreadable_file().is_some() => Ok(false),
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
        importer.finish(state.encode())?;
        Ok(self.damage.set_index_intact()?)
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
    let backfilled = list_files(file_system, BackfilledHistory::owns_file)?;
    set_aside_files(file_system, BACKFILL_PREFIX, &backfilled)?;
    let restored = list_files(file_system, RestoredHistory::owns_file)?;
    set_aside_files(file_system, RESTORED_PREFIX, &restored)?;
    remove_files(file_system, |name| {
        History::owns_executed_file(name)
            || SegmentedFile::owns_file(ID_CHAIN_NAME, name)
            || IdIndex::owns_file(INDEX_NAME, name)
            || [overflow::FILE_NAME, FETCHED_CERTIFICATES_NAME].contains(&name)
    })
}

/// Empties a store that is not open, because its log is replaced. The next log may hold another
/// ledger, as after a network restart, so the repaired chunks are set aside too.
pub fn discard_store(file_system: Arc<dyn FileSystem>) -> Result<()> {
    discard_ledger(&*file_system)?;
    Repair::discard_files(&*file_system)?;
    Ok(remove_files(&*file_system, |name| name == REPORT_NAME)?)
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
