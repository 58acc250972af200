//! Stops a return that cannot take a number, such as one that is resolved before its original.
//!
//! A *closure* is an entry that moves no money. Its id, a stored format, follows from a name of the
//! original and a name of the return. A resolver writes closures and then searches for the original.
//! A submitter finds the original and then reads the closures. Reads are monotonic, so if the
//! resolver finds no original, every submitter finds the closures.
//!
//! AB03 states that no copy of the return has settled or can settle. Only the return numbers of a
//! selected original prove that: closures do not stop a copy that corrects a wrong reference or receiver.

use std::collections::BTreeSet;

use futures_util::future::try_join_all;
use pelham_client::{CertifiedEntry, Cursor};
use pelham_iso20022::{
    IdElement, Payment, Transaction, camt053::Booking, derive_custom_id, derive_fallback_id,
};
use pelham_types::{AccountId, TransferId};

use super::original::OriginalSearch;
use crate::ledger::{Ledger, Unavailable};

/// The id of a reference or a location, and the debtor unless that id is unique among all debtors.
type OriginalName = (Option<AccountId>, TransferId);

/// Two returns are the same if they have one `RtrId` or, if either has none, one `MsgId`.
#[derive(borsh::BorshSerialize)]
enum ReturnName<'a> {
    Identifier(&'a str),
    MessageWithReturnId(Option<&'a str>),
    MessageWithoutReturnId(Option<&'a str>),
    /// `RtrId` in upper case. Letter case is ignored only if the amounts are equal.
    IdentifierWithAmount(String, i64),
}

/// Commits the closures of the return `transaction` for the payment at `location`, and for no other.
pub(super) async fn close_return(
    ledger: &Ledger<'_>,
    transaction: &Transaction,
    payment: &Payment,
    location: Cursor,
) -> Result<(), Unavailable> {
    write_closures(ledger, transaction, payment, &[(None, derive_location_id(location))]).await
}

/// Commits the closures of the return `transaction` after `search` has found no original. Omits each name
/// that selects an entry, because its closure would stop a corrected copy, or the return of another payment.
pub(super) async fn close_early_return(
    ledger: &Ledger<'_>,
    transaction: &Transaction,
    payment: &Payment,
    search: &OriginalSearch<'_>,
) -> Result<(), Unavailable> {
    let (references, mut used_ids) = (&search.original.references, BTreeSet::new());
    let candidates = search.list_candidates(ledger).await?;
    for entry in &candidates {
        used_ids.extend([entry.get_entry().instruction.id, derive_location_id(entry.get_cursor())]);
    }
    // No later payment can have a `UETR` that is in use.
    if references.derive_id(IdElement::Uetr).is_some_and(|id| used_ids.contains(&id)) {
        return Ok(());
    }
    let mut originals = list_stated_originals(transaction, search.debtor);
    if let Some(id) = references.derive_id(IdElement::EndToEndId)
        && search.list_elements(ledger).await? == [IdElement::EndToEndId]
    {
        let mut entries = candidates.iter().map(|entry| entry.get_entry());
        let has_record = entries.any(|entry| entry.instruction.id == id && entry.is_record());
        originals.push((Some(search.debtor), if has_record { derive_fallback_id(id) } else { id }));
    }
    originals.retain(|(_, id)| !used_ids.contains(id));
    if !originals.is_empty() {
        originals.push(build_unreadable_name(search.debtor));
    }
    write_closures(ledger, transaction, payment, &originals).await
}

async fn write_closures(
    ledger: &Ledger<'_>,
    transaction: &Transaction,
    payment: &Payment,
    originals: &[OriginalName],
) -> Result<(), Unavailable> {
    let (message_id, mut names) =
        (transaction.get_message_id(), list_id_names(transaction, payment));
    names.push(match names.is_empty() {
        true => ReturnName::MessageWithoutReturnId(message_id),
        false => ReturnName::MessageWithReturnId(message_id),
    });
    let ids = derive_closure_ids(originals, &names).into_iter();
    try_join_all(ids.map(|id| ledger.write_once(ledger.build_marker(id)))).await.map(drop)
}

/// Returns whether the return `transaction` of `original`, if that is known, has a closure.
pub(super) async fn is_return_closed(
    ledger: &Ledger<'_>,
    transaction: &Transaction,
    payment: &Payment,
    original: Option<&(CertifiedEntry, Booking)>,
) -> Result<bool, Unavailable> {
    let (message_id, mut names) =
        (transaction.get_message_id(), list_id_names(transaction, payment));
    names.extend(names.is_empty().then_some(ReturnName::MessageWithReturnId(message_id)));
    names.push(ReturnName::MessageWithoutReturnId(message_id));
    let debtor = payment.creditor;
    let mut originals = list_stated_originals(transaction, debtor);
    let end_to_end_id = transaction.references.derive_id(IdElement::EndToEndId);
    originals.extend(end_to_end_id.map(|id| (Some(debtor), id)));
    // The resolver may have stated any of the original's references.
    if let Some((certified, Booking { entry, location, references, .. })) = original {
        let (id, location_id) = (entry.instruction.id, derive_location_id(*location));
        originals.extend([(None, id), (Some(debtor), id), (None, location_id)]);
        originals.extend(references.to_references().iter_ids().map(|x| build_name(debtor, x)));
        if references.message_id.is_none()
            && references.reference.is_none()
            && ledger.fetch_booking(certified).await?.is_none()
        {
            originals.push(build_unreadable_name(debtor));
        }
    }
    let ids = derive_closure_ids(&originals, &names).into_iter();
    Ok(try_join_all(ids.map(|id| ledger.find_entry(id, 0))).await?.iter().any(Option::is_some))
}

/// Returns the names that follow from `RtrId`.
fn list_id_names<'a>(transaction: &'a Transaction, payment: &Payment) -> Vec<ReturnName<'a>> {
    let Some(text) = &transaction.references.transaction_id else { return Vec::new() };
    let with_amount = ReturnName::IdentifierWithAmount(text.to_ascii_uppercase(), payment.amount);
    vec![ReturnName::Identifier(text), with_amount]
}

/// Many payments may have one `EndToEndId`, so it counts only if nothing else is stated.
fn list_stated_originals(transaction: &Transaction, debtor: AccountId) -> Vec<OriginalName> {
    let Some(original) = transaction.get_original() else { return Vec::new() };
    let mut names = Vec::from_iter(original.location.map(|x| (None, derive_location_id(x))));
    for (element, id) in original.references.iter_ids() {
        if element != IdElement::EndToEndId || names.is_empty() {
            names.push(build_name(debtor, (element, id)));
        }
    }
    names
}

fn build_name(debtor: AccountId, (element, id): (IdElement, TransferId)) -> OriginalName {
    ((element != IdElement::Uetr).then_some(debtor), id)
}

/// Names every payment by `debtor` whose key is lost, because it may have any reference.
fn build_unreadable_name(debtor: AccountId) -> OriginalName {
    (Some(debtor), derive_custom_id("pelham/return/unreadable", &()))
}

fn derive_location_id(location: Cursor) -> TransferId {
    derive_custom_id("pelham/return/location", &location)
}

fn derive_closure_ids(originals: &[OriginalName], names: &[ReturnName]) -> BTreeSet<TransferId> {
    let keys = originals.iter().flat_map(|original| names.iter().map(move |name| (original, name)));
    keys.map(|key| derive_custom_id("pelham/return/closure", &key)).collect()
}
