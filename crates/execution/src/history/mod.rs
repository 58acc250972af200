//! The files that hold every executed height.
//!
//! Summaries and certificates are arrays indexed by height, and a summary locates its record. So
//! any height costs one or two reads, and the running totals in the summaries allow binary search.
//! Every read verifies a checksum. The checkpoint's format version covers these files.
//!
//! A height is read from its [copy](copies) if it has one. A read of a height that precedes the
//! store's snapshot and has none yet fails with [`StorageError::NotBackfilled`]. A read that finds
//! damage makes its height suspect.

mod activity;
mod copies;
mod entry_table;
mod fetched_certificates;
mod format;
mod height_finder;
mod legacy_copies;
mod part;
mod segment_heights;
mod verification;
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

pub use self::{
    activity::ActivityChanges,
    copies::{COPIES_PREFIX, COPY_LOG_NAME, Copies, CopyMap, MAP_NAME},
    entry_table::GROUP_ENTRIES,
    fetched_certificates::{FETCHED_CERTIFICATES_NAME, FetchedCertificates},
    format::{BatchReference, BlockRecord, BlockSummary, Source, Totals},
    height_finder::HeightFinder,
    legacy_copies::LEGACY_COPIES_PREFIX,
    part::{HistoryPart, PartNames, open_history_file},
    segment_heights::{SegmentHeights, iter_series, parse_segment_name},
    writer::{HistoryWriter, get_snapshot_interval},
};
use self::{entry_table::EntryGroups, legacy_copies::LegacyCopies};
use crate::{DamageReport, StoreConfig, height_set::ALL_HEIGHTS};

pub const RECORDS_NAME: &str = "store.history.records";
pub const CERTIFICATES_NAME: &str = "store.history.certificates";
/// The name of the ID chain's file.
pub const ID_CHAIN_NAME: &str = "store.history.ids";
pub const SUMMARIES_NAME: &str = "store.history.summaries";
pub const EXECUTED_NAMES: PartNames =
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
    /// The heights that this store has executed, from the one after its snapshot.
    pub executed: HistoryPart,
    pub copies: Copies,
    pub legacy_copies: Option<LegacyCopies>,
    pub fetched_certificates: FetchedCertificates,
    /// The concatenated links of the [`pelham_ledger::IdChain`]. They are never sealed.
    pub id_chain: SegmentedFile,
    pub segment_heights: SegmentHeights,
    pub damage: Arc<DamageReport>,
    /// See [`StoreConfig::stored_ledger_interval`].
    stored_ledger_interval: Height,
    base_height: Height,
}

impl History {
    /// Opens the files, apart from the log of the copies.
    pub fn open(
        file_system: &Arc<dyn FileSystem>,
        config: &StoreConfig,
        damage: Arc<DamageReport>,
    ) -> Result<Self> {
        let copies = Copies::open(file_system, config.segment_bytes)?;
        let legacy_copies = match LegacyCopies::open(file_system) {
            Err(error) if error.is_data_loss() => {
                let heights = [ALL_HEIGHTS].into_iter().collect();
                let report =
                    || damage.report_heights(&heights, error.get_unreadable_file(), &error);
                damage.report_lost_file(LEGACY_COPIES_PREFIX, report);
                None
            }
            result => result?,
        };
        Ok(Self {
            executed: HistoryPart::open(file_system, EXECUTED_NAMES, config.segment_bytes)?,
            base_height: copies.get_map().get_base_height(),
            copies,
            legacy_copies,
            fetched_certificates: FetchedCertificates::open(file_system.clone())?,
            id_chain: open_history_file(file_system, ID_CHAIN_NAME, config.segment_bytes)?,
            segment_heights: SegmentHeights::open(file_system)?,
            stored_ledger_interval: config.stored_ledger_interval,
            damage,
        })
    }

    /// Like [`Self::open`], for a read-only `file_system`. It reports no damage.
    pub fn open_view(file_system: &Arc<dyn FileSystem>) -> Result<Self> {
        Self::open(file_system, &StoreConfig::default(), DamageReport::read_file(&**file_system)?)
    }

    /// Returns the height of the snapshot from which the store started, or 0.
    pub fn get_base_height(&self) -> Height {
        self.base_height
    }

    /// Returns the heights that are not yet backfilled.
    pub fn get_missing_heights(&self) -> Range<Height> {
        self.copies.get_map().get_unfilled_heights()
    }

    /// Returns the highest height above the snapshot that has a copy, or 0.
    pub fn get_last_replaced_height(&self) -> Height {
        let height =
            Some(self.copies.get_map().get_last_height()).filter(|x| *x > self.base_height);
        height.max(self.legacy_copies.as_ref().map(|x| x.last_height)).unwrap_or(0)
    }

    /// Returns the files that hold `height`, and its slot there.
    pub fn locate_height(&self, height: Height) -> Result<(Source, u64)> {
        let slot = self.copies.get_map().find_slot(height);
        // An earlier release may have restored a height of the backfill, whose slot is the height.
        if slot.is_none_or(|slot| slot == height && height <= self.base_height)
            && let Some(legacy_copies) = &self.legacy_copies
            && self.watch_read(height, legacy_copies.locate_height(height))?.is_some()
        {
            return Ok((Source::LegacyCopy, height));
        }
        match slot {
            Some(slot) => Ok((Source::Copy, slot)),
            None if height > self.base_height => Ok((Source::Executed, height - self.base_height)),
            None => Err(StorageError::NotBackfilled),
        }
    }

