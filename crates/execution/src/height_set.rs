//! A set of heights, stored as ranges.

use std::{
    io,
    ops::{Deref, DerefMut, Range},
};

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_types::Height;
use rangemap::RangeSet;

/// Every height that a block can have.
pub const ALL_HEIGHTS: Range<Height> = 1..Height::MAX;

/// Unlike a plain [`RangeSet`], it accepts empty ranges, and has an encoding.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct HeightSet(RangeSet<Height>);

impl HeightSet {
    pub fn insert_range(&mut self, heights: Range<Height>) {
        if !heights.is_empty() {
            self.0.insert(heights);
        }
    }

    pub fn remove_range(&mut self, heights: Range<Height>) {
        if !heights.is_empty() {
            self.0.remove(heights);
        }
    }

    /// Iterates over the ranges of the set within `bounds`, in ascending order.
    pub fn iter_within(
        &self,
        bounds: Range<Height>,
    ) -> impl DoubleEndedIterator<Item = Range<Height>> {
        let Range { start, end } = bounds;
        let ranges = self.0.overlapping(bounds).map(move |x| x.start.max(start)..x.end.min(end));
        ranges.filter(|range| !range.is_empty())
    }

    /// Lowers `cursor` to the next height of the set, or else wraps to the highest, and returns it.
    pub fn advance_cursor(&self, cursor: &mut Height) -> Option<Height> {
        *cursor = self.iter_within(0..*cursor).next_back().or(self.0.last().cloned())?.end - 1;
        Some(*cursor)
    }
}

impl Deref for HeightSet {
    type Target = RangeSet<Height>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl DerefMut for HeightSet {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}

impl FromIterator<Range<Height>> for HeightSet {
    fn from_iter<Ranges: IntoIterator<Item = Range<Height>>>(ranges: Ranges) -> Self {
        Self(ranges.into_iter().filter(|range| !range.is_empty()).collect())
    }
}

impl BorshSerialize for HeightSet {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        Vec::from_iter(self.0.iter()).serialize(writer)
    }
}

impl BorshDeserialize for HeightSet {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Vec::deserialize_reader(reader).map(Self::from_iter)
    }
}
