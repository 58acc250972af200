//! Verifies the ID chain's file, which has no checksums but its own digests. The fetcher corrects it
//! by executing the heights whose IDs are damaged.

use std::{fmt::Display, ops::Range};

use pelham_ledger::{IdChain, Ledger};
use pelham_storage::{Access, File, IoContext, Result, Series, StorageError};

use crate::{ID_CHAIN_NAME, Store, height_set::HeightSet};

impl Store {
    /// Records that the file ends with the last link of `ledger`.
    pub(crate) fn publish_id_chain(&self, ledger: &Ledger) {
        *self.id_chain_end.lock() = (ledger.get_entry_count(), ledger.get_id_chain().clone());
    }

    /// Returns the full links `indexes`, which are verified against the digests that follow them.
    pub(crate) fn read_id_links(&self, indexes: &Range<u64>) -> Result<Vec<u8>> {
        let read_links = || {
            let [start, end] = [indexes.start, indexes.end].map(|x| x * IdChain::LINK_BYTES as u64);
            let mut links = self.history.read_id_chain(start..end + IdChain::count_bytes(0))?;
            let next_digest = IdChain::get_first_digest(&links.split_off((end - start) as usize));
            let reason = || format!("the links {indexes:?} do not match their digests");
            (IdChain::compute_next_digest(&links) == next_digest)
                .then_some(links)
                .ok_or_else(|| StorageError::damaged(ID_CHAIN_NAME, reason()))
        };
        let [start, end] = [indexes.start, indexes.end].map(|x| x * IdChain::LINK_ID_COUNT);
        self.watch_id_read(start..end, read_links())
    }

    /// Verifies the links that hold the executed IDs `sequences`.
    pub(crate) fn verify_ids(&self, sequences: Range<u64>) -> Result<()> {
        if sequences.is_empty() || !self.durable_checkpoint.lock().has_accumulator {
            return Ok(());
        }
        let (id_count, chain) = self.id_chain_end.lock().clone();
        let last_index = id_count / IdChain::LINK_ID_COUNT;
        let end_index = sequences.end.div_ceil(IdChain::LINK_ID_COUNT);
        let full_indexes = sequences.start / IdChain::LINK_ID_COUNT..end_index.min(last_index);
        if !full_indexes.is_empty() {
            self.read_id_links(&full_indexes)?;
        }
        if end_index <= last_index {
            return Ok(());
        }
        let offsets = last_index * IdChain::LINK_BYTES as u64..IdChain::count_bytes(id_count);
        let result = self.history.read_id_chain(offsets).and_then(|link| {
            let error =
                || StorageError::damaged(ID_CHAIN_NAME, "its last link differs from the ledger");
            (link == chain.get_last_link()).then_some(()).ok_or_else(error)
        });
        self.watch_id_read(last_index * IdChain::LINK_ID_COUNT..id_count, result)
    }

    /// Makes the heights of the IDs `sequences` suspect, if the `result` of their read shows damage.
    fn watch_id_read<T>(&self, sequences: Range<u64>, result: Result<T>) -> Result<T> {
        if let Err(error) = &result
            && error.is_data_loss()
        {
            let heights =
                self.history.find_heights(sequences, self.get_executed_height(), |x| x.entry_count);
            self.damage.report_read_errors(heights, error);
        }
        result
    }

    /// Makes the heights of the IDs `sequences` suspect, because of `cause`.
    pub(crate) fn report_ids(&self, sequences: Range<u64>, cause: &dyn Display) {
        let heights =
            self.history.find_heights(sequences, self.get_executed_height(), |x| x.entry_count);
        let cause = format!("{ID_CHAIN_NAME} is damaged: {cause}");
        self.damage.report_heights(&HeightSet::from_iter([heights]), Some(ID_CHAIN_NAME), &cause);
    }

    /// Makes the file end after `id_count` IDs. What it lacks is reported, and becomes zeros.
    pub(crate) fn truncate_id_chain(&self, id_count: u64) -> Result<()> {
        let (file_system, file) = (&*self.file_system, &self.history.id_chain);
        let report_bytes = |offsets: Range<u64>| {
            let [start, end] =
                [offsets.start, offsets.end - 1].map(|x| x / IdChain::LINK_BYTES as u64);
            // A link's digest is written with the last ID of the previous one.
            let start = (start * IdChain::LINK_ID_COUNT).saturating_sub(1);
            self.report_ids(start..(end + 1) * IdChain::LINK_ID_COUNT, &"it is incomplete");
            self.damage.save_report()
        };
        let (length, end) =
            (file.get_length().for_file(ID_CHAIN_NAME)?, IdChain::count_bytes(id_count));
        if id_count > 0 && length < end {
            report_bytes(length..end)?;
        }
        let series = Series::from_file_name(ID_CHAIN_NAME);
        for name in series
            .list_missing_files(file_system, &file_system.list_files().for_file(ID_CHAIN_NAME)?)
        {
            let offsets = file.get_range(series.parse_file_name(&name).unwrap_or(0));
            report_bytes(offsets.clone())?;
            let create_file = file_system.create_file(&name, Access::Buffered);
            create_file
                .and_then(|file| file.set_length(offsets.end - offsets.start))
                .for_file(&name)?;
        }
        if file.prepare_append(end)? && id_count > 0 {
            report_bytes(end.saturating_sub(IdChain::LINK_BYTES as u64)..end)?;
        }
        Ok(())
    }
}
