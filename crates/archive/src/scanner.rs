//! Finds the archived segments that have a missing or unreadable object.
//!
//! A cursor cycles through every object, and *probes* it: it reads the object's two ends, which
//! finds deletion, truncation and an offline storage class. The store's scrubber reads the rest. Some
//! objects are checked at once: one whose read has failed, the oldest of each series, which an expiry
//! rule deletes first, and the neighbors of a segment whose state has changed.

use std::{collections::VecDeque, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_execution::{ID_CHAIN_NAME, SCRUB_STEPS_PER_SECOND, Store, StoreError};
use pelham_storage::{ArchiveFailure, StorageError, state_file};

use crate::{
    ArchivedFileSystem,
    backend::{ArchiveResult, ObjectRange},
    catalog::{CatalogEntry, find_segment},
    lost_segments::{Loss, LostSegments},
    object::{
        BLOCK_BYTES, MAX_OBJECT_BYTES, PART_BLOCK_COUNT, PART_BYTES, SegmentObjects, count_parts,
        list_blocks,
    },
};

const STATE_NAME: &str = "archive.scan";
/// Without a file of this version, the scan starts again and reports each loss once more.
const FORMAT_VERSION: u32 = 2;
const OLDEST_PROBE_INTERVAL_STEPS: u64 = 5 * SCRUB_STEPS_PER_SECOND;
const SAVE_INTERVAL_STEPS: u64 = 60 * SCRUB_STEPS_PER_SECOND;
/// An object is unreadable once this many reads of one byte fail in a row, while those of another
/// object succeed. Random failures pass each attempt with a probability of at most 1/4.
const READ_ATTEMPT_COUNT: usize = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Depth {
    Probe,
    Verify,
}

/// The next object to probe.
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
    cursor: Cursor,
    /// The file name and the part of each object to check at once.
    suspects: VecDeque<(String, u64, Depth)>,
    /// Whether a read that times out again and again, while others succeed, shows a loss.
    counts_timeouts: bool,
    step_count: u64,
    loss_count: u64,
}

impl Scanner {
    /// Continues at the saved cursor, so that restarts do not keep the scan from any object.
    pub fn new(file_system: Arc<ArchivedFileSystem>, store: Arc<Store>) -> Self {
        let saved = state_file::read_value(&*file_system, STATE_NAME, FORMAT_VERSION);
        let (cursor, lost_segments): (_, LostSegments) = saved.ok().flatten().unwrap_or_default();
        store.archive.set_lost_segment_count(lost_segments.count_unrestored_segments());
        *file_system.reader.lost_segments.lock() = lost_segments;
        let suspects = VecDeque::new();
        Self {
            file_system,
            store,
            cursor,
            suspects,
            counts_timeouts: true,
            step_count: 0,
            loss_count: 0,
        }
    }

    /// Checks the next object and the suspect ones, and reports the losses to the store. Fails if the
    /// archive does not answer, which marks no segment as lost. Call it with each step of the scrubber.
    pub fn run_step(&mut self) -> Result<(), StoreError> {
        let result = self.check_objects();
        let is_unreachable = matches!(result, Err(StorageError::Archive(_)));
        self.store.archive.set_unreachable(is_unreachable);
        Ok(result?)
    }

    /// Probes every object without a rate limit, oldest first, until `is_timed_out`, and reports the
    /// losses to the store. Fails like [`Self::run_step`], and for any timeout.
    pub fn probe_segments(&mut self, is_timed_out: impl Fn() -> bool) -> Result<(), StoreError> {
        // The report takes effect in memory, even if it cannot be saved.
        _ = self.file_system.report_damage(&self.store);
        self.counts_timeouts = false;
        let entries = self.list_entries();
        let segment_count = entries.iter().map(|entry| entry.segment_count).max().unwrap_or(0);
        let mut result = Ok(());
        for index in (0..segment_count).take_while(|_| !is_timed_out()) {
            for entry in entries.iter().filter(|entry| index < entry.segment_count) {
                let mut parts = 0..1;
                while let Some(part) = parts.next().filter(|_| !is_timed_out()) {
                    match self.check_object(entry, index, part, Depth::Probe) {
                        Err(error @ StorageError::Archive(_))
                            if self.file_system.reader.check_archive().is_ok() =>
                        {
                            result = result.and(Err(error));
                        }
                        part_count => parts.end = part_count?,
                    }
                }
            }
        }
        Ok(result?)
    }

    /// Returns the number of losses that this scanner has found.
    pub fn get_loss_count(&self) -> u64 {
        self.loss_count
    }

    fn list_entries(&self) -> Vec<CatalogEntry> {
        let mut entries = self.file_system.get_catalog().entries.clone();
        entries.retain(|entry| entry.series.name != ID_CHAIN_NAME);
        entries
    }

