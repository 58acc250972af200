//! Systematic Reed-Solomon chunks under a Merkle root.
//!
//! The data is padded with zeros and split into `data_chunk_count` chunks of equal, even length,
//! which the parity chunks follow. Any `data_chunk_count` chunks determine the data. Reconstruction
//! encodes the result again and compares the root, so every subset of chunks under one root yields
//! the same data or the same [`CryptoError::InvalidEncoding`].
//!
//! In the current [`Coding`], any range of the data is determined by a proportional *slice* of
//! any `data_chunk_count` chunks. Slices have no proofs, so the caller authenticates the result.
//!
//! The root does not commit to the exact data length. Authenticate the length with the root.

mod coding;
mod interpolation;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use reed_solomon_simd::ReedSolomonEncoder;

use self::coding::{Block, SYMBOL_BYTES};
pub use self::coding::{Coding, SliceLocation};
use self::interpolation::Interpolator;
use crate::{CryptoError, Digest};
use crate::{
    ValidatorIndex,
    merkle::{
        MerkleTree, RangeProof, compute_roots, get_padded_length, hash_leaf, hash_spaced_leaves,
    },
};

const MAX_CHUNK_COUNT: usize = 1024;
/// The bytes of each shard that are coded together, so that the buffers stay in the cache.
const STRIPE_BYTES: usize = 1024;

/// One chunk and the proof of its index under the root.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Chunk {
    /// The bytes of the chunk.
    pub data: Bytes,
    /// The Merkle proof of `data`.
    pub proof: RangeProof,
}

impl Chunk {
    /// Returns the empty chunk, with which a holder states that it found the encoding invalid.
    pub fn create_bad_encoding_marker() -> Self {
        Self { data: Bytes::new(), proof: RangeProof { siblings: Vec::new() } }
    }
}

/// All chunks of one encoding.
#[derive(Clone, Debug)]
pub struct EncodedData {
    /// Each chunk is followed by its padding as a Merkle leaf.
    chunks: Bytes,
    chunk_length: usize,
    tree: MerkleTree,
}

impl EncodedData {
    /// Returns the Merkle root of the chunks.
    pub fn get_root(&self) -> Digest {
        self.tree.get_root()
    }

    /// Returns the chunk that `validator` stores. Validators beyond the chunk count store copies.
    pub fn get_validator_chunk(&self, validator: ValidatorIndex) -> Chunk {
        self.get_chunk(validator.0)
    }

