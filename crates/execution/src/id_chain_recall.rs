//! Brings back the segments of the ID chain that an earlier release moved to the archive.
//!
//! The chain stays in the data directory, so that a peer can load a snapshot without any archive.

use std::ops::Range;

use pelham_ledger::IdChain;
use pelham_storage::{Access, File, IoContext, Result, Series, StorageError};
use pelham_types::{AccountId, TransferId};

use crate::{INDEX_NAME, Store, history::ID_CHAIN_NAME};

const COPY_STEP_BYTES: u64 = 4 << 20;
/// The number of IDs that one scan of the index collects.
const SCAN_ID_COUNT: u64 = 4 << 20;

impl Store {
    /// Durably creates the local file of the archived segment `index` of the ID chain. The earlier
    /// segments must be local. If the archive has lost it, it is computed from the ID index.
    pub fn recall_id_segment(&self, index: u32) -> Result<()> {
        let (file_system, range) = (&self.file_system, self.history.id_chain.get_range(index));
        let name = Series::from_file_name(ID_CHAIN_NAME).get_file_name(index);
        let temporary_name = format!("{name}.tmp");
        let file = file_system.create_file(&temporary_name, Access::Buffered).for_file(&name)?;
        match self.copy_id_chain(range.clone(), &*file) {
            Err(error) if error.is_damage() => self.compute_id_chain(range, &*file),
            result => result,
        }?;
        file.sync_data().for_file(&name)?;
        file_system.rename_file(&temporary_name, &name).for_file(&name)?;
        self.history.id_chain.close_segments();
        file_system.sync_directory().for_file(&name)
    }

    fn copy_id_chain(&self, range: Range<u64>, file: &dyn File) -> Result<()> {
        range.clone().step_by(COPY_STEP_BYTES as usize).try_for_each(|start| {
            let bytes =
                self.history.read_id_chain(start..range.end.min(start + COPY_STEP_BYTES))?;
            file.write_all_at(&bytes, start - range.start).for_file(ID_CHAIN_NAME)
        })
    }

    fn compute_id_chain(&self, range: Range<u64>, file: &dyn File) -> Result<()> {
        // The last link whose digest precedes `range`, or the first link.
        let digest_bytes = IdChain::count_bytes(0);
        let link_index = range.start.saturating_sub(digest_bytes) / IdChain::LINK_BYTES as u64;
        let mut sequence = link_index * IdChain::LINK_ID_COUNT;
        let link =
            self.history.read_id_chain(link_index * IdChain::LINK_BYTES as u64..range.start)?;
        let mut chain = IdChain::get_first_digest(&link).map(IdChain::from).unwrap_or_default();
        while IdChain::count_bytes(sequence) < range.end {
            let offset = IdChain::count_bytes(sequence);
            let ids = self.index.list_ids(sequence..sequence + SCAN_ID_COUNT)?;
            if ids.is_empty() {
                return Err(StorageError::damaged(
                    INDEX_NAME,
                    format!("it lacks entry {sequence}"),
                ));
            }
            sequence += ids.len() as u64;
            let ids = ids.into_iter().map(|(x, id)| (AccountId(x), TransferId::from_u128(id)));
            let bytes = chain.append_ids(ids);
            let [start, end] = [range.start, range.end]
                .map(|bound| bytes.len().min(bound.saturating_sub(offset) as usize));
            (file.write_all_at(&bytes[start..end], offset.saturating_sub(range.start)))
                .for_file(ID_CHAIN_NAME)?;
        }
        Ok(())
    }
}
