//! Reads heights to find damage, wherever their bytes are. A height is intact if all of it can be read.
//!
//! The suspect heights come first, without a rate limit. Two scans visit the others, newest first.
//! The *local* one covers what the data directory holds, after each start and then weekly. With an
//! archive, the *full* one covers all heights, and survives restarts.

use std::{ops::Range, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_storage::{IndexScan, Series, StorageError, state_file};
use pelham_types::Height;

use crate::{
    LostHeights, Store, StoreError,
    budget::ReadBudget,
    error::Result,
    height_set::HeightSet,
    history::{BlockSummary, Source, iter_series},
    rebuild::list_files,
};

/// The rate at which [`Scrubber::run_step`] is called.
pub const SCRUB_STEPS_PER_SECOND: u64 = 5;
const FULL_SCAN_NAME: &str = "store.scan";
const FORMAT_VERSION: u32 = 1;
const DAY_SECONDS: u64 = 86_400;
const LOCAL_PERIOD_SECONDS: u64 = 7 * DAY_SECONDS;
const LOCAL_BYTES_PER_SECOND: u64 = 10 << 20;
/// That of [`IndexScan`], whose steps have a fixed size.
const INDEX_BYTES_PER_SECOND: u64 = SCRUB_STEPS_PER_SECOND * (512 << 10);
const INDEX_BYTES_PER_ID: u64 = 31;
/// The time in which the full scan ends, within the two limits below.
const FULL_PERIOD_SECONDS: u64 = 30 * DAY_SECONDS;
const MIN_FULL_BYTES_PER_SECOND: u64 = 256 << 10;
const MAX_FULL_BYTES_PER_SECOND: u64 = 16 << 20;
const SAVE_INTERVAL_SECONDS: u64 = 60;
/// A height counts as at least this many bytes, for its fixed number of reads.
const MIN_HEIGHT_BYTES: u64 = 4 << 10;
/// The suspect heights whose verdicts are saved together.
const SUSPECT_STEP_BYTES: u64 = 8 << 20;
/// The IDs of the chain in one step, at about the rate of the index.
const CHAIN_STEP_ID_COUNT: u64 = 32_768;
const COUNT_STEP_HEIGHTS: u64 = 512;

/// What the scrubber knows about the time and the size of the history.
#[derive(Clone, Copy, Debug, Default)]
pub struct ScrubContext {
    /// The Unix time.
    pub now_seconds: u64,
    /// The length of the local segments.
    pub local_bytes: u64,
    /// The length of the archived segments.
    pub archived_bytes: u64,
}

/// One visit of some heights.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Scan {
    /// A height whose read fails without showing damage stays here, and is retried after the others.
    remaining: HeightSet,
    cursor: Height,
    started_at_seconds: u64,
    previous_duration_seconds: u64,
    /// The bytes that were read beyond the allowance of the past steps.
    excess_bytes: u64,
}

/// The single scrubber of a store. After an error it may be called again.
pub struct Scrubber {
    store: Arc<Store>,
    suspect_cursor: Height,
    local_scan: Scan,
    /// The bytes that the local scan has read.
    local_scan_bytes: u64,
    /// With an archive, once the newest heights are read, the heights of each series' local segments.
    local_heights: Option<Vec<(Series, HeightSet)>>,
    /// The IDs that the local scan has not read in the ID chain.
    chain_sequences: Range<u64>,
    index_scan: Option<IndexScan>,
    full_scan: Scan,
    saved_at_seconds: u64,
    /// The last height whose certificate is counted, and the count. `None` once that has ended.
    certificate_count: Option<(Height, u64)>,
}

impl Scan {
    fn restart(&mut self, store: &Store, now_seconds: u64) {
        self.previous_duration_seconds = self.get_duration_seconds(now_seconds);
        self.remaining = HeightSet::from_iter(Some(1..store.get_checkpoint_height() + 1));
        (self.cursor, self.started_at_seconds) = (Height::MAX, now_seconds);
    }

    fn get_duration_seconds(&self, now_seconds: u64) -> u64 {
        if self.started_at_seconds == 0 {
            0
        } else {
            now_seconds.saturating_sub(self.started_at_seconds)
        }
    }

