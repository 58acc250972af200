//! The payment behind a key, or behind an id that is closed as a duplicate.

use pelham_client::{
    CertifiedEntry, Client, Lookup, ReadError, ReadOptions, Transfer, TransferResult,
};
use pelham_iso20022::{References, derive_custom_id};
use pelham_types::{AccountId, CloseReason, Entry, Kind, Outcome, TransferId};

use crate::{Ledger, Unavailable, open_payments::find_latest_entry};

/// Each duplicate of a duplicate adds a link. A longer chain is reported without its payment.
const MAX_LINK_COUNT: usize = 8;

/// The most equal payments that take [successive keys](iter_successive_keys). Concurrent ones take one in each commit.
pub(crate) const MAX_KEY_COUNT: usize = 4;

/// Tells a help desk which references a look-up cannot find.
pub const UNSEARCHABLE_REFERENCES: &str =
    "a look-up cannot search by MsgId, InstrId, an unregistered EndToEndId or a reusable TxId";

/// Returns the id to which a key, a slot or the close of a duplicate points.
pub fn get_linked_id(kind: Kind) -> Option<TransferId> {
    match kind {
        Kind::Close { reason: CloseReason::Duplicate { related_id } } => Some(related_id),
        _ => kind.get_keyed_payment_id(),
    }
}

/// Returns the entry of `debtor` with `id`, or for a key that of its payment.
pub(crate) async fn find_keyed_entry(
    ledger: &impl Ledger,
    debtor: AccountId,
    id: TransferId,
) -> Result<Option<CertifiedEntry>, Unavailable> {
    let entry = ledger.find_entry(debtor, id, 0).await?;
    match entry.as_ref().and_then(|x| x.get_entry().instruction.kind.get_keyed_payment_id()) {
        Some(payment_id) => ledger.find_entry(debtor, payment_id, 0).await,
        None => Ok(entry),
    }
}

/// Iterates over `first_key` and the keys of later equal payments. The derivation is a stored format.
pub(crate) fn iter_successive_keys(first_key: TransferId) -> impl Iterator<Item = TransferId> {
    let derive_next_key = |key: &TransferId| Some(derive_custom_id("pelham/copy/next", key));
    std::iter::successors(Some(first_key), derive_next_key).take(MAX_KEY_COUNT)
}

/// Returns the entry at the end of the links from `entry`, or its completion if it has one.
pub(crate) async fn follow_links(
    ledger: &impl Ledger,
    mut entry: CertifiedEntry,
) -> Result<CertifiedEntry, Unavailable> {
    let mut key = None;
    for _ in 0..MAX_LINK_COUNT {
        let Entry { debtor, instruction, .. } = *entry.get_entry();
        let Some(id) = get_linked_id(instruction.kind) else { break };
        let Some(next) = ledger.find_entry(debtor, id, 0).await? else { break };
        key = matches!(instruction.kind, Kind::Key { .. }).then_some(entry);
        entry = next;
    }
    let payment = find_latest_entry(ledger, entry).await?;
    match key.filter(|_| has_failed(&payment)) {
        Some(key) => Box::pin(find_later_attempt(ledger, key, payment)).await,
        None => Ok(payment),
    }
}

/// Returns the first payment with a successor of `key` that has not failed, or else the last one, which may be the
/// `failed` holder of `key`. If all keys are used, a further attempt may have settled without one, so `key` is returned.
async fn find_later_attempt(
    ledger: &impl Ledger,
    key: CertifiedEntry,
    mut failed: CertifiedEntry,
) -> Result<CertifiedEntry, Unavailable> {
    let Entry { debtor, instruction, .. } = *key.get_entry();
    for next_key in iter_successive_keys(instruction.id).skip(1) {
        let Some(first) = find_keyed_entry(ledger, debtor, next_key).await? else {
            return Ok(failed);
        };
        let payment = find_latest_entry(ledger, first).await?;
        if !has_failed(&payment) {
            return Ok(payment);
        }
        failed = payment;
    }
    Ok(key)
}

pub(crate) fn has_failed(payment: &CertifiedEntry) -> bool {
    payment.get_outcome().is_final() && payment.get_outcome() != Outcome::Settled
}

/// Replaces the entry of a conflict or an unverified repeat with the latest one of the payment behind it.
pub(crate) async fn find_conflicting_payment(
    ledger: &impl Ledger,
    result: TransferResult,
) -> TransferResult {
    let (entry, build_result): (_, fn(_) -> _) = match result {
        TransferResult::Conflict(entry) => (entry, TransferResult::Conflict),
        TransferResult::Unverified(entry) => (entry, TransferResult::Unverified),
        _ => return result,
    };
    Box::pin(follow_links(ledger, entry)).await.map_or(TransferResult::Unknown, build_result)
}

/// Like [`Client::lookup_transfer`], but returns the payment of which `id` is a key, and the
/// completion of a payment that has one.
pub async fn lookup_reference(
    client: &Client,
    debtor: AccountId,
    id: TransferId,
    options: ReadOptions,
) -> Result<Lookup, ReadError> {
    let mut lookup = client.lookup_transfer(debtor, id, options).await?;
    if let Lookup::Found(entry) = &lookup
        && let Some(payment_id) = entry.get_entry().instruction.kind.get_keyed_payment_id()
    {
        lookup = client.lookup_transfer(debtor, payment_id, options).await?;
    }
    match &lookup {
        Lookup::Found(first) if !first.get_outcome().is_final() => {
            match client.lookup_completion(first, options).await? {
                Lookup::Absent { .. } => Ok(lookup),
                completion => Ok(completion),
            }
        }
        _ => Ok(lookup),
    }
}

/// Uses up each key that a repeat with `references` adds to its payment `first`. The ledger has skipped the
/// repeat's group, so a later copy that has only such a key in common would pay.
pub(crate) async fn close_added_keys(
    ledger: &impl Ledger,
    first: &CertifiedEntry,
    references: &References,
) -> Result<(), Unavailable> {
    let Entry { instruction, outcome, .. } = *first.get_entry();
    if !outcome.takes_keys() {
        return Ok(());
    }
    // A legacy entry has no hashes, so any key may be new.
    let hashes = instruction.reference_hashes;
    let added = References {
        uetr: references.uetr.clone().filter(|_| hashes.uetr == 0),
        transaction_id: references.transaction_id.clone().filter(|_| hashes.transaction_id == 0),
        ..References::default()
    };
    let keys = added.list_keys(instruction.id, ledger.has_unique_transaction_id());
    close_keys(ledger, instruction.id, keys).await
}

/// Closes each unused one of `keys` as a duplicate of the member's payment `related_id`.
pub(crate) async fn close_keys(
    ledger: &impl Ledger,
    related_id: TransferId,
    keys: Vec<TransferId>,
) -> Result<(), Unavailable> {
    for key in keys {
        let close = Transfer::new_close(key, CloseReason::Duplicate { related_id });
        if matches!(ledger.submit_transfer(close).await, TransferResult::Unknown) {
            return Err(Unavailable);
        }
    }
    Ok(())
}
