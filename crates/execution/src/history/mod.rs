//! The files that hold every executed height.
//!
//! Summaries and certificates are arrays indexed by height, and a summary locates its record. So
//! any height costs one or two reads, and the running totals in the summaries allow binary search.
//! Every read verifies a checksum. The checkpoint's format version covers these files.
//!
//! A store that started from a snapshot has a second set of files, for the heights up to the
//! snapshot's. A read of one that is not yet backfilled fails with [`StorageError::NotBackfilled`].

mod activity;
mod backfilled;
mod entry_table;
mod fetched_certificates;
mod format;
mod height_finder;
mod lost_segments;
mod part;
mod restored;
mod segment_verifier;
mod writer;

use std::{
    ops::{Range, RangeInclusive},
    sync::Arc,
};

use pelham_crypto::threshold::Certificate;
use pelham_storage::{
    File, FileSystem, IoContext, LogReader, Result, SegmentedFile, Series, StorageError,
};
use pelham_types::{Height, StateProof};
use twox_hash::XxHash3_64;

use self::entry_table::EntryGroups;
pub use self::{
    activity::ActivityChanges,
    backfilled::{BACKFILL_LOG_NAME, BACKFILL_PREFIX, BackfillProgress, BackfilledHistory},
    entry_table::GROUP_ENTRIES,
    fetched_certificates::{FETCHED_CERTIFICATES_NAME, FetchedCertificates},
    format::{BatchReference, BlockRecord, BlockSummary, Totals},
    height_finder::HeightFinder,
    lost_segments::{LossState, LostSegments},
    part::{HistoryPart, PartNames, open_history_file},
    restored::{RESTORED_LOG_NAME, RESTORED_PREFIX, RestoredHeight, RestoredHistory},
    segment_verifier::find_history_damage,
    writer::{HistoryWriter, get_snapshot_interval},
};
use crate::LOG_NAME;

/// The prefix of the names of the history files.
pub const HISTORY_PREFIX: &str = "store.history.";
pub const RECORDS_NAME: &str = "store.history.records";
pub const CERTIFICATES_NAME: &str = "store.history.certificates";
/// The damage report's entry for missing certificates that the checkpoint counts. It names no file.
pub const CERTIFICATE_COUNT_NAME: &str = "store.history.certificates (count)";
/// The name of the ID chain's file.
pub const ID_CHAIN_NAME: &str = "store.history.ids";
pub const SUMMARIES_NAME: &str = "store.history.summaries";
const PART_NAMES: PartNames =
    PartNames { summaries: SUMMARIES_NAME, records: RECORDS_NAME, certificates: CERTIFICATES_NAME };

/// No record refers to one before the last multiple of this height, so the newest state is never archived.
const STATE_INTERVAL_HEIGHTS: u64 = 1024;

/// An unchanged state is stored only at each multiple of this height.
const REPEATED_STATE_INTERVAL_HEIGHTS: u64 = 256;

/// A certificate further below the certified height than this is not stored, which bounds the slots
/// that a power loss can tear.
pub const MAX_CERTIFICATE_LAG_HEIGHTS: u64 = 1024;

/// The heights below a checkpoint's certified height that stay in the data directory. A restart
/// clears their torn certificates, and late certificates are written to them.
const UNSEALED_HEIGHTS: u64 = MAX_CERTIFICATE_LAG_HEIGHTS + 1;

/// The history files. The caller reads only heights from 1 to the executed height.
#[derive(Debug)]
pub struct History {
    /// The heights that this store has executed.
    pub executed: HistoryPart,
    pub backfilled: Option<BackfilledHistory>,
    pub restored: Arc<RestoredHistory>,
    pub fetched_certificates: FetchedCertificates,
    /// The concatenated links of the [`pelham_ledger::IdChain`]. They are never sealed.
    pub id_chain: SegmentedFile,
}