    /// Calls `verify_height` for one step at `bytes_per_second`. Its reads report any damage.
    fn run_step(
        &mut self,
        store: &Store,
        bytes_per_second: u64,
        verify_height: impl Fn(Height) -> Result<u64>,
    ) -> Result<()> {
        let (step_bytes, mut result) = (bytes_per_second / SCRUB_STEPS_PER_SECOND, Ok(()));
        self.remaining.remove_range(store.get_missing_heights());
        self.remaining.remove_range(store.get_executed_height() + 1..Height::MAX);
        let mut failed_height = None;
        while self.excess_bytes < step_bytes
            && let Some(height) = self.remaining.advance_cursor(&mut self.cursor)
            && failed_height != Some(height)
        {
            let is_reported = store.damage.report.lock().contains_height(height);
            let verified = if is_reported { Ok(0) } else { verify_height(height) };
            if verified.as_ref().is_err_and(StoreError::is_archive_failure) {
                return verified.map(drop);
            }
            self.excess_bytes += MIN_HEIGHT_BYTES.max(*verified.as_ref().unwrap_or(&0));
            match verified {
                Err(error) if !error.is_data_loss() => {
                    (failed_height, result) = (failed_height.or(Some(height)), Err(error));
                }
                _ => self.remaining.remove(height..height + 1),
            }
        }
        self.excess_bytes = self.excess_bytes.saturating_sub(step_bytes);
        result
    }
}

impl Scrubber {
    /// Continues the saved full scan, so that restarts keep it from no height.
    pub fn new(store: Arc<Store>) -> Self {
        let saved = state_file::read_value(&*store.file_system, FULL_SCAN_NAME, FORMAT_VERSION);
        Self {
            suspect_cursor: 0,
            local_scan: Scan::default(),
            local_scan_bytes: 0,
            local_heights: None,
            chain_sequences: 0..0,
            index_scan: None,
            full_scan: saved.ok().flatten().unwrap_or_default(),
            saved_at_seconds: 0,
            certificate_count: Some((store.history.get_base_height(), 0)),
            store,
        }
    }

    /// Advances each scan by one step, and returns the errors of the reads that show no damage.
    pub fn run_step(&mut self, context: ScrubContext) -> Vec<StoreError> {
        let was_finished = self.is_local_scan_finished();
        let results = [
            self.advance_local_scan(context),
            self.advance_index_scan(),
            self.advance_chain_scan(),
            self.count_certificates(),
            self.advance_full_scan(context),
        ];
        if !was_finished && self.is_local_scan_finished() {
            tracing::info!("scanned the local history");
        }
        results.into_iter().filter_map(Result::err).filter(|error| !error.is_data_loss()).collect()
    }

    /// Returns whether the last local scan has ended.
    pub fn is_local_scan_finished(&self) -> bool {
        self.index_scan.as_ref().is_some_and(IndexScan::is_finished)
            && self.local_scan.remaining.is_empty()
            && self.chain_sequences.is_empty()
            && self.certificate_count.is_none()
    }

    /// Returns the longest time between two reads of a height or an ID. It is the time that the
    /// rates allow for, or that a scan has taken if that is longer, as during an outage.
    pub fn get_period_seconds(&self, context: ScrubContext) -> u64 {
        let (scan, rate, min_seconds) = match context.archived_bytes {
            0 => (&self.local_scan, LOCAL_BYTES_PER_SECOND, LOCAL_PERIOD_SECONDS),
            _ => (&self.full_scan, self.compute_full_rate(context), 0),
        };
        let index_bytes = self.store.get_executed_entry_count() * INDEX_BYTES_PER_ID;
        (self.count_history_bytes(context) / rate)
            .max(index_bytes / INDEX_BYTES_PER_SECOND)
            .max(scan.get_duration_seconds(context.now_seconds))
            .max(scan.previous_duration_seconds)
            .max(min_seconds)
    }

    fn count_history_bytes(&self, context: ScrubContext) -> u64 {
        let min_bytes = self.store.get_executed_height() * MIN_HEIGHT_BYTES;
        min_bytes.max(context.local_bytes + context.archived_bytes)
    }

    fn compute_full_rate(&self, context: ScrubContext) -> u64 {
        (self.count_history_bytes(context) / FULL_PERIOD_SECONDS)
            .clamp(MIN_FULL_BYTES_PER_SECOND, MAX_FULL_BYTES_PER_SECOND)
    }