    fn check_objects(&mut self) -> Result<(), StorageError> {
        if self.store.archive.count_lost_segments() > 0 && !self.store.damage.has_heights() {
            self.update_losses(LostSegments::mark_restored)?;
        }
        let entries = self.list_entries();
        if entries.is_empty() {
            return Ok(());
        }
        if self.suspects.is_empty() {
            self.add_suspects(&entries);
        }
        self.advance_cursor(&entries)?;
        while let Some((name, part, depth)) = self.suspects.pop_front() {
            if let Some((entry, index)) = find_segment(&entries, &name) {
                self.check_object(entry, index, part, depth)?;
            }
        }
        self.step_count += 1;
        if self.step_count.is_multiple_of(SAVE_INTERVAL_STEPS) {
            self.update_losses(|_| ())
        } else {
            Ok(())
        }
    }

    /// Applies `update`, and saves the result with the cursor. The store's report is saved first,
    /// because a saved loss is not reported again.
    fn update_losses(&self, update: impl FnOnce(&mut LostSegments)) -> Result<(), StorageError> {
        let mut guard = self.file_system.reader.lost_segments.lock();
        update(&mut guard);
        let state = (self.cursor, guard.clone());
        drop(guard);
        self.store.archive.set_lost_segment_count(state.1.count_unrestored_segments());
        self.store.damage.save_report()?;
        state_file::write_value(&*self.file_system, STATE_NAME, FORMAT_VERSION, &state)
    }

    fn get_loss(&self, entry: &CatalogEntry, index: u32) -> Option<Loss> {
        let objects = self.file_system.locate_segment(entry, index);
        self.file_system.reader.lost_segments.lock().get_loss(&objects)
    }

    /// Returns the first segment of `entry`, from `index` on, that is not known to be lost.
    fn find_intact_segment(&self, entry: &CatalogEntry, index: u32) -> u32 {
        (index..entry.segment_count)
            .find(|x| self.get_loss(entry, *x).is_none())
            .unwrap_or(entry.segment_count)
    }

    fn add_suspects(&mut self, entries: &[CatalogEntry]) {
        let reader = &self.file_system.reader;
        // One failed read suffices to tell an outage from an unreadable object.
        let unavailable = reader.take_unavailable_blocks().pop_first();
        let unavailable = unavailable.map(|(name, block)| (name, block / PART_BLOCK_COUNT));
        for (name, part) in reader.take_failed_objects().into_iter().chain(unavailable) {
            if find_segment(entries, &name)
                .is_some_and(|(entry, x)| self.get_loss(entry, x).is_none())
            {
                self.suspects.push_back((name, part, Depth::Verify));
            }
        }
        if self.step_count.is_multiple_of(OLDEST_PROBE_INTERVAL_STEPS) {
            for entry in entries {
                let name = entry.series.get_file_name(self.find_intact_segment(entry, 0));
                self.suspects.push_back((name, 0, Depth::Probe));
            }
        }
    }

    fn advance_cursor(&mut self, entries: &[CatalogEntry]) -> Result<(), StorageError> {
        let Cursor { entry_index, mut segment_index, mut part } = self.cursor;
        let entry = &entries[entry_index as usize % entries.len()];
        while self.get_loss(entry, segment_index).is_some_and(Loss::is_final) {
            (segment_index, part) = (segment_index + 1, 0);
        }
        let is_archived = segment_index < entry.segment_count;
        self.cursor = if is_archived
            && part + 1 < self.check_object(entry, segment_index, part, Depth::Probe)?
        {
            Cursor { entry_index, segment_index, part: part + 1 }
        } else if segment_index + 1 < entry.segment_count {
            Cursor { entry_index, segment_index: segment_index + 1, part: 0 }
        } else {
            Cursor { entry_index: (entry_index + 1) % entries.len() as u32, ..Cursor::default() }
        };
        Ok(())
    }

