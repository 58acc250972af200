//! Bulk requests between validators. They use their own connections, so they never delay frames.
//!
//! The requester verifies every response against digests or certificates that it already trusts.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use pelham_crypto::erasure::Chunk;

use crate::{Batch, BatchId, BlockId, CertifiedHeader, Digest, FullBlock, Height};

/// The most blocks in one response.
pub const MAX_RESPONSE_BLOCKS: usize = 128;
/// The most batches or bundles that one request may name.
pub const MAX_REQUEST_ITEMS: usize = 256;

/// A bundle's location in the ledger.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct BundleAddress {
    /// The height of a block that includes the batch.
    pub height: Height,
    /// The batch.
    pub batch: BatchId,
    /// The bundle's index within the batch.
    pub bundle_index: u16,
}

/// A range of a bundle's concatenated payloads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PayloadRange {
    /// The bundle's digest.
    pub bundle_digest: Digest,
    /// The first byte's offset.
    pub offset: u32,
    /// The length in bytes.
    pub length: u32,
}

impl PayloadRange {
    /// Returns this range of `payloads`, or `None` if it exceeds them.
    pub fn select_bytes<'a>(&self, payloads: &'a [u8]) -> Option<&'a [u8]> {
        payloads.get(self.offset as usize..)?.get(..self.length as usize)
    }
}

/// A request to a peer.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum PeerRequest {
    /// The lowest certified header at or above this height.
    Certificate(Height),
    /// A block and its ancestors, newest first.
    Blocks {
        /// The newest block.
        newest: BlockId,
        /// The most blocks to return.
        count: u16,
    },
    /// Batches, without chunks.
    Batches {
        /// The height of a finalized block that includes them, if the requester knows one.
        height: Option<Height>,
        /// The batches.
        ids: Vec<BatchId>,
    },
    /// The responder's own chunk of each bundle.
    Chunks(Vec<BundleAddress>),
    /// Parts of bundles' payloads, if the responder still has them as their gateway.
    Payloads(Vec<PayloadRange>),
}

/// A response. It may hold any part of what was requested, or nothing.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum PeerResponse {
    /// Answers [`PeerRequest::Certificate`].
    Certificate(Box<CertifiedHeader>),
    /// Answers [`PeerRequest::Blocks`].
    Blocks(Vec<Arc<FullBlock>>),
    /// Answers [`PeerRequest::Batches`].
    Batches(Vec<Arc<Batch>>),
    /// Answers [`PeerRequest::Chunks`], in request order.
    Chunks(Vec<Option<Chunk>>),
    /// Answers [`PeerRequest::Payloads`], in request order.
    Payloads(Vec<Option<Bytes>>),
    /// The responder has nothing to return, or is rate-limiting the requester.
    Unavailable,
}
