//! Stops a return that cannot take a number, such as one that is resolved before its original.
//!
//! A *closure* is an entry that moves no money. Its id, a stored format, follows from a name of the
//! original and a name of the return. A resolver writes closures and then searches for the original.
//! A submitter finds the original and then reads the closures. Reads are monotonic, so if the
//! resolver finds no original, every submitter finds the closures.

use std::collections::BTreeSet;

use futures_util::future::try_join_all;
use pelham_client::{CertifiedEntry, Cursor};
use pelham_iso20022::{IdElement, Transaction, derive_custom_id};
use pelham_types::TransferId;

use crate::ledger::{Ledger, Unavailable};

/// Two returns are the same if they have one `RtrId` or, if either has none, one `MsgId`.
#[derive(borsh::BorshSerialize)]
enum ReturnName<'a> {
    /// `RtrId`, in upper case.
    Identifier(String),
    MessageWithReturnId(Option<&'a str>),
    MessageWithoutReturnId(Option<&'a str>),
}

/// Commits the closures of the return `transaction`.
pub(super) async fn close_return(
    ledger: &Ledger<'_>,
    transaction: &Transaction,
) -> Result<(), Unavailable> {
    let message_id = transaction.get_message_id();
    let names = match get_return_id(transaction) {
        Some(name) => vec![name, ReturnName::MessageWithReturnId(message_id)],
        None => vec![ReturnName::MessageWithoutReturnId(message_id)],
    };
    let ids = derive_closure_ids(&list_stated_originals(transaction), &names).into_iter();
    try_join_all(ids.map(|id| ledger.write_once(ledger.build_marker(id)))).await.map(drop)
}

/// Returns whether the return `transaction` of `original`, if that is known, has a closure.
pub(super) async fn is_return_closed(
    ledger: &Ledger<'_>,
    transaction: &Transaction,
    original: Option<&CertifiedEntry>,
) -> Result<bool, Unavailable> {
    let message_id = transaction.get_message_id();
    let names = [
        get_return_id(transaction).unwrap_or(ReturnName::MessageWithReturnId(message_id)),
        ReturnName::MessageWithoutReturnId(message_id),
    ];
    let mut originals = list_stated_originals(transaction);
    originals.extend(transaction.references.derive_id(IdElement::EndToEndId));
    if let Some(entry) = original {
        originals
            .extend([entry.get_entry().instruction.id, derive_location_id(entry.get_cursor())]);
    }
    let ids = derive_closure_ids(&originals, &names).into_iter();
    Ok(try_join_all(ids.map(|id| ledger.find_entry(id, 0))).await?.iter().any(Option::is_some))
}

fn get_return_id(transaction: &Transaction) -> Option<ReturnName<'_>> {
    Some(ReturnName::Identifier(
        transaction.references.transaction_id.as_ref()?.to_ascii_uppercase(),
    ))
}

/// Many payments may have one `EndToEndId`, so it counts only if nothing else is stated.
fn list_stated_originals(transaction: &Transaction) -> Vec<TransferId> {
    let Some(original) = transaction.get_original() else { return Vec::new() };
    let mut ids = Vec::from_iter(original.location.map(derive_location_id));
    for (element, id) in original.references.iter_ids() {
        if element != IdElement::EndToEndId || ids.is_empty() {
            ids.push(id);
        }
    }
    ids
}

fn derive_location_id(location: Cursor) -> TransferId {
    derive_custom_id("pelham/return/location", &location)
}

fn derive_closure_ids(originals: &[TransferId], names: &[ReturnName]) -> BTreeSet<TransferId> {
    let keys = originals.iter().flat_map(|original| names.iter().map(move |name| (original, name)));
    keys.map(|key| derive_custom_id("pelham/return/closure", &key)).collect()
}
