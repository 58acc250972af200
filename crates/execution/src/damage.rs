//! The damaged and missing local files that the validator has met.
//!
//! A report deletes nothing. It makes the validator count as incomplete until a
//! [pass](crate::HistoryRestorer) has read every height and replaced the unreadable ones, or, for
//! the ID index, until the next start has rebuilt it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use pelham_storage::{
    ArchiveFailure, FileSystem, IoContext, LogReader, Result, StorageError, state_file,
};

use crate::{
    INDEX_NAME, LossState, ResponseBudget, Store, StoreError, StoredBatch,
    batch_record::read_batches, history::BatchReference,
};

pub const REPORT_NAME: &str = "store.damage_report";
/// The file with which releases up to 0.3.0 made their next start delete the store.
const RELEASED_MARKER_NAME: &str = "store.damaged";
/// Version 2 has appended the findings.
const FORMAT_VERSION: u32 = 2;

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
struct Report {
    /// By name, apart from those of the ID index.
    files: BTreeMap<String, LossState>,
    is_index_damaged: bool,
    /// The batches of a block that could not be executed, because a log record was unreadable.
    unexecutable_batches: Vec<BatchReference>,
    /// The file and the message of each error that [`DamageReport::report_new_error`] has reported.
    findings: BTreeSet<(String, String)>,
}

/// The reports of one data directory. Each takes effect in memory first, as the disk may be full.
#[derive(Debug)]
pub struct DamageReport {
    file_system: Arc<dyn FileSystem>,
    report: Mutex<Report>,
    /// The encoding of the durable report. The lock also serializes writes.
    saved_bytes: Mutex<Vec<u8>>,
    is_scan_failing: AtomicBool,
}

impl DamageReport {
    /// Reads the saved report, and changes no file.
    pub(crate) fn read_file(file_system: Arc<dyn FileSystem>) -> Result<Self> {
        let saved = match state_file::read_value(&*file_system, REPORT_NAME, FORMAT_VERSION) {
            Err(StorageError::UnsupportedVersion { found: 1, .. }) => {
                let convert_report = |(files, is_index_damaged, unexecutable_batches)| Report {
                    files,
                    is_index_damaged,
                    unexecutable_batches,
                    ..Report::default()
                };
                state_file::read_value(&*file_system, REPORT_NAME, 1).map(|x| x.map(convert_report))
            }
            result => result,
        };
        let is_scan_failing = AtomicBool::new(false);
        let report = match saved {
            Err(StorageError::Damaged { file, .. }) => {
                let files = BTreeMap::from([(file, LossState::Detected)]);
                let report = Report { files, is_index_damaged: true, ..Report::default() }.into();
                return Ok(Self {
                    file_system,
                    report,
                    saved_bytes: Mutex::default(),
                    is_scan_failing,
                });
            }
            result => result?.unwrap_or_default(),
        };
        let saved_bytes = pelham_types::wire::to_bytes(&report).into();
        Ok(Self { file_system, report: report.into(), saved_bytes, is_scan_failing })
    }

    /// Like [`Self::read_file`], and replaces an earlier release's marker, which may be mistaken.
    pub(crate) fn open(file_system: Arc<dyn FileSystem>) -> Result<Self> {
        let damage = Self::read_file(file_system.clone())?;
        let name = match state_file::read_value::<String>(&*file_system, RELEASED_MARKER_NAME, 1) {
            Ok(None) => return Ok(damage),
            Ok(Some(reason)) if reason.starts_with(INDEX_NAME) => INDEX_NAME,
            Ok(Some(_)) | Err(StorageError::Damaged { .. }) => RELEASED_MARKER_NAME,
            Err(error) => return Err(error),
        };
        damage.report_file(name, &"an earlier release has reported damage");
        damage.save_report()?;
        file_system.remove_file(RELEASED_MARKER_NAME).for_file(RELEASED_MARKER_NAME)?;
        Ok(damage)
    }

    /// Records the file that `error` shows to be unreadable, if any.
    pub fn report_error(&self, error: &StorageError) {
        error.get_unreadable_file().into_iter().for_each(|name| self.report_file(name, error));
    }

    /// Like [`Self::report_error`], unless an equal error was ever reported here. It is for a check
    /// that finds the same damage again after a pass. Other damage in that file is new, because the
    /// pass has replaced only what was unreadable then.
    pub fn report_new_error(&self, error: &StorageError) {
        let Some(name) = error.get_unreadable_file() else { return };
        let finding = (name.to_owned(), error.to_string());
        if !self.report.lock().findings.contains(&finding) {
            self.report_error(error);
            // After a failed write, the next `save_report` makes it durable.
            _ = self.update_report(|report| _ = report.findings.insert(finding));
        }
    }

    /// Records that the file `name` is damaged or missing. After a failed write, the next
    /// [`Self::save_report`] makes that durable.
    pub fn report_file(&self, name: &str, cause: &dyn std::fmt::Display) {
        let mut report = self.report.lock();
        let (is_new, remedy) = if name.starts_with(INDEX_NAME) {
            let was_damaged = std::mem::replace(&mut report.is_index_damaged, true);
            (!was_damaged, "restart the validator to rebuild the ID index")
        } else {
            let previous = report.files.insert(name.into(), LossState::Detected);
            (previous != Some(LossState::Detected), "the history is checked and restored")
        };
        drop(report);
        if is_new {
            tracing::error!("{cause}; {remedy}");
            if let Err(error) = self.save_report() {
                tracing::error!("cannot save the damage report: {error}");
            }
        }
    }

