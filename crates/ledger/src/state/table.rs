//! Rows under a Merkle root, at a cost for each block that follows the rows that it changes.
//!
//! A leaf is the Borsh list of one row's cells. A *chunk* is an aligned subtree of [`CHUNK_ROWS`]
//! rows, and the unit of copying, of checkpoints and of snapshot downloads.

use std::{fmt, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_crypto::merkle::{
    MerkleTree, RangeProof, compute_top_node, compute_top_nodes, hash_appended_leaves,
    join_top_nodes,
};
use pelham_types::{Digest, wire};

/// A power of two, and the width of `Chunk::dirty_rows`.
const CHUNK_ROWS: usize = 32;

/// Reads see a change at once. Hashes are current only after [`Self::commit_rows`].
#[derive(Clone)]
pub(crate) struct MerkleTable<T> {
    row_width: usize,
    row_count: usize,
    chunks: Vec<Slot<T>>,
}

/// A changed chunk is owned until the commit, so that further changes need no atomic operation.
#[derive(Clone)]
enum Slot<T> {
    Committed { top_node: Digest, chunk: Arc<Chunk<T>> },
    Dirty(Box<Chunk<T>>),
}

#[derive(Clone)]
struct Chunk<T> {
    cells: Vec<T>,
    leaves: Vec<Digest>,
    /// A bit for each row whose leaf is outdated or absent.
    dirty_rows: u32,
}

/// What a table's root commits to, without the rows.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct TableOutline {
    row_count: u32,
    top_nodes: Vec<Digest>,
}

/// Collects the chunks of a table with one cell in each row.
#[derive(Clone)]
pub(crate) struct TableBuilder<T> {
    outline: TableOutline,
    chunks: Vec<Option<Slot<T>>>,
}

impl<T: Clone + BorshSerialize> MerkleTable<T> {
    /// # Panics
    /// If `row_width` is 0 or does not divide the number of `cells`.
    pub fn from_cells(row_width: usize, cells: &[T]) -> Self {
        assert!(cells.len().is_multiple_of(row_width), "row_width must divide the cell count");
        let build_slot = |cells: &[T]| Slot::Dirty(Chunk::new(row_width, cells.to_vec()).into());
        let chunks = cells.chunks(CHUNK_ROWS * row_width).map(build_slot).collect();
        Self { row_width, row_count: cells.len() / row_width, chunks }
    }

    pub fn get_row_count(&self) -> usize {
        self.row_count
    }

    #[inline]
    pub fn get_row(&self, index: usize) -> Option<&[T]> {
        let start = index % CHUNK_ROWS * self.row_width;
        self.chunks.get(index / CHUNK_ROWS)?.get_chunk().cells.get(start..start + self.row_width)
    }

    #[inline]
    pub fn get_row_mut(&mut self, index: usize) -> Option<&mut [T]> {
        if index >= self.row_count {
            return None;
        }
        let chunk = self.chunks[index / CHUNK_ROWS].get_chunk_mut();
        chunk.dirty_rows |= 1 << (index % CHUNK_ROWS);
        Some(&mut chunk.cells[index % CHUNK_ROWS * self.row_width..][..self.row_width])
    }

    pub fn iter_rows(&self) -> impl Iterator<Item = &[T]> {
        self.chunks.iter().flat_map(|slot| slot.get_chunk().cells.chunks(self.row_width))
    }

    pub fn iter_cells(&self) -> impl Iterator<Item = &T> {
        self.chunks.iter().flat_map(|slot| &slot.get_chunk().cells)
    }

    /// Iterates over the indexes of the rows that may have changed since the last commit.
    pub fn iter_dirty_rows(&self) -> impl Iterator<Item = usize> {
        self.chunks.iter().enumerate().flat_map(|(index, slot)| {
            let dirty_rows = if let Slot::Dirty(chunk) = slot { chunk.dirty_rows } else { 0 };
            iter_bits(dirty_rows).map(move |row| index * CHUNK_ROWS + row)
        })
    }

    /// Appends rows of `cell` until there are at least `row_count`.
    pub fn extend_to(&mut self, row_count: usize, cell: &T) {
        for index in self.row_count..row_count {
            if index.is_multiple_of(CHUNK_ROWS) {
                self.chunks.push(Slot::Dirty(Chunk::new(self.row_width, Vec::new()).into()));
            }
            let chunk = self.chunks[index / CHUNK_ROWS].get_chunk_mut();
            chunk.cells.resize(chunk.cells.len() + self.row_width, cell.clone());
            chunk.dirty_rows |= 1 << (index % CHUNK_ROWS);
            self.row_count += 1;
        }
    }

    /// Hashes the changed rows.
    pub fn commit_rows(&mut self) {
        commit_slots(&mut self.chunks, self.row_width);
    }

    /// Returns the root over the rows, and over `last_leaf` after them.
    pub fn compute_root(&self, last_leaf: Option<Digest>) -> Digest {
        join_top_nodes(self.list_top_nodes(last_leaf), self.row_count + last_leaf.iter().len())
    }