impl History {
    /// Opens the files. With `segment_bytes`, unsegmented ones continue in segments of that size.
    pub fn open(file_system: &Arc<dyn FileSystem>, segment_bytes: Option<u32>) -> Result<Self> {
        let backfilled = BackfilledHistory::open(file_system, segment_bytes)?;
        let base_height =
            backfilled.as_ref().map_or(0, |x| x.get_progress().snapshot.header.height);
        Ok(Self {
            executed: HistoryPart::open(file_system, PART_NAMES, base_height, segment_bytes)?,
            backfilled,
            restored: Arc::new(RestoredHistory::open(file_system.clone())?),
            fetched_certificates: FetchedCertificates::open(file_system.clone())?,
            id_chain: open_history_file(file_system, ID_CHAIN_NAME, segment_bytes)?,
        })
    }

    /// Returns whether `name` is a file of the heights that the store has executed from its log.
    pub fn owns_executed_file(name: &str) -> bool {
        PART_NAMES.owns_file(name)
    }

    /// Returns the series of all files but the ID chain's.
    pub fn list_series(&self) -> Vec<Series> {
        let parts = [Some(&self.executed), self.backfilled.as_ref().map(|x| &x.part)];
        let names = parts.into_iter().flatten().map(|part| part.names);
        let names = names.flat_map(|names| [names.summaries, names.records, names.certificates]);
        let logs = [BACKFILL_LOG_NAME, RESTORED_LOG_NAME].map(Series::from_log_name);
        names.map(Series::from_file_name).chain(logs).collect()
    }

    /// Returns the height of the snapshot from which the store started, or 0.
    pub fn get_base_height(&self) -> Height {
        self.executed.base_height
    }

    pub fn get_backfill_progress(&self) -> Option<Arc<BackfillProgress>> {
        self.backfilled.as_ref().map(BackfilledHistory::get_progress)
    }

    /// Returns the heights that are not yet backfilled.
    pub fn get_missing_heights(&self) -> Range<Height> {
        self.get_backfill_progress().map_or(0, |x| x.get_height()) + 1..self.get_base_height() + 1
    }

    /// Returns the backfilled files if `height` belongs in them.
    pub fn get_backfilled(&self, height: Height) -> Option<&BackfilledHistory> {
        self.backfilled.as_ref().filter(|_| height <= self.get_base_height())
    }

    /// Returns the files in which `height` belongs.
    pub fn get_part(&self, height: Height) -> &HistoryPart {
        self.get_backfilled(height).map_or(&self.executed, |backfilled| &backfilled.part)
    }

    /// Returns the files that hold `height`.
    pub fn get_readable_part(&self, height: Height) -> Result<&HistoryPart> {
        match height <= self.get_base_height() && self.get_missing_heights().contains(&height) {
            true => Err(StorageError::NotBackfilled),
            false => Ok(self.get_part(height)),
        }
    }

    /// Returns the progress if `height` is that of its snapshot.
    fn get_snapshot_at(&self, height: Height) -> Option<Arc<BackfillProgress>> {
        (height == self.get_base_height()).then(|| self.get_backfill_progress())?
    }

    /// Returns the segments that a durable checkpoint with `certified_height` seals.
    ///
    /// `skip_damage` may turn an error into `None`, which seals no segment of that summary's records.
    pub fn count_sealed_segments(
        &self,
        certified_height: Height,
        skip_damage: impl Fn(Result<Totals>) -> Result<Option<Totals>>,
    ) -> Result<Vec<(Series, u32)>> {
        let read_totals =
            |height| skip_damage(self.read_totals(height)).map(Option::unwrap_or_default);
        let height = certified_height.saturating_sub(UNSEALED_HEIGHTS).max(self.get_base_height());
        let record_bytes = read_totals(height)?.record_bytes;
        let mut counts = Vec::from(self.executed.count_segments_before(height, record_bytes));
        let segment_index = self.restored.get_progress().log_position.get_segment_index();
        counts.push((Series::from_log_name(RESTORED_LOG_NAME), segment_index));
        if let Some(backfilled) = &self.backfilled {
            let progress = backfilled.get_progress();
            if height > self.get_base_height() && self.get_missing_heights().is_empty() {
                counts.extend(backfilled.part.count_ended_segments());
            } else {
                // A restart reads the last backfilled height.
                let height = progress.get_height().saturating_sub(1);
                let record_bytes = read_totals(height)?.record_bytes;
                counts.extend(backfilled.part.count_segments_before(height, record_bytes));
            }
            let segment_index = progress.log_position.get_segment_index();
            counts.push((Series::from_log_name(BACKFILL_LOG_NAME), segment_index));
        }
        Ok(counts)
    }

