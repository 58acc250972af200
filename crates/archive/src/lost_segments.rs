//! The archived segments that have a missing or unreadable object.

use std::{collections::BTreeMap, io, ops::Range};

use borsh::{BorshDeserialize, BorshSerialize};
use rangemap::RangeMap;

use crate::object::SegmentObjects;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Loss {
    /// The objects that still pass a probe. Heights may depend on them, so their loss is a new one.
    pub readable_count: u64,
    /// Whether the store has had no damaged height since.
    pub is_restored: bool,
}

/// By series id and segment index. A new series of the same name has another id.
#[derive(Clone, Debug, Default)]
pub struct LostSegments(BTreeMap<u64, RangeMap<u32, Loss>>);

impl Loss {
    /// Returns whether no height depends on the segment any more.
    pub fn is_final(self) -> bool {
        self.is_restored && self.readable_count == 0
    }
}

impl LostSegments {
    pub fn get_loss(&self, objects: &SegmentObjects) -> Option<Loss> {
        self.0.get(&objects.get_series_id())?.get(&objects.index).copied()
    }

    pub fn set_loss(&mut self, objects: &SegmentObjects, loss: Option<Loss>) {
        let losses = self.0.entry(objects.get_series_id()).or_default();
        match loss {
            Some(loss) => losses.insert(objects.index..objects.index + 1, loss),
            None => losses.remove(objects.index..objects.index + 1),
        }
    }

    pub fn mark_restored(&mut self) {
        for losses in self.0.values_mut() {
            let mark_range =
                |(indexes, loss): (_, Loss)| (indexes, Loss { is_restored: true, ..loss });
            *losses = std::mem::take(losses).into_iter().map(mark_range).collect();
        }
    }

    pub fn count_unrestored_segments(&self) -> u64 {
        let ranges = self.0.values().flat_map(RangeMap::iter).filter(|(_, loss)| !loss.is_restored);
        ranges.map(|(indexes, _)| indexes.len() as u64).sum()
    }
}

impl BorshSerialize for LostSegments {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        Vec::from_iter(self.0.iter().map(|(id, losses)| (id, Vec::from_iter(losses.iter()))))
            .serialize(writer)
    }
}

impl BorshDeserialize for LostSegments {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let series = Vec::<(u64, Vec<(Range<u32>, Loss)>)>::deserialize_reader(reader)?;
        Ok(Self(
            series.into_iter().map(|(id, losses)| (id, losses.into_iter().collect())).collect(),
        ))
    }
}
