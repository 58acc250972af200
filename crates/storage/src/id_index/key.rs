//! Keys: transfer IDs under a secret permutation.
//!
//! The index stores AES(id) instead of the ID. A permutation keeps the index exact, and makes the
//! stored key its own hash: uniform whichever IDs a client chooses, and never recomputed.

use aes::cipher::{BlockDecrypt, BlockEncrypt, KeyInit};
use aes::{Aes128Dec, Aes128Enc};

/// The number of leading key bits that select a shard.
pub(super) const SHARD_BITS: u32 = 4;
pub(super) const SHARD_COUNT: usize = 1 << SHARD_BITS;
/// 2^128 divided by the golden ratio, whose multiples are evenly spaced.
const DEBTOR_STRIDE: u128 = 0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Key {
    /// Orders the entries and selects the shard, slot and filter block.
    pub high: u64,
    /// Selects the slot tag and the filter bits.
    pub low: u64,
    pub debtor: u16,
}

impl Key {
    #[inline]
    pub fn get_shard(&self) -> usize {
        (self.high >> (u64::BITS - SHARD_BITS)) as usize
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Entry {
    pub key: Key,
    pub value: u64,
}

impl Entry {
    pub const ENCODED_BYTES: usize = 26;

    #[inline]
    pub fn encode(&self, bytes: &mut [u8; Self::ENCODED_BYTES]) {
        bytes[..8].copy_from_slice(&self.key.high.to_le_bytes());
        bytes[8..16].copy_from_slice(&self.key.low.to_le_bytes());
        bytes[16..24].copy_from_slice(&self.value.to_le_bytes());
        bytes[24..].copy_from_slice(&self.key.debtor.to_le_bytes());
    }

    #[inline]
    pub fn decode(bytes: &[u8; Self::ENCODED_BYTES]) -> Self {
        let (words, _) = bytes.as_chunks();
        let [high, low, value] = [words[0], words[1], words[2]].map(u64::from_le_bytes);
        Self { key: Key { high, low, debtor: u16::from_le_bytes([bytes[24], bytes[25]]) }, value }
    }
}

#[derive(Clone, Debug)]
pub(super) struct Permutation(Aes128Enc);

impl Permutation {
    pub fn new(secret: u128) -> Self {
        Self(Aes128Enc::new(&secret.to_le_bytes().into()))
    }

    pub fn compute_key(&self, debtor: u16, id: u128) -> Key {
        let mut block = id.to_le_bytes().into();
        self.0.encrypt_block(&mut block);
        build_key(debtor, block)
    }

    /// Returns the inverse of [`Self::compute_key`].
    pub fn build_inverse(&self) -> impl Fn(Key) -> (u16, u128) {
        let cipher = Aes128Dec::from(&self.0);
        move |Key { high, low, debtor }| {
            let key = u128::from(high) << 64 | u128::from(low);
            let offset = DEBTOR_STRIDE.wrapping_mul(debtor.into());
            let mut block = key.wrapping_sub(offset).to_le_bytes().into();
            cipher.decrypt_block(&mut block);
            (debtor, u128::from_le_bytes(block.into()))
        }
    }

    /// Encrypts each (debtor, ID) of `ids` in one call, which pipelines the AES rounds.
    pub fn compute_keys(&self, ids: impl Iterator<Item = (u16, u128)> + Clone) -> Vec<Key> {
        let mut blocks: Vec<_> = ids.clone().map(|(_, id)| id.to_le_bytes().into()).collect();
        self.0.encrypt_blocks(&mut blocks);
        ids.zip(blocks).map(|((debtor, _), block)| build_key(debtor, block)).collect()
    }
}

#[inline]
fn build_key(debtor: u16, encrypted_id: aes::Block) -> Key {
    let offset = DEBTOR_STRIDE.wrapping_mul(debtor.into());
    let key = u128::from_le_bytes(encrypted_id.into()).wrapping_add(offset);
    Key { high: (key >> 64) as u64, low: key as u64, debtor }
}

/// Maps a uniform `position` to `0..count`, preserving order.
#[inline]
pub(super) fn scale_position(position: u64, count: usize) -> usize {
    ((u128::from(position) * count as u128) >> 64) as usize
}
