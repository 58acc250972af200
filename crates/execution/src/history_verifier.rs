//! Finds damage in the local summaries, records and certificates.
//!
//! A height's summary and record locate its chunks, so their damage loses those as that of the log does.

use std::{ops::RangeInclusive, sync::Arc};

use pelham_storage::{IoContext, Series, StorageError};
use pelham_types::Height;

use crate::{
    DamageReport, LossState, Store, StoreError,
    error::Result,
    history::{CERTIFICATE_COUNT_NAME, History},
};

/// The length of the records that one step verifies.
const STEP_BYTES: u64 = 1 << 20;
/// The most heights that one step verifies, and that it counts.
const STEP_HEIGHT_COUNT: usize = 512;
/// The approximate length of an entry in an entry table.
const TABLE_ENTRY_BYTES: u64 = 76;

/// One scan of the heights up to the durable checkpoint.
pub struct HistoryVerifier {
    store: Arc<Store>,
    /// The unfinished scans of the backfilled and the executed heights. The last is the current one.
    part_scans: Vec<PartScan>,
    /// `None` once the checkpoint's `min_certificate_count` is verified or reported.
    certificate_counter: Option<CertificateCounter>,
}

/// Reads heights in descending order, until all of their files are archived.
struct PartScan {
    heights: RangeInclusive<Height>,
    is_last_record_local: bool,
    /// Includes each height whose read has failed with a local I/O error that shows no damage.
    unread_heights: Option<RangeInclusive<Height>>,
}

/// Counts the executed heights up to `height` that have a certificate or a restored copy.
struct CertificateCounter {
    height: Height,
    certificate_count: u64,
    /// The last counted height without a restored copy.
    last_original_height: Option<Height>,
}

impl HistoryVerifier {
    /// Starts a scan.
    pub fn new(store: Arc<Store>) -> Self {
        let base_height = store.history.get_base_height();
        let backfilled_heights = 1..=store.get_missing_heights().start - 1;
        let part_scans = [backfilled_heights, base_height + 1..=store.get_checkpoint_height()]
            .map(PartScan::new);
        let counter = CertificateCounter {
            height: base_height,
            certificate_count: 0,
            last_original_height: None,
        };
        Self { store, part_scans: part_scans.into(), certificate_counter: Some(counter) }
    }

    /// Returns whether the scan has reached its end.
    pub fn is_finished(&self) -> bool {
        self.part_scans.is_empty() && self.certificate_counter.is_none()
    }

    /// Verifies the next heights, and reports damage to the store. It does nothing while a pass is
    /// due, because a report during one causes another. After an error it may be called again.
    pub fn run_step(&mut self) -> Result<()> {
        if self.is_finished() || self.store.needs_restoration() {
            return Ok(());
        }
        let store = self.store.clone();
        store.detect_damage(|| self.verify_heights().and_then(|()| self.count_certificates()))?;
        if self.is_finished() {
            tracing::info!("scanned the local history");
        }
        Ok(())
    }

    fn verify_heights(&mut self) -> Result<()> {
        let Store { history, file_system, .. } = &*self.store;
        while let Some(scan) = self.part_scans.pop_if(|scan| scan.heights.is_empty()) {
            // The other scan goes first, because the error may be permanent.
            self.part_scans.splice(..0, scan.unread_heights.map(PartScan::new));
        }
        let Some(scan) = self.part_scans.last_mut() else { return Ok(()) };
        let local_names = file_system.list_files().for_file("the data directory")?;
        let (first_height, mut verified_bytes) = (*scan.heights.start(), 0);
        let mut step_result = Ok(());
        for _ in 0..STEP_HEIGHT_COUNT {
            let Some(height) = scan.heights.next_back() else { break };
            let result = match scan.verify_height(history, height, &local_names) {
                // The executor may have been writing the certificate slot.
                Err(StoreError::Storage(StorageError::Damaged { .. })) => {
                    scan.verify_height(history, height, &local_names)
                }
                result => result,
            };
            if result.as_ref().is_err_and(StoreError::is_non_media_io_error) {
                let last_height = scan.unread_heights.take().map_or(height, |x| *x.end());
                (scan.unread_heights, step_result) = (Some(height..=last_height), result.map(drop));
                continue;
            }
            if result.as_ref().is_err_and(is_archive_outage) {
                scan.heights = first_height..=height;
            }
            verified_bytes += result?;
            if verified_bytes >= STEP_BYTES {
                break;
            }
        }
        step_result
    }

