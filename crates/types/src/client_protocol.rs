//! Messages between a member's client and a validator.
//!
//! A client sends `(request_id: u64, ClientRequest)`. A validator sends
//! `(request_id: u64, ServerMessage)`, in any order of requests. Clients trust only certificates;
//! every other message is a hint that affects the choice of validator and nothing else.

use std::{io, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use pelham_crypto::merkle::RangeProof;
use serde::{Deserialize, Serialize};

use crate::{
    AccountActivity, AccountId, ActivityProof, Bundle, CertifiedAccount, CertifiedBalances,
    Configuration, ConfigurationDelta, Digest, Entry, EntryRange, HeaderProof, Height, Instruction,
    MAX_CONFIGURATION_PARTS, Outcome, PartHash, ProofError, Receipt, StateProof, TransferId,
    ValidatorIndex,
    peer_protocol::{PeerRequest, PeerResponse},
};

/// The largest request: a full bundle with its payloads.
pub const MAX_REQUEST_BYTES: usize = Bundle::MAX_TOTAL_PAYLOAD_BYTES
    + Bundle::MAX_INSTRUCTIONS * (Instruction::MAX_ENCODED_BYTES + 1)
    + 16 * 1024;
/// The largest message from a validator.
pub const MAX_MESSAGE_BYTES: usize = 8 * 1024 * 1024;
/// The longest time between two heartbeats to a subscriber.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);
/// The ledger time between two headers for [`ClientRequest::SubscribeWithHeaders`].
pub const HEADER_INTERVAL_MS: u64 = 5000;
/// The longest time for which a read waits for a height before it is refused.
pub const HEIGHT_WAIT: Duration = Duration::from_secs(2);
/// The most blocks in one answer to [`ClientRequest::Entries`].
pub const MAX_PAGE_BLOCKS: usize = 256;
/// The most entries in one answer to [`ClientRequest::Entries`].
pub const MAX_PAGE_ENTRIES: usize = 16 * 1024;
/// The most ids in one [`ClientRequest::Presence`].
pub const MAX_PRESENCE_IDS: usize = 1024;
/// The most cursors in one [`ClientRequest::EntriesAt`], and keys in one [`ClientRequest::EntriesByKey`].
pub const MAX_SELECTED_ENTRIES: usize = 512;
/// The most heights among them. Each can have a chain of headers to its certificate.
pub const MAX_SELECTED_HEIGHTS: usize = 16;
/// The most ranges in `LostHeights`.
pub const MAX_LOST_RANGES: usize = 1024;
/// The most pairs of an id and a member in one [`ClientRequest::MemberPresence`].
pub const MAX_PRESENCE_PAIRS: usize = 32 * 1024;
/// Bounds the memory of a read that waits. Its own, lower limit is checked when it runs.
const MAX_DECODED_ITEMS: usize = 2048;
/// The most cursors in one [`ClientRequest::Payloads`].
pub const MAX_PAGE_PAYLOADS: usize = 512;
/// The largest total payload length of one [`ClientRequest::Payloads`].
pub const MAX_PAGE_PAYLOAD_BYTES: usize = 1024 * 1024;

/// The largest answer to [`ClientRequest::Padding`].
pub const MAX_PADDING_BYTES: u32 = 256 * 1024;

/// Exceeds the length of a [`ClientRequest::Ledger`] with the most items.
const MAX_LEDGER_REQUEST_BYTES: u64 = 16 * 1024;

/// Stands for an observer where a validator's index is expected: as the owner of a data directory, and
/// as the only source of a read. No committee has it.
pub const OBSERVER: ValidatorIndex = ValidatorIndex(u16::MAX);

/// A point in the ledger's order.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Cursor {
    /// The block's height.
    pub height: Height,
    /// The position within the block.
    pub position: u32,
}

impl Cursor {
    /// Returns the cursor that resumes a stream after the entry at this one.
    pub fn get_next(self) -> Self {
        Self { height: self.height, position: self.position.saturating_add(1) }
    }
}