    fn advance_local_scan(&mut self, context: ScrubContext) -> Result<()> {
        let is_due = self.local_scan.remaining.is_empty()
            && self.local_scan.get_duration_seconds(context.now_seconds) >= LOCAL_PERIOD_SECONDS;
        if is_due || self.index_scan.is_none() {
            self.local_scan.restart(&self.store, context.now_seconds);
            self.index_scan.take_if(|scan| scan.is_finished());
            self.index_scan.get_or_insert_with(|| IndexScan::new(&self.store.index));
            (self.local_scan_bytes, self.local_heights) = (0, None);
        }
        // The newest heights are read whole. Of the older ones, it reads what local segments hold.
        if context.archived_bytes > 0
            && self.local_scan_bytes > context.local_bytes
            && self.local_heights.is_none()
            && !self.local_scan.remaining.is_empty()
        {
            let local_heights = self.store.list_local_heights()?;
            let heights = local_heights.iter().flat_map(|(_, heights)| heights.iter());
            let remaining = heights.flat_map(|x| self.local_scan.remaining.iter_within(x.clone()));
            self.local_scan.remaining = remaining.collect();
            self.local_heights = Some(local_heights);
            self.chain_sequences = 0..self.store.get_executed_entry_count();
        }
        self.local_scan_bytes += LOCAL_BYTES_PER_SECOND / SCRUB_STEPS_PER_SECOND;
        let (store, local_heights) = (&self.store, &self.local_heights);
        self.local_scan.run_step(store, LOCAL_BYTES_PER_SECOND, |height| {
            let Some(local_heights) = local_heights else { return store.verify_height(height) };
            let mut verified_bytes = 0;
            for (series, _) in local_heights.iter().filter(|(_, x)| x.contains(&height)) {
                if *series == Series::from_log_name(&series.name) {
                    return store.verify_height(height);
                }
                verified_bytes += store.history.verify_in_series(&series.name, height)?;
            }
            Ok(verified_bytes)
        })
    }

    fn advance_chain_scan(&mut self) -> Result<()> {
        let Range { start, end } = self.chain_sequences;
        let end = end.min(start + CHAIN_STEP_ID_COUNT);
        match self.store.verify_ids(start..end) {
            Err(error) if !error.is_data_loss() => return Err(error.into()),
            _ => self.chain_sequences.start = end,
        }
        Ok(())
    }

    fn advance_index_scan(&mut self) -> Result<()> {
        let (store, Some(scan)) = (&self.store, &mut self.index_scan) else { return Ok(()) };
        store.detect_damage(|| Ok(scan.verify_pages(&store.index)?))
    }

    fn advance_full_scan(&mut self, context: ScrubContext) -> Result<()> {
        if context.archived_bytes == 0 {
            return Ok(());
        }
        if self.full_scan.remaining.is_empty() {
            self.full_scan.restart(&self.store, context.now_seconds);
        }
        if context.now_seconds.abs_diff(self.saved_at_seconds) >= SAVE_INTERVAL_SECONDS {
            self.saved_at_seconds = context.now_seconds;
            // Without this file the scan only starts again.
            let file_system = &*self.store.file_system;
            _ = state_file::write_value(
                file_system,
                FULL_SCAN_NAME,
                FORMAT_VERSION,
                &self.full_scan,
            );
        }
        let bytes_per_second = self.compute_full_rate(context);
        self.full_scan.run_step(&self.store, bytes_per_second, |x| self.store.verify_height(x))
    }

    /// Releases 0.2.0 and 0.3.0 left the slot of an absent certificate blank, so only the
    /// checkpoint's count shows an erased one. Their heights precede all other executed ones.
    fn count_certificates(&mut self) -> Result<()> {
        let Store { history, damage, min_certificate_count, .. } = &*self.store;
        for _ in 0..COUNT_STEP_HEIGHTS {
            let is_reported = damage.report.lock().are_certificates_missing;
            self.certificate_count
                .take_if(|(_, count)| *count >= *min_certificate_count || is_reported);
            let Some((last_height, count)) = self.certificate_count else { break };
            let height = last_height + 1;
            let is_executed = height <= self.store.get_checkpoint_height();
            let summary = is_executed.then(|| history.read_summary(height)).transpose()?;
            self.certificate_count = match summary {
                Some(BlockSummary { source: Source::Copy | Source::LegacyCopy, .. }) => {
                    Some((height, count + 1))
                }
                Some(summary) if !history.read_record(&summary)?.has_certificate_slot => {
                    Some((height, count + u64::from(history.read_certificate(height)?.is_some())))
                }
                _ => {
                    let heights = history.get_base_height() + 1..height;
                    tracing::error!("certificates that the checkpoint counts are missing");
                    damage.update_report(|report| {
                        report.are_certificates_missing = true;
                        report.suspects.insert_range(heights);
                    });
                    None
                }
            };
        }
        Ok(())
    }