    /// Releases 0.2.0 and 0.3.0 left the slot of an absent certificate blank, so only their count
    /// shows an erased one. Their heights come first, and must reach that count by themselves.
    /// Once a pass has restored them, each must have a certificate or a copy.
    fn count_certificates(&mut self) -> Result<()> {
        let Store { history, archive, damage, min_certificate_count, .. } = &*self.store;
        let Some(counter) = &mut self.certificate_counter else { return Ok(()) };
        let has_certificate_slot = |height| -> Result<bool> {
            Ok(history.read_record(&history.read_summary(height)?)?.has_certificate_slot)
        };
        let is_each_required = damage.are_counted_certificates_restored();
        let (mut is_certificate_missing, mut step_count) = (false, 0);
        while (is_each_required || counter.certificate_count < *min_certificate_count)
            && counter.height < self.store.get_checkpoint_height()
        {
            if step_count == STEP_HEIGHT_COUNT || archive.is_unreachable() {
                return Ok(());
            }
            let height = counter.height + 1;
            let is_copy = history.restored.locate_height(height)?.is_some();
            let is_counted = is_copy || history.read_intact_certificate(height)?.is_some();
            if is_each_required && (!is_counted || step_count == 0) {
                let has_slot = has_certificate_slot(height)?;
                is_certificate_missing = !is_counted && !has_slot;
                if is_certificate_missing || has_slot {
                    break;
                }
            }
            counter.certificate_count += u64::from(is_counted);
            counter.last_original_height =
                (!is_copy).then_some(height).or(counter.last_original_height);
            (counter.height, step_count) = (height, step_count + 1);
        }
        if counter.certificate_count < counter.height - history.get_base_height()
            && let Some(height) = counter.last_original_height
        {
            is_certificate_missing |=
                counter.certificate_count < *min_certificate_count || has_certificate_slot(height)?;
        }
        if is_certificate_missing {
            let cause = "certificates that the checkpoint counts are missing";
            damage.report_file(CERTIFICATE_COUNT_NAME, &cause);
        }
        self.certificate_counter = None;
        Ok(())
    }
}

fn is_archive_outage(error: &StoreError) -> bool {
    matches!(error, StoreError::Storage(error @ StorageError::Archive(_)) if !error.is_damage())
}

impl PartScan {
    fn new(heights: RangeInclusive<Height>) -> Self {
        Self { heights, is_last_record_local: true, unread_heights: None }
    }

    /// Verifies the data of `height` in the files `local_names`, and returns its approximate length.
    fn verify_height(
        &mut self,
        history: &History,
        height: Height,
        local_names: &[String],
    ) -> Result<u64> {
        // The `LogVerifier` covers the restored copies.
        if history.restored.locate_height(height)?.is_some() {
            return Ok(0);
        }
        let is_local = |name, indexes: RangeInclusive<u32>| {
            let file_name = Series::from_file_name(name).get_file_name(*indexes.end());
            local_names.binary_search(&file_name).is_ok()
        };
        let part = history.get_part(height);
        let (names, index) = (part.names, part.get_slot_index(height));
        let is_certificate_local =
            is_local(names.certificates, part.certificates.find_segments(index));
        if is_certificate_local
            && history.read_intact_certificate(height)?.is_none()
            && part.certificates.is_blank(index)?
        {
            let record = history.read_record(&history.read_summary(height)?)?;
            history.check_certificate_slot(height, &record)?;
        }
        if !self.is_last_record_local
            && !is_local(names.summaries, part.summaries.find_segments(index))
        {
            if !is_certificate_local {
                self.heights = height + 1..=height;
            }
            return Ok(0);
        }
        let summary = history.read_summary(height)?;
        let end_offset = summary.totals.record_bytes;
        self.is_last_record_local =
            is_local(names.records, part.records.find_segments(end_offset - 1..end_offset));
        if !self.is_last_record_local {
            return Ok(0);
        }
        history.read_record(&summary)?;
        if let Some(last_position) = summary.header.entry_count.checked_sub(1) {
            history.read_entry_groups(&summary, 0..=last_position)?;
        }
        Ok(u64::from(summary.record_length)
            + TABLE_ENTRY_BYTES * u64::from(summary.header.entry_count))
    }
}

impl DamageReport {
    /// Returns whether a pass must copy each executed height of release 0.3.0 or earlier that has no
    /// certificate.
    pub(crate) fn are_counted_certificates_reported(&self) -> bool {
        self.get_file_state(CERTIFICATE_COUNT_NAME).is_some()
    }

    /// Returns whether such a pass has ended.
    pub(crate) fn are_counted_certificates_restored(&self) -> bool {
        self.get_file_state(CERTIFICATE_COUNT_NAME) == Some(LossState::Replaced)
    }
}