    /// Returns the files of `source`. A legacy copy has none.
    pub fn get_part(&self, source: Source) -> &HistoryPart {
        if source == Source::Executed { &self.executed } else { &self.copies.part }
    }

    /// Returns the legacy copies if they are `source`.
    pub fn get_legacy_copies(&self, source: Source) -> Option<&LegacyCopies> {
        self.legacy_copies.as_ref().filter(|_| source == Source::LegacyCopy)
    }

    /// Returns the log that holds the batches of `source`, or `None` if that is the validator's own.
    pub fn get_copy_log(&self, source: Source) -> Option<Result<&LogReader>> {
        let legacy_log = self.get_legacy_copies(source).map(|copies| Ok(&copies.log));
        legacy_log.or_else(|| (source == Source::Copy).then(|| self.copies.log.get_reader()))
    }

    /// Reports the damage that the `result` of a read of `height` shows.
    pub fn watch_read<T>(&self, height: Height, result: Result<T>) -> Result<T> {
        result.inspect_err(|error| _ = self.damage.report_read_error(height, error))
    }

    /// Makes the heights that depend on the segment `file_name` suspect, because of `cause`.
    pub fn report_segment(&self, file_name: &str, is_local: bool, cause: &dyn std::fmt::Display) {
        let heights = self.segment_heights.find_heights(file_name);
        self.damage.report_heights(&heights, is_local.then_some(file_name), cause);
    }

    /// Returns the heights up to `last_height` that add the `numbers` to the total `get_count`. It
    /// includes others where summaries are unreadable.
    pub fn find_heights(
        &self,
        numbers: Range<u64>,
        last_height: Height,
        get_count: fn(&Totals) -> u64,
    ) -> Range<Height> {
        let find_height = |number| {
            let found =
                self.find_first_summary(1..last_height + 1, |x| get_count(&x.totals) > number);
            found.map(|summary| summary.map_or(last_height + 1, |x| x.header.height))
        };
        let last = find_height(numbers.end.saturating_sub(1)).unwrap_or(last_height);
        find_height(numbers.start).unwrap_or(1)..last.min(last_height) + 1
    }

    /// Returns the segments that a durable checkpoint with `certified_height` seals. An unreadable
    /// summary seals none of the records.
    pub fn count_sealed_segments(&self, certified_height: Height) -> Result<Vec<(Series, u32)>> {
        let height = certified_height.saturating_sub(UNSEALED_HEIGHTS).max(self.base_height);
        let record_bytes = match self.read_executed_totals(height) {
            Err(error) if error.is_data_loss() => {
                _ = self.read_summary(height);
                0
            }
            result => result?.record_bytes,
        };
        let slot = height - self.base_height;
        let mut counts = Vec::from(self.executed.count_segments_before(slot, record_bytes));
        let map = self.copies.get_map();
        // Execution and a restart read the last heights, also from their copies.
        if map.get_last_height() <= height {
            counts.extend(
                self.copies.part.count_segments_before(map.last_slot + 1, map.record_bytes),
            );
        }
        counts.push((Series::from_log_name(COPY_LOG_NAME), map.log_position.get_segment_index()));
        Ok(counts)
    }

    pub fn close_segments(&self) {
        self.executed.close_segments();
        self.id_chain.close_segments();
        self.copies.part.close_segments();
        self.copies.log.close_segments();
    }

    /// That of the snapshot's height locates no record until it is backfilled.
    pub fn read_summary(&self, height: Height) -> Result<BlockSummary> {
        let (source, slot) = match (self.locate_height(height), self.get_snapshot_at(height)) {
            (Err(StorageError::NotBackfilled), Some((certified, totals))) => {
                return Ok(BlockSummary::new(certified.header, totals, &[]));
            }
            (result, _) => result?,
        };
        let result = match self.get_legacy_copies(source) {
            Some(copies) => copies.read_height(height).map(|copy| copy.summary),
            None => self.get_part(source).read_summary(slot, height),
        };
        Ok(BlockSummary { source, ..self.watch_read(height, result)? })
    }

    fn get_snapshot_at(&self, height: Height) -> Option<(pelham_types::CertifiedHeader, Totals)> {
        (height == self.base_height).then(|| self.copies.get_map().snapshot)?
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
        if let Some((certified, _)) = self.get_snapshot_at(height) {
            return Ok(Some(certified.certificate));
        }
        let (source, slot) = self.locate_height(height)?;
        let read_slot = || self.get_part(source).certificates.read_intact_slot(slot);
        let result = match (self.get_legacy_copies(source), source) {
            (Some(copies), _) => copies.read_height(height).map(|copy| copy.certificate),
            // The executor may be writing the slot.
            _ => read_slot()
                .or_else(|error| if error.is_damage() { read_slot() } else { Err(error) }),
        };
        // The certificate may have arrived after the copy was written.
        let read_late = || {
            let slot =
                height.checked_sub(self.base_height).filter(|_| source != Source::Executed)?;
            self.executed.certificates.read_slot(slot).ok()?
        };
        Ok(self.watch_read(height, result)?.or_else(read_late))
    }

