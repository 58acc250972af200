//! Errors, and the misbehavior that ends an attempt.

use std::path::PathBuf;

use pelham_config::ConfigError;
use pelham_crypto::{CryptoError, Digest};
use pelham_types::{GenesisError, MemberIndex};
use pelham_validator::ValidatorError;

/// Why a ceremony command failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum CeremonyError {
    #[error(
        "member {index} ({name:?}) {misbehavior}; this attempt cannot finish. Keep the exchange \
         directory as evidence, and start again with a new plan"
    )]
    Fault { index: MemberIndex, name: String, misbehavior: Misbehavior },
    #[error(transparent)]
    File(#[from] ConfigError),
    #[error("the plan yields an invalid genesis: {0}")]
    InvalidGenesis(#[from] GenesisError),
    #[error("invalid key material: {0}")]
    InvalidKey(#[from] CryptoError),
    #[error("the card of {name:?} is invalid: {reason}; run `pelham ceremony keygen` again")]
    InvalidCard { name: String, reason: &'static str },
    #[error("{path} has the hash {actual}, not {expected}; ask the other members for the plan")]
    WrongPlan { path: PathBuf, actual: Digest, expected: Digest },
    #[error("the plan lacks the keys in {0}; send member.json to whoever creates the plan")]
    NotInPlan(PathBuf),
    #[error("{path} lacks member {index}'s signature for this plan and step; copy it again")]
    UnsignedMessage { path: PathBuf, index: MemberIndex },
    #[error("{0} already exists; use a new directory")]
    AlreadyExists(PathBuf),
    #[error("another ceremony command is using {0}; wait until it exits")]
    Locked(PathBuf),
    #[error("{0} is not the genesis that the plan describes and that every member confirmed")]
    UnconfirmedGenesis(PathBuf),
    #[error("the key generation failed: {0}; start again with a new plan")]
    KeyGeneration(String),
    #[error("cannot create the validator's first log: {0}")]
    FirstLog(#[from] ValidatorError),
}

/// What a member's own signed messages prove about it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum Misbehavior {
    #[error("signed an invalid commitment or encryption key")]
    InvalidCommitment,
    #[error("signed two different commitments")]
    ConflictingCommitments,
    #[error("signed a dealing with a wrong length or a forged echo")]
    MalformedDealing,
    #[error("dealt an invalid share to member {recipient}")]
    InvalidShare { recipient: MemberIndex },
    #[error("signed an unfounded complaint")]
    FalseComplaint,
    #[error("signed an invalid share of the election seed")]
    InvalidSeedShare,
    #[error("confirmed a genesis that does not follow from the messages")]
    WrongConfirmation,
}
