//! Leads from a return's own references to the payment that it returns.
//!
//! A return's transfer id follows from the payment's. A status request about the return has its
//! `RtrId` in `OrgnlTxId`, so it cannot name a payment that `TxId` identifies. The ids and the payload
//! of the index entries are stored formats.

use std::collections::BTreeSet;

use futures_util::future::try_join_all;
use pelham_client::Transfer;
use pelham_iso20022::{IdElement, OriginalPayment, Transaction, derive_custom_id};
use pelham_types::{AccountId, Entry, OPERATOR, TransferId};

use crate::ledger::{Ledger, Unavailable, encode_value};

/// The first byte of an index entry's payload.
const FORMAT_VERSION: u8 = 3;

/// Commits the index entries of `transaction`, unless it names the returned entry by its `UETR`.
pub(super) async fn index_return(
    ledger: &Ledger<'_>,
    transaction: &Transaction,
    Entry { debtor, instruction, .. }: Entry,
) -> Result<(), Unavailable> {
    let references = &transaction.references;
    if references.derive_id(IdElement::Uetr) == Some(instruction.id) {
        return Ok(());
    }
    let names = [references.transaction_id.as_deref(), transaction.get_message_id()];
    let transfer = Transfer::new(OPERATOR, instruction.currency, 0)
        .with_payload(encode_value(FORMAT_VERSION, &instruction.id));
    let ids = derive_index_ids(debtor, &names, references.end_to_end_id.as_deref()).into_iter();
    try_join_all(ids.map(|id| ledger.write_once(transfer.clone().with_id(id)))).await.map(drop)
}

/// Returns the ids of the payments by `debtor` of which the member's return may be `subject`.
pub(super) async fn find_returned_ids(
    ledger: &Ledger<'_>,
    debtor: AccountId,
    OriginalPayment { references, message_id, .. }: &OriginalPayment,
) -> Result<Vec<TransferId>, Unavailable> {
    let names =
        [&references.transaction_id, &references.instruction_id, message_id].map(Option::as_deref);
    let index_ids = derive_index_ids(debtor, &names, references.end_to_end_id.as_deref());
    let mut ids = Vec::new();
    let entries = try_join_all(index_ids.into_iter().map(|id| ledger.find_entry(id, 0))).await?;
    for entry in entries.iter().flatten() {
        ids.extend(ledger.fetch_value::<TransferId>(entry, FORMAT_VERSION).await?);
    }
    ids.dedup();
    Ok(ids)
}

/// Each of `names` is a `RtrId` or a `MsgId`. Several returns may share one, and either message may
/// omit `OrgnlEndToEndId`, so each name has an id with it and one without it.
fn derive_index_ids(
    debtor: AccountId,
    names: &[Option<&str>],
    end_to_end_id: Option<&str>,
) -> BTreeSet<TransferId> {
    let keys = names.iter().flatten().flat_map(|name| [(name, end_to_end_id), (name, None)]);
    keys.map(|key| derive_custom_id("pelham/return/index", &(debtor, key))).collect()
}
