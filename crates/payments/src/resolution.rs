//! The final outcome of an id, without paying.
//!
//! Closing an absent id stops only the payments that have it as their id or key. A member that sends
//! messages may mean a payment of which it is another reference, so it must say which it means.

use futures_util::future::try_join_all;
use pelham_client::{CertifiedEntry, Transfer, TransferResult};
use pelham_types::{AccountId, CloseReason, Entry, OPERATOR, Outcome, Role, TransferId};

use crate::{
    Ledger, Unavailable,
    links::{find_conflicting_payment, get_linked_id},
    message::list_elements,
    open_payments::{cancel_payment, wait_for_open_payment},
    operation::needs_approvals,
    settlement::has_outcome,
};

/// Why an id is not resolved. None says anything about a payment's outcome.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum ResolveError {
    #[error(
        "id {0} is not known to name one payment: this member has registered an element for ISO \
         20022 messages, and one with this reference may settle under another id"
    )]
    AmbiguousId(TransferId),
    #[error(
        "id {id} is a UETR of member {debtor}, and only its debtor can resolve a payment; `pelham \
         lookup {id} --debtor {debtor}` shows an incoming one"
    )]
    IncomingPayment { id: TransferId, debtor: AccountId },
    #[error(
        "one operator cannot use up id {0}, which has no outcome yet; approving its proposal again \
         submits that, and gets its outcome"
    )]
    NeedsApprovals(TransferId),
}

/// Returns the final outcome of the member's `id`, which is closed if it had none. Never pays: a queued
/// payment is cancelled, and a reserved one is waited for.
/// `is_transfer_id` is the caller's statement that `id` is no other reference of a message.
pub async fn resolve_id(
    ledger: &impl Ledger,
    id: TransferId,
    is_transfer_id: bool,
) -> Result<TransferResult, ResolveError> {
    if !is_transfer_id && ledger.get_member() != OPERATOR {
        match find_ambiguity(ledger, id).await {
            Ok(None) => {}
            Ok(Some(error)) => return Err(error),
            Err(Unavailable) => return Ok(TransferResult::Unknown),
        }
    }
    let close = Transfer::new_close(id, CloseReason::Resolved);
    let result = match needs_approvals(ledger) {
        false => ledger.submit_transfer(close).await,
        true => match ledger.find_entry(OPERATOR, id, 0).await {
            Ok(Some(entry)) => ledger.compare_entry(&close, entry).await,
            Ok(None) => return Err(ResolveError::NeedsApprovals(id)),
            Err(Unavailable) => TransferResult::Unknown,
        },
    };
    Ok(match result {
        // Without a request to compare, any payment under the id is the one that is meant.
        TransferResult::Conflict(entry) if has_outcome(&entry) => {
            resolve_result(ledger, TransferResult::Certified(entry).separate_open()).await
        }
        result => find_conflicting_payment(ledger, result).await,
    })
}

/// Cancels a queued payment, and waits for the end of a reserved one.
pub(crate) async fn resolve_result(ledger: &impl Ledger, result: TransferResult) -> TransferResult {
    let TransferResult::Open(first) = result else { return result };
    if first.get_outcome() == Outcome::Queued {
        return cancel_payment(ledger, first).await;
    }
    wait_for_open_payment(ledger, &first).await
}

async fn find_ambiguity(
    ledger: &impl Ledger,
    id: TransferId,
) -> Result<Option<ResolveError>, Unavailable> {
    let member = ledger.get_member();
    let entry = ledger.find_entry(member, id, 0).await?.map(|entry| *entry.get_entry());
    if entry.as_ref().is_some_and(is_conclusive) {
        return Ok(None);
    }
    if entry.is_none_or(|entry| entry.get_role() == Role::Close)
        && let Some(debtor) = find_other_debtor(ledger, id).await?
    {
        return Ok(Some(ResolveError::IncomingPayment { id, debtor }));
    }
    let is_registered = !list_elements(ledger, member, None).await?.is_empty();
    Ok(is_registered.then_some(ResolveError::AmbiguousId(id)))
}

/// Returns whether `entry` is the answer even if its id is meant as a message's reference. A closed
/// id or a rejected transfer is not: a message with that `EndToEndId` can settle.
fn is_conclusive(Entry { instruction, outcome, .. }: &Entry) -> bool {
    outcome.takes_keys()
        || !instruction.reference_hashes.is_empty()
        || get_linked_id(instruction.kind).is_some()
}

/// Returns another member that has used `id` as a `UETR`: for a payment to this member, or for a key,
/// whose payment may be one. Any other id names a payment only together with its debtor.
async fn find_other_debtor(
    ledger: &impl Ledger,
    id: TransferId,
) -> Result<Option<AccountId>, Unavailable> {
    if id.get_version() != Some(uuid::Version::Random) {
        return Ok(None);
    }
    let (member, member_count) = (ledger.get_member(), ledger.get_configuration().members.len());
    let debtors = (0..member_count as u16).map(AccountId).filter(|debtor| *debtor != member);
    let lookups = Vec::from_iter(debtors.map(|debtor| ledger.find_entry(debtor, id, 0)));
    let entries = try_join_all(lookups).await?;
    let mut entries = entries.iter().flatten().map(CertifiedEntry::get_entry);
    let entry = entries.find(|entry| entry.has_party(member) || entry.get_role() == Role::Key);
    Ok(entry.map(|entry| entry.debtor))
}