    pub fn close_segments(&self) {
        self.executed.close_segments();
        self.id_chain.close_segments();
        self.restored.get_reader().into_iter().for_each(LogReader::close_segments);
        if let Some(backfilled) = &self.backfilled {
            backfilled.part.close_segments();
            backfilled.log.get().into_iter().for_each(LogReader::close_segments);
        }
    }

    /// Returns whether any byte of `height`, apart from repaired chunks, is in a lost segment.
    pub fn depends_on_lost_segment(&self, height: Height) -> Result<bool> {
        let (lost, part) = (&self.restored.get_progress().lost_segments, self.get_part(height));
        let log_name = if let Some(location) = self.restored.locate_height(height)? {
            if lost.affects_record(RESTORED_LOG_NAME, location) {
                return Ok(true);
            }
            RESTORED_LOG_NAME
        } else {
            let (names, slot_index) = (part.names, part.get_slot_index(height));
            if lost.contains_any(names.summaries, part.summaries.find_segments(slot_index))
                || lost
                    .contains_any(names.certificates, part.certificates.find_segments(slot_index))
            {
                return Ok(true);
            }
            let start = self.read_totals(height - 1).map_or(0, |totals| totals.record_bytes);
            let end = self.read_summary(height)?.totals.record_bytes;
            if lost.contains_any(names.records, part.records.find_segments(start..end)) {
                return Ok(true);
            }
            self.get_backfilled(height).map_or(LOG_NAME, |_| BACKFILL_LOG_NAME)
        };
        let batches = self.read_record(&self.read_summary(height)?)?.batches;
        Ok(batches.iter().any(|batch| lost.affects_record(log_name, batch.location)))
    }

    pub fn read_summary(&self, height: Height) -> Result<BlockSummary> {
        match self.restored.read_height(height)? {
            Some(restored) => Ok(restored.summary),
            None => self.read_original_summary(height),
        }
    }

    /// Like [`Self::read_summary`], but ignores a restored copy.
    pub fn read_original_summary(&self, height: Height) -> Result<BlockSummary> {
        let part = match (self.get_readable_part(height), self.get_snapshot_at(height)) {
            (Err(_), Some(progress)) => return Ok(progress.get_snapshot_summary()),
            (part, _) => part?,
        };
        let summary = part.summaries.read_slot(part.get_slot_index(height))?;
        summary.ok_or_else(|| create_damage_error(part.names.summaries, height))
    }

    /// Returns `None` if the own certificate of `height` never arrived, or is torn or damaged.
    pub fn read_certificate(&self, height: Height) -> Result<Option<Certificate>> {
        match self.read_intact_certificate(height) {
            Err(StorageError::Damaged { .. }) => Ok(None),
            result => result,
        }
    }

    /// Like [`Self::read_certificate`], but a torn or damaged certificate is an error.
    pub fn read_intact_certificate(&self, height: Height) -> Result<Option<Certificate>> {
        if let Some(progress) = self.get_snapshot_at(height) {
            return Ok(Some(progress.snapshot.certificate));
        }
        let part = self.get_readable_part(height)?;
        let (certificates, index) = (&part.certificates, part.get_slot_index(height));
        let Some(copy) = self.restored.read_height(height)? else {
            return certificates.read_intact_slot(index);
        };
        let lost = &self.restored.get_progress().lost_segments;
        if copy.certificate.is_some()
            || lost.contains_any(part.names.certificates, certificates.find_segments(index))
        {
            return Ok(copy.certificate);
        }
        // The certificate may have arrived after the copy was written.
        match certificates.read_slot(index) {
            Err(error) if error.is_damage() || error.get_unreadable_file().is_some() => Ok(None),
            result => result,
        }
    }

