//! The crate's error types.

use std::time::Duration;

use pelham_types::{AccountId, TransferId, ValidatorIndex};

/// The genesis lists the signing key for another member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the key is not member {0}'s client key in this genesis; check the key and genesis files")]
pub struct KeyError(pub AccountId);

/// A transfer that was not sent to any validator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum SubmitError {
    #[error("the network is overloaded, or the client holds max_pending_bytes; retry later")]
    Overloaded,
    #[error("the payload has {0} bytes; the limit is 65536, and less in a link of many legs")]
    PayloadTooLarge(usize),
    #[error("the currency code is not three upper-case letters")]
    MalformedCurrency,
    #[error(
        "the reference is empty, a placeholder such as NOTPROVIDED, or damaged, as by padding; if a \
         transfer already has exactly this reference, use Transfer::with_id with its UUID {0}"
    )]
    InvalidReference(TransferId),
    #[error(
        "the transfer's fields do not fit its kind, or its keys and slot are more than 2, repeat an \
         id or follow neither a payment nor a close"
    )]
    InvalidGroup,
    #[error("a link needs 2 to 16 immediate transfers of the client's member, with distinct ids")]
    InvalidLink,
    #[error("the transfer is one leg of a link; pass all legs to Client::submit_link")]
    SeparateLeg,
    #[error("the link needs {0} bytes, which exceeds max_pending_bytes")]
    LinkTooLarge(usize),
    #[error(
        "a release before 0.4.0 created this network, so the transfer could repeat an earlier \
         ISO 20022 message; run `pelham migrate` once, and submit it again"
    )]
    NotMigrated,
    #[error("the client's key is revoked, or its tokio runtime has shut down")]
    Stopped,
}

/// A read that produced no verified answer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum ReadError {
    #[error("no verified answer within {timeout:?}: {cause}")]
    Timeout { timeout: Duration, cause: String },
    #[error("the request is invalid: {reason}")]
    InvalidRequest { reason: String },
    #[error("validator {validator} sent an invalid answer: {reason}; use another validator")]
    InvalidResponse { validator: ValidatorIndex, reason: String },
    #[error("the genesis has no validator with index {0}")]
    UnknownValidator(ValidatorIndex),
    #[error("the validators refuse the key: it is revoked, or has not been added to the ledger")]
    KeyRefused,
}
