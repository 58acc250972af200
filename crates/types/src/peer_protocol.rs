//! Requests between validators. They use their own connections, so they never delay frames.
//!
//! The requester verifies every response against digests or certificates that it already trusts.

use std::{ops::Range, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use pelham_crypto::{erasure::Chunk, threshold::Certificate};

use crate::{Batch, BatchId, BlockId, CertifiedHeader, Digest, FullBlock, Header, Height};

/// The most blocks in one response.
pub const MAX_RESPONSE_BLOCKS: usize = 128;
/// The most batches, bundles or links that one request may name.
pub const MAX_REQUEST_ITEMS: usize = 256;
/// A snapshot's head holds the configuration and all balances, each of which a client gets in one
/// message. So a validator or an observer can restore whenever clients can read.
pub const MAX_SNAPSHOT_HEAD_BYTES: usize = 2 * crate::client_protocol::MAX_MESSAGE_BYTES;
/// More queries than fit in the longest request.
const MAX_SLICE_QUERIES: usize = 1024;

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

impl BundleAddress {
    /// The `height` of an available batch that is not known to be in a block.
    pub const UNKNOWN_HEIGHT: Height = Height::MAX;
}

/// Parts of the responder's chunk of one bundle.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SliceQuery {
    /// The bundle.
    pub address: BundleAddress,
    /// Byte ranges of the chunk, each of which must be within it.
    pub ranges: Vec<Range<u32>>,
}

/// Names the content of one chunk of a large table of the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PartId {
    /// The table.
    pub table: StateTable,
    /// The chunk's index.
    pub index: u32,
    /// The Merkle node above its rows.
    pub top_node: Digest,
}

/// A table that may be too large for one message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum StateTable {
    /// Each account's [`AccountState`](crate::AccountState).
    Accounts,
    /// The reserved and queued payments.
    OpenPayments,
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
    /// Parts of the responder's own chunks, without proofs.
    Slices(
        #[borsh(deserialize_with = "crate::wire::read_list::<MAX_SLICE_QUERIES, _>")]
        Vec<SliceQuery>,
    ),
    /// The responder's newest certified state.
    SnapshotHead,
    /// The full links of the ID chain with these indexes.
    IdLinks(Range<u64>),
    /// The headers of these heights, and the later ones up to the next that has a certificate.
    Headers(Range<Height>),
    /// Blocks with their batches.
    Bodies {
        /// The blocks' heights.
        heights: Range<Height>,
        /// The number of the first block's leading batches that the requester already has.
        skipped_count: u16,
    },
    /// The parts that a `SnapshotHead` of the responder has omitted, by their ids.
    SnapshotParts(Vec<PartId>),
}

/// A response. It may hold any part of what was requested, or nothing. A `None` among its chunks or
/// slices means that the responder does not hold that chunk; at a limit, the list ends instead.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum PeerResponse {
    /// Answers [`PeerRequest::Certificate`].
    Certificate(Box<CertifiedHeader>),
    /// Answers [`PeerRequest::Blocks`].
    Blocks(Vec<Arc<FullBlock>>),
    /// Answers [`PeerRequest::Batches`].
    Batches(Vec<Arc<Batch>>),
    /// Answers [`PeerRequest::Chunks`], in request order. A responder whose repair found a bad
    /// encoding sends [`Chunk::create_bad_encoding_marker`].
    Chunks(
        #[borsh(deserialize_with = "crate::wire::read_list::<MAX_REQUEST_ITEMS, _>")]
        Vec<Option<Chunk>>,
    ),
    /// Answers [`PeerRequest::Slices`] with each query's concatenated ranges, in request order.
    Slices(
        #[borsh(deserialize_with = "crate::wire::read_list::<MAX_SLICE_QUERIES, _>")]
        Vec<Option<Bytes>>,
    ),
    /// The responder has nothing to return, or is rate-limiting the requester.
    Unavailable,
    /// Answers [`PeerRequest::SnapshotHead`] with an encoded head, if the responder has one.
    SnapshotHead(Option<Bytes>),
    /// Answers [`PeerRequest::IdLinks`].
    IdLinks(Bytes),
    /// Answers [`PeerRequest::Headers`]. Each header comes with its own certificate, if any.
    Headers(Vec<(Header, Option<Certificate>)>),
    /// Answers [`PeerRequest::Bodies`] with the leading blocks. Only the last may lack later batches.
    Bodies(Vec<(Arc<FullBlock>, Vec<Arc<Batch>>)>),
    /// Answers [`PeerRequest::SnapshotParts`] with the leading parts.
    SnapshotParts(Vec<Bytes>),
}

impl PeerRequest {
    /// Returns whether the request is part of a snapshot download or of a backfill.
    pub fn is_download(&self) -> bool {
        matches!(
            self,
            Self::SnapshotHead
                | Self::SnapshotParts(_)
                | Self::IdLinks(_)
                | Self::Headers(_)
                | Self::Bodies { .. }
        )
    }
}