    /// Fails if the certificate slot of `height`, whose record is `record`, has been erased.
    pub fn check_certificate_slot(&self, height: Height, record: &BlockRecord) -> Result<()> {
        let part = self.get_part(height);
        if record.has_certificate_slot && part.certificates.is_blank(part.get_slot_index(height))? {
            let reason = format!("the certificate slot of height {height} is erased");
            return Err(StorageError::damaged(part.names.certificates, reason));
        }
        Ok(())
    }

    pub fn write_certificate(&self, height: Height, certificate: &Certificate) -> Result<()> {
        let part = self.get_part(height);
        part.certificates.write_slot(part.get_slot_index(height), certificate)
    }

    /// Returns the last height of which the files hold a summary or a certificate, synced or not.
    pub fn read_last_height(&self) -> Result<Height> {
        let HistoryPart { base_height, summaries, certificates, .. } = &self.executed;
        let mut last_index = summaries.read_slot_count()?.saturating_sub(1);
        for index in last_index + 1..certificates.read_slot_count()? {
            if certificates.read_slot(index)?.is_some() {
                last_index = index;
            }
        }
        Ok(base_height + last_index)
    }

    /// Returns the totals from which the height after `height` continues. `height` may be 0.
    pub fn read_totals(&self, height: Height) -> Result<Totals> {
        match (height, self.get_snapshot_at(height)) {
            (_, Some(progress)) => Ok(progress.snapshot_totals),
            (0, _) => Ok(Totals::default()),
            _ => Ok(self.read_summary(height)?.totals),
        }
    }

    /// Like [`Self::read_totals`], but ignores a restored copy, whose lengths may be unknown.
    pub fn read_original_totals(&self, height: Height) -> Result<Totals> {
        match height == 0 || height == self.get_base_height() {
            true => self.read_totals(height),
            false => Ok(self.read_original_summary(height)?.totals),
        }
    }

    /// Returns the files that hold the record and the entry table of `summary`.
    fn locate_record(&self, summary: &BlockSummary) -> Result<&HistoryPart> {
        let part = self.get_part(summary.header.height);
        (summary.record_length > 0).then_some(part).ok_or(StorageError::NotBackfilled)
    }

    pub fn read_record(&self, summary: &BlockSummary) -> Result<BlockRecord> {
        let restored = self.restored.read_record(summary.header.height)?;
        restored.map_or_else(|| self.read_original_record(summary), Ok)
    }

    /// Like [`Self::read_record`], for a result of [`Self::read_original_summary`].
    pub fn read_original_record(&self, summary: &BlockSummary) -> Result<BlockRecord> {
        let HistoryPart { records, names, .. } = self.locate_record(summary)?;
        let mut bytes = vec![0; summary.record_length as usize];
        let offset = summary.totals.record_bytes - u64::from(summary.record_length);
        records.read_exact_at(&mut bytes, offset).for_file(names.records)?;
        let is_valid = XxHash3_64::oneshot(&bytes) == summary.record_checksum;
        (is_valid.then(|| borsh::from_slice(&bytes).ok()).flatten())
            .ok_or_else(|| create_damage_error(names.records, summary.header.height))
    }

