//! The archived segments that have a missing or unreadable object.

use std::{
    collections::BTreeMap,
    io,
    ops::{Range, RangeInclusive},
};

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_storage::{LogLocation, Series};
use rangemap::RangeMap;

/// How far the replacement of a lost segment is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum LossState {
    /// No restoration pass has started since the loss was found.
    Detected,
    /// The current pass covers the segment.
    Restoring,
    /// No height depends on the segment, and each chunk that it held is copied or queued for repair.
    Replaced,
}

/// By series name and segment index.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct LostSegments(BTreeMap<String, RangeMap<u32, LossState>>);

impl LostSegments {
    pub fn get_state(&self, series_name: &str, index: u32) -> Option<LossState> {
        self.0.get(series_name)?.get(&index).copied()
    }

    pub fn get_file_state(&self, file_name: &str) -> Option<LossState> {
        self.0.iter().find_map(|(name, states)| {
            let series = [Series::from_log_name(name), Series::from_file_name(name)];
            states.get(&series.iter().find_map(|x| x.parse_file_name(file_name))?).copied()
        })
    }

    pub fn set_state(&mut self, series_name: &str, indexes: Range<u32>, state: Option<LossState>) {
        let states = self.0.entry(series_name.into()).or_default();
        match state {
            Some(state) => states.insert(indexes, state),
            None => states.remove(indexes),
        }
    }

    pub fn replace_states(&mut self, old_state: LossState, new_state: LossState) {
        for (series_name, indexes, state) in self.list_ranges() {
            if state == old_state {
                self.set_state(&series_name, indexes, Some(new_state));
            }
        }
    }

    pub fn contains_any(&self, series_name: &str, indexes: RangeInclusive<u32>) -> bool {
        let indexes = *indexes.start()..indexes.end().saturating_add(1);
        self.0.get(series_name).is_some_and(|states| states.overlaps(&indexes))
    }

    /// Returns whether the record at `location`, or one that it may refer to, is in a lost segment.
    pub fn affects_record(&self, log_name: &str, location: LogLocation) -> bool {
        let index = location.get_position().get_segment_index();
        self.contains_any(log_name, index.saturating_sub(1)..=index)
    }

    /// Returns the first segment index at or above `index` that is not lost.
    pub fn find_intact_index(&self, series_name: &str, index: u32) -> u32 {
        let indexes = index..u32::MAX;
        let gap = self.0.get(series_name).and_then(|states| states.gaps(&indexes).next());
        gap.map_or(index, |gap| gap.start)
    }

    pub fn count_unreplaced_segments(&self) -> u64 {
        let ranges = self.0.values().flat_map(RangeMap::iter);
        let unreplaced = ranges.filter(|(_, state)| **state != LossState::Replaced);
        unreplaced.map(|(indexes, _)| indexes.len() as u64).sum()
    }

    fn list_ranges(&self) -> Vec<(String, Range<u32>, LossState)> {
        let ranges = self.0.iter().flat_map(|(name, states)| {
            states.iter().map(|(indexes, state)| (name.clone(), indexes.clone(), *state))
        });
        ranges.collect()
    }
}

impl BorshSerialize for LostSegments {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.list_ranges().serialize(writer)
    }
}

impl BorshDeserialize for LostSegments {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut segments = Self::default();
        for (name, indexes, state) in Vec::<(String, Range<u32>, _)>::deserialize_reader(reader)? {
            if indexes.is_empty() {
                return Err(io::ErrorKind::InvalidData.into());
            }
            segments.set_state(&name, indexes, Some(state));
        }
        Ok(segments)
    }
}
