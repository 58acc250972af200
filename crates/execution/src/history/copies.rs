//! The *copies*: the heights that were fetched, because they precede the store's snapshot or were
//! damaged. They take precedence on reads.
//!
//! Their files have the format of the executed ones, and are appended in any order of heights. A
//! map locates each run of consecutive heights. The files are named after their first use, the backfill.

use std::{ops::Range, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::RwLock;
use pelham_ledger::Ledger;
use pelham_storage::{
    File, FileSystem, IoContext, Log, LogPosition, Result, StorageError, state_file,
};
use pelham_types::{CertifiedHeader, Height};

use super::{History, HistoryPart, PartNames, Totals};
use crate::auxiliary_log::AuxiliaryLog;

pub const COPIES_PREFIX: &str = "store.history.backfill.";
/// The name of the log that holds the batches of the copies.
pub const COPY_LOG_NAME: &str = "store.history.backfill.log";
pub const MAP_NAME: &str = "store.history.backfill.progress";
/// Version 1, up to release 0.6.0, holds the progress of one backfill.
const FORMAT_VERSION: u32 = 2;
pub const COPY_NAMES: PartNames = PartNames {
    summaries: "store.history.backfill.summaries",
    records: "store.history.backfill.records",
    certificates: "store.history.backfill.certificates",
};

/// The durable copies.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct CopyMap {
    /// The snapshot from which the store started, and the totals from which execution continued.
    pub snapshot: Option<(CertifiedHeader, Totals)>,
    /// Disjoint and ascending runs of heights, each with the slot of its first height.
    runs: Vec<(Range<Height>, u64)>,
    /// The slot of the last appended copy. Slot 0 is unused.
    pub last_slot: u64,
    pub record_bytes: u64,
    pub log_position: LogPosition,
}

#[derive(Debug)]
pub struct Copies {
    file_system: Arc<dyn FileSystem>,
    pub part: HistoryPart,
    pub log: AuxiliaryLog,
    /// Whether an earlier release has written the map, which only bounds the files' lengths.
    is_legacy: bool,
    map: RwLock<Arc<CopyMap>>,
}

impl CopyMap {
    pub fn from_snapshot(certified: CertifiedHeader, totals: Totals) -> Self {
        Self { snapshot: Some((certified, totals)), ..Self::default() }
    }

    /// The map of an earlier release lacks `record_bytes`.
    pub fn read_file(file_system: &dyn FileSystem) -> Result<Option<Self>> {
        let convert_progress = |(certified, totals, ledger, log_position): (_, _, Ledger, _)| {
            let mut map = Self { log_position, ..Self::from_snapshot(certified, totals) };
            (1..=ledger.get_last_block().round).for_each(|height| map.push_height(height));
            map
        };
        match state_file::read_value(file_system, MAP_NAME, FORMAT_VERSION) {
            Err(StorageError::UnsupportedVersion { found: 1, .. }) => {
                Ok(state_file::read_value(file_system, MAP_NAME, 1)?.map(convert_progress))
            }
            result => result,
        }
    }

    pub fn write_file(&self, file_system: &dyn FileSystem) -> Result<()> {
        state_file::write_with_copy(file_system, MAP_NAME, FORMAT_VERSION, self)
    }

    /// Returns the height of the snapshot, or 0.
    pub fn get_base_height(&self) -> Height {
        self.snapshot.map_or(0, |(certified, _)| certified.header.height)
    }

    /// Returns the highest height with a copy, or 0.
    pub fn get_last_height(&self) -> Height {
        self.runs.last().map_or(0, |(heights, _)| heights.end - 1)
    }

    /// Returns the heights up to the snapshot's that have no copy yet.
    pub fn get_unfilled_heights(&self) -> Range<Height> {
        let extend_prefix =
            |end, (x, _): &(Range<Height>, _)| if x.start == end { x.end } else { end };
        let end = self.get_base_height() + 1;
        self.runs.iter().fold(1, extend_prefix).min(end)..end
    }

    pub fn find_slot(&self, height: Height) -> Option<u64> {
        let (heights, slot) = self.runs.get(self.runs.partition_point(|x| x.0.end <= height))?;
        Some(slot + height.checked_sub(heights.start)?)
    }

