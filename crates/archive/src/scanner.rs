//! Finds the archived segments that have a missing or unreadable object.
//!
//! Two cursors cycle through every object. One *probes*: it reads an object's two ends, which
//! finds deletion, truncation and an offline storage class. The other verifies whole objects. Some
//! segments are *suspects*, and are checked at once: one whose read has failed, the oldest of each
//! series, which an expiry rule deletes first, and the one after a segment whose state has changed.

use std::{collections::VecDeque, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_execution::{ID_CHAIN_NAME, LossState, Store, StoreError};
use pelham_storage::{ArchiveFailure, StorageError, state_file};

use crate::{
    ArchivedFileSystem,
    backend::{ArchiveResult, ObjectRange},
    catalog::{CatalogEntry, find_segment},
    object::{BLOCK_BYTES, MAX_OBJECT_BYTES, PART_BYTES, SegmentObjects, count_parts, list_blocks},
};

const CURSORS_NAME: &str = "archive.scan";
const FORMAT_VERSION: u32 = 1;
/// The rate at which [`Scanner::run_step`] is called.
pub const SCAN_STEPS_PER_SECOND: u64 = 5;
/// The time in which all objects are verified, within the two limits below.
const VERIFICATION_PERIOD_SECONDS: u64 = 30 * 86_400;
const MIN_VERIFIED_BYTES_PER_SECOND: u64 = 256 << 10;
const MAX_VERIFIED_BYTES_PER_SECOND: u64 = 16 << 20;
const OLDEST_PROBE_INTERVAL_STEPS: u64 = 5 * SCAN_STEPS_PER_SECOND;
const SAVE_INTERVAL_STEPS: u64 = 60 * SCAN_STEPS_PER_SECOND;
/// An object is unreadable once this many reads of one byte fail in a row, while those of another
/// object succeed. Random failures pass each attempt with a probability of at most 1/4.
const READ_ATTEMPT_COUNT: usize = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Depth {
    Probe,
    Verify,
    /// Probes only the first object of a segment.
    ProbeFirstPart,
}

/// The next object to check.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
struct Cursor {
    entry_index: u32,
    segment_index: u32,
    part: u64,
}

/// The single scanner of a data directory's archive. After an error it may simply be called again.
pub struct Scanner {
    file_system: Arc<ArchivedFileSystem>,
    store: Arc<Store>,
    /// By [`Depth`].
    cursors: [Cursor; 2],
    /// File names.
    suspects: VecDeque<(String, Depth)>,
    step_count: u64,
    loss_count: u64,
    /// The verified bytes that the steps' allowance has not yet covered.
    excess_bytes: u64,
}

impl Scanner {
    /// Continues at the saved cursors, so that restarts do not keep the scan from any object.
    pub fn new(file_system: Arc<ArchivedFileSystem>, store: Arc<Store>) -> Self {
        let saved = state_file::read_value(&*file_system, CURSORS_NAME, FORMAT_VERSION);
        let (cursors, suspects) = (saved.ok().flatten().unwrap_or_default(), VecDeque::new());
        Self {
            file_system,
            store,
            cursors,
            suspects,
            step_count: 0,
            loss_count: 0,
            excess_bytes: 0,
        }
    }

    /// Checks the suspects and the next objects, and records the results in the store. Fails if
    /// the archive does not answer, which marks no segment as lost.
    pub fn run_step(&mut self) -> Result<(), StoreError> {
        let result = self.check_objects();
        let is_unreachable = matches!(result, Err(StoreError::Storage(StorageError::Archive(_))));
        self.store.archive.set_unreachable(is_unreachable);
        result
    }

    /// Probes every segment without a rate limit, oldest first, until `is_timed_out`, and records the
    /// results in the store. Fails like [`Self::run_step`].
    pub fn probe_segments(&mut self, is_timed_out: impl Fn() -> bool) -> Result<(), StoreError> {
        // The report takes effect in memory, even if it cannot be saved.
        _ = self.file_system.report_damage(&self.store);
        let entries = self.list_entries();
        let segment_count = entries.iter().map(|entry| entry.segment_count).max().unwrap_or(0);
        let mut result = Ok(());
        for index in (0..segment_count).take_while(|_| !is_timed_out()) {
            for CatalogEntry { series, .. } in entries.iter().take_while(|_| !is_timed_out()) {
                match self.check_suspect(&entries, &series.get_file_name(index), Depth::Probe) {
                    Err(error @ StoreError::Storage(StorageError::Archive(_)))
                        if self.file_system.reader.check_archive().is_ok() =>
                    {
                        result = result.and(Err(error));
                    }
                    other_result => other_result?,
                }
            }
        }
        result
    }

    /// Returns the number of lost segments that this scanner has found.
    pub fn get_loss_count(&self) -> u64 {
        self.loss_count
    }

    fn list_entries(&self) -> Vec<CatalogEntry> {
        let mut entries = self.file_system.get_catalog().entries.clone();
        entries.retain(|entry| entry.series.name != ID_CHAIN_NAME);
        entries
    }

    fn check_objects(&mut self) -> Result<(), StoreError> {
        let entries = self.list_entries();
        if entries.is_empty() {
            return Ok(());
        }
        if self.suspects.is_empty() {
            self.add_suspects(&entries);
        }
        self.advance_cursor(&entries, Depth::Probe)?;
        let rate = (self.file_system.get_archived_bytes() / VERIFICATION_PERIOD_SECONDS)
            .clamp(MIN_VERIFIED_BYTES_PER_SECOND, MAX_VERIFIED_BYTES_PER_SECOND);
        self.excess_bytes = self.excess_bytes.saturating_sub(rate / SCAN_STEPS_PER_SECOND);
        if self.excess_bytes == 0 {
            self.excess_bytes = self.advance_cursor(&entries, Depth::Verify)?;
        }
        while let Some((name, depth)) = self.suspects.pop_front() {
            self.check_suspect(&entries, &name, depth)?;
        }
        self.step_count += 1;
        if self.step_count.is_multiple_of(SAVE_INTERVAL_STEPS) {
            state_file::write_value(
                &*self.file_system,
                CURSORS_NAME,
                FORMAT_VERSION,
                &self.cursors,
            )?;
        }
        Ok(())
    }

    fn add_suspects(&mut self, entries: &[CatalogEntry]) {
        for name in self.file_system.reader.take_failed_files() {
            if let Some((entry, index)) = find_segment(entries, &name)
                && self.store.archive.get_loss_state(&entry.series.name, index).is_none()
            {
                self.suspects.push_back((name, Depth::Verify));
            }
        }
        if self.step_count.is_multiple_of(OLDEST_PROBE_INTERVAL_STEPS) {
            for CatalogEntry { series, .. } in entries {
                let index = self.store.archive.find_intact_segment(&series.name, 0);
                self.suspects.push_back((series.get_file_name(index), Depth::ProbeFirstPart));
            }
        }
    }

    /// Checks the object at the cursor of `depth`, and returns its approximate length.
    fn advance_cursor(
        &mut self,
        entries: &[CatalogEntry],
        depth: Depth,
    ) -> Result<u64, StorageError> {
        let mut cursor = self.cursors[depth as usize];
        let entry = &entries[cursor.entry_index as usize % entries.len()];
        let get_state = |index| self.store.archive.get_loss_state(&entry.series.name, index);
        while get_state(cursor.segment_index) == Some(LossState::Replaced) {
            (cursor.segment_index, cursor.part) = (cursor.segment_index + 1, 0);
        }
        let mut file_length = 0;
        if cursor.segment_index < entry.segment_count {
            let objects = self.file_system.locate_segment(entry, cursor.segment_index);
            let result = self.confirm_part(&objects, cursor.part, depth)?;
            let is_lost = get_state(cursor.segment_index).is_some();
            let is_last_part = result.as_ref().is_ok_and(|x| cursor.part + 1 >= count_parts(*x));
            let may_have_changed = if is_lost { is_last_part } else { result.is_err() };
            if may_have_changed {
                self.suspects.push_back((objects.file_name, Depth::Verify));
            }
            file_length = result.unwrap_or(0);
        }
        cursor.part += 1;
        if cursor.part >= count_parts(file_length) {
            (cursor.segment_index, cursor.part) = (cursor.segment_index + 1, 0);
        }
        if cursor.segment_index >= entry.segment_count {
            let entry_index = (cursor.entry_index + 1) % entries.len() as u32;
            cursor = Cursor { entry_index, ..Cursor::default() };
        }
        self.cursors[depth as usize] = cursor;
        Ok(file_length.min(PART_BYTES))
    }

    /// Checks each object of the segment `name`, and records a change of its state.
    fn check_suspect(
        &mut self,
        entries: &[CatalogEntry],
        name: &str,
        depth: Depth,
    ) -> Result<(), StoreError> {
        let Some((entry, index)) = find_segment(entries, name) else {
            return Ok(());
        };
        let (was_lost, depth) = match self.store.archive.get_loss_state(&entry.series.name, index) {
            Some(LossState::Replaced) => return Ok(()),
            Some(_) => (true, Depth::Verify),
            None => (false, depth),
        };
        let failure = self.find_failure(&self.file_system.locate_segment(entry, index), depth)?;
        if failure.is_some() != was_lost {
            match &failure {
                Some(failure) => tracing::error!("{failure}; its data is restored from the peers"),
                None => tracing::info!("the archived segment {name} is intact again"),
            }
            self.loss_count += u64::from(failure.is_some());
            self.store.archive.set_segment_lost(&entry.series.name, index, failure.is_some())?;
            let next_index = match was_lost {
                true => index + 1,
                false => self.store.archive.find_intact_segment(&entry.series.name, index),
            };
            self.suspects.push_back((entry.series.get_file_name(next_index), Depth::Probe));
        }
        Ok(())
    }

    fn find_failure(
        &self,
        objects: &SegmentObjects,
        depth: Depth,
    ) -> Result<Option<ArchiveFailure>, StorageError> {
        let (mut part, mut part_count) = (0, 1);
        while part < part_count {
            match self.confirm_part(objects, part, depth)? {
                Ok(_) if depth == Depth::ProbeFirstPart => break,
                Ok(file_length) => (part, part_count) = (part + 1, count_parts(file_length)),
                Err(failure) => return Ok(Some(failure)),
            }
        }
        Ok(None)
    }

    /// The outer error is an outage of the archive, and the inner one a loss of the object.
    fn confirm_part(
        &self,
        objects: &SegmentObjects,
        part: u64,
        depth: Depth,
    ) -> ArchiveResult<ArchiveResult<u64>> {
        let reader = &self.file_system.reader;
        let mut result = self.check_part(objects, part, depth);
        if let Err(failure) = &result {
            reader.check_failure(failure)?;
            result = self.check_part(objects, part, Depth::Verify);
        }
        match &result {
            Ok(_) => {}
            Err(failure @ ArchiveFailure::Unavailable(_)) => {
                self.confirm_unreadable_object(&objects.get_key(part), failure)?;
            }
            // The archive may have gone during the last read.
            Err(failure) => reader.check_failure(failure)?,
        }
        Ok(result)
    }

    /// Fails unless `failure` is specific to the object `key`. Its reads and the control reads have
    /// the same length, so a fault that depends on the length of a download affects both equally.
    fn confirm_unreadable_object(&self, key: &str, failure: &ArchiveFailure) -> ArchiveResult<()> {
        let reader = &self.file_system.reader;
        let range = self.find_unreadable_byte(key)?.ok_or_else(|| failure.clone())?;
        let mut control_keys = reader.list_control_keys();
        reader.check_repeated_failure(failure, &mut control_keys)?;
        for _ in 0..READ_ATTEMPT_COUNT {
            match reader.get_backend()?.probe_range(&range) {
                Ok(_) => return Err(failure.clone()),
                Err(failure) => reader.check_repeated_failure(&failure, &mut control_keys)?,
            }
        }
        Ok(())
    }

    /// Reads the object `key` in ranges of `BLOCK_BYTES`, and bisects the first that fails.
    fn find_unreadable_byte(&self, key: &str) -> ArchiveResult<Option<ObjectRange>> {
        let backend = self.file_system.reader.get_backend()?;
        let read_length = |range| match backend.probe_range(&(key.into(), range)) {
            Err(ArchiveFailure::Unavailable(_)) => Ok(None),
            result => result.map(|bytes| Some(bytes.len() as u64)),
        };
        for mut start in (0..MAX_OBJECT_BYTES).step_by(BLOCK_BYTES as usize) {
            match read_length(start..start + BLOCK_BYTES)? {
                Some(BLOCK_BYTES) => continue,
                Some(_) => break,
                None => {}
            }
            // Most faults include the first byte of the range.
            if read_length(start..start + 1)?.is_some() {
                for length in (0..BLOCK_BYTES.ilog2()).rev().map(|exponent| 1 << exponent) {
                    start += read_length(start..start + length)?.unwrap_or(0);
                }
            }
            return Ok(Some((key.into(), start..start + 1)));
        }
        Ok(None)
    }

    /// Returns the segment's length.
    fn check_part(&self, objects: &SegmentObjects, part: u64, depth: Depth) -> ArchiveResult<u64> {
        let backend = self.file_system.reader.get_backend()?;
        if depth == Depth::Verify {
            return objects.verify_part(part, &backend.read_object(&objects.get_key(part))?);
        }
        let read_length = |index| -> ArchiveResult<u64> {
            let bytes = backend.probe_range(&objects.locate_blocks(&(index..index + 1)))?;
            Ok(objects.decode_blocks(index..index + 1, &bytes)?[0].file_length)
        };
        let file_length = read_length(part * PART_BYTES / BLOCK_BYTES)?;
        list_blocks(part, file_length).skip(1).last().map_or(Ok(file_length), read_length)
    }
}