/// A client's request. A read waits up to [`HEIGHT_WAIT`] for the heights that it names.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the variants document their fields")]
pub enum ClientRequest {
    /// Disseminates `bundle` with its concatenated `payloads`, unless one of its ids has a
    /// certified outcome. Answered by `Outcomes`, and then by `PartlyExecuted` if some id has none.
    /// A subscriber may get `UsedIds` in place of the last of those.
    Submit { bundle: Bundle, payloads: Bytes },
    /// Makes the validator a standby gateway of the member's bundle. Answered by `BundleRequest`
    /// while the bundle is overdue, and like a `Submit` once it is executed. Unless it `has_priority`,
    /// there is no request while the member is beyond its rate.
    Await {
        bundle_digest: Digest,
        #[borsh(deserialize_with = "crate::wire::read_list::<MAX_DECODED_ITEMS, _>")]
        ids: Vec<TransferId>,
        has_priority: bool,
    },
    /// Returns a transfer's receipt.
    Lookup { debtor: AccountId, id: TransferId, min_height: Height },
    /// Returns all balances at `height`, or at the highest certified height.
    Balances { height: Option<Height>, min_height: Height },
    /// Returns the header at `height`, or at the highest certified height.
    Header { height: Option<Height>, min_height: Height },
    /// Returns all entries from `from` on, in up to `block_count` consecutive blocks.
    Entries { from: Cursor, block_count: u16, min_height: Height },
    /// Returns the payloads of entries in which the client's member is debtor or creditor.
    Payloads {
        #[borsh(deserialize_with = "crate::wire::read_list::<MAX_DECODED_ITEMS, _>")]
        cursors: Vec<Cursor>,
    },
    /// Asks for a `Heartbeat` now, after other messages, and every [`HEARTBEAT_INTERVAL`]. A ready validator
    /// also sends a certified `Header` now, and another whenever the ledger's time has reached the next
    /// multiple of [`HEADER_INTERVAL_MS`]. Before those, it sends each `Configuration` whose height is
    /// above `configuration_height`: the first without `known_parts`, and each other without the parts
    /// of the one before it.
    SubscribeWithHeaders {
        configuration_height: Height,
        #[borsh(deserialize_with = "crate::wire::read_list::<MAX_CONFIGURATION_PARTS, _>")]
        known_parts: Vec<PartHash>,
    },
    /// Asks for the `PushedPayloads` of `partition` until the connection closes. There is no other answer.
    SubscribePayloads { partition: crate::Partition },
    /// Returns the configuration at the highest certified height, without `known_parts`.
    Configuration {
        min_height: Height,
        #[borsh(deserialize_with = "crate::wire::read_list::<MAX_CONFIGURATION_PARTS, _>")]
        known_parts: Vec<PartHash>,
    },
    /// Returns at least the [selected](crate::EntrySelection) entries of the client's member from `from`
    /// on. Answered by `AccountEntries` or, where that is impossible, like `Entries`.
    AccountEntries {
        from: Cursor,
        min_height: Height,
        partition: crate::Partition,
        include_outgoing: bool,
    },
    /// Asks which of `keys`, each a debtor and an id, have a certified entry.
    Presence {
        #[borsh(deserialize_with = "crate::wire::read_list::<MAX_DECODED_ITEMS, _>")]
        keys: Vec<(AccountId, TransferId)>,
        min_height: Height,
    },
    /// After `SubscribePayloads`, asks for `Announcement`s for 1 s. Answered by an empty one.
    SubscribeAnnouncements,
    /// Returns the `Payloads` at `indexes` of a recent `Announcement`: each once, in two requests.
    AnnouncedPayloads {
        sequence: u64,
        #[borsh(deserialize_with = "crate::wire::read_list::<MAX_DECODED_ITEMS, _>")]
        indexes: Vec<u16>,
    },
    /// Returns the validator's Unix time, which no certificate covers.
    Clock,
    /// Like a `Header` without a height, but first waits up to 1 s for the certificates of the
    /// headers that the validator has signed. Another validator may have combined them already.
    SignedHeader,
    /// Measures the client's uplink. Answered by `Received`.
    Probe { padding: Bytes },
    /// Measures the client's downlink. Answered by `Padding` of that size, up to [`MAX_PADDING_BYTES`].
    Padding { size_bytes: u32 },
    /// Returns one account's balances, reserved amounts and controls at the highest certified height.
    Account { account: AccountId, min_height: Height },
    /// Returns a part of a snapshot, or certified headers or blocks, for an observer. A request for
    /// anything else, such as chunks, is refused.
    Ledger(#[borsh(deserialize_with = "read_ledger_request")] Box<PeerRequest>),
    /// Asks for the `Outcomes` of the member's `ids`, and then `PartlyExecuted` if some id has none. It
    /// waits for the member's budget for retries, unless it `may_have_new_ids`: then it is answered like a `Submit`.
    Receipts {
        #[borsh(deserialize_with = "crate::wire::read_list::<MAX_DECODED_ITEMS, _>")]
        ids: Vec<TransferId>,
        may_have_new_ids: bool,
    },
    /// Returns the entries at `cursors`, which must ascend.
    EntriesAt {
        #[borsh(deserialize_with = "crate::wire::read_list::<MAX_SELECTED_ENTRIES, _>")]
        cursors: Vec<Cursor>,
    },
    /// Asks for each of `ids` which of the first `member_count` members have a certified entry with it. Answered by
    /// `Presence`, with `member_count` values for each id.
    MemberPresence {
        #[borsh(deserialize_with = "crate::wire::read_list::<MAX_DECODED_ITEMS, _>")]
        ids: Vec<TransferId>,
        member_count: u16,
        min_height: Height,
    },
    /// Asks for the heights whose payloads the validator cannot help to provide after a loss of data.
    LostHeights,
    /// Asks for the certified entries of `keys`. Answered by `EntriesAt`, with those in the oldest
    /// [`MAX_SELECTED_HEIGHTS`] blocks, or in fewer if one cannot be read.
    EntriesByKey {
        #[borsh(deserialize_with = "crate::wire::read_list::<MAX_SELECTED_ENTRIES, _>")]
        keys: Vec<(AccountId, TransferId)>,
        min_height: Height,
    },
}

fn read_ledger_request(reader: &mut impl io::Read) -> io::Result<Box<PeerRequest>> {
    BorshDeserialize::deserialize_reader(&mut io::Read::take(reader, MAX_LEDGER_REQUEST_BYTES))
}

impl ClientRequest {
    /// Returns the `Await` request for `bundle`.
    pub fn build_await(network_id: &Digest, bundle: &Bundle) -> Self {
        let ids = bundle.instructions.iter().map(|instruction| instruction.id).collect();
        let has_priority = bundle.iter_groups().all(|group| group[0].kind.has_priority());
        Self::Await { bundle_digest: bundle.compute_digest(network_id), ids, has_priority }
    }
}

/// Some of one block's entries, with their proofs.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct BlockEntries {
    /// The block's header and its certificate.
    pub proof: HeaderProof,
    /// Ranges of entries, in ascending order. None is empty.
    pub ranges: Vec<EntryRange>,
}

