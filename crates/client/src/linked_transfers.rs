//! The transfers of one debtor that settle together or not at all.

use pelham_types::{AccountId, Kind, Link, LinkLeg};

use crate::{SubmitError, Transfer};

/// All legs of a link of one debtor, for [`Client::submit_link`](crate::Client::submit_link). The ledger
/// fails a link for good unless exactly its legs are consecutive in one bundle.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LinkedTransfers {
    debtor: AccountId,
    legs: Vec<Transfer>,
}

impl LinkedTransfers {
    /// Links the immediate `transfers` of `debtor`, which then expire at their earliest `expires_at_ms`.
    pub fn new(debtor: AccountId, mut transfers: Vec<Transfer>) -> Result<Self, SubmitError> {
        let get_terms = |transfer: &Transfer| {
            (transfer.kind == Kind::Transfer && transfer.close_reason.is_none())
                .then(|| LinkLeg::from_instruction(debtor, &transfer.to_bare_instruction()))
        };
        let terms: Option<Vec<_>> = transfers.iter().map(get_terms).collect();
        let link = terms.as_deref().and_then(Link::new).ok_or(SubmitError::InvalidLink)?;
        let expires_at_ms = transfers.iter().filter_map(|transfer| transfer.expires_at_ms).min();
        for transfer in &mut transfers {
            (transfer.kind, transfer.expires_at_ms) =
                (Kind::LinkedTransfer { link }, expires_at_ms);
            transfer.check_structure()?;
        }
        Ok(Self { debtor, legs: transfers })
    }

    /// Returns the legs, in their original order.
    pub fn get_legs(&self) -> &[Transfer] {
        &self.legs
    }

    /// Applies [`Transfer::with_nonce`] to each leg.
    pub fn with_nonces(self) -> Self {
        Self { legs: self.legs.into_iter().map(Transfer::with_nonce).collect(), ..self }
    }

    /// Fails unless `member` is the debtor.
    pub(crate) fn into_legs(self, member: AccountId) -> Result<Vec<Transfer>, SubmitError> {
        (self.debtor == member).then_some(self.legs).ok_or(SubmitError::InvalidLink)
    }
}
