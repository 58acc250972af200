//! The final outcome of an id, without paying.
//!
//! Closing an absent id stops only the payment with that transfer id. A member that sends messages
//! may mean a payment of which the id is merely one reference, so it must say which it means.

use pelham_client::{CertifiedEntry, TransferResult};
use pelham_types::{OPERATOR, Outcome, TransferId};

use crate::{
    Settler,
    identity::{History, fetch_record, is_reused},
    ledger::{Ledger, Unavailable},
};

/// Why an id is not resolved. Neither says anything about a payment's outcome.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum ResolveError {
    #[error(
        "id {0} is not known to name one payment: this member sends ISO 20022 messages, and one \
         with this reference may settle under another id"
    )]
    AmbiguousId(TransferId),
    #[error(
        "id {id} is no transfer id, but a reference of messages, of which the first has the id {payment_id}"
    )]
    OtherReference { id: TransferId, payment_id: TransferId },
}

impl Settler {
    /// Returns the final outcome of the member's `id`, which is `expired` if it had none. Never pays.
    /// `is_transfer_id` is the caller's statement that `id` is no other reference of a message.
    pub async fn resolve_id(
        &self,
        id: TransferId,
        is_transfer_id: bool,
    ) -> Result<TransferResult, ResolveError> {
        match find_or_close_id(&Ledger::new(&self.begin_submission()), id, is_transfer_id).await {
            Ok(result) => result.map(TransferResult::Certified),
            Err(Unavailable) => Ok(TransferResult::Unknown),
        }
    }
}

async fn find_or_close_id(
    ledger: &Ledger<'_>,
    id: TransferId,
    is_transfer_id: bool,
) -> Result<Result<CertifiedEntry, ResolveError>, Unavailable> {
    let (registry, member) = (ledger.get_registry(), ledger.get_member());
    let may_be_reference = !is_transfer_id && member != OPERATOR;
    let is_ambiguous = || async {
        Ok(may_be_reference
            && (!registry.list_elements(ledger, member, None).await?.is_empty()
                || registry.fetch_history(ledger, member).await? == History::Messages))
    };
    let entry = match if may_be_reference { ledger.find_entry(id, 0).await? } else { None } {
        Some(entry) => entry,
        None if is_ambiguous().await? => return Ok(Err(ResolveError::AmbiguousId(id))),
        None => ledger.close_id(id).await?,
    };
    if entry.get_entry().is_record() {
        let payment_id = fetch_record(ledger, &entry).await?.id;
        return Ok(Err(ResolveError::OtherReference { id, payment_id }));
    }
    // This follows the closing, because the member's first message may be concurrent.
    if may_be_reference && !is_conclusive(ledger, &entry).await? && is_ambiguous().await? {
        return Ok(Err(ResolveError::AmbiguousId(id)));
    }
    Ok(Ok(entry))
}

/// Returns whether `entry` is the answer even if its id is meant as a message's reference. A closed
/// id or a rejected transfer is not: a message with that reference can settle.
async fn is_conclusive(ledger: &Ledger<'_>, entry: &CertifiedEntry) -> Result<bool, Unavailable> {
    if entry.get_entry().is_closed_id()
        || is_reused(ledger, entry.get_entry().instruction.id).await?
    {
        return Ok(false);
    }
    Ok(entry.get_outcome() == Outcome::Settled
        || ledger.fetch_booking(entry).await?.is_some_and(|item| item.is_identified_by_message()))
}
