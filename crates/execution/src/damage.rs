//! The heights that may be damaged, and those that must be fetched again.
//!
//! Whatever finds damage names *suspect* heights. The [`Scrubber`](crate::Scrubber) reads them, and
//! marks the unreadable ones as *missing*. The [`HistoryFetcher`](crate::HistoryFetcher) replaces
//! those. A report deletes nothing, and the validator counts as incomplete while either set has a
//! height.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::Display,
    ops::Range,
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use pelham_storage::{FileSystem, IoContext, LogReader, Result, StorageError, state_file};
use pelham_types::Height;

use crate::{
    INDEX_NAME, Store, StoreError, StoredBatch,
    batch_record::read_batches,
    budget::ReadBudget,
    height_set::{ALL_HEIGHTS, HeightSet},
    history::BatchReference,
};

pub const REPORT_NAME: &str = "store.damage_report";
/// The file with which releases up to 0.3.0 made their next start delete the store.
const LEGACY_MARKER_NAME: &str = "store.damaged";
/// Versions 1 and 2, up to release 0.6.0, name files and no heights.
const FORMAT_VERSION: u32 = 3;
/// Damage rarely affects one height alone. It makes the aligned group of this many heights
/// suspect, and the group on each side.
const NEIGHBOR_HEIGHTS: u64 = 64;

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Report {
    pub suspects: HeightSet,
    pub missing: HeightSet,
    /// The highest height that has been missing or has lost chunks, or 0.
    pub last_damaged_height: Height,
    /// The local files that were named since both sets were last empty.
    files: BTreeSet<String>,
    /// The files that a start has reported as absent or unusable, which they remain.
    lost_files: BTreeSet<String>,
    pub is_index_damaged: bool,
    /// Whether the heights of releases 0.2.0 and 0.3.0 have had fewer certificates than the
    /// checkpoint counts. Each of them then needs a certificate or a copy.
    pub are_certificates_missing: bool,
    /// The batches of a block that could not be executed, because a log record was unreadable.
    unexecutable_batches: Vec<BatchReference>,
    /// The heights that were verified since `suspects` was last empty.
    #[borsh(skip)]
    verified: HeightSet,
    /// The heights whose chunks may be intact in a log, but have lost their locations.
    #[borsh(skip)]
    pub unlocated: HeightSet,
    /// The number of calls of [`DamageReport::report_heights`], each of which outdates verifications.
    #[borsh(skip)]
    pub report_count: u64,
    /// The number of calls of [`Self::record_loss`].
    #[borsh(skip)]
    loss_count: u64,
}

/// The report of one data directory. Each change takes effect in memory first, as the disk may be full.
#[derive(Debug)]
pub struct DamageReport {
    /// `None` in a read-only view, which ignores reports.
    file_system: Option<Arc<dyn FileSystem>>,
    pub(crate) report: Mutex<Report>,
    /// The encoding of the durable report. The lock also serializes writes.
    saved_bytes: Mutex<Vec<u8>>,
}

impl Report {
    fn read_file(file_system: &dyn FileSystem) -> Result<Self> {
        let (mut report, is_any_suspect) =
            match state_file::read_value(file_system, REPORT_NAME, FORMAT_VERSION) {
                Err(StorageError::UnsupportedVersion { found: found @ 1..=2, .. }) => {
                    Self::read_legacy_file(file_system, found)?
                }
                Err(error) if error.get_unreadable_file().is_some() => (Self::default(), true),
                result => (result?.unwrap_or_default(), false),
            };
        if is_any_suspect {
            report.suspects.insert(ALL_HEIGHTS);
        }
        Ok(report)
    }

    /// Also returns whether a file awaited its restoration.
    fn read_legacy_file(file_system: &dyn FileSystem, version: u32) -> Result<(Self, bool)> {
        const RESTORED_STATE: u8 = 2;
        let bytes = state_file::read(file_system, REPORT_NAME, version)?.unwrap_or_default();
        let (files, is_index_damaged, unexecutable_batches): (BTreeMap<String, u8>, _, _) =
            BorshDeserialize::deserialize(&mut &bytes[..]).for_file(REPORT_NAME)?;
        let report = Self {
            is_index_damaged,
            are_certificates_missing: files.contains_key("store.history.certificates (count)"),
            unexecutable_batches,
            ..Self::default()
        };
        Ok((report, files.values().any(|state| *state != RESTORED_STATE)))
    }

    /// Returns whether `height` is suspect or missing.
    pub fn contains_height(&self, height: Height) -> bool {
        self.suspects.contains(&height) || self.missing.contains(&height)
    }

