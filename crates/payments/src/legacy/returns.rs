//! Finds a return of an earlier release. Its id was that of its slot, so its `RtrId` has no entry.

use std::collections::BTreeSet;

use futures_util::future::try_join_all;
use pelham_client::CertifiedEntry;
use pelham_iso20022::{
    Payment, Reason, Rejection, Transaction, derive_custom_id, format_ledger_reference,
    format_return_reference, parse_return_reference,
};
use pelham_types::{
    AccountId, CurrencyCode, Entry, Instruction, Outcome, TransferId, derive_transfer_id,
};

use super::comparison::{Content, fetch_content, is_copy, is_unreadable_message};
use crate::{Ledger, Unavailable, links::follow_links};

/// How an old return relates to a transaction, the most conclusive first. Each stops the new one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Relation {
    Copy,
    /// It has the same values, and its key is lost.
    Unverified,
    /// It has the same `RtrId` or, if either has none, the same `MsgId`.
    SameName,
    /// No readable `RtrId` tells the two apart.
    Ambiguous,
    /// It has settled with other values, which a copy may have corrected, and its key is lost.
    Unreadable,
}

/// Returns the old return that `transaction`, which describes `payment`, repeats or may repeat.
pub(crate) async fn find_return(
    ledger: &impl Ledger,
    transaction: &Transaction,
    payment: Option<&Payment>,
) -> Result<Option<(Relation, CertifiedEntry)>, Unavailable> {
    if !ledger.has_legacy_entries() {
        return Ok(None);
    }
    let originals = list_named_payments(ledger, transaction).await?;
    let reads = Vec::from_iter(originals.into_iter().map(|x| list_old_returns(ledger, x)));
    let mut related = Vec::new();
    for entry in try_join_all(reads).await?.concat() {
        let relation = classify_return(ledger, &entry, transaction, payment).await?;
        related.extend(relation.map(|relation| (relation, entry)));
    }
    Ok(related
        .into_iter()
        .min_by_key(|(relation, x)| (*relation, x.get_outcome() != Outcome::Settled)))
}

/// Returns the debtor and the id of each payment that any release may have selected for `transaction`.
/// Releases differ in the reference that selects, and in the bank of the chain that they pay.
async fn list_named_payments(
    ledger: &impl Ledger,
    transaction: &Transaction,
) -> Result<BTreeSet<(AccountId, TransferId)>, Unavailable> {
    let Some(original) = transaction.get_original() else { return Ok(BTreeSet::new()) };
    let (configuration, mut originals) = (ledger.get_configuration(), BTreeSet::new());
    for (debtor, _) in configuration.iter_accounts() {
        if debtor != ledger.get_member() && transaction.may_name_member(&configuration, debtor) {
            originals.extend(original.references.iter_ids().map(|(_, id)| (debtor, id)));
        }
    }
    // A migration lets a reference select a payment with another id.
    let find_payment = |(debtor, id)| async move {
        match ledger.find_entry(debtor, id, 0).await? {
            Some(entry) => follow_links(ledger, entry).await.map(Some),
            None => Ok(None),
        }
    };
    let mut entries =
        try_join_all(Vec::from_iter(originals.iter().copied().map(find_payment))).await?;
    if let Some(location) = original.location {
        entries.push(ledger.find_entry_at(location).await?);
    }
    // Only a legacy payment can have a legacy return.
    let entries = entries.iter().flatten().map(CertifiedEntry::get_entry);
    Ok(entries.filter(|x| super::is_payment(x)).map(|x| (x.debtor, x.instruction.id)).collect())
}

/// Returns the member's legacy returns of the payment `id` by `debtor`. They precede all new slots.
async fn list_old_returns(
    ledger: &impl Ledger,
    (debtor, id): (AccountId, TransferId),
) -> Result<Vec<CertifiedEntry>, Unavailable> {
    let mut entries = Vec::new();
    for number in 1..=crate::message::MAX_RETURN_COUNT {
        let slot_id = derive_transfer_id(&format_return_reference(debtor, id, number));
        match ledger.find_entry(ledger.get_member(), slot_id, 0).await? {
            Some(entry) if entry.get_entry().instruction.kind.is_legacy() => entries.push(entry),
            _ => break,
        }
    }
    Ok(entries)
}

