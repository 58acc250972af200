//! Messages between a member's client and a validator.
//!
//! A client sends `(request_id: u64, ClientRequest)`. A validator sends
//! `(request_id: u64, ServerMessage)`, with id 0 for heartbeats. Clients trust only certificates.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::{
    Bundle, CertifiedBalances, Digest, Entry, EntryRange, HeaderProof, Height, MemberIndex,
    Receipt, TransferId,
};

/// The largest message in either direction.
pub const MAX_MESSAGE_BYTES: usize = 8 * 1024 * 1024;

/// A point in the ledger's order.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Cursor {
    /// The block's height.
    pub height: Height,
    /// The position within the block.
    pub position: u32,
}

/// A client's request. A read waits until the validator has certified `min_height`.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the variants document their fields")]
pub enum ClientRequest {
    /// Disseminates `bundle` with its concatenated `payloads`. Answered by `Accepted`, then by
    /// `Outcomes` until every id has one, or by `Refused`.
    Submit { bundle: Bundle, payloads: Bytes },
    /// Waits for the outcomes of a bundle that was submitted to another validator.
    Await { bundle_digest: Digest, ids: Vec<TransferId> },
    /// Returns a transfer's receipt.
    Lookup { debtor: MemberIndex, id: TransferId, min_height: Height },
    /// Returns all balances at `height`, or at the highest certified height.
    Balances { height: Option<Height>, min_height: Height },
    /// Returns the header at `height`, or at the highest certified height.
    Header { height: Option<Height>, min_height: Height },
    /// Returns one page of a block's entries.
    Entries { from: Cursor },
    /// Returns the next certified entries in which the client's member is creditor, or debtor too
    /// if `include_outgoing`. Waits briefly if there is none yet.
    Transfers { from: Cursor, include_outgoing: bool, include_payloads: bool },
    /// Returns the payload of an entry in which the client's member is debtor or creditor.
    Payload { at: Cursor },
}

/// Some of one block's entries, with their proofs.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct BlockEntries {
    /// The block's header and its certificate.
    pub proof: HeaderProof,
    /// Ranges of entries, in ascending order.
    pub ranges: Vec<EntryRange>,
}

/// A validator's message.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the variants document their fields")]
pub enum ServerMessage {
    /// Sent periodically. `is_ready` is false while the validator is starting or catching up.
    Heartbeat { certified_height: Height, is_ready: bool },
    /// The bundle is queued for the validator's next batch.
    Accepted,
    /// The first outcomes of some of a bundle's ids. An entry whose instruction differs from the
    /// submitted one proves a conflict.
    Outcomes(Box<BlockEntries>),
    /// The receipt, or none if the id has no outcome up to `certified_height`.
    Lookup { receipt: Option<Box<Receipt>>, certified_height: Height },
    /// Answers `Balances`.
    Balances(Box<CertifiedBalances>),
    /// Answers `Header`.
    Header(Box<HeaderProof>),
    /// Answers `Entries`, with one range.
    Entries(Box<BlockEntries>),
    /// Answers `Transfers`. `payloads` has one item for each entry if they were requested.
    Transfers { blocks: Vec<BlockEntries>, payloads: Vec<PayloadResult>, next: Cursor },
    /// Answers `Payload`.
    Payload { entry: Entry, payload: PayloadResult },
    /// The request was not carried out.
    Refused(Refusal),
}

/// The result of reading a payload.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum PayloadResult {
    /// The payload.
    Available(Bytes),
    /// The debtor signed chunks that do not encode the payload. Every validator finds the same.
    BadEncoding,
}

/// Why a validator did not carry out a request.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum Refusal {
    #[error("the validator is overloaded; retry after {retry_after_ms} ms")]
    Overloaded { retry_after_ms: u32 },
    #[error("the validator is starting or catching up; use another validator")]
    NotReady,
    #[error("the validator has certified only height {certified_height}")]
    HeightNotReached { certified_height: Height },
    #[error("too few validators answered to reconstruct the payload; retry later")]
    PayloadUnavailable,
    #[error("the request is invalid: {0}")]
    Invalid(String),
}
