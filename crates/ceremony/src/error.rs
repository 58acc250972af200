//! Errors, and the misbehavior that excludes a member.

use std::collections::BTreeMap;
use std::path::PathBuf;

use pelham_config::ConfigError;
use pelham_crypto::{CryptoError, Digest};
use pelham_types::{GenesisError, ValidatorIndex};
use pelham_validator::ValidatorError;

/// Why a ceremony command failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum CeremonyError {
    #[error(
        "{descriptions}. Keep the exchange directory as evidence. If the other members agree, \
         continue with --without {without}; otherwise start again with a new plan"
    )]
    Fault { faults: BTreeMap<ValidatorIndex, Misbehavior>, descriptions: String, without: String },
    #[error(
        "{excluded_count} members are excluded, but at most f + k = {max_count} may be; start again \
         with a new plan"
    )]
    TooManyExclusions { excluded_count: usize, max_count: usize },
    #[error("this member has no valid share from the dealers {0:?}, so its validator cannot join")]
    MissingShares(Vec<ValidatorIndex>),
    #[error("{0}")]
    InvalidValue(String),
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
    UnsignedMessage { path: PathBuf, index: ValidatorIndex },
    #[error("{0} already exists; use a new directory")]
    AlreadyExists(PathBuf),
    #[error(
        "genesis.json exists, but {0} is missing; if you copied genesis.json there, delete it and \
         run the command again; if this directory's validator is installed elsewhere, delete pending/"
    )]
    IncompleteInstallation(PathBuf),
    #[error("{0} already exists; delete it if you copied it there, or else use another directory")]
    ForeignGenesis(PathBuf),
    #[error(
        "{path} holds no first log of this validator, and cannot be replaced: {cause}; unmount it or \
         move it away, run the command again, and then move the files to the validator's disk"
    )]
    OccupiedDataDirectory { path: PathBuf, cause: std::io::Error },
    #[error("another ceremony command is using {0}; wait until it exits")]
    Locked(PathBuf),
    #[error("{0} is not the genesis that the plan describes and that the members confirmed")]
    UnconfirmedGenesis(PathBuf),
    #[error("the key generation failed: {0}; start again with a new plan")]
    KeyGeneration(String),
    #[error("cannot create the validator's first log: {0}")]
    FirstLog(#[from] ValidatorError),
    #[error("{0} already has a key at another location; name a new directory")]
    OtherKeyLocation(PathBuf),
    #[error(transparent)]
    Token(#[from] pelham_signer::TokenError),
}

/// Why a member is excluded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum Misbehavior {
    #[error("is marked absent")]
    Absent,
    #[error("signed an invalid commitment or encryption key")]
    InvalidCommitment,
    #[error("signed two different commitments")]
    ConflictingCommitments,
    #[error("signed a dealing with a wrong length or an echo that matches no commitment")]
    MalformedDealing,
    #[error(
        "dealt without member {author}, which is correct if the members have agreed on --without \
         {author}"
    )]
    OmittedCommitment { author: ValidatorIndex },
    #[error("did not answer the accusation of member {accuser}")]
    MissingAnswer { accuser: ValidatorIndex },
    #[error("dealt an invalid share to member {recipient}")]
    InvalidShare { recipient: ValidatorIndex },
    #[error("signed a malformed accusation")]
    MalformedAccusation,
    #[error("signed an invalid share of the election seed")]
    InvalidSeedShare,
    #[error(
        "confirmed a genesis that does not follow from the messages in this exchange directory"
    )]
    WrongConfirmation,
}

impl Misbehavior {
    /// Returns whether an honest member that has read other versions of earlier files gets this
    /// finding too.
    pub(crate) fn depends_on_earlier_files(self) -> bool {
        matches!(
            self,
            Self::OmittedCommitment { .. }
                | Self::MissingAnswer { .. }
                | Self::InvalidSeedShare
                | Self::WrongConfirmation
        )
    }
}