/// The consecutive entries of one bundle, without the instructions, which its debtor has.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct BundleOutcomes {
    /// The bundle's digest.
    pub bundle_digest: Digest,
    /// The block's header and its certificate.
    pub proof: HeaderProof,
    /// The first entry's position.
    pub first_position: u32,
    /// One for each instruction, in the bundle's order.
    pub outcomes: Vec<Outcome>,
    /// The Merkle proof of the entries.
    pub merkle_proof: RangeProof,
}

impl BundleOutcomes {
    /// Returns the entries of `debtor`'s `instructions`, which are yet to be checked against the proofs.
    pub fn restore_entries(self, debtor: AccountId, instructions: &[Instruction]) -> BlockEntries {
        let Self { proof, first_position, outcomes, merkle_proof, .. } = self;
        let build_entry = |(&instruction, outcome)| Entry { debtor, instruction, outcome };
        let entries = instructions.iter().zip(outcomes).map(build_entry).collect();
        BlockEntries { proof, ranges: vec![EntryRange { first_position, entries, merkle_proof }] }
    }
}

/// The state after a certified block.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedState {
    /// The state and its Merkle path.
    pub state: StateProof,
    /// The activity of the page's account, if `state` has only the root of all.
    pub activity: Option<ActivityProof>,
    /// The block's header and its certificate.
    pub proof: HeaderProof,
}

/// One account's entries in one block.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct AccountBlock {
    /// The block's header and its certificate.
    pub proof: HeaderProof,
    /// The entries, in ascending order. No set is empty.
    pub sets: Vec<crate::EntrySet>,
    /// If this is present, `sets` has only the selected entries.
    pub buckets: Option<Box<crate::BucketProof>>,
}

