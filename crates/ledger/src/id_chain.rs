//! The hash chain by which headers commit to the set of transfer IDs.
//!
//! The IDs are in ledger order, so an ID's index is its entry's sequence number. A *link* is a
//! digest followed by up to [`IdChain::LINK_ID_COUNT`] IDs. The first link starts with zeros, and
//! each other with the BLAKE3 hash of the full link before it. The last link is never full, and its
//! hash is the `id_digest`. So any suffix of the concatenated links can be verified by itself.

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_crypto::hash_bytes;
use pelham_types::{AccountId, Digest, TransferId};

const DIGEST_BYTES: usize = size_of::<Digest>();
/// The debtor, and then the UUID.
const ID_BYTES: usize = 18;

/// The last link of the chain.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct IdChain {
    last_link: Vec<u8>,
}

impl Default for IdChain {
    fn default() -> Self {
        Digest::ZERO.into()
    }
}

/// The chain whose last link starts with `digest`, and has no ID yet.
impl From<Digest> for IdChain {
    fn from(digest: Digest) -> Self {
        Self { last_link: digest.0.to_vec() }
    }
}

impl IdChain {
    /// The number of IDs in a full link.
    pub const LINK_ID_COUNT: u64 = 256;
    /// The length of a full link.
    pub const LINK_BYTES: usize = DIGEST_BYTES + Self::LINK_ID_COUNT as usize * ID_BYTES;

    /// Returns the length of the concatenated links of a chain with `id_count` IDs.
    pub fn count_bytes(id_count: u64) -> u64 {
        (id_count / Self::LINK_ID_COUNT + 1) * DIGEST_BYTES as u64 + id_count * ID_BYTES as u64
    }

    /// Appends `ids`, and returns the bytes by which the concatenated links grow.
    pub fn append_ids(&mut self, ids: impl Iterator<Item = (AccountId, TransferId)>) -> Vec<u8> {
        let mut new_bytes =
            Vec::with_capacity(Self::count_bytes(ids.size_hint().0 as u64) as usize);
        let mut start = self.last_link.len();
        for (debtor, id) in ids {
            self.last_link.extend(debtor.0.to_le_bytes());
            self.last_link.extend(id.as_bytes());
            if self.last_link.len() == Self::LINK_BYTES {
                new_bytes.extend(&self.last_link[std::mem::take(&mut start)..]);
                let digest = self.compute_digest();
                self.last_link.clear();
                self.last_link.extend(digest.0);
            }
        }
        new_bytes.extend(&self.last_link[start..]);
        new_bytes
    }

    /// Returns the `id_digest`.
    pub fn compute_digest(&self) -> Digest {
        hash_bytes(&self.last_link)
    }

    /// Returns the last link.
    pub fn get_last_link(&self) -> &[u8] {
        &self.last_link
    }

    /// Returns the digest with which `links` start, or `None` if they are shorter than one.
    pub fn get_first_digest(links: &[u8]) -> Option<Digest> {
        links.first_chunk().copied().map(Digest)
    }

    /// Returns the digest that follows `links`, or `None` unless they are consecutive full links.
    pub fn compute_next_digest(links: &[u8]) -> Option<Digest> {
        links.chunks(Self::LINK_BYTES).try_fold(Self::get_first_digest(links)?, |digest, link| {
            (link.len() == Self::LINK_BYTES && link.starts_with(&digest.0))
                .then(|| hash_bytes(link))
        })
    }

    /// Iterates over the IDs in `links`, of which only the last may be partial.
    pub fn iter_ids(links: &[u8]) -> impl Iterator<Item = (AccountId, TransferId)> {
        let ids = (links.chunks(Self::LINK_BYTES)).flat_map(|link| {
            link.get(DIGEST_BYTES..).unwrap_or_default().as_chunks::<ID_BYTES>().0
        });
        ids.map(|&[low, high, id @ ..]| {
            (AccountId(u16::from_le_bytes([low, high])), TransferId::from_bytes(id))
        })
    }
}
