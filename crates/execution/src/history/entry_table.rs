//! A height's entries with their Merkle proofs, which precede its record.
//!
//! The table has groups of 32 entries, each after the proof of its range. It ends with the length of
//! the groups from each one on, and [`INDEXED_TAG`]. So any entry is proved by two small reads. A group
//! needs no checksum, because it is checked against `outcomes_root`.
//!
//! Releases 0.2.0 to 0.6.0 wrote no such index. Their entries have one length, and their proofs are
//! padded to one length.

use std::{
    io,
    ops::{Range, RangeInclusive},
};

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_crypto::merkle::{PartialTree, RangeProof};
use pelham_ledger::Execution;
use pelham_storage::File;
use pelham_types::{AccountActivity, Digest, Entry, EntryRange, Header, wire};

use super::BlockSummary;

pub const GROUP_ENTRIES: u32 = 32;
/// Bounds the read that a corrupt index causes. A proof has fewer than 32 digests.
const MAX_GROUP_BYTES: usize =
    GROUP_ENTRIES as usize * (Entry::MAX_ENCODED_BYTES + size_of::<Digest>());

/// The last byte of a table with an index. Any other table ends with an outcome, whose code is lower.
const INDEXED_TAG: u8 = u8::MAX;

/// The location of consecutive groups.
struct GroupExtent {
    /// The number of bytes from their start to the end of the table.
    start_distance: u64,
    length: u64,
    /// The length to which each proof is padded with zeros.
    proof_bytes: usize,
}

/// Consecutive groups that match their header.
#[derive(Debug)]
pub struct EntryGroups {
    first_position: u32,
    entries: Vec<Entry>,
    /// The tree of each group.
    trees: Vec<PartialTree>,
}

/// For each of some accounts, a bitmap of the groups in which it is a debtor or a creditor.
#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct AccountGroups(Vec<u8>);

impl GroupExtent {
    /// Locates `groups` in the table that ends at `table_end` and has `entry_count` entries. Returns
    /// `None` if the bytes there are no table.
    fn read(
        records: &impl File,
        table_end: u64,
        entry_count: u32,
        groups: Range<u32>,
    ) -> io::Result<Option<Self>> {
        let group_count = entry_count.div_ceil(GROUP_ENTRIES);
        let count_index_bytes = |first_group| u64::from(group_count - first_group) * 4 + 1;
        let Some(offset) = table_end.checked_sub(count_index_bytes(groups.start)) else {
            return Ok(None);
        };
        let mut index = vec![0; (table_end - offset) as usize];
        records.read_exact_at(&mut index, offset)?;
        if index.last() != Some(&INDEXED_TAG) {
            return Ok(Some(Self::compute_unindexed(entry_count, groups)));
        }
        let get_length = |group: usize| {
            index.as_chunks().0.get(group).map_or(0, |bytes| u64::from(u32::from_le_bytes(*bytes)))
        };
        let max_length = groups.len() * MAX_GROUP_BYTES;
        let length = get_length(0).checked_sub(get_length(groups.len()));
        let start_distance = get_length(0) + count_index_bytes(0);
        let length = length.filter(|length| *length <= max_length as u64);
        Ok(length.map(|length| Self { start_distance, length, proof_bytes: 0 }))
    }

    fn compute_unindexed(entry_count: u32, groups: Range<u32>) -> Self {
        let group_count = entry_count.div_ceil(GROUP_ENTRIES);
        let level_count = group_count.next_power_of_two().ilog2();
        let proof_bytes = size_of::<u32>() + level_count as usize * size_of::<Digest>();
        let compute_offset = |group: u32| {
            let earlier_count =
                (u64::from(group) * u64::from(GROUP_ENTRIES)).min(entry_count.into());
            u64::from(group) * proof_bytes as u64 + earlier_count * Entry::LEGACY_LEAF_BYTES as u64
        };
        let [start, end, table_length] =
            [groups.start, groups.end, group_count].map(compute_offset);
        Self { start_distance: table_length - start, length: end - start, proof_bytes }
    }
}

/// Appends the table of `execution` to `buffer`. A block without entries has none.
pub fn append_table(buffer: &mut Vec<u8>, execution: &Execution) {
    let mut offsets = Vec::new();
    for (index, entries) in execution.entries.chunks(GROUP_ENTRIES as usize).enumerate() {
        let start = index * GROUP_ENTRIES as usize;
        offsets.push(buffer.len());
        wire::append_value(buffer, &execution.tree.prove_range(start..start + entries.len()));
        entries.iter().for_each(|entry| wire::append_value(buffer, entry));
    }
    let end = buffer.len();
    for offset in &offsets {
        let length = u32::try_from(end - offset).expect("a block's entries take less than 4 GiB");
        buffer.extend(length.to_le_bytes());
    }
    buffer.extend(offsets.first().map(|_| INDEXED_TAG));
}

