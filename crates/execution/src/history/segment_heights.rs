//! The heights that depend on each segment, so that a lost segment makes only those suspect.
//!
//! Each series has a file with a slot for each segment, whose few ranges may include other heights.
//! Slot 0 has the heights that precede the file. They stand in for each empty slot, as of the segments
//! that an earlier release has archived. The last slot is empty, which shows a truncation. A blank or
//! unreadable slot is damaged, and stands for all heights.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use parking_lot::Mutex;
use pelham_storage::{FileSystem, Result, Series, StorageError};
use pelham_types::Height;

use super::{COPY_LOG_NAME, EXECUTED_NAMES, copies::COPY_NAMES};
use crate::{
    LOG_NAME,
    height_set::{ALL_HEIGHTS, HeightSet},
    repair::CHUNK_LOG_NAME,
    slot_file::{SlotFile, SlotValue},
};

/// Each series, and the file of its heights. The logs come first.
const SERIES_NAMES: [(&str, &str); 9] = [
    (LOG_NAME, "store.heights.log"),
    (CHUNK_LOG_NAME, "store.heights.repair_log"),
    (COPY_LOG_NAME, "store.heights.backfill_log"),
    (EXECUTED_NAMES.summaries, "store.heights.summaries"),
    (EXECUTED_NAMES.records, "store.heights.records"),
    (EXECUTED_NAMES.certificates, "store.heights.certificates"),
    (COPY_NAMES.summaries, "store.heights.backfill_summaries"),
    (COPY_NAMES.records, "store.heights.backfill_records"),
    (COPY_NAMES.certificates, "store.heights.backfill_certificates"),
];
const LOG_COUNT: usize = 3;
const RANGE_COUNT: usize = 4;

impl SlotValue for [Range<Height>; RANGE_COUNT] {
    const ENCODED_BYTES: usize = RANGE_COUNT * 2 * size_of::<Height>();
}

type HeightsFile = SlotFile<[Range<Height>; RANGE_COUNT]>;

#[derive(Debug)]
pub struct SegmentHeights {
    /// In the order of [`SERIES_NAMES`].
    files: Vec<HeightsFile>,
    /// By file and slot, the heights that are not yet saved.
    unsaved: Mutex<BTreeMap<(usize, u64), HeightSet>>,
    /// Serializes the writes, which do not block [`Self::add_height`].
    save_lock: Mutex<()>,
}

/// Iterates over the series that hold heights or their chunks.
pub fn iter_series() -> impl Iterator<Item = Series> {
    SERIES_NAMES.into_iter().enumerate().map(|(index, (name, _))| match index < LOG_COUNT {
        true => Series::from_log_name(name),
        false => Series::from_file_name(name),
    })
}

/// Returns the series and the index of the segment `file_name`.
pub fn parse_segment_name(file_name: &str) -> Option<(Series, u32)> {
    iter_series().find_map(|series| series.parse_file_name(file_name).map(|index| (series, index)))
}

fn get_slot(series_name: &str, index: u32) -> (usize, u64) {
    let position = SERIES_NAMES.iter().position(|(name, _)| *name == series_name);
    (position.expect("a listed series"), 1 + u64::from(index))
}

impl SegmentHeights {
    pub fn open(file_system: &Arc<dyn FileSystem>) -> Result<Self> {
        let files = SERIES_NAMES.iter().map(|(_, name)| SlotFile::open(file_system.clone(), name));
        let files = files.collect::<Result<_>>()?;
        Ok(Self { files, unsaved: Mutex::default(), save_lock: Mutex::default() })
    }

    pub fn owns_file(name: &str) -> bool {
        SERIES_NAMES.iter().any(|(_, own_name)| *own_name == name)
    }

    /// Prepares the files for writes. One without slot 0 assigns the store's `heights` to each local segment.
    pub fn open_writer(&self, local_names: &[String], heights: HeightSet) -> Result<()> {
        let mut first_slots = Vec::new();
        for (position, (file, series)) in self.files.iter().zip(iter_series()).enumerate() {
            let slot_count = file.read_slot_count()?;
            file.prepare_append(slot_count)?;
            let indexes = local_names.iter().filter_map(|name| series.parse_file_name(name));
            if !matches!(file.read_intact_slot(0), Ok(Some(_))) {
                first_slots.push(((position, 0), heights.clone()));
                let slots = indexes.map(|index| (get_slot(&series.name, index), heights.clone()));
                self.unsaved.lock().extend(slots.filter(|_| !heights.is_empty()));
            } else if self.read_slot((position, slot_count - 1)).is_some() {
                let slots = slot_count..=indexes.max().map_or(0, |index| 1 + u64::from(index));
                let lost_slots =
                    slots.map(|x| ((position, x), HeightSet::from_iter([ALL_HEIGHTS])));
                self.unsaved.lock().extend(lost_slots);
            }
        }
        self.save_heights()?;
        self.unsaved.lock().extend(first_slots);
        self.save_heights()
    }

