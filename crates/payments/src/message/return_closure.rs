//! Stops a return that cannot take a number, such as one that is resolved before its original.
//!
//! A *closure* is an entry that moves no money. Its id, a stored format, follows from a name of the
//! original and a name of the return. A resolver writes closures and then searches for the original.
//! A submitter finds the original and then reads the closures. Reads are monotonic, so if the
//! resolver finds no original, every submitter finds the closures.

use std::collections::BTreeSet;

use futures_util::future::try_join_all;
use pelham_client::Cursor;
use pelham_iso20022::{IdElement, Payment, Transaction, camt053::Booking, derive_custom_id};
use pelham_types::TransferId;

use crate::ledger::{Ledger, Unavailable};

/// Two returns are the same if they have one `RtrId` or, if either has none, one `MsgId`.
#[derive(borsh::BorshSerialize)]
enum ReturnName<'a> {
    Identifier(&'a str),
    MessageWithReturnId(Option<&'a str>),
    MessageWithoutReturnId(Option<&'a str>),
    /// `RtrId` in upper case. Letter case is ignored only if the amounts are equal.
    IdentifierWithAmount(String, i64),
}

/// Commits the closures of the return `transaction`.
pub(super) async fn close_return(
    ledger: &Ledger<'_>,
    transaction: &Transaction,
    payment: &Payment,
) -> Result<(), Unavailable> {
    let (message_id, mut names) =
        (transaction.get_message_id(), list_id_names(transaction, payment));
    names.push(match names.is_empty() {
        true => ReturnName::MessageWithoutReturnId(message_id),
        false => ReturnName::MessageWithReturnId(message_id),
    });
    let ids = derive_closure_ids(&list_stated_originals(transaction), &names).into_iter();
    try_join_all(ids.map(|id| ledger.write_once(ledger.build_marker(id)))).await.map(drop)
}

/// Returns whether the return `transaction` of `original`, if that is known, has a closure.
pub(super) async fn is_return_closed(
    ledger: &Ledger<'_>,
    transaction: &Transaction,
    payment: &Payment,
    original: Option<&Booking>,
) -> Result<bool, Unavailable> {
    let (message_id, mut names) =
        (transaction.get_message_id(), list_id_names(transaction, payment));
    names.extend(names.is_empty().then_some(ReturnName::MessageWithReturnId(message_id)));
    names.push(ReturnName::MessageWithoutReturnId(message_id));
    let mut originals = list_stated_originals(transaction);
    originals.extend(transaction.references.derive_id(IdElement::EndToEndId));
    // The resolver may have stated any of the original's references.
    if let Some(Booking { entry, location, references, .. }) = original {
        originals.extend([entry.instruction.id, derive_location_id(*location)]);
        originals.extend(references.to_references().iter_ids().map(|(_, id)| id));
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