/// One account's entries in a range of heights. The states at both ends prove their number.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct AccountPage {
    /// The state before the first height, unless that is height 1.
    pub start: Option<CertifiedState>,
    /// The blocks in which the account has entries.
    pub blocks: Vec<AccountBlock>,
    /// The state after the last height.
    pub end: CertifiedState,
}

impl CertifiedState {
    /// Returns the number of `account`'s entries so far, or `None` if it does not exist yet.
    pub fn count_entries(&self, account: AccountId) -> Result<Option<u64>, ProofError> {
        let activity = self.state.verify_activity(account, self.activity.as_ref())?;
        Ok(activity.map(|activity| activity.entry_count))
    }
}

impl AccountPage {
    /// Like [`CertifiedState::count_entries`] for a page's `start`. `genesis` is the first
    /// configuration.
    pub fn count_earlier_entries(
        start: Option<&CertifiedState>,
        genesis: &Configuration,
        account: AccountId,
    ) -> Result<Option<u64>, ProofError> {
        let is_in_genesis = AccountActivity::get_index(account) <= genesis.members.len();
        start.map_or(Ok(is_in_genesis.then_some(0)), |start| start.count_entries(account))
    }
}

/// A validator's message.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the variants document their fields")]
pub enum ServerMessage {
    /// Tells a subscriber the height. `is_ready` is false while starting or catching up.
    Heartbeat { certified_height: Height, is_ready: bool },
    /// The first outcomes of some of a bundle's ids. An entry whose instruction differs from the
    /// submitted one proves a conflict.
    Outcomes(Box<BlockEntries>),
    /// The receipt, or none if the id has no outcome up to `certified_height`.
    Lookup { receipt: Option<Box<Receipt>>, certified_height: Height },
    /// Answers `Balances`.
    Balances(Box<CertifiedBalances>),
    /// Answers `Header`.
    Header(Box<HeaderProof>),
    /// Answers `Entries` with at least one block. Only the last may lack its later entries.
    Entries(Vec<BlockEntries>),
    /// Answers `Payloads`, in request order.
    Payloads(
        #[borsh(deserialize_with = "crate::wire::read_list::<MAX_PAGE_PAYLOADS, _>")]
        Vec<PayloadResult>,
    ),
    /// The request was not carried out.
    Refused(Refusal),
    /// Some ids of the submitted bundle have the `Outcomes` that were just sent, so it was not
    /// disseminated. The client signs a new bundle with the other ids.
    PartlyExecuted,
    /// Later batches have overtaken the awaited bundle, so this standby gateway asks for it.
    BundleRequest,
    /// Transfers to the member that this gateway has just sealed, with their payloads. They are not
    /// certified, and any may be omitted.
    PushedPayloads(Vec<(Instruction, Bytes)>),
    /// Answers `Configuration`, or tells a subscriber of a change.
    Configuration(Box<ConfigurationDelta>),
    /// Answers `Account`.
    Account(Box<CertifiedAccount>),
    /// Answers `AccountEntries`.
    AccountEntries(Box<AccountPage>),
    /// Answers `Presence`, in request order, as of `certified_height` or later.
    Presence { has_entry: Vec<bool>, certified_height: Height },
    /// Transfers to the member, with payloads, in batches that have just become available. They are
    /// not certified, and any may be omitted.
    Announcement { sequence: u64, instructions: Vec<Instruction> },
    /// These ids of the bundle have entries that the archive cannot provide. `ArchiveUnavailable`
    /// follows. The client sends the other ids in another bundle.
    ArchivedIds(Vec<TransferId>),
    /// Tells a subscriber that all bytes of a `Submit` or `Probe` have arrived. Its other responses follow.
    Received,
    /// Answers `Clock`.
    Clock { time_ms: u64 },
    /// Tells a subscriber the validator's tick whenever that changes. It starts at the configured one.
    Tick { tick_ms: u64 },
    /// Precedes each `Heartbeat` while the member has uncertified transfers: its part of the
    /// transfers that the network can certify in time.
    Window { transfer_count: u32 },
    /// Answers `Padding`.
    Padding(Bytes),
    /// Answers `Ledger`.
    Ledger(Box<PeerResponse>),
    /// Replaces `Outcomes` for a subscriber's `Await` if each instruction of the bundle has an entry.
    BundleOutcomes(Box<BundleOutcomes>),
    /// Ends the answer to a subscriber's `Submit` or `Await`: these ids have entries, whose proofs would wait
    /// for the member's budget. The client sends the other ids in another bundle, and asks for `Receipts`.
    UsedIds(
        #[borsh(deserialize_with = "crate::wire::read_list::<MAX_DECODED_ITEMS, _>")]
        Vec<TransferId>,
    ),
    /// Answers `EntriesAt` and `EntriesByKey`, with one item for each height.
    EntriesAt(Vec<BlockEntries>),
    /// Answers `LostHeights`. It may omit heights, and has none because of an archive's outage.
    LostHeights(
        #[borsh(deserialize_with = "crate::wire::read_list::<MAX_LOST_RANGES, _>")]
        Vec<std::ops::Range<Height>>,
    ),
}

