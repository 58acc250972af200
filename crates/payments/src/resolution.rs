//! The final outcome of an id, without paying.
//!
//! Closing an absent id stops only the payment with that transfer id. A member that sends messages
//! may mean a payment of which the id is merely one reference, so it must say which it means.

use futures_util::future::try_join_all;
use pelham_client::{CertifiedEntry, TransferResult};
use pelham_types::{AccountId, OPERATOR, Outcome, TransferId};

use crate::{
    Settler,
    identity::{fetch_record, finish_upgrade, is_reused},
    ledger::{Ledger, Unavailable},
};

/// Why an id is not resolved. None says anything about a payment's outcome.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum ResolveError {
    #[error(
        "id {0} is not known to name one payment: this member sends ISO 20022 messages, and one \
         with this reference may settle under another id"
    )]
    AmbiguousId(TransferId),
    #[error(
        "id {id} is no transfer id, but a reference of messages{}",
        .payment_id.map_or(String::new(), |id| format!(", of which the first has the id {id}"))
    )]
    OtherReference { id: TransferId, payment_id: Option<TransferId> },
    #[error(
        "id {id} is a UETR of member {debtor}, and only its debtor can resolve a payment; `pelham \
         lookup {id} --debtor {debtor}` shows an incoming one"
    )]
    IncomingPayment { id: TransferId, debtor: AccountId },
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
    finish_upgrade(ledger).await?;
    let (registry, member) = (ledger.get_registry(), ledger.get_member());
    let may_be_reference = !is_transfer_id && member != OPERATOR;
    let is_ambiguous = || async {
        Ok(may_be_reference
            && (!registry.list_elements(ledger, member, None).await?.is_empty()
                || registry.has_unregistered_messages(ledger, member).await?))
    };
    let known = if may_be_reference { ledger.find_entry(id, 0).await? } else { None };
    if may_be_reference
        && known.as_ref().is_none_or(|entry| entry.get_entry().is_closed_id())
        && let Some(debtor) = find_other_debtor(ledger, id).await?
    {
        return Ok(Err(ResolveError::IncomingPayment { id, debtor }));
    }
    let entry = match known {
        Some(entry) => entry,
        None if is_ambiguous().await? => return Ok(Err(ResolveError::AmbiguousId(id))),
        None => ledger.close_id(id).await?,
    };
    if entry.get_entry().is_record() {
        let payment_id = fetch_record(ledger, &entry).await?.map(|record| record.id);
        let payment_id = payment_id.filter(|payment_id| *payment_id != id);
        return Ok(Err(ResolveError::OtherReference { id, payment_id }));
    }
    // This follows the closing, because the member's first message may be concurrent.
    if may_be_reference && !is_conclusive(ledger, &entry).await? && is_ambiguous().await? {
        return Ok(Err(ResolveError::AmbiguousId(id)));
    }
    Ok(Ok(entry))
}

/// Returns another member that has used `id` as a `UETR`: for a payment to this member, or for a
/// record, whose payment may be one. Any other id names a payment only together with its debtor.
async fn find_other_debtor(
    ledger: &Ledger<'_>,
    id: TransferId,
) -> Result<Option<AccountId>, Unavailable> {
    if id.get_version() != Some(uuid::Version::Random) {
        return Ok(None);
    }
    let member = ledger.get_member();
    let lookups = ledger.list_other_members().map(|debtor| ledger.find_debtor_entry(debtor, id, 0));
    let entries = try_join_all(Vec::from_iter(lookups)).await?;
    let mut entries = entries.iter().flatten().map(CertifiedEntry::get_entry);
    Ok(entries.find(|entry| entry.has_party(member) || entry.is_record()).map(|entry| entry.debtor))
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
