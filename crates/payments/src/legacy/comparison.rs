//! Derives from an old entry's payload what a new entry states in its fingerprint and its hashes.

use pelham_client::{CertifiedEntry, PayloadResult};
use pelham_iso20022::{Message, Payment, Transaction};
use pelham_types::{Entry, Outcome, ReferenceHashes};

use super::MIN_MESSAGE_BYTES;
use crate::{Ledger, Unavailable};

/// Whether an old entry is a given transaction, apart from its creditor, currency and amount.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Comparison {
    Equal,
    Different,
    /// No key decrypts the payload.
    KeyLost,
}

/// What an old entry's payload holds.
pub(super) enum Content {
    Transaction(Box<Transaction>),
    /// No pacs.008, pacs.009 or pacs.004.
    Other,
    KeyLost,
}

/// Compares the member's legacy `entry` with `transaction`.
pub(crate) async fn compare_transaction(
    ledger: &impl Ledger,
    entry: &CertifiedEntry,
    transaction: &Transaction,
) -> Result<Comparison, Unavailable> {
    Ok(match fetch_content(ledger, entry).await? {
        Content::Transaction(stored) if is_copy(entry.get_entry(), &stored, transaction) => {
            Comparison::Equal
        }
        Content::KeyLost => Comparison::KeyLost,
        _ => Comparison::Different,
    })
}

/// Returns the entry of `transaction`, which describes `payment`, if an earlier release has paid it
/// under its first reference. That may be an `EndToEndId`, which is no key.
pub(crate) async fn find_paid_message(
    ledger: &impl Ledger,
    transaction: &Transaction,
    payment: Option<Payment>,
) -> Result<Option<CertifiedEntry>, Unavailable> {
    let id = transaction.references.derive_unchecked_id().filter(|_| ledger.has_legacy_entries());
    if let Some((id, payment)) = id.zip(payment)
        && let Some(certified) = ledger.find_entry(ledger.get_member(), id, 0).await?
        && let Entry { instruction, outcome: Outcome::Settled, .. } = certified.get_entry()
        && instruction.kind.is_legacy()
        && payment.has_values(instruction)
        && compare_transaction(ledger, &certified, transaction).await? != Comparison::Different
    {
        return Ok(Some(certified));
    }
    Ok(None)
}

pub(super) async fn fetch_content(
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
pub(super) fn is_copy(entry: &Entry, stored: &Transaction, transaction: &Transaction) -> bool {
    let list_hashes = |item: &Transaction| {
        let ReferenceHashes { end_to_end_id, transaction_id, uetr, .. } =
            item.compute_reference_hashes(entry.debtor, entry.instruction.id);
        [end_to_end_id, transaction_id, uetr]
    };
    let mut hash_pairs = list_hashes(stored).into_iter().zip(list_hashes(transaction));
    stored.compute_content_digest() == transaction.compute_content_digest()
        && hash_pairs.all(|(first, second)| first == second || first == 0 || second == 0)
}
