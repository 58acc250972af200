//! Derives from an old entry's payload what a new entry states in its fingerprint and its hashes.

use pelham_client::{CertifiedEntry, PayloadResult, TransferContent, TransferResult};
use pelham_iso20022::{IdElement, Message, Payment, Transaction, derive_fallback_id};
use pelham_types::{Entry, Outcome, TransferId};

use super::MIN_MESSAGE_BYTES;
use crate::{Ledger, Unavailable, links::close_keys};

/// What an entry's payload holds.
pub(crate) enum Content {
    Transaction(Box<Transaction>),
    /// No pacs.008, pacs.009 or pacs.004.
    Other,
    KeyLost,
}

/// Returns the result that the member's legacy `entry` gives `transaction`, whose values are not compared.
pub(crate) async fn compare_transaction(
    ledger: &impl Ledger,
    entry: CertifiedEntry,
    transaction: &Transaction,
) -> Result<TransferResult, Unavailable> {
    Ok(match fetch_content(ledger, &entry).await? {
        Content::Transaction(stored) if is_copy(entry.get_entry(), &stored, transaction) => {
            TransferResult::Certified(entry)
        }
        Content::KeyLost => TransferResult::Unverified(entry),
        _ => TransferResult::Conflict(entry),
    })
}

/// Returns a conflict with the entry of the credit transfer `transaction`, which describes `payment`, if an
/// earlier release has paid it under another id than today's `id`: that of its first reference, or its
/// fallback id. The result is unverified if the key of that entry is lost.
pub(crate) async fn find_paid_message(
    ledger: &impl Ledger,
    transaction: &Transaction,
    payment: Option<Payment>,
    id: Option<TransferId>,
) -> Result<Option<TransferResult>, Unavailable> {
    if !ledger.has_legacy_entries() || transaction.is_return() {
        return Ok(None);
    }
    let references = &transaction.references;
    let first_id = references.derive_unchecked_id().filter(|first_id| Some(*first_id) != id);
    let end_to_end_id = id.filter(|_| references.derive_id(IdElement::EndToEndId) == id);
    for old_id in first_id.into_iter().chain(end_to_end_id.map(derive_fallback_id)) {
        if let Some(certified) = ledger.find_entry(ledger.get_member(), old_id, 0).await?
            && let Entry { instruction, outcome: Outcome::Settled, .. } = certified.get_entry()
            && instruction.kind.is_legacy()
            // Release 0.1.0 accepted references that today's checks refuse.
            && payment.is_none_or(|payment| payment.has_values(instruction))
        {
            match compare_transaction(ledger, certified, transaction).await? {
                TransferResult::Certified(entry) => {
                    return Ok(Some(TransferResult::Conflict(entry)));
                }
                TransferResult::Unverified(entry) if payment.is_some() => {
                    close_unreadable_keys(ledger, &entry, transaction).await?;
                    return Ok(Some(TransferResult::Unverified(entry)));
                }
                _ => {}
            }
        }
    }
    Ok(None)
}

/// Closes the keys of `transaction`, if `certified` has settled it under its `UETR`. The key of that
/// entry's payload is lost, so the migration could not.
pub(crate) async fn close_unreadable_keys(
    ledger: &impl Ledger,
    certified: &CertifiedEntry,
    transaction: &Transaction,
) -> Result<(), Unavailable> {
    let (Entry { instruction, outcome, .. }, references) =
        (certified.get_entry(), &transaction.references);
    if instruction.kind.is_legacy()
        && *outcome == Outcome::Settled
        && references.derive_id(IdElement::Uetr) == Some(instruction.id)
    {
        let keys = references.list_keys(instruction.id, ledger.has_unique_transaction_id());
        close_keys(ledger, instruction.id, keys).await?;
    }
    Ok(())
}

/// Returns whether `entry` may be an old message, whose references are only in the undecryptable `content`.
pub(crate) fn is_unreadable_message(entry: &CertifiedEntry, content: &TransferContent) -> bool {
    let instruction = entry.get_entry().instruction;
    instruction.kind.is_legacy()
        && instruction.payload_length >= MIN_MESSAGE_BYTES
        && content.payload == PayloadResult::MissingKey
}

pub(crate) async fn fetch_content(
    ledger: &impl Ledger,
    entry: &CertifiedEntry,
) -> Result<Content, Unavailable> {
    let instruction = entry.get_entry().instruction;
    if instruction.payload_length < MIN_MESSAGE_BYTES {
        return Ok(Content::Other);
    }
    let payload = match ledger.read_content(entry).await?.payload {
        PayloadResult::Available(payload) => payload,
        PayloadResult::BadEncoding => return Ok(Content::Other),
        PayloadResult::MissingKey => return Ok(Content::KeyLost),
        PayloadResult::Lost => return Err(Unavailable),
    };
    let transactions = Message::parse(&payload).map_or(Vec::new(), |message| message.transactions);
    // Release 0.1.0 sent the whole message with each of its transactions.
    let is_split = transactions.len() == 1;
    let own = (transactions.into_iter())
        .find(|item| is_split || item.references.derive_unchecked_id() == Some(instruction.id));
    Ok(own.map_or(Content::Other, |transaction| Content::Transaction(transaction.into())))
}

/// Returns whether `transaction` has the content of `stored`, which is in the payload of `entry`, and
/// each reference but `MsgId` that both state.
pub(crate) fn is_copy(entry: &Entry, stored: &Transaction, transaction: &Transaction) -> bool {
    let hash =
        |item: &Transaction| item.compute_reference_hashes(entry.debtor, entry.instruction.id);
    stored.compute_content_digest() == transaction.compute_content_digest()
        && hash(stored).agrees_with(hash(transaction))
}