    /// Writes the certificate of the executed `height`.
    pub fn write_certificate(&self, height: Height, certificate: &Certificate) -> Result<()> {
        self.executed.certificates.write_slot(height - self.base_height, certificate)
    }

    /// Returns the last height of which the files hold a summary or a certificate, synced or not.
    pub fn read_last_height(&self) -> Result<Height> {
        let HistoryPart { summaries, certificates, .. } = &self.executed;
        let mut last_index = summaries.read_slot_count()?.saturating_sub(1);
        for index in last_index + 1..certificates.read_slot_count()? {
            if certificates.read_slot(index)?.is_some() {
                last_index = index;
            }
        }
        Ok(self.base_height + last_index)
    }

    /// Returns the totals from which the height after `height` continues. `height` may be 0.
    pub fn read_totals(&self, height: Height) -> Result<Totals> {
        match (height, self.get_snapshot_at(height)) {
            (_, Some((_, totals))) => Ok(totals),
            (0, _) => Ok(Totals::default()),
            _ => Ok(self.read_summary(height)?.totals),
        }
    }

    /// Like [`Self::read_totals`] for the snapshot's or a later height, but ignores a copy.
    pub fn read_executed_totals(&self, height: Height) -> Result<Totals> {
        match height - self.base_height {
            0 => self.read_totals(height),
            slot => Ok(self.executed.read_summary(slot, height)?.totals),
        }
    }

    /// Returns the batches with which `height` was executed, even if it has a copy.
    pub fn read_executed_batches(&self, height: Height) -> Result<Vec<BatchReference>> {
        let slot = height.checked_sub(self.base_height).ok_or(StorageError::NotBackfilled)?;
        let summary = self.executed.read_summary(slot, height)?;
        Ok(self.executed.read_record(&summary)?.batches)
    }

    pub fn read_record(&self, summary: &BlockSummary) -> Result<BlockRecord> {
        let result = match self.get_legacy_copies(summary.source) {
            _ if summary.record_length == 0 => return Err(StorageError::NotBackfilled),
            Some(copies) => copies.read_record(summary.header.height),
            None => self.get_part(summary.source).read_record(summary),
        };
        self.watch_read(summary.header.height, result)
    }

    /// Returns the groups of the entry table of `summary` that hold `positions`, or `None` if
    /// the height has no table, because it is a legacy copy or release 0.1.0 wrote it.
    pub fn read_entry_groups(
        &self,
        summary: &BlockSummary,
        positions: RangeInclusive<u32>,
    ) -> Result<Option<EntryGroups>> {
        let (height, HistoryPart { records, names, .. }) =
            (summary.header.height, self.get_part(summary.source));
        if summary.record_length == 0 {
            return Err(StorageError::NotBackfilled);
        } else if summary.source == Source::LegacyCopy {
            return Ok(None);
        }
        let result = EntryGroups::read(records, summary, positions).for_file(names.records);
        let groups = self.watch_read(height, result)?;
        // Only the record shows whether the bytes before it are a table.
        if groups.is_none() && !self.read_record(summary)?.account_groups.is_empty() {
            return self.watch_read(height, Err(create_damage_error(names.records, height)));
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
        let first_height = if height > self.base_height { self.base_height + 1 } else { 1 };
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
    pub fn find_first_summary(
        &self,
        heights: Range<Height>,
        is_reached: impl Fn(&BlockSummary) -> bool,
    ) -> Result<Option<BlockSummary>> {
        let (first, failure) = self.search_summaries(heights, is_reached)?;
        failure.map_or(Ok(first), Err)
    }

    /// Like [`Self::find_first_summary`], but assumes that the result follows each summary that the archive
    /// fails to provide. It returns that failure too, unless a later summary has confirmed the assumption.
    ///
    /// It searches backward from the end in aligned, growing steps. So it reads nothing that is over
    /// four times as old as the result, and different searches read the same old summaries.
    fn search_summaries(
        &self,
        mut heights: Range<Height>,
        is_reached: impl Fn(&BlockSummary) -> bool,
    ) -> Result<(Option<BlockSummary>, Option<StorageError>)> {
        let (mut first, mut failure) = (None, None);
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
            match self.read_summary(middle) {
                Ok(summary) if is_reached(&summary) => {
                    (first, heights.end) = (Some(summary), middle)
                }
                Err(error) if error.is_damage() || !matches!(error, StorageError::Archive(_)) => {
                    return Err(error);
                }
                result => (is_bracketed, heights.start, failure) = (true, middle + 1, result.err()),
            }
        }
        Ok((first, failure))
    }

    pub fn sync_files(&self) -> Result<()> {
        self.id_chain.sync_data().for_file(ID_CHAIN_NAME)?;
        self.executed.sync_files()?;
        self.segment_heights.save_heights()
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