async fn classify_return(
    ledger: &impl Ledger,
    entry: &CertifiedEntry,
    transaction: &Transaction,
    payment: Option<&Payment>,
) -> Result<Option<Relation>, Unavailable> {
    let has_values = payment.is_some_and(|x| x.has_values(&entry.get_entry().instruction));
    let is_settled = entry.get_outcome() == Outcome::Settled;
    let is_paid = has_values && is_settled;
    let stored = match fetch_content(ledger, entry).await? {
        Content::Transaction(stored) if stored.is_return() => stored,
        // A rejection is final too, and a later attempt may have replaced it.
        Content::KeyLost if has_values => return Ok(Some(Relation::Unverified)),
        Content::KeyLost => return Ok(is_settled.then_some(Relation::Unreadable)),
        _ => return Ok(is_paid.then_some(Relation::Ambiguous)),
    };
    let return_ids = transaction.get_return_id().zip(stored.get_return_id());
    let has_same_name = match return_ids {
        // Earlier releases ignored the letter case if the values were equal.
        Some((own, other)) => own == other || (has_values && own.eq_ignore_ascii_case(other)),
        None => transaction.get_message_id() == stored.get_message_id(),
    };
    Ok(match has_same_name {
        true if has_values && is_copy(entry.get_entry(), &stored, transaction) => {
            Some(Relation::Copy)
        }
        true => Some(Relation::SameName),
        false => (is_paid && return_ids.is_none()).then_some(Relation::Ambiguous),
    })
}

/// Returns whether the legacy `instruction` has an id that follows from a text, as that of a return does.
pub(super) fn has_return_form(instruction: &Instruction) -> bool {
    instruction.id.get_version() == Some(uuid::Version::Sha1)
}

/// Returns the id that the migration closes for an old payment with these values that may be a return, and
/// whose key is lost. This is a stored format.
pub(super) fn derive_unreadable_return_id(
    creditor: AccountId,
    currency: CurrencyCode,
    amount: i64,
) -> TransferId {
    derive_custom_id("pelham/pacs.004/unreadable", &(creditor, currency, amount))
}

/// Refuses the return `transaction`, which describes `payment`, if its `original` is a legacy entry, and the
/// return may be one that an earlier release has paid or rejected, or `original` may itself be a return.
pub(crate) async fn check_old_original(
    ledger: &impl Ledger,
    transaction: &Transaction,
    payment: &Payment,
    original: &CertifiedEntry,
) -> Result<Result<(), Rejection>, Unavailable> {
    let entry @ Entry { instruction, .. } = original.get_entry();
    if !super::is_payment(entry) {
        return Ok(Ok(()));
    }
    // Earlier releases resolved a return without an original as rejected, and recorded nothing.
    let settled_at_ms = original.get_header().time_ms as i64;
    if transaction.get_creation_time_ms().is_some_and(|time_ms| time_ms < settled_at_ms) {
        let detail = "CreDtTm precedes the original payment, so an earlier release may have rejected \
                      this return for good; if it is still due, send it with a new CreDtTm";
        return Ok(Err(Rejection::new(Reason::InvalidDate, detail)));
    }
    let id = derive_unreadable_return_id(payment.creditor, payment.currency.code, payment.amount);
    if let Some(close) = ledger.find_entry(ledger.get_member(), id, 0).await? {
        let location = format_ledger_reference(follow_links(ledger, close).await?.get_cursor());
        let detail = format!(
            "the payment at {location} has these values and a lost key, so it may be this return; if \
             it is not, pay with a pacs.009"
        );
        return Ok(Err(Rejection::new(Reason::Forbidden, detail)));
    }
    if has_return_form(instruction)
        && !states_own_reference(transaction, entry)
        && is_unreadable_message(original, &ledger.read_content(original).await?)
    {
        let detail = "the original payment may itself be a return, and its key is lost; state the \
                      reference that it was paid under, or reverse it with a pacs.009";
        return Ok(Err(Rejection::new(Reason::UnknownOriginal, detail)));
    }
    Ok(Ok(()))
}

/// Returns whether `transaction` states the text from which the id of `original` follows, and that is no slot's.
fn states_own_reference(transaction: &Transaction, original: &Entry) -> bool {
    let Some(references) = transaction.get_original().map(|x| &x.references) else { return false };
    [&references.transaction_id, &references.end_to_end_id].into_iter().flatten().any(|text| {
        TransferId::try_parse(text).is_err()
            && derive_transfer_id(text) == original.instruction.id
            && parse_return_reference(text, original.instruction.creditor).is_none()
    })
}