    /// Makes those of `heights` suspect that are neither missing nor just verified.
    pub fn add_suspects(&mut self, heights: Range<Height>) {
        let mut added = HeightSet::from_iter([heights.clone()]);
        let known = [&self.verified, &self.missing].map(|set| set.iter_within(heights.clone()));
        known.into_iter().flatten().for_each(|range| added.remove(range));
        self.suspects.extend(added.iter().cloned());
    }

    /// Records that `heights` are intact, or else missing.
    pub fn record_verdict(&mut self, heights: Range<Height>, is_intact: bool) {
        self.suspects.remove_range(heights.clone());
        self.verified.insert_range(heights.clone());
        if !is_intact {
            self.record_loss(heights.end - 1);
            self.missing.insert(heights);
        }
    }

    /// Makes the unrepaired batches up to `height` count as lost.
    pub fn record_loss(&mut self, height: Height) {
        self.last_damaged_height = self.last_damaged_height.max(height);
        self.loss_count += 1;
    }
}

impl DamageReport {
    /// Reads the saved report into a view that changes no file.
    pub(crate) fn read_file(file_system: &dyn FileSystem) -> Result<Arc<Self>> {
        let report = Report::read_file(file_system)?.into();
        Ok(Arc::new(Self { file_system: None, report, saved_bytes: Mutex::default() }))
    }

    /// Reads the saved report, and replaces an earlier release's marker, which may be mistaken.
    pub(crate) fn open(file_system: Arc<dyn FileSystem>) -> Result<Arc<Self>> {
        let report = Report::read_file(&*file_system)?;
        let (saved_bytes, report) = (pelham_types::wire::to_bytes(&report).into(), report.into());
        let damage = Self { file_system: Some(file_system.clone()), report, saved_bytes };
        if let Some(marker) = state_file::read_contents(&*file_system, LEGACY_MARKER_NAME)? {
            match String::from_utf8_lossy(&marker).contains(INDEX_NAME) {
                true => damage.update_report(|report| report.is_index_damaged = true),
                false => damage.update_report(|report| report.suspects.insert(ALL_HEIGHTS)),
            }
            damage.save_report()?;
            file_system.remove_file(LEGACY_MARKER_NAME).for_file(LEGACY_MARKER_NAME)?;
        }
        Ok(Arc::new(damage))
    }

    /// Makes `height` and its neighbors suspect, if `error` of one of its reads shows damage.
    /// Returns whether it does, and `height` was neither suspect nor missing.
    pub(crate) fn report_read_error(&self, height: Height, error: &StorageError) -> bool {
        if !error.is_data_loss() || self.is_missing(height) {
            return false;
        }
        let is_new = !self.report.lock().contains_height(height);
        self.report.lock().verified.remove(height..height + 1);
        let start = height - height % NEIGHBOR_HEIGHTS;
        self.report_read_errors(
            start.saturating_sub(NEIGHBOR_HEIGHTS).max(1)..start + 2 * NEIGHBOR_HEIGHTS,
            error,
        );
        is_new
    }

    /// Makes those of `heights` suspect that are not just verified, because a read has found `error`.
    pub(crate) fn report_read_errors(&self, heights: Range<Height>, error: &StorageError) {
        if self.file_system.is_none() {
            return;
        }
        if !self.has_heights() {
            tracing::error!("{error}; the heights around it are checked and restored");
        }
        self.update_report(|report| {
            report.files.extend(error.get_unreadable_file().map(String::from));
            report.add_suspects(heights);
        });
    }

    /// Makes `heights` suspect, because `cause` has happened to the local `file`, or to an object.
    pub(crate) fn report_heights(
        &self,
        heights: &HeightSet,
        file: Option<&str>,
        cause: &dyn Display,
    ) {
        if self.file_system.is_none() {
            return;
        }
        if !heights.is_empty() {
            tracing::error!("{cause}; the heights that depend on it are checked and restored");
        }
        self.update_report(|report| {
            report.files.extend(file.map(String::from));
            report.report_count += 1;
            for range in heights.iter() {
                report.verified.remove(range.clone());
                report.add_suspects(range.clone());
            }
        });
    }

    /// Calls `report` unless an earlier start has done so for the file `name`.
    pub(crate) fn report_lost_file(&self, name: &str, report: impl FnOnce()) {
        if !self.report.lock().lost_files.contains(name) {
            report();
            self.update_report(|report| _ = report.lost_files.insert(name.into()));
        }
    }

    /// Makes the next start rebuild the ID index, if `error` shows damage in it.
    pub(crate) fn report_index_error(&self, error: &StorageError) {
        let is_in_index = error.get_unreadable_file().is_some_and(|x| x.starts_with(INDEX_NAME));
        if is_in_index && !self.is_index_damaged() {
            tracing::error!("{error}; restart the validator to rebuild the ID index");
            self.update_report(|report| report.is_index_damaged = true);
        }
    }