impl EntryGroups {
    /// Reads the groups that hold `positions`. Returns `None` unless they match `summary`'s header.
    pub fn read(
        records: &impl File,
        summary: &BlockSummary,
        positions: RangeInclusive<u32>,
    ) -> io::Result<Option<Self>> {
        let BlockSummary { header, totals, record_length, .. } = summary;
        let groups = positions.start() / GROUP_ENTRIES..positions.end() / GROUP_ENTRIES + 1;
        let table_end = totals.record_bytes.saturating_sub((*record_length).into());
        let extent = GroupExtent::read(records, table_end, header.entry_count, groups.clone())?;
        let Some(extent) = extent.filter(|extent| extent.start_distance <= table_end) else {
            return Ok(None);
        };
        let mut bytes = vec![0; extent.length as usize];
        records.read_exact_at(&mut bytes, table_end - extent.start_distance)?;
        Ok(Self::decode(header, groups, extent.proof_bytes, &bytes))
    }

    /// Returns `None` unless `bytes` are exactly `groups` of the block of `header`.
    fn decode(
        header: &Header,
        groups: Range<u32>,
        proof_bytes: usize,
        mut bytes: &[u8],
    ) -> Option<Self> {
        let (mut entries, mut trees) = (Vec::new(), Vec::new());
        for position in groups.clone().map(|group| group * GROUP_ENTRIES) {
            let after_padding = bytes.get(proof_bytes..)?;
            let proof = RangeProof::deserialize(&mut bytes).ok()?;
            bytes = std::cmp::min_by_key(bytes, after_padding, |rest| rest.len());
            let start = entries.len();
            for _ in 0..GROUP_ENTRIES.min(header.entry_count - position) {
                entries.push(Entry::deserialize(&mut bytes).ok()?);
            }
            let leaves = Entry::hash_leaves(&entries[start..]);
            let tree =
                PartialTree::new(&proof, header.entry_count as usize, position as usize, &leaves);
            trees.push(tree.filter(|tree| tree.get_root() == header.outcomes_root)?);
        }
        bytes.is_empty().then_some(Self {
            first_position: groups.start * GROUP_ENTRIES,
            entries,
            trees,
        })
    }

    /// Iterates over each entry's position and the entry.
    pub fn iter_entries(&self) -> impl Iterator<Item = (u32, &Entry)> {
        (self.first_position..).zip(&self.entries)
    }

    /// Returns the tree of the group that has `position`, if it is one of these.
    pub fn find_tree(&self, position: u32) -> Option<&PartialTree> {
        self.trees.get((position.checked_sub(self.first_position)? / GROUP_ENTRIES) as usize)
    }

    /// Returns the entries at `positions`, which must be within one of the groups, with their proof.
    pub fn prove_range(&self, positions: Range<u32>) -> EntryRange {
        let start = (positions.start - self.first_position) as usize;
        let tree = &self.trees[start / GROUP_ENTRIES as usize];
        let merkle_proof = tree.prove_range(positions.start as usize..positions.end as usize);
        EntryRange {
            first_position: positions.start,
            entries: self.entries[start..][..positions.len()].to_vec(),
            merkle_proof: merkle_proof.expect("positions is within one group"),
        }
    }
}

impl AccountGroups {
    /// Builds the bitmaps of those of `account_count` accounts and the operator that have an entry.
    /// Also returns the [`AccountActivity::get_index`] of each, in ascending order.
    pub fn new(entries: &[Entry], account_count: usize) -> (Self, Vec<u16>) {
        let bitmap_bytes = entries.len().div_ceil(8 * GROUP_ENTRIES as usize);
        let mut bitmaps = vec![0; (account_count + 1) * bitmap_bytes];
        for (group, entries) in entries.chunks(GROUP_ENTRIES as usize).enumerate() {
            let mut add_account = |account| {
                if let Some(byte) =
                    bitmaps.get_mut(AccountActivity::get_index(account) * bitmap_bytes + group / 8)
                {
                    *byte |= 1 << (group % 8);
                }
            };
            for entry in entries {
                add_account(entry.debtor);
                add_account(entry.instruction.creditor);
            }
        }
        let (mut used_bitmaps, mut indexes) = (Vec::new(), Vec::new());
        for (index, bitmap) in (0..).zip(bitmaps.chunks(bitmap_bytes.max(1))) {
            if bitmap.iter().any(|byte| *byte != 0) {
                used_bitmaps.extend_from_slice(bitmap);
                indexes.push(index);
            }
        }
        (Self(used_bitmaps), indexes)
    }

    /// Returns whether the block has no entries, or no table.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the first position of each group in the bitmap at `row`, in the block of `header`.
    pub fn list_first_positions(&self, header: &Header, row: usize) -> Vec<u32> {
        let bitmap_bytes = header.entry_count.div_ceil(8 * GROUP_ENTRIES) as usize;
        let start = row * bitmap_bytes;
        let has_entry = |group: &u32| {
            self.0
                .get(start + *group as usize / 8)
                .is_none_or(|byte| byte & (1 << (group % 8)) != 0)
        };
        let groups = (0..header.entry_count.div_ceil(GROUP_ENTRIES)).filter(has_entry);
        groups.map(|group| group * GROUP_ENTRIES).collect()
    }
}