    /// Returns the chunk at `index` modulo the chunk count. It shares the buffer of all chunks.
    pub fn get_chunk(&self, index: u16) -> Chunk {
        let index = usize::from(index) % self.tree.get_leaf_count();
        let start = index * get_padded_length(self.chunk_length);
        Chunk {
            data: self.chunks.slice(start..start + self.chunk_length),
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

    /// Returns the coding of `chunk`, or `None` if its length or version is not valid for data of
    /// `data_length` bytes.
    pub fn identify_coding(&self, data_length: usize, chunk: &[u8]) -> Option<Coding> {
        Coding::identify_chunk(chunk, self.get_shard_length(data_length))
    }

    /// Encodes `data`, which may be empty, in the current coding.
    pub fn encode(&self, data: &[u8]) -> EncodedData {
        self.encode_as(Coding::Interleaved, data)
    }

    /// Encodes `data`, which may be empty, in `coding`.
    pub fn encode_as(&self, coding: Coding, data: &[u8]) -> EncodedData {
        let chunk_length = self.get_chunk_length(coding, data.len());
        let mut chunks = vec![0; self.total_chunk_count * get_padded_length(chunk_length)];
        let tree = self.write_chunks(coding, data, &mut chunks);
        EncodedData { chunks: chunks.into(), chunk_length, tree }
    }

    /// Returns the root of [`Self::encode`]. The chunks go to a buffer that the thread keeps,
    /// because the page faults of a new one cost more than the encoding.
    pub fn compute_root(&self, data: &[u8]) -> Digest {
        thread_local! {
            static BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
        }
        let chunk_length = self.get_chunk_length(Coding::Interleaved, data.len());
        let length = self.total_chunk_count * get_padded_length(chunk_length);
        BUFFER.with_borrow_mut(|buffer| {
            buffer.resize(length.max(buffer.len()), 0);
            self.write_chunks(Coding::Interleaved, data, &mut buffer[..length]).get_root()
        })
    }

    /// Overwrites all of `chunks`, and returns their tree.
    fn write_chunks(&self, coding: Coding, data: &[u8], chunks: &mut [u8]) -> MerkleTree {
        let shard_length = self.get_shard_length(data.len());
        let chunk_length = self.get_chunk_length(coding, data.len());
        let mut shards = Vec::with_capacity(self.total_chunk_count);
        for chunk in chunks.chunks_mut(get_padded_length(chunk_length)) {
            let (shard, suffix) = chunk[..chunk_length].split_at_mut(shard_length);
            suffix.copy_from_slice(coding.get_suffix());
            shards.push(shard);
        }
        let (data_shards, parity_shards) = shards.split_at_mut(self.data_chunk_count);
        for (index, shard) in data_shards.iter_mut().enumerate() {
            coding.copy_to_shard(data, index, self.data_chunk_count, shard);
        }
        compute_parity(coding, data_shards, parity_shards).expect("new() checked the counts");
        MerkleTree::new(hash_spaced_leaves(chunks, chunk_length))
    }

    /// Returns whether `chunk` is at `index` under `root` and has the length for `data_length`.
    pub fn verify_chunk(
        &self,
        root: &Digest,
        index: u16,
        data_length: usize,
        chunk: &Chunk,
    ) -> bool {
        if self.identify_coding(data_length, &chunk.data).is_none() {
            return false;
        }
        let leaves = [hash_leaf(&chunk.data)];
        chunk.proof.compute_root(self.total_chunk_count, index.into(), &leaves) == Some(*root)
    }

    /// Returns [`Self::verify_chunk`] for each (root, data length, chunk) of `items`, using SIMD
    /// across them.
    pub fn verify_chunks(&self, index: u16, items: &[(&Digest, usize, &Chunk)]) -> Vec<bool> {
        let leaves = Vec::from_iter(items.iter().map(|(.., chunk)| (&*chunk.data, &chunk.proof)));
        let roots = compute_roots(self.total_chunk_count, index.into(), &leaves);
        let is_valid = |(&(expected, data_length, chunk), root): (&(&Digest, _, &Chunk), _)| {
            self.identify_coding(data_length, &chunk.data).is_some() && root == Some(*expected)
        };
        items.iter().zip(roots).map(is_valid).collect()
    }

    /// Returns the data under `root`. Skips repeated chunks and those that fail verification.
    pub fn reconstruct(
        &self,
        root: &Digest,
        data_length: usize,
        chunks: &[(u16, Chunk)],
    ) -> Result<Vec<u8>, CryptoError> {
        let valid_chunks: BTreeMap<_, _> = chunks
            .iter()
            .filter(|(index, chunk)| self.verify_chunk(root, *index, data_length, chunk))
            .map(|(index, chunk)| (*index, chunk.data.clone()))
            .collect();
        Ok(self.reconstruct_verified(root, data_length, &Vec::from_iter(valid_chunks))?.0)
    }

    /// Returns the data under `root` and all its chunks. `chunks` have distinct indexes, and have
    /// passed [`Self::verify_chunk`].
    pub fn reconstruct_verified(
        &self,
        root: &Digest,
        data_length: usize,
        chunks: &[(u16, Bytes)],
    ) -> Result<(Vec<u8>, EncodedData), CryptoError> {
        let (chunk_count, required_count) = (chunks.len(), self.data_chunk_count);
        let error = CryptoError::InsufficientChunks { chunk_count, required_count };
        let chunks = chunks.get(..required_count).ok_or(error)?;
        let coding = self.identify_coding(data_length, &chunks[0].1);
        let coding = coding.ok_or(CryptoError::InvalidEncoding)?;
        let shard_length = self.get_shard_length(data_length);
        let shards: Vec<_> = chunks.iter().map(|(index, x)| (*index, &x[..shard_length])).collect();
        let mut data = self.decode_shards(coding, &shards);
        data.truncate(data_length);
        let encoded = self.encode_as(coding, &data);
        (encoded.get_root() == *root).then_some((data, encoded)).ok_or(CryptoError::InvalidEncoding)
    }

    /// Returns where `data_range` is stored in the current coding.
    pub fn locate_slice(&self, data_range: Range<usize>) -> SliceLocation {
        SliceLocation::new(data_range, self.data_chunk_count)
    }

    /// Returns the rows that `slices` encode, unauthenticated. Each of `slices` is a chunk index
    /// and the concatenation of the same [`SliceLocation::chunk_range`]s, of any encodings.
    ///
    /// # Panics
    /// Unless there are `data_chunk_count` slices, with distinct indexes and one nonzero length.
    pub fn decode_slices(&self, slices: &[(u16, &[u8])]) -> Vec<u8> {
        self.decode_shards(Coding::Interleaved, slices)
    }

    /// Returns the length of a chunk without its version: even, and at least 2.
    fn get_shard_length(&self, data_length: usize) -> usize {
        let symbol_count = data_length.div_ceil(self.data_chunk_count * SYMBOL_BYTES);
        symbol_count.max(1).saturating_mul(SYMBOL_BYTES)
    }

    fn get_chunk_length(&self, coding: Coding, data_length: usize) -> usize {
        self.get_shard_length(data_length) + coding.get_suffix().len()
    }

    fn decode_shards(&self, coding: Coding, shards: &[(u16, &[u8])]) -> Vec<u8> {
        let (data_count, shard_length) = (self.data_chunk_count, shards[0].1.len());
        assert!(shards.len() == data_count && shards.iter().all(|x| x.1.len() == shard_length));
        if data_count == 1 {
            return shards[0].1.to_vec();
        }
        let indexes: Vec<_> = shards.iter().map(|(index, _)| usize::from(*index)).collect();
        let interpolator = Interpolator::new(&indexes, self.total_chunk_count - data_count);
        let find_shard =
            |data_index| Some(shards[indexes.iter().position(|&x| x == data_index)?].1);
        let missing = (0..data_count).filter(|&data_index| find_shard(data_index).is_none());
        let mut recovered = BTreeMap::from_iter(missing.map(|x| (x, vec![0; shard_length])));
        let factors = Vec::from_iter(recovered.keys().map(|&x| interpolator.compute_factors(x)));
        let (mut blocks, mut sum) = (vec![Vec::new(); data_count], Vec::new());
        for start in (0..shard_length).step_by(STRIPE_BYTES) {
            let stripe = start..shard_length.min(start + STRIPE_BYTES);
            for ((_, shard), blocks) in shards.iter().zip(&mut blocks) {
                coding.pack_blocks(&shard[stripe.clone()], blocks);
            }
            for (shard, factors) in recovered.values_mut().zip(&factors) {
                interpolator.recover_shard(factors, &blocks, &mut sum);
                coding.unpack_blocks(&sum, &mut shard[stripe.clone()]);
            }
        }
        let get_shard = |index| find_shard(index).unwrap_or_else(|| &recovered[&index]);
        coding.join_shards(&Vec::from_iter((0..data_count).map(get_shard)))
    }
}

fn compute_parity(
    coding: Coding,
    data_shards: &[&mut [u8]],
    parity_shards: &mut [&mut [u8]],
) -> Result<(), reed_solomon_simd::Error> {
    if data_shards.len() == 1 || parity_shards.is_empty() {
        parity_shards.iter_mut().for_each(|shard| shard.copy_from_slice(data_shards[0]));
        return Ok(());
    }
    let shard_length = data_shards[0].len();
    let (data_count, parity_count) = (data_shards.len(), parity_shards.len());
    let mut encoder = ReedSolomonEncoder::new(data_count, parity_count, size_of::<Block>())?;
    let mut blocks = Vec::new();
    for start in (0..shard_length).step_by(STRIPE_BYTES) {
        let stripe = start..shard_length.min(start + STRIPE_BYTES);
        encoder.reset(
            data_count,
            parity_count,
            stripe.len().next_multiple_of(size_of::<Block>()),
        )?;
        for shard in data_shards {
            coding.pack_blocks(&shard[stripe.clone()], &mut blocks);
            encoder.add_original_shard(blocks.as_flattened())?;
        }
        for (parity, shard) in encoder.encode()?.recovery_iter().zip(&mut *parity_shards) {
            coding.unpack_blocks(parity.as_chunks().0, &mut shard[stripe.clone()]);
        }
    }
    Ok(())
}