    /// Applies `update`, and saves the result. After a failed write, [`Self::save_report`] does that.
    pub(crate) fn update_report(&self, update: impl FnOnce(&mut Report)) {
        let mut report = self.report.lock();
        update(&mut report);
        if report.suspects.is_empty() {
            report.verified.clear();
            if report.missing.is_empty() {
                report.files.clear();
            }
        }
        drop(report);
        if let Err(error) = self.save_report() {
            tracing::debug!("cannot save the damage report: {error}");
        }
    }

    /// Makes the report durable, unless it is.
    pub fn save_report(&self) -> Result<()> {
        let Some(file_system) = &self.file_system else { return Ok(()) };
        let mut saved_bytes = self.saved_bytes.lock();
        let report = self.report.lock().clone();
        let bytes = pelham_types::wire::to_bytes(&report);
        if bytes != *saved_bytes {
            state_file::write_with_copy(&**file_system, REPORT_NAME, FORMAT_VERSION, &report)?;
            *saved_bytes = bytes;
        }
        Ok(())
    }

    /// Returns whether any height is suspect or missing.
    pub fn has_heights(&self) -> bool {
        let report = self.report.lock();
        !report.suspects.is_empty() || !report.missing.is_empty()
    }

    /// Returns whether `height` is unreadable, and awaits its copy.
    pub(crate) fn is_missing(&self, height: Height) -> bool {
        self.report.lock().missing.contains(&height)
    }

    /// Returns the damaged local files whose heights are not all restored, apart from the ID index.
    pub fn list_unrestored_files(&self) -> Vec<String> {
        self.report.lock().files.iter().cloned().collect()
    }

    /// Returns whether the next start must rebuild the ID index.
    pub fn is_index_damaged(&self) -> bool {
        self.report.lock().is_index_damaged
    }

    /// Returns a number that grows whenever the validator loses chunks.
    pub fn get_loss_count(&self) -> u64 {
        self.report.lock().loss_count
    }

    /// Makes the next start read `batches` again.
    pub(crate) fn report_unexecutable_batches(&self, batches: &[StoredBatch]) -> Result<()> {
        let references = batches.iter().map(|batch| BatchReference::new(batch, false)).collect();
        self.report.lock().unexecutable_batches = references;
        self.save_report()
    }
}

impl Store {
    /// Returns whether a height is suspect or missing, or the ID index is damaged.
    pub fn has_unrestored_data(&self) -> bool {
        self.damage.has_heights() || self.damage.is_index_damaged()
    }

    /// Returns the number of executed heights that are suspect or missing.
    pub fn count_damaged_heights(&self) -> u64 {
        let (report, heights) = (self.damage.report.lock(), 1..self.get_executed_height() + 1);
        let sets = [&report.suspects, &report.missing].map(|set| set.iter_within(heights.clone()));
        sets.into_iter().flatten().map(|range| range.end - range.start).sum()
    }

    /// Returns the highest height whose chunks damage may have destroyed, or 0.
    pub fn get_last_damaged_height(&self) -> Height {
        self.damage.report.lock().last_damaged_height.max(self.history.get_last_replaced_height())
    }

    /// Makes the heights that depend on the segment `file_name` suspect, because of `cause`.
    pub fn report_segment(&self, file_name: &str, is_local: bool, cause: &dyn Display) {
        self.history.report_segment(file_name, is_local, cause);
    }

    /// Fails if the batches that stopped the last run's execution are still unreadable in `log`.
    /// The replay misses that if they refer to a record before its start.
    pub fn check_unexecutable_batches(&self, log: &LogReader) -> Result<()> {
        let references = self.damage.report.lock().unexecutable_batches.clone();
        let batches = Vec::from_iter(references.iter().map(StoredBatch::from));
        match read_batches(log, &Vec::from_iter(&batches), &mut ReadBudget::create_unlimited()) {
            Err(StoreError::Storage(error)) if error.is_damage() => Err(error),
            _ => self.damage.report_unexecutable_batches(&[]),
        }
    }

    /// Like [`Self::detect_damage`], for an `operation` whose I/O errors may be those of writes.
    pub(crate) fn detect_write_damage<T>(
        &self,
        operation: impl FnOnce() -> crate::error::Result<T>,
    ) -> crate::error::Result<T> {
        operation().inspect_err(|error| {
            if let StoreError::Storage(error @ StorageError::Damaged { .. }) = error {
                self.damage.report_index_error(error);
            }
        })
    }

    /// Runs the read `operation`, and reports the damage that it finds in the ID index. The reads of the
    /// history report their own.
    pub(crate) fn detect_damage<T>(
        &self,
        operation: impl FnOnce() -> crate::error::Result<T>,
    ) -> crate::error::Result<T> {
        operation().inspect_err(|error| {
            if let StoreError::Storage(error) = error {
                self.damage.report_index_error(error);
            }
        })
    }
}
