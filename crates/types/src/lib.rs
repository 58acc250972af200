//! The data that Pelham's programs exchange and store, with the checks that need no I/O.
//!
//! Binary formats are [Borsh](https://borsh.io). Every hashed or signed value includes a domain
//! string, and every signed value includes the network id.

#![forbid(unsafe_code)]

mod account_id;
mod account_state;
mod amount;
mod answer;
mod authority;
mod batch;
mod block;
mod bundle;
mod client_key;
mod client_keys;
pub mod client_protocol;
mod committee;
mod configuration;
mod control;
pub mod development;
mod digest_selector;
mod encryption_keys;
mod entry;
mod entry_selection;
pub mod frame;
mod genesis;
mod group;
mod header;
mod id_element;
pub mod input;
mod instruction;
mod keys;
mod kind;
mod legacy;
mod link;
mod member_set;
mod network;
mod operation;
mod outcome;
mod partition;
pub mod peer_protocol;
mod proposed_action;
mod receipt;
mod recipients;
pub mod record_ids;
mod reply_encoding;
mod rule_version;
mod state;
mod statement;
mod tally;
mod time;
mod timing;
mod transfer;
pub mod wire;

pub use account_id::{AccountId, MAX_ACCOUNTS, OPERATOR};
pub use account_state::{AccountState, CertifiedAccount, Position};
pub use amount::{AmountError, Currency, CurrencyCode};
pub use answer::{
    MAX_OPEN_DURATION_MS, ReasonCode, ReasonCodeError, derive_answer_id, derive_cancel_id,
};
pub use authority::{Administrators, Approval, Authority, AuthorityError, MAX_OPERATOR_KEYS};
pub use batch::{
    BATCH_WINDOW_ROUNDS, Batch, BatchId, BatchName, HashedBatch, REPEAT_WINDOW_ROUNDS,
};
pub use block::{Block, BlockId, BlockVersion, FullBlock, Notarization, Proposal};
pub use bundle::{Bundle, BundleError, BundleLayout, BundlePrefix, EncodedBundle, compute_weight};
pub use client_key::ClientKey;
pub use client_keys::ClientKeys;
pub use committee::{
    Activation, CommitteeError, CommitteeProof, CommitteeState, Epoch, Plan, ValidatorAddresses,
    ValidatorInfo, ValidatorSet, ValidatorSetChange,
};
pub use configuration::{
    Account, AccountStatus, CertifiedConfiguration, Configuration, ConfigurationCaches,
    ConfigurationDelta, ConfigurationParts, Cutover, Directory, DirectoryEntry, KeyHistory,
    KeyRecord, MAX_CONFIGURATION_PARTS, OperationContext, OperationError, PartHash, Turnover,
    derive_alert_id, derive_day_id,
};
pub use control::{Control, MAX_WINDOW_LIMITS, NO_LIMIT, WindowLimit};
pub use digest_selector::DigestSelector;
pub use encryption_keys::{EncryptionKeys, PublicKeyPair};
pub use entry::{Entry, Posting, Role};
pub use entry_selection::{BucketCounts, BucketProof, EntrySelection, EntrySet};
pub use genesis::{FaultBounds, Genesis, GenesisError, Member, OperatorPolicy};
pub use group::MAX_GROUP_KEYS;
pub use header::{CertifiedHeader, Header, HeaderProof};
pub use id_element::{CREDIT_TRANSFER_TYPES, IdElement, IdElements};
pub use instruction::{Fingerprint, Instruction, MAX_PAYLOAD_BYTES, ReferenceHashes};
pub use keys::{Cryptography, ValidatorCryptography, ValidatorKeys};
pub use kind::{CloseReason, Kind};
pub use link::{Link, LinkLeg, MAX_LINK_LEGS};
pub use member_set::MemberSet;
pub use network::Network;
pub use operation::{MemberIdentity, NewMember, Operation};
pub use outcome::Outcome;
pub use partition::{Partition, PartitionError};
pub use pelham_crypto::{Digest, ValidatorIndex, ValidatorIndexes};
pub use proposed_action::{Action, ProposedAction};
pub use receipt::{EntryRange, ProofError, Receipt};
pub use recipients::Recipients;
#[cfg(feature = "later-release")]
pub use rule_version::simulate_later_release;
pub use rule_version::{
    FIRST_RULE_VERSION, RULE_VERSION_5, RuleActivation, RuleActivationError, RuleVersion,
    get_latest_rule_version,
};
pub use state::{
    AccountActivity, ActivityProof, CertifiedBalances, LedgerState, RuleCommitment, StateProof,
};
pub use statement::{CastVote, Evidence, SignedVotes, Statement};
pub use tally::Tally;
pub use time::{ClockReading, LedgerTime};
pub use timing::{MAX_STEP_US, Timing, TimingPolicy};
pub use transfer::{TransferId, derive_transfer_id, normalize_reference};

/// A consensus round. The first round is 1; round 0 is the genesis.
pub type Round = u64;

/// A block's height, which equals its round.
pub type Height = u64;
