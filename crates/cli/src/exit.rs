//! Exit codes.

use std::fmt;

/// The process's exit code.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    /// Settled or valid.
    Success = 0,
    /// Rejected or invalid. Also a validator or cluster that has failed.
    Rejected = 1,
    /// A wrong argument or an unusable file. Nothing was submitted.
    Usage = 2,
    /// No certified answer arrived. A transfer may still settle.
    Unknown = 3,
    /// Certified, but no payment: one that is reserved or queued, or the receipt of a key, a close or a marker.
    NoPayment = 4,
}

/// An error with an exit code other than [`Exit::Usage`].
#[derive(Debug)]
pub struct Failure(pub Exit, pub anyhow::Error);

impl Exit {
    /// Returns the code of the [`Failure`] in `error`, or [`Exit::Usage`] if there is none.
    pub fn from_error(error: &anyhow::Error) -> Self {
        error.downcast_ref::<Failure>().map_or(Self::Usage, |failure| failure.0)
    }

    /// Returns [`Exit::Success`] or [`Exit::Rejected`].
    pub fn from_success(is_success: bool) -> Self {
        if is_success { Self::Success } else { Self::Rejected }
    }

    /// Attaches this code to `error`.
    pub fn wrap_error(self, error: impl Into<anyhow::Error>) -> anyhow::Error {
        Failure(self, error.into()).into()
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:#}", self.1)
    }
}

impl std::error::Error for Failure {}
