//! Leads from a return's own references to the payment that it returns.
//!
//! A return's transfer id follows from the payment's. A status request about the return has its
//! `RtrId` in `OrgnlTxId`, so it cannot name a payment that `TxId` identifies. An index entry holds the
//! first payment of its name, and the return of any other payment marks that name as *shared*. The ids
//! and the payload of the entries are stored formats.

use std::collections::BTreeSet;

use futures_util::future::{try_join, try_join_all};
use pelham_client::Transfer;
use pelham_iso20022::{
    BankReferences, IdElement, OriginalPayment, References, Transaction, derive_custom_id,
};
use pelham_types::{AccountId, Entry, OPERATOR, TransferId};

use crate::ledger::{Ledger, Unavailable, encode_value};

/// The first byte of an index entry's payload.
const FORMAT_VERSION: u8 = 3;

/// What the index holds under the names in a status request.
#[derive(Default)]
pub(super) struct IndexedPayments {
    /// The first payment of each name.
    pub ids: Vec<TransferId>,
    /// The payments of the names that are not shared.
    unshared_ids: Vec<TransferId>,
    pub has_shared_name: bool,
    has_shared_pair: bool,
}

impl IndexedPayments {
    /// Returns whether no return of a payment outside `ids` can match `subject`, as `found` does.
    pub fn is_complete(&self, subject: &OriginalPayment, found: &BankReferences) -> bool {
        let References { transaction_id, instruction_id, uetr, .. } = &subject.references;
        let states_pair = subject.message_id.is_some()
            && found.return_id.is_some()
            && [transaction_id, instruction_id].contains(&&found.return_id);
        let payment_id = found.original_id.as_ref().and_then(|text| text.parse().ok());
        uetr.is_some()
            || payment_id.is_some_and(|id| self.unshared_ids.contains(&id))
            // Release 0.3.0 wrote no entry for a pair.
            || (states_pair && !self.has_shared_pair)
    }
}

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
    let transfer = Transfer::new(OPERATOR, instruction.currency, 0)
        .with_payload(encode_value(FORMAT_VERSION, &instruction.id));
    let write_entry = |id| {
        let write = ledger.try_write(transfer.clone().with_id(id));
        async move {
            if let Err(holder) = write.await?
                && ledger.fetch_value(&holder, FORMAT_VERSION).await? != Some(instruction.id)
            {
                ledger.write_once(ledger.build_marker(derive_shared_id(id))).await?;
            }
            Ok(())
        }
    };
    let (mut ids, pair_ids) = derive_index_ids(debtor, references, transaction.get_message_id());
    ids.extend(pair_ids);
    try_join_all(ids.into_iter().map(write_entry)).await.map(drop)
}

/// Returns payments by `debtor` of which the member's return may be `subject`.
pub(super) async fn find_returned_ids(
    ledger: &Ledger<'_>,
    debtor: AccountId,
    OriginalPayment { references, message_id, .. }: &OriginalPayment,
) -> Result<IndexedPayments, Unavailable> {
    let read_entries =
        |id| try_join(ledger.find_entry(id, 0), ledger.find_entry(derive_shared_id(id), 0));
    let (name_ids, pair_ids) = derive_index_ids(debtor, references, message_id.as_deref());
    let index_ids = Vec::from_iter(name_ids.union(&pair_ids).copied());
    let results = try_join_all(index_ids.iter().copied().map(read_entries)).await?;
    let mut payments = IndexedPayments::default();
    for (index_id, (entry, marker)) in index_ids.iter().zip(results) {
        payments.has_shared_name |= marker.is_some();
        payments.has_shared_pair |= marker.is_some() && pair_ids.contains(index_id);
        let Some(entry) = entry else { continue };
        let id = ledger.fetch_value::<TransferId>(&entry, FORMAT_VERSION).await?;
        payments.ids.extend(id);
        payments.unshared_ids.extend(id.filter(|_| marker.is_none()));
    }
    Ok(payments)
}

/// Returns the ids of the single names, a `RtrId` or a `MsgId`, and those of their pairs. Either
/// message may omit `OrgnlEndToEndId`, so a single name has an id with it and one without it.
fn derive_index_ids(
    debtor: AccountId,
    References { transaction_id, instruction_id, end_to_end_id, .. }: &References,
    message_id: Option<&str>,
) -> (BTreeSet<TransferId>, BTreeSet<TransferId>) {
    let return_ids = [transaction_id, instruction_id].into_iter().filter_map(Option::as_deref);
    let names = return_ids.clone().chain(message_id);
    let keys = names.flat_map(|name| [(name, end_to_end_id.as_deref()), (name, None)]);
    let pairs = return_ids.filter_map(|return_id| Some((debtor, return_id, message_id?)));
    (
        keys.map(|key| derive_custom_id("pelham/return/index", &(debtor, key))).collect(),
        pairs.map(|key| derive_custom_id("pelham/return/index/message", &key)).collect(),
    )
}

fn derive_shared_id(index_id: TransferId) -> TransferId {
    derive_custom_id("pelham/return/index/shared", &index_id)
}