    /// Requires another pass, because the page may have held data of heights outside the current one.
    pub(crate) fn report_cleared_page(&self, name: &str) {
        self.report_file(name, &format!("an unreadable page of {name} was cleared"));
    }

    /// Makes the report durable, unless it is.
    pub fn save_report(&self) -> Result<()> {
        let mut saved_bytes = self.saved_bytes.lock();
        let bytes = pelham_types::wire::to_bytes(&*self.report.lock());
        if bytes != *saved_bytes {
            state_file::write_atomically(&*self.file_system, REPORT_NAME, FORMAT_VERSION, &bytes)?;
            *saved_bytes = bytes;
        }
        Ok(())
    }

    fn update_report(&self, update: impl FnOnce(&mut Report)) -> Result<()> {
        update(&mut self.report.lock());
        self.save_report()
    }

    /// Returns the reported files that no finished pass covers, apart from those of the ID index.
    pub fn list_unrestored_files(&self) -> Vec<String> {
        let report = self.report.lock();
        let unrestored = report.files.iter().filter(|(_, state)| **state != LossState::Replaced);
        unrestored.map(|(name, _)| name.clone()).collect()
    }

    /// Returns whether the scans of the local files keep failing with I/O errors that show no damage.
    pub fn is_scan_failing(&self) -> bool {
        self.is_scan_failing.load(Ordering::Relaxed)
    }

    /// Sets the result of [`Self::is_scan_failing`], which is not durable.
    pub fn set_scan_failing(&self, is_failing: bool) {
        self.is_scan_failing.store(is_failing, Ordering::Relaxed);
    }

    /// Returns whether the next start must rebuild the ID index.
    pub fn is_index_damaged(&self) -> bool {
        self.report.lock().is_index_damaged
    }

    pub(crate) fn set_index_intact(&self) -> Result<()> {
        self.update_report(|report| report.is_index_damaged = false)
    }

    /// Returns the state of the file `name`, or `None` if it was never reported.
    pub fn get_file_state(&self, name: &str) -> Option<LossState> {
        self.report.lock().files.get(name).copied()
    }

    /// Records damage that the current pass has found itself, and so covers.
    pub(crate) fn add_covered_file(&self, name: &str) {
        self.report.lock().files.entry(name.into()).or_insert(LossState::Restoring);
    }

    pub(crate) fn replace_states(&self, old_state: LossState, new_state: LossState) -> Result<()> {
        self.update_report(|report| {
            let states = report.files.values_mut().filter(|state| **state == old_state);
            states.for_each(|state| *state = new_state);
        })
    }

    /// Forgets the restored files whose names start with `prefix`, because new files get those names.
    pub(crate) fn forget_restored_files(&self, prefix: &str) -> Result<()> {
        self.update_report(|report| {
            report.findings.retain(|(name, _)| !name.starts_with(prefix));
            (report.files)
                .retain(|name, state| !name.starts_with(prefix) || *state != LossState::Replaced);
        })
    }

    /// Makes the next start read `batches` again.
    pub(crate) fn report_unexecutable_batches(&self, batches: &[StoredBatch]) -> Result<()> {
        let references = batches.iter().map(|batch| BatchReference::new(batch, false)).collect();
        self.update_report(|report| report.unexecutable_batches = references)
    }
}

impl Store {
    /// Returns whether a local file or an archived segment is known to be lost, and not replaced.
    pub fn has_unrestored_data(&self) -> bool {
        self.needs_restoration() || self.damage.is_index_damaged()
    }

    /// Like [`Self::has_unrestored_data`], for the data that a pass restores.
    pub(crate) fn needs_restoration(&self) -> bool {
        self.archive.count_lost_segments() > 0 || !self.damage.list_unrestored_files().is_empty()
    }

    /// Fails if the batches that stopped the last run's execution are still unreadable in `log`.
    /// The replay misses that if they refer to a record before its start.
    pub fn check_unexecutable_batches(&self, log: &LogReader) -> Result<()> {
        let references = self.damage.report.lock().unexecutable_batches.clone();
        let batches = Vec::from_iter(references.iter().map(StoredBatch::from));
        match read_batches(log, &Vec::from_iter(&batches), &mut ResponseBudget::new(usize::MAX)) {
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
                self.damage.report_error(error);
            }
        })
    }

    /// Runs the read `operation`, and reports the damage that it finds.
    pub(crate) fn detect_damage<T>(
        &self,
        operation: impl FnOnce() -> crate::error::Result<T>,
    ) -> crate::error::Result<T> {
        operation().inspect_err(|error| match error {
            // The archive's scan reports a new loss. After a restored one, a copy has been lost.
            StoreError::Storage(StorageError::Archive(ArchiveFailure::Damaged { key, .. })) => {
                if let Some(name) = self.archive.find_replaced_segment(key) {
                    self.damage.report_file(&name, error);
                }
            }
            StoreError::Storage(error) => self.damage.report_error(error),
            _ => {}
        })
    }
}