    /// Returns the path from the leaf at `index` to the result of [`Self::compute_root`].
    pub fn prove_leaf(&self, index: usize, last_leaf: Option<Digest>) -> RangeProof {
        let (chunk_index, row) = (index / CHUNK_ROWS, index % CHUNK_ROWS);
        let mut path =
            MerkleTree::new(self.list_leaves(chunk_index, last_leaf)).prove_range(row..row + 1);
        let upper_tree = MerkleTree::new(self.list_top_nodes(last_leaf));
        path.siblings.extend(upper_tree.prove_range(chunk_index..chunk_index + 1).siblings);
        path
    }

    pub fn build_outline(&self) -> TableOutline {
        TableOutline { row_count: self.row_count as u32, top_nodes: self.list_top_nodes(None) }
    }

    /// Returns a builder that has all chunks.
    pub fn to_builder(&self) -> TableBuilder<T> {
        let chunks = self.chunks.iter().cloned().map(Some).collect();
        TableBuilder { outline: self.build_outline(), chunks }
    }

    /// Returns the cells of the chunk at `index`, if it has `top_node`.
    pub fn find_chunk(&self, index: usize, top_node: Digest) -> Option<&[T]> {
        let slot = self.chunks.get(index).filter(|slot| slot.get_top_node() == top_node)?;
        Some(&slot.get_chunk().cells)
    }

    fn list_leaves(&self, chunk_index: usize, last_leaf: Option<Digest>) -> Vec<Digest> {
        let leaves = self.chunks.get(chunk_index).into_iter().flat_map(|x| &x.get_chunk().leaves);
        leaves
            .copied()
            .chain(last_leaf.filter(|_| chunk_index == self.row_count / CHUNK_ROWS))
            .collect()
    }

    fn list_top_nodes(&self, last_leaf: Option<Digest>) -> Vec<Digest> {
        let mut top_nodes = Vec::from_iter(self.chunks.iter().map(Slot::get_top_node));
        if last_leaf.is_some() {
            top_nodes.truncate(self.row_count / CHUNK_ROWS);
            top_nodes.push(compute_top_node(self.list_leaves(top_nodes.len(), last_leaf)));
        }
        top_nodes
    }
}

impl<T> Default for MerkleTable<T> {
    fn default() -> Self {
        Self { row_width: 1, row_count: 0, chunks: Vec::new() }
    }
}

impl<T: Clone + BorshSerialize + PartialEq> PartialEq for MerkleTable<T> {
    fn eq(&self, other: &Self) -> bool {
        self.iter_rows().eq(other.iter_rows())
    }
}

impl<T: Clone + BorshSerialize + Eq> Eq for MerkleTable<T> {}

impl<T: Clone + BorshSerialize + fmt::Debug> fmt::Debug for MerkleTable<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries(self.iter_rows()).finish()
    }
}

/// The encoding is the list of all cells.
impl<T: Clone + BorshSerialize> BorshSerialize for MerkleTable<T> {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        ((self.row_count * self.row_width) as u32).serialize(writer)?;
        self.iter_cells().try_for_each(|cell| cell.serialize(writer))
    }
}

impl<T> Chunk<T> {
    fn new(row_width: usize, cells: Vec<T>) -> Self {
        let dirty_rows = ((1u64 << (cells.len() / row_width)) - 1) as u32;
        Self { cells, leaves: Vec::new(), dirty_rows }
    }
}

impl<T: Clone + BorshSerialize> Slot<T> {
    #[inline]
    fn get_chunk(&self) -> &Chunk<T> {
        match self {
            Self::Committed { chunk, .. } => chunk,
            Self::Dirty(chunk) => chunk,
        }
    }

    #[inline]
    fn get_chunk_mut(&mut self) -> &mut Chunk<T> {
        if let Self::Committed { chunk, .. } = self {
            *self = Self::copy_chunk(chunk);
        }
        let Self::Dirty(chunk) = self else { unreachable!("the chunk has just been copied") };
        chunk
    }

    #[cold]
    fn copy_chunk(chunk: &Chunk<T>) -> Self {
        Self::Dirty(Box::new(chunk.clone()))
    }

    fn get_top_node(&self) -> Digest {
        match self {
            Self::Committed { top_node, .. } => *top_node,
            Self::Dirty(_) => panic!("a table's hashes were read before commit_rows"),
        }
    }
}