    /// Verifies some suspect heights, and marks the unreadable ones as missing. Returns whether it
    /// has decided any. Otherwise it returns the error of an undecidable one, if there is one.
    pub fn check_suspects(&mut self) -> Result<bool> {
        let (store, mut verdicts, mut result) = (&self.store, Vec::new(), Ok(false));
        store.damage.save_report()?;
        let (mut suspects, report_count) = {
            let report = store.damage.report.lock();
            (report.suspects.clone(), report.report_count)
        };
        // These are written later.
        for heights in [store.get_missing_heights(), store.get_executed_height() + 1..Height::MAX] {
            verdicts.extend(suspects.iter_within(heights.clone()).map(|heights| (heights, true)));
            suspects.remove_range(heights);
        }
        let mut verified_bytes = 0;
        while verified_bytes < SUSPECT_STEP_BYTES
            && let Some(height) = suspects.advance_cursor(&mut self.suspect_cursor)
        {
            suspects.remove(height..height + 1);
            let verified = store.verify_height(height);
            verified_bytes += MIN_HEIGHT_BYTES.max(*verified.as_ref().unwrap_or(&0));
            match verified {
                Err(error) if !error.is_data_loss() => {
                    verified_bytes += SUSPECT_STEP_BYTES * u64::from(error.is_archive_failure());
                    result = Err(error);
                }
                _ => verdicts.push((height..height + 1, verified.is_ok())),
            }
        }
        if verdicts.is_empty() {
            return result;
        }
        // The heights that have lost chunks must be queued for repair before they are cleared.
        store.get_chunk_repair().save_repair_progress()?;
        store.damage.update_report(|report| {
            verdicts.retain(|(_, is_intact)| !is_intact || report.report_count == report_count);
            verdicts
                .into_iter()
                .for_each(|(heights, is_intact)| report.record_verdict(heights, is_intact));
        });
        Ok(true)
    }
}

impl Store {
    /// Returns each series, the logs first, with the heights of its local segments.
    fn list_local_heights(&self) -> Result<Vec<(Series, HeightSet)>> {
        let names = list_files(&*self.file_system, |_| true)?;
        let find_heights = |series: Series| {
            let mut heights = HeightSet::default();
            for index in names.iter().filter_map(|name| series.parse_file_name(name)) {
                let found = self.history.segment_heights.find_tracked_heights(&series, index);
                heights.extend(found.iter().cloned());
            }
            (series, heights)
        };
        Ok(iter_series().map(find_heights).collect())
    }

    /// Reads all of `height`, and returns its approximate length. Repaired chunks that are unreadable
    /// are queued for repair, and are no error.
    fn verify_height(&self, height: Height) -> Result<u64> {
        let (summary, record, _) = self.read_height(height)?;
        self.verify_ids(summary.get_first_sequence()..summary.totals.entry_count)?;
        let budget = &mut ReadBudget::create_unlimited();
        let sequences = summary.totals.batch_count - record.batches.len() as u64..;
        for (sequence, _) in sequences.zip(&record.batches).filter(|(_, x)| x.needs_repair()) {
            match self.get_chunk_repair().read_chunks(height, sequence, budget) {
                Err(error) if !error.is_data_loss() => return Err(error),
                _ => {}
            }
        }
        let batch_bytes: usize = record.batches.iter().map(|x| x.location.get_length()).sum();
        let repaired_bytes = budget.read_bytes;
        Ok(record.estimate_bytes(&summary) + (batch_bytes + repaired_bytes) as u64)
    }

    /// Verifies the history's segment `file_name`, which is about to move to the archive. It reads no
    /// batch, and reports the damage that it finds. It fails if a read shows nothing.
    pub fn verify_history_segment(&self, file_name: &str) -> std::result::Result<(), StorageError> {
        self.history.verify_segment(file_name)
    }

    /// Checks the suspect heights until `is_timed_out`, and returns those that this store cannot serve.
    pub fn find_lost_heights(self: &Arc<Self>, is_timed_out: impl Fn() -> bool) -> LostHeights {
        let mut scrubber = Scrubber::new(self.clone());
        while !is_timed_out() && scrubber.check_suspects().unwrap_or(false) {}
        let (report, heights) =
            (self.damage.report.lock().clone(), 1..self.get_checkpoint_height() + 1);
        let suspects = Vec::from_iter(report.suspects.iter_within(heights.clone()));
        let mut lost_heights = LostHeights::default();
        if let Some((first, last)) = suspects.first().zip(suspects.last()) {
            lost_heights.unchecked_heights = first.start..last.end;
        }
        // Only a certificate or the IDs of a missing height may be damaged.
        let read_block = |height| {
            let summary = self.history.read_summary(height)?;
            self.load_batches(&summary, &self.history.read_record(&summary)?.list_batches())
        };
        for height in report.missing.iter_within(heights).flatten() {
            if is_timed_out() || read_block(height).is_err() {
                lost_heights.push_height(height);
            } else if self.verify_height(height).is_ok() {
                // A lost object has returned.
                self.damage.report.lock().missing.remove(height..height + 1);
            }
        }
        self.damage.update_report(|_| ());
        lost_heights
    }
}