    /// Checks one object of the segment `index`, or all of a lost one, and reports a new loss.
    /// Returns the number of the segment's objects, or 0 if it is lost.
    fn check_object(
        &mut self,
        entry: &CatalogEntry,
        index: u32,
        part: u64,
        depth: Depth,
    ) -> Result<u64, StorageError> {
        let objects = &self.file_system.locate_segment(entry, index);
        let known_loss = self.get_loss(entry, index);
        let cause = match known_loss {
            Some(loss) if loss.is_final() => return Ok(0),
            Some(_) => format!("the archive has lost more of {}", objects.file_name),
            None => match self.confirm_part(objects, part, depth)? {
                Ok(file_length) => return Ok(count_parts(file_length)),
                Err(failure) => failure.to_string(),
            },
        };
        let (readable_count, part_count) = self.count_readable_parts(entry, objects)?;
        let is_intact = |part| self.check_part(objects, part, Depth::Verify).is_ok();
        let loss = match known_loss {
            Some(loss)
                if !loss.is_restored
                    && readable_count == part_count
                    && (0..part_count).all(is_intact) =>
            {
                tracing::info!("the archived segment {} is intact again", objects.file_name);
                self.suspects.push_back((entry.series.get_file_name(index + 1), 0, Depth::Probe));
                None
            }
            Some(loss) if readable_count >= loss.readable_count => {
                Some(Loss { readable_count, ..loss })
            }
            _ => {
                // From here on its failed reads show damage to the scrubber, and no cached block hides it.
                self.file_system.reader.invalidate_cache();
                let loss = Some(Loss { readable_count, is_restored: false });
                self.file_system.reader.lost_segments.lock().set_loss(objects, loss);
                self.store.report_segment(&objects.file_name, false, &cause);
                self.loss_count += 1;
                // An expiry rule may have taken the rest of the previous segment.
                let previous = index.checked_sub(1).filter(|x| self.get_loss(entry, *x).is_some());
                for index in previous.into_iter().chain([self.find_intact_segment(entry, index)]) {
                    self.suspects.push_back((entry.series.get_file_name(index), 0, Depth::Probe));
                }
                loss
            }
        };
        if loss != known_loss {
            self.update_losses(|segments| segments.set_loss(objects, loss))?;
        }
        Ok(0)
    }

    /// Returns the number of a lost segment's objects that pass a probe, and the number that it
    /// should have. Only a readable object tells the latter, so it is otherwise an upper estimate.
    fn count_readable_parts(
        &self,
        entry: &CatalogEntry,
        objects: &SegmentObjects,
    ) -> ArchiveResult<(u64, u64)> {
        let mut part_count = count_parts(2 * entry.archived_bytes / u64::from(entry.segment_count));
        let (mut part, mut readable_count) = (0, 0);
        while part < part_count {
            let probe_part = || self.check_part(objects, part, Depth::Probe);
            if let Ok(file_length) = probe_part().or_else(|_| probe_part()) {
                (part_count, readable_count) = (count_parts(file_length), readable_count + 1);
            }
            part += 1;
        }
        // The failures may have been those of an outage.
        let failure = ArchiveFailure::Unavailable("no object is readable".into());
        let result = self.file_system.reader.check_failure(&failure);
        result.map(|()| (readable_count, part_count))
    }

    /// The outer error is an outage of the archive, and the inner one a loss of the object.
    fn confirm_part(
        &self,
        objects: &SegmentObjects,
        part: u64,
        depth: Depth,
    ) -> ArchiveResult<ArchiveResult<u64>> {
        let reader = &self.file_system.reader;
        let mut control_keys = reader.list_control_keys();
        let mut check_part = || {
            let result = self.check_part(objects, part, depth);
            if let Err(failure) = &result {
                // A stall may affect all objects of segments, and spare the probe object.
                if matches!(failure, ArchiveFailure::TimedOut(_)) {
                    control_keys.retain(|key| *key != reader.get_probe_key());
                }
                let failure = self.convert_timeout(failure.clone());
                reader.check_repeated_failure(&failure, &mut control_keys)?;
                return Ok(Err(failure));
            }
            Ok::<_, ArchiveFailure>(result)
        };
        let mut result = check_part()?;
        if result.is_err() {
            result = check_part()?;
        }
        if let Err(failure @ ArchiveFailure::Unavailable(_)) = &result {
            self.confirm_unreadable_object(&objects.get_key(part), failure, control_keys)?;
        }
        Ok(result)
    }

    /// Turns a timeout into a failure that may be specific to its object, if timeouts count.
    fn convert_timeout(&self, failure: ArchiveFailure) -> ArchiveFailure {
        match failure {
            ArchiveFailure::TimedOut(reason) if self.counts_timeouts => {
                ArchiveFailure::Unavailable(reason)
            }
            failure => failure,
        }
    }

    /// Fails unless `failure` is specific to the object `key`. Its reads and the control reads have
    /// the same length, so a fault that depends on the length of a download affects both equally.
    fn confirm_unreadable_object(
        &self,
        key: &str,
        failure: &ArchiveFailure,
        mut control_keys: Vec<String>,
    ) -> ArchiveResult<()> {
        let reader = &self.file_system.reader;
        let range = self.find_unreadable_byte(key)?.ok_or_else(|| failure.clone())?;
        for _ in 0..READ_ATTEMPT_COUNT {
            match reader.get_backend()?.probe_range(&range) {
                Ok(_) => return Err(failure.clone()),
                Err(x) => {
                    reader.check_repeated_failure(&self.convert_timeout(x), &mut control_keys)?
                }
            }
        }
        Ok(())
    }

    /// Reads the object `key` in ranges of `BLOCK_BYTES`, and bisects the first that fails.
    fn find_unreadable_byte(&self, key: &str) -> ArchiveResult<Option<ObjectRange>> {
        let backend = self.file_system.reader.get_backend()?;
        let read_length = |range| match backend
            .probe_range(&(key.into(), range))
            .map_err(|x| self.convert_timeout(x))
        {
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