    /// Returns the groups of the entry table of `summary` that hold `positions`, or `None` if
    /// the height has no table, because it is restored or release 0.1.0 wrote it.
    pub fn read_entry_groups(
        &self,
        summary: &BlockSummary,
        positions: RangeInclusive<u32>,
    ) -> Result<Option<EntryGroups>> {
        if self.restored.locate_height(summary.header.height)?.is_some() {
            return Ok(None);
        }
        let HistoryPart { records, names, .. } = self.locate_record(summary)?;
        let groups = EntryGroups::read(records, summary, positions).for_file(names.records)?;
        // Only the record shows whether the bytes before it are a table.
        if groups.is_none() && !self.read_record(summary)?.account_groups.is_empty() {
            return Err(create_damage_error(names.records, summary.header.height));
        }
        Ok(groups)
    }

    /// Returns the state that the header of `summary` commits to, or `None` if it has version 1.
    pub fn read_state_proof(&self, summary: &BlockSummary) -> Result<Option<StateProof>> {
        if let Some(proof) = self.read_record(summary)?.state_proof {
            return Ok(Some(proof));
        }
        // A version 2 root never recurs, and no record under a version 1 root has a state.
        let has_same_root =
            |x: &BlockSummary| x.header.balances_root == summary.header.balances_root;
        let height = summary.header.height;
        let read_from = |first_height: Height| -> Result<_> {
            let first = self.find_first_summary(first_height..height, has_same_root)?;
            Ok(self.read_record(first.as_ref().unwrap_or(summary))?.state_proof)
        };
        let first_height = self.get_part(height).base_height + 1;
        match read_from(first_height.max(height - height % REPEATED_STATE_INTERVAL_HEIGHTS))? {
            // Releases up to 0.3.0 stored only a changed state.
            None => read_from(first_height),
            proof => Ok(proof),
        }
    }

    /// Returns the bytes in `range` of the ID chain's links, which have no checksum of their own.
    pub fn read_id_chain(&self, range: Range<u64>) -> Result<Vec<u8>> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        self.id_chain.read_exact_at(&mut bytes, range.start).for_file(ID_CHAIN_NAME)?;
        Ok(bytes)
    }

    /// Returns the first summary in `heights` that satisfies `is_reached`, which must hold for all
    /// later ones too.
    ///
    /// It searches backward from the end in aligned, growing steps. So it reads nothing that is over
    /// four times as old as the result, and different searches read the same old summaries.
    pub fn find_first_summary(
        &self,
        mut heights: Range<Height>,
        is_reached: impl Fn(&BlockSummary) -> bool,
    ) -> Result<Option<BlockSummary>> {
        let mut first = None;
        let (mut step, mut is_bracketed) = (1, false);
        let missing = self.get_missing_heights();
        while !heights.is_empty() {
            let start = heights.end.saturating_sub(step).max(heights.start);
            let mut middle =
                find_aligned_height(if is_bracketed { heights.start } else { start }..heights.end);
            if missing.contains(&middle) {
                // The search fails only if its result is between the nearest readable summaries.
                let mut nearest = [missing.end - 1, missing.start - 1].into_iter();
                middle = nearest.find(|height| heights.contains(height)).unwrap_or(middle);
            }
            step = step.saturating_mul(2);
            let summary = self.read_summary(middle)?;
            match is_reached(&summary) {
                true => (first, heights.end) = (Some(summary), middle),
                false => (is_bracketed, heights.start) = (true, middle + 1),
            }
        }
        Ok(first)
    }

    pub fn sync_files(&self) -> Result<()> {
        self.id_chain.sync_data().for_file(ID_CHAIN_NAME)?;
        self.executed.sync_files()
    }
}

/// Returns the one of `heights`, which must not be empty, with the most trailing zero bits.
fn find_aligned_height(heights: Range<Height>) -> Height {
    let last = heights.end - 1;
    let low_bit_count = (heights.start.saturating_sub(1) ^ last).checked_ilog2().unwrap_or(0);
    last >> low_bit_count << low_bit_count
}

pub fn create_damage_error(file: &str, height: Height) -> StorageError {
    StorageError::damaged(file, format!("the data of height {height} is absent or invalid"))
}
