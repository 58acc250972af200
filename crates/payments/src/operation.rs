//! The result of an answer, a funding or an approval, which every interface only renders.

use pelham_client::TransferResult;
use pelham_types::{Action, OPERATOR, ProposedAction};

use crate::{Ledger, Unavailable};

/// The time for which a proposal is valid.
pub const PROPOSAL_LIFETIME_MS: u64 = 3_600_000;

/// The whole result of one operation. Only an `Outcome` can have changed the ledger.
#[derive(Debug)]
pub enum OperationResult {
    /// The payment's outcome. It is an earlier request's unless its entry [is own](pelham_client::CertifiedEntry::is_own).
    Outcome(TransferResult),
    /// Several operators must approve this. It has no approval yet.
    Proposal(Box<ProposedAction>),
    /// No certified payment matches so far, for this cause.
    NotFound(String),
    /// The operation can never have an effect, for this cause.
    Refusal(String),
}

impl OperationResult {
    /// Returns the proposal, if this is one.
    pub fn into_proposal(self) -> Option<Box<ProposedAction>> {
        if let Self::Proposal(proposal) = self { Some(proposal) } else { None }
    }
}

impl From<Unavailable> for OperationResult {
    fn from(_: Unavailable) -> Self {
        Self::Outcome(TransferResult::Unknown)
    }
}

/// Returns whether validators refuse an instruction that has only the signature of `ledger`'s member.
pub(crate) fn needs_approvals(ledger: &impl Ledger) -> bool {
    ledger.get_member() == OPERATOR && ledger.get_configuration().operator_threshold > 1
}

/// Returns `action` without any approval, valid for [`PROPOSAL_LIFETIME_MS`].
pub(crate) fn build_proposal(reference: String, action: Action, now_ms: u64) -> ProposedAction {
    let expires_at_ms = now_ms + PROPOSAL_LIFETIME_MS;
    ProposedAction { reference, expires_at_ms, action, approvals: Vec::new() }
}

/// Returns the proposal of `action`, whose lifetime counts from the certified time.
pub(crate) async fn propose_action(
    ledger: &impl Ledger,
    reference: String,
    action: Action,
) -> Result<OperationResult, Unavailable> {
    let time_ms = ledger.fetch_recent_header().await?.time_ms;
    Ok(OperationResult::Proposal(build_proposal(reference, action, time_ms).into()))
}