impl ServerMessage {
    /// Returns the header and certificate of a message with a bundle's outcomes.
    pub fn get_outcomes_proof(&self) -> Option<&HeaderProof> {
        match self {
            Self::Outcomes(entries) => Some(&entries.proof),
            Self::BundleOutcomes(outcomes) => Some(&outcomes.proof),
            _ => None,
        }
    }

    /// Returns the cursor after the entries of a page, without verifying them.
    pub fn get_page_end(&self) -> Option<Cursor> {
        let (header, last_range) = match self {
            Self::Entries(blocks) => blocks.last().map(|x| (x.proof.header, x.ranges.last()))?,
            Self::AccountEntries(page) => (page.end.proof.header, None),
            _ => return None,
        };
        let position = last_range.map(|x| x.first_position.saturating_add(x.entries.len() as u32));
        Some(match position.filter(|&position| position < header.entry_count) {
            Some(position) => Cursor { height: header.height, position },
            None => Cursor { height: header.height.saturating_add(1), position: 0 },
        })
    }
}

/// Splits `items` into the longest parts whose payloads one request may name.
pub fn split_payload_requests<T>(
    mut items: &[T],
    get_instruction: fn(&T) -> &Instruction,
) -> Vec<&[T]> {
    let take_part = || {
        let mut total_bytes = 0;
        let fitting = items.iter().take(MAX_PAGE_PAYLOADS).take_while(|item| {
            total_bytes += get_instruction(item).payload_length as usize;
            total_bytes <= MAX_PAGE_PAYLOAD_BYTES
        });
        items.split_off(..fitting.count().max(1))
    };
    std::iter::from_fn(take_part).collect()
}

/// The result of reading a payload.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum PayloadResult {
    /// The payload.
    Available(Bytes),
    /// The debtor signed chunks that do not encode the payload. Every validator that
    /// reconstructs the bundle finds the same. A client also reports a malformed envelope so.
    BadEncoding,
    /// The payload is not encrypted to any key that the client holds. No validator sends this.
    MissingKey,
    /// Too few validators hold the payload of a completion, after more than f + k have lost their data. No
    /// validator sends this.
    Lost,
}

/// Why a payload cannot be read, however often that is tried.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct UnreadablePayload {
    /// The name that JSON uses.
    pub code: &'static str,
    message: &'static str,
}

impl PayloadResult {
    /// Returns the payload, or the reason for its absence.
    pub fn into_result(self) -> Result<Bytes, UnreadablePayload> {
        let (code, message) = match self {
            Self::Available(payload) => return Ok(payload),
            Self::BadEncoding => {
                ("bad_encoding", "the debtor encoded the payload wrongly; ask it for a copy")
            }
            Self::MissingKey => (
                "missing_key",
                "no key in the key file decrypts the payload; ask the other party for a copy",
            ),
            Self::Lost => (
                "lost",
                "too few validators hold the payload after a loss of their data; ask the debtor for a copy",
            ),
        };
        Err(UnreadablePayload { code, message })
    }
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
    #[error(
        "too few validators answered to reconstruct the payload; retry later, or, if their logs say \
         `payloads are lost`, read this height without payloads"
    )]
    PayloadUnavailable,
    #[error("the request is invalid: {0}")]
    Invalid(String),
    #[error("the data is in the validator's archive, which is unavailable; retry later")]
    ArchiveUnavailable,
}