/// Hashes the changed rows of `slots`. All chunks share SIMD calls, since few rows of each change.
fn commit_slots<T: Clone + BorshSerialize>(slots: &mut [Slot<T>], row_width: usize) {
    let (mut dirty_slots, mut chunks) = (Vec::new(), Vec::new());
    for slot in slots {
        if let Slot::Dirty(chunk) = slot {
            chunks.push(std::mem::replace(&mut **chunk, Chunk::new(row_width, Vec::new())));
            dirty_slots.push(slot);
        }
    }
    if chunks.is_empty() {
        return;
    }
    let rows = chunks.iter().flat_map(|chunk| {
        iter_bits(chunk.dirty_rows).map(|row| &chunk.cells[row * row_width..][..row_width])
    });
    let mut new_leaves =
        hash_appended_leaves(rows, |row, buffer| wire::append_value(buffer, row)).into_iter();
    let mut all_leaves = Vec::with_capacity(chunks.len() * CHUNK_ROWS);
    for chunk in &mut chunks {
        chunk.leaves.resize(chunk.cells.len() / row_width, Digest::ZERO);
        for (row, leaf) in iter_bits(std::mem::take(&mut chunk.dirty_rows)).zip(&mut new_leaves) {
            chunk.leaves[row] = leaf;
        }
        all_leaves.extend_from_slice(&chunk.leaves);
    }
    let top_nodes = compute_top_nodes(all_leaves, CHUNK_ROWS);
    for ((slot, chunk), top_node) in dirty_slots.into_iter().zip(chunks).zip(top_nodes) {
        *slot = Slot::Committed { top_node, chunk: chunk.into() };
    }
}

impl TableOutline {
    /// Iterates over the index and the top node of each chunk.
    pub fn iter_chunks(&self) -> impl Iterator<Item = (usize, Digest)> {
        self.top_nodes.iter().copied().enumerate()
    }
}

impl<T: Clone + BorshSerialize + BorshDeserialize> TableBuilder<T> {
    /// Returns `None` unless `outline` has `root`.
    pub fn new(outline: TableOutline, root: Digest) -> Option<Self> {
        let (row_count, chunk_count) = (outline.row_count as usize, outline.top_nodes.len());
        let is_valid = chunk_count == row_count.div_ceil(CHUNK_ROWS)
            && join_top_nodes(outline.top_nodes.clone(), row_count) == root;
        is_valid.then(|| Self { outline, chunks: vec![None; chunk_count] })
    }

    /// Adds the chunk at `index` from the Borsh list of its cells. Returns `None` unless the outline has it.
    pub fn add_chunk(&mut self, index: usize, mut bytes: &[u8]) -> Option<()> {
        let expected_node = *self.outline.top_nodes.get(index)?;
        let row_count = CHUNK_ROWS.min(self.outline.row_count as usize - index * CHUNK_ROWS);
        u32::deserialize(&mut bytes).ok().filter(|count| *count as usize == row_count)?;
        let cells: Option<_> = (0..row_count).map(|_| T::deserialize(&mut bytes).ok()).collect();
        let mut slot = Slot::Dirty(Chunk::new(1, cells?).into());
        commit_slots(std::slice::from_mut(&mut slot), 1);
        (bytes.is_empty() && slot.get_top_node() == expected_node)
            .then(|| self.chunks[index] = Some(slot))
    }

    /// Adds the chunks of `other` that this outline has too. A top node commits to all rows of its chunk.
    pub fn copy_chunks(&mut self, other: &Self) {
        let slots = self.chunks.iter_mut().zip(&self.outline.top_nodes);
        for ((slot, top_node), other_slot) in slots.zip(&other.chunks) {
            if other_slot.as_ref().is_some_and(|x| x.get_top_node() == *top_node) {
                slot.clone_from(other_slot);
            }
        }
    }

    /// Iterates over the index and the top node of each chunk that has not been added.
    pub fn iter_missing_chunks(&self) -> impl Iterator<Item = (usize, Digest)> {
        self.outline.iter_chunks().filter(|(index, _)| self.chunks[*index].is_none())
    }

    /// Returns `None` if a chunk is missing.
    pub fn build_table(self) -> Option<MerkleTable<T>> {
        let chunks = self.chunks.into_iter().collect::<Option<_>>()?;
        Some(MerkleTable { row_width: 1, row_count: self.outline.row_count as usize, chunks })
    }
}

/// Iterates over the indexes of the set bits, from the lowest.
fn iter_bits(bits: u32) -> impl Iterator<Item = usize> {
    let remove_lowest = |bits: &u32| Some(bits & bits.wrapping_sub(1));
    let values = std::iter::successors(Some(bits), remove_lowest).take_while(|bits| *bits != 0);
    values.map(|bits| bits.trailing_zeros() as usize)
}

#[cfg(test)]
mod tests {
    use pelham_crypto::merkle::hash_leaf;

    use super::*;

    #[test]
    fn roots_and_paths_are_those_of_one_tree_over_all_rows() {
        let mut table = MerkleTable::from_cells(2, &[0u64; 2]);
        for row_count in [1, 2, 31, 32, 33, 64, 95, 96, 200] {
            let parent = table.clone();
            table.extend_to(row_count, &7);
            table.get_row_mut(row_count / 2).unwrap()[1] += row_count as u64;
            table.commit_rows();
            assert_ne!(parent, table);
            for last_leaf in [None, Some(Digest([9; 32]))] {
                let leaves = table.iter_rows().map(|row| hash_leaf(&wire::to_bytes(row)));
                let expected = MerkleTree::new(leaves.chain(last_leaf).collect());
                assert_eq!(table.compute_root(last_leaf), expected.get_root());
                for index in 0..expected.get_leaf_count() {
                    assert_eq!(
                        table.prove_leaf(index, last_leaf),
                        expected.prove_range(index..index + 1)
                    );
                }
            }
        }
    }
}
