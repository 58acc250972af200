//! Reads that cover all bytes of a height, and the ledgers that some heights store.

use std::ops::Range;

use pelham_crypto::threshold::Certificate;
use pelham_ledger::Ledger;
use pelham_storage::{FileSystem, Result, StorageError};
use pelham_types::Height;

use super::{BlockRecord, BlockSummary, History, Source, Totals, iter_series, parse_segment_name};
use crate::rebuild::list_files;

impl History {
    /// Reports the segments that are neither in `file_system` nor archived, once for each.
    pub fn report_missing_files(&self, file_system: &dyn FileSystem) -> Result<()> {
        let names = list_files(file_system, |_| true)?;
        for name in iter_series().flat_map(|x| x.list_missing_files(file_system, &names)) {
            let cause = StorageError::damaged(&name, "the file does not exist");
            self.damage.report_lost_file(&name, || self.report_segment(&name, true, &cause));
        }
        Ok(())
    }

    /// Reads all that the summaries and the records hold of `height`.
    pub fn verify_record(&self, height: Height) -> Result<(BlockSummary, BlockRecord)> {
        let summary = self.read_summary(height)?;
        let record = self.read_record(&summary)?;
        if let Some(last_position) = summary.header.entry_count.checked_sub(1) {
            self.read_entry_groups(&summary, 0..=last_position)?;
        }
        self.read_stored_ledger(&summary, &record)?;
        Ok((summary, record))
    }

    /// Returns the own certificate of the height of `summary`. Fails if its slot has been erased.
    pub fn verify_certificate(
        &self,
        summary: &BlockSummary,
        record: &BlockRecord,
    ) -> Result<Option<Certificate>> {
        let height = summary.header.height;
        let certificate = self.read_intact_certificate(height)?;
        let is_counted = summary.source == Source::Executed
            && self.damage.report.lock().are_certificates_missing;
        if certificate.is_none()
            && (record.has_certificate_slot || is_counted)
            && let Some(name) = self.find_blank_certificate(height)?
        {
            let reason = format!("the certificate slot of height {height} is erased");
            return self.watch_read(height, Err(StorageError::damaged(name, reason)));
        }
        Ok(certificate)
    }

    /// Returns the file in which the certificate slot of `height` is blank, if it is.
    fn find_blank_certificate(&self, height: Height) -> Result<Option<&'static str>> {
        let (source, slot) = self.locate_height(height)?;
        let part = self.get_part(source);
        let is_blank = source != Source::LegacyCopy && part.certificates.is_blank(slot)?;
        Ok(is_blank.then_some(part.names.certificates))
    }

    /// Reports the absent certificate of `height` if it has been erased.
    pub fn report_erased_certificate(&self, height: Height) {
        _ = self.verify_certificate_slot(height);
    }

    fn verify_certificate_slot(&self, height: Height) -> Result<()> {
        if self.read_intact_certificate(height)?.is_none()
            && self.find_blank_certificate(height)?.is_some()
        {
            let summary = self.read_summary(height)?;
            self.verify_certificate(&summary, &self.read_record(&summary)?)?;
        }
        Ok(())
    }

    /// Reads what the history file `series_name` holds of `height`. Returns its approximate length.
    pub fn verify_in_series(&self, series_name: &str, height: Height) -> Result<u64> {
        let names = self.get_part(self.locate_height(height)?.0).names;
        if series_name == names.records {
            return self.verify_record(height).map(|(x, record)| record.estimate_bytes(&x));
        } else if series_name == names.summaries {
            self.read_summary(height)?;
        } else if series_name == names.certificates {
            self.verify_certificate_slot(height)?;
        }
        Ok(0)
    }

    /// Reads what the segment `file_name` of the history holds of each height, and reports the damage.
    /// It omits the heights of earlier releases, which no segment lists.
    pub fn verify_segment(&self, file_name: &str) -> Result<()> {
        let Some((series, index)) = parse_segment_name(file_name) else { return Ok(()) };
        for height in
            self.segment_heights.find_tracked_heights(&series, index).iter().cloned().flatten()
        {
            let result = self.verify_in_series(&series.name, height);
            result.or_else(|error| if error.is_data_loss() { Ok(0) } else { Err(error) })?;
        }
        Ok(())
    }

    /// Returns the ledger after the height of `summary`, if its `record` has stored that.
    pub fn read_stored_ledger(
        &self,
        summary: &BlockSummary,
        record: &BlockRecord,
    ) -> Result<Option<Ledger>> {
        let (height, part) = (summary.header.height, self.get_part(summary.source));
        let stored = record.stored_ledger.as_ref();
        let result = stored.map(|x| part.read_value(x.offsets.clone(), x.checksum, height));
        self.watch_read(height, result.transpose())
    }

    /// Returns the last readable ledger that one of `heights` stores, and the totals of that height.
    pub fn find_stored_ledger(&self, heights: Range<Height>) -> Result<Option<(Ledger, Totals)>> {
        let interval = self.stored_ledger_interval;
        let read_ledger = |height| {
            let summary = self.read_summary(height)?;
            let ledger = self.read_stored_ledger(&summary, &self.read_record(&summary)?)?;
            Ok::<_, StorageError>(ledger.map(|ledger| (ledger, summary.totals)))
        };
        for index in (heights.start.div_ceil(interval)..heights.end.div_ceil(interval)).rev() {
            match (!self.damage.is_missing(index * interval)).then(|| read_ledger(index * interval))
            {
                None | Some(Ok(None) | Err(StorageError::NotBackfilled)) => {}
                Some(Err(error)) if error.is_data_loss() => {}
                Some(result) => return result,
            }
        }
        Ok(None)
    }
}
