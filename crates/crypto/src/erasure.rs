//! Systematic Reed-Solomon chunks under a Merkle root.
//!
//! The data is padded with zeros and split into `data_chunk_count` chunks of equal, even length,
//! which the parity chunks follow. Any `data_chunk_count` chunks determine the data. Reconstruction
//! encodes the result again and compares the root, so every subset of chunks under one root yields
//! the same data or the same [`CryptoError::InvalidEncoding`].
//!
//! The root does not commit to the exact data length. Authenticate the length with the root.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use reed_solomon_simd::ReedSolomonEncoder;

use crate::merkle::{MerkleTree, RangeProof, hash_leaf, hash_leaves};
use crate::{CryptoError, Digest};

/// Reed-Solomon symbols are elements of GF(2^16).
const SYMBOL_BYTES: usize = 2;
const MAX_CHUNK_COUNT: usize = 1024;

/// One chunk and the proof of its index under the root.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Chunk {
    /// The bytes of the chunk.
    pub data: Bytes,
    /// The Merkle proof of `data`.
    pub proof: RangeProof,
}

/// All chunks of one encoding.
#[derive(Clone, Debug)]
pub struct EncodedData {
    chunks: Bytes,
    tree: MerkleTree,
}

impl EncodedData {
    /// Returns the Merkle root of the chunks.
    pub fn get_root(&self) -> Digest {
        self.tree.get_root()
    }

    /// Returns the chunk at `index`, which shares the buffer of all chunks.
    ///
    /// # Panics
    /// If `index` is not below the total chunk count.
    pub fn get_chunk(&self, index: u16) -> Chunk {
        let index = usize::from(index);
        let chunk_length = self.chunks.len() / self.tree.get_leaf_count();
        Chunk {
            data: self.chunks.slice(index * chunk_length..(index + 1) * chunk_length),
            proof: self.tree.prove_range(index..index + 1),
        }
    }
}

/// The parameters of a code. With one data chunk, the code is replication.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ErasureCode {
    data_chunk_count: usize,
    total_chunk_count: usize,
}

impl ErasureCode {
    /// Returns the code in which any `data_chunk_count` of `total_chunk_count` chunks suffice.
    ///
    /// # Panics
    /// Unless `1 <= data_chunk_count <= total_chunk_count <= 1024`.
    pub fn new(data_chunk_count: usize, total_chunk_count: usize) -> Self {
        assert!(
            (1..=total_chunk_count).contains(&data_chunk_count)
                && total_chunk_count <= MAX_CHUNK_COUNT,
            "invalid erasure code: {data_chunk_count} data chunks of {total_chunk_count}"
        );
        Self { data_chunk_count, total_chunk_count }
    }

    /// Returns the number of chunks that reconstruction requires.
    pub fn get_data_chunk_count(&self) -> usize {
        self.data_chunk_count
    }

    /// Returns the length of every chunk of `data_length` bytes: even, and at least 2.
    pub fn get_chunk_length(&self, data_length: usize) -> usize {
        let symbol_count = data_length.div_ceil(self.data_chunk_count * SYMBOL_BYTES);
        symbol_count.max(1).saturating_mul(SYMBOL_BYTES)
    }

    /// Encodes `data`, which may be empty.
    pub fn encode(&self, data: &[u8]) -> EncodedData {
        let chunk_length = self.get_chunk_length(data.len());
        let mut chunks = Vec::with_capacity(self.total_chunk_count * chunk_length);
        chunks.extend_from_slice(data);
        chunks.resize(self.data_chunk_count * chunk_length, 0);
        self.append_parity_chunks(&mut chunks, chunk_length).expect("new() checked the counts");
        let tree = MerkleTree::new(hash_leaves(&chunks, chunk_length));
        EncodedData { chunks: chunks.into(), tree }
    }

    /// Returns whether `chunk` is at `index` under `root` and has the length for `data_length`.
    pub fn verify_chunk(
        &self,
        root: &Digest,
        index: u16,
        data_length: usize,
        chunk: &Chunk,
    ) -> bool {
        if chunk.data.len() != self.get_chunk_length(data_length) {
            return false;
        }
        let leaves = [hash_leaf(&chunk.data)];
        chunk.proof.compute_root(self.total_chunk_count, index.into(), &leaves) == Some(*root)
    }

    /// Returns the data under `root`. Skips repeated chunks and those that fail verification.
    pub fn reconstruct(
        &self,
        root: &Digest,
        data_length: usize,
        chunks: &[(u16, Chunk)],
    ) -> Result<Vec<u8>, CryptoError> {
        let valid_chunks: BTreeMap<usize, &[u8]> = chunks
            .iter()
            .filter(|(index, chunk)| self.verify_chunk(root, *index, data_length, chunk))
            .map(|(index, chunk)| (usize::from(*index), &chunk.data[..]))
            .collect();
        let (chunk_count, required_count) = (valid_chunks.len(), self.data_chunk_count);
        if chunk_count < required_count {
            return Err(CryptoError::InsufficientChunks { chunk_count, required_count });
        }
        let mut data = self.decode_chunks(valid_chunks).expect("the chunks were verified");
        data.truncate(data_length);
        if self.encode(&data).get_root() != *root {
            return Err(CryptoError::InvalidEncoding);
        }
        Ok(data)
    }

    fn get_parity_chunk_count(&self) -> usize {
        self.total_chunk_count - self.data_chunk_count
    }

    fn append_parity_chunks(
        &self,
        chunks: &mut Vec<u8>,
        chunk_length: usize,
    ) -> Result<(), reed_solomon_simd::Error> {
        let parity_count = self.get_parity_chunk_count();
        if self.data_chunk_count == 1 || parity_count == 0 {
            (0..parity_count).for_each(|_| chunks.extend_from_within(..chunk_length));
            return Ok(());
        }
        let mut encoder =
            ReedSolomonEncoder::new(self.data_chunk_count, parity_count, chunk_length)?;
        chunks.chunks(chunk_length).try_for_each(|chunk| encoder.add_original_shard(chunk))?;
        encoder.encode()?.recovery_iter().for_each(|chunk| chunks.extend_from_slice(chunk));
        Ok(())
    }

    /// Returns the concatenated data chunks, given enough chunks of equal length by index.
    fn decode_chunks(
        &self,
        mut chunks: BTreeMap<usize, &[u8]>,
    ) -> Result<Vec<u8>, reed_solomon_simd::Error> {
        let data_count = self.data_chunk_count;
        if data_count == 1 || chunks.range(..data_count).count() == data_count {
            return Ok(chunks.into_values().take(data_count).collect::<Vec<_>>().concat());
        }
        let parity_chunks = chunks.split_off(&data_count);
        let restored_chunks = reed_solomon_simd::decode(
            data_count,
            self.get_parity_chunk_count(),
            chunks.clone(),
            parity_chunks.into_iter().map(|(index, chunk)| (index - data_count, chunk)),
        )?;
        let get_chunk =
            |index| chunks.get(&index).copied().unwrap_or_else(|| &restored_chunks[&index]);
        Ok((0..data_count).map(get_chunk).collect::<Vec<_>>().concat())
    }
}