    /// Records that `height` depends on the segment `index` of the series `series_name`.
    pub fn add_height(&self, series_name: &str, index: u32, height: Height) {
        self.unsaved
            .lock()
            .entry(get_slot(series_name, index))
            .or_default()
            .insert(height..height + 1);
    }

    /// Returns the heights that may depend on the segment `file_name`.
    pub fn find_heights(&self, file_name: &str) -> HeightSet {
        let _guard = self.save_lock.lock();
        let Some((series, index)) = parse_segment_name(file_name) else {
            return self.read_untracked_heights(EXECUTED_NAMES.records);
        };
        let slot = get_slot(&series.name, index);
        let mut heights =
            self.read_slot(slot).unwrap_or_else(|| self.read_untracked_heights(&series.name));
        heights.extend(self.unsaved.lock().get(&slot).into_iter().flat_map(|x| x.iter().cloned()));
        heights
    }

    /// Like [`Self::find_heights`], without the heights that merely stand in for unknown ones.
    pub fn find_tracked_heights(&self, series: &Series, index: u32) -> HeightSet {
        let mut heights = self.find_heights(&series.get_file_name(index));
        if heights.contains(&(Height::MAX - 1)) {
            heights.clear();
        }
        self.read_untracked_heights(&series.name).iter().for_each(|x| heights.remove(x.clone()));
        heights
    }

    /// Returns whether `height` precedes the files, like those of an earlier release.
    pub fn is_untracked(&self, height: Height) -> bool {
        self.read_untracked_heights(EXECUTED_NAMES.records).contains(&height)
    }

    /// Returns the heights that precede the file of the series `series_name`.
    fn read_untracked_heights(&self, series_name: &str) -> HeightSet {
        let first_slot = (get_slot(series_name, 0).0, 0);
        self.read_slot(first_slot).unwrap_or_else(|| HeightSet::from_iter([ALL_HEIGHTS]))
    }

    /// Returns `None` for a slot that is empty or beyond the end, and all heights for a damaged one.
    fn read_slot(&self, (position, slot): (usize, u64)) -> Option<HeightSet> {
        let file = &self.files[position];
        let is_erased =
            || Ok::<_, StorageError>(slot < file.read_slot_count()? && file.is_blank(slot)?);
        match file.read_intact_slot(slot) {
            Ok(Some(ranges)) => Some(HeightSet::from_iter(ranges)),
            Ok(None) if matches!(is_erased(), Ok(false)) => None,
            _ => Some(HeightSet::from_iter([ALL_HEIGHTS])),
        }
    }

    /// Makes the added heights durable.
    pub fn save_heights(&self) -> Result<()> {
        let _guard = self.save_lock.lock();
        let unsaved = std::mem::take(&mut *self.unsaved.lock());
        for (&(position, slot), added) in &unsaved {
            let mut heights =
                self.read_slot((position, slot)).filter(|_| slot > 0).unwrap_or_default();
            heights.extend(added.iter().cloned());
            let file = &self.files[position];
            file.clear_unreadable_slot(slot)?;
            (file.read_slot_count()?..=slot + 1).try_for_each(|x| file.write_empty_slot(x))?;
            file.write_slot(slot, &cover_heights(heights))?;
        }
        let positions = BTreeSet::from_iter(unsaved.keys().map(|(position, _)| *position));
        positions.into_iter().try_for_each(|position| self.files[position].sync_data())
    }
}

/// Covers `heights` by filling all but their largest gaps.
fn cover_heights(mut heights: HeightSet) -> [Range<Height>; RANGE_COUNT] {
    let mut gaps =
        Vec::from_iter(heights.iter().zip(heights.iter().skip(1)).map(|(x, y)| x.end..y.start));
    gaps.sort_by_key(|gap| gap.end - gap.start);
    heights.extend(gaps.into_iter().rev().skip(RANGE_COUNT - 1));
    let mut ranges = heights.iter().cloned();
    // Zeros would be an empty slot.
    std::array::from_fn(|_| ranges.next().unwrap_or(1..1))
}