    /// Assigns the next slot to `height`, in place of any earlier one.
    pub fn push_height(&mut self, height: Height) {
        self.last_slot += 1;
        let mut index = self.runs.partition_point(|(heights, _)| heights.end <= height);
        if self.find_slot(height).is_some() {
            let (Range { start, end }, slot) = self.runs[index].clone();
            let rests = [(start..height, slot), (height + 1..end, slot + height + 1 - start)];
            self.runs.splice(index..=index, rests.into_iter().filter(|rest| !rest.0.is_empty()));
            index += usize::from(start < height);
        }
        match self.runs[..index].last_mut() {
            Some((run, slot))
                if run.end == height && *slot + height - run.start == self.last_slot =>
            {
                run.end += 1;
            }
            _ => self.runs.insert(index, (height..height + 1, self.last_slot)),
        }
    }
}

impl Copies {
    /// Opens all files but the log. `segment_bytes` is the log's segment size.
    pub fn open(file_system: &Arc<dyn FileSystem>, segment_bytes: Option<u32>) -> Result<Self> {
        let mut map = CopyMap::read_file(&**file_system)?.unwrap_or_default();
        let part = HistoryPart::open(file_system, COPY_NAMES, segment_bytes)?;
        let mut is_legacy = false;
        if map.last_slot > 0 && map.record_bytes == 0 {
            // An earlier release has padded the files of a finished backfill, and may have archived them.
            map.record_bytes = part.records.get_length().for_file(COPY_NAMES.records)?.max(1);
            for slot_count in
                [part.summaries.read_slot_count()?, part.certificates.read_slot_count()?]
            {
                map.last_slot = map.last_slot.max(slot_count.saturating_sub(1));
            }
            is_legacy = true;
        }
        let log = AuxiliaryLog::new(file_system.clone(), COPY_LOG_NAME, segment_bytes);
        Ok(Self {
            file_system: file_system.clone(),
            part,
            log,
            is_legacy,
            map: RwLock::new(Arc::new(map)),
        })
    }

    /// Prepares the files for the next copy. `history` contains `self`.
    pub fn open_writer(&self, history: &History) -> Result<()> {
        let map = self.get_map();
        self.log.open_writer(map.log_position, history)?;
        if map.last_slot > 0 {
            for (file, length) in self.part.list_files(map.last_slot + 1, map.record_bytes) {
                let report_end = |start: u64| {
                    for name in file.list_segment_names(start..length) {
                        history.report_segment(
                            &name,
                            true,
                            &StorageError::damaged(&name, "its end is lost"),
                        );
                    }
                    history.damage.save_report()
                };
                let found_length = file.get_length().for_file(COPIES_PREFIX)?;
                if found_length < length && !self.is_legacy {
                    report_end(found_length)?;
                }
                if file.prepare_append(length)? {
                    report_end(length - 1)?;
                }
                // This lets a file move that has had no segments, because it precedes the archive.
                file.end_full_segment().for_file(COPIES_PREFIX)?;
            }
        }
        let log_position = self.log.sync_records()?;
        if log_position != map.log_position || self.is_legacy {
            self.publish_map(CopyMap { log_position, ..(*map).clone() })?;
        }
        Ok(())
    }

    pub fn owns_file(name: &str) -> bool {
        name.strip_suffix(".copy").unwrap_or(name) == MAP_NAME
            || COPY_NAMES.owns_file(name)
            || Log::owns_file(COPY_LOG_NAME, name)
    }

    pub fn get_map(&self) -> Arc<CopyMap> {
        self.map.read().clone()
    }

    /// Makes the copies of `map` durable, and then visible. Its log position must be synced.
    pub fn publish_map(&self, map: CopyMap) -> Result<()> {
        self.part.sync_files()?;
        map.write_file(&*self.file_system)?;
        *self.map.write() = Arc::new(map);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn map_locates_the_last_copy_of_each_height_and_merges_consecutive_ones() {
        let (mut map, mut expected) = (CopyMap::default(), BTreeMap::new());
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for run_count in 1..200 {
            let start = rng.random_range(1..100);
            for height in start..start + rng.random_range(1..10) {
                map.push_height(height);
                expected.insert(height, map.last_slot);
            }
            assert!((0..120).all(|x| map.find_slot(x) == expected.get(&x).copied()));
            assert!(map.runs.len() < 2 * run_count);
        }
    }
}
