//! Leads from a return's own references to the payment that it returns.
//!
//! A return's transfer id follows from the payment's. A status request about the return has its
//! `RtrId` in `OrgnlTxId`, so it cannot name a payment that `TxId` identifies. An index entry holds the
//! first payment of its name, and the return of any other payment marks that name as *shared*. A return
//! that states the `UETR` that is its payment's id has no entries, and marks the debtor as *unindexed*.
//! A payment whose `UETR` has its record in another block also has an entry under that `UETR`.
//! The ids and the payload of the entries are stored formats.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::future::{join, try_join, try_join_all};
use pelham_client::{CertifiedEntry, Cursor, Guard, Transfer};
use pelham_iso20022::{
    BankReferences, IdElement, OriginalPayment, References, Transaction, camt053::Booking,
    derive_custom_id,
};
use pelham_types::{AccountId, Entry, OPERATOR, TransferId};

use super::original::is_own_payment;
use crate::{
    booking::build_booking,
    identity::Migration,
    ledger::{Ledger, Unavailable, encode_value},
};

/// The first byte of an index entry's payload.
const FORMAT_VERSION: u8 = 3;

/// What the index holds under the names in a status request.
#[derive(Default)]
pub(super) struct IndexedPayments {
    /// The first payment of each name.
    pub ids: Vec<TransferId>,
    /// The payment of each name that is not shared, by the id of its index entry.
    unshared_ids: BTreeMap<TransferId, TransferId>,
    pub has_shared_name: bool,
    /// Whether returns of several payments with the stated `EndToEndId` share a name.
    pub has_shared_end_to_end_id: bool,
    has_shared_pair: bool,
}

impl IndexedPayments {
    /// Returns whether no indexed return of another payment by `debtor` can match `subject`, as `found` does.
    pub fn is_complete(
        &self,
        debtor: AccountId,
        subject: &OriginalPayment,
        found: &BankReferences,
    ) -> bool {
        let References { transaction_id, instruction_id, .. } = &subject.references;
        // Any other value is a reference of the payment, which another return may omit.
        let states_return_id = [transaction_id, instruction_id].contains(&&found.return_id);
        let names = References {
            transaction_id: found.return_id.clone().filter(|_| states_return_id),
            instruction_id: None,
            ..subject.references.clone()
        };
        let (name_ids, pair_ids) = derive_index_ids(debtor, &names, subject.message_id.as_deref());
        let payment_id = found.original_id.as_ref().and_then(|text| text.parse().ok());
        name_ids.iter().filter_map(|id| self.unshared_ids.get(id)).any(|id| Some(*id) == payment_id)
            // Release 0.3.0 wrote no entry for a pair.
            || (!pair_ids.is_empty() && !self.has_shared_pair)
    }
}

/// Returns the `AddtlInf` of a status request if the index may lack a return to `debtor`.
pub(super) async fn find_index_gap(
    ledger: &Ledger<'_>,
    debtor: AccountId,
) -> Result<Option<&'static str>, Unavailable> {
    // Release 0.4.0 marked no debtor as unindexed, so the registration of `UETR` counts as that marker.
    if ledger.get_registry().list_elements(ledger, debtor, None).await?.contains(&IdElement::Uetr)
        || ledger.wait_for_presence(derive_unindexed_id(debtor)).await?
    {
        return Ok(Some(
            "the return of a payment with a UETR may match too; state the payment's OrgnlUETR or \
             OrgnlTxId, or the ClrSysRef",
        ));
    }
    Ok((!Migration::Returns.has_records(ledger).await?).then_some(
        "a return of a release before 0.4.0 may match too; run `pelham migrate`, or state the \
         payment's OrgnlUETR or OrgnlTxId, or the ClrSysRef",
    ))
}

/// Commits the index entries or the marker of `transaction`, which returns `payment`.
pub(super) async fn index_return(
    ledger: &Ledger<'_>,
    transaction: &Transaction,
    payment: &Booking,
) -> Result<(), Unavailable> {
    write_entries(ledger, transaction.references.clone(), transaction.get_message_id(), payment)
        .await
}

/// Like [`index_return`] for the member's `entry` of an earlier release, if that is a return.
pub(crate) async fn index_released_return(
    ledger: &Ledger<'_>,
    entry: &CertifiedEntry,
) -> Result<(), Unavailable> {
    let debtor = entry.get_entry().instruction.creditor;
    let Some(Booking { references, .. }) = ledger.fetch_booking(entry).await? else {
        return ledger.ensure_marker(derive_unindexed_id(debtor)).await;
    };
    if let Some(id) = references.original_id.as_ref().and_then(|text| text.parse().ok())
        && let Some(payment) = ledger.find_debtor_entry(debtor, id, 0).await?
        && is_own_payment(ledger, &payment)
    {
        let booking = ledger.fetch_booking(&payment).await?;
        let booking = booking.unwrap_or_else(|| build_booking(&payment, None));
        let names = References {
            transaction_id: references.return_id.clone(),
            ..references.to_references()
        };
        write_entries(ledger, names, references.message_id.as_deref(), &booking).await?;
    }
    Ok(())
}

async fn write_entries(
    ledger: &Ledger<'_>,
    mut references: References,
    message_id: Option<&str>,
    payment: &Booking,
) -> Result<(), Unavailable> {
    let Entry { debtor, instruction, .. } = payment.entry;
    if references.derive_id(IdElement::Uetr) == Some(instruction.id) {
        return ledger.ensure_marker(derive_unindexed_id(debtor)).await;
    }
    // A status request may state the payment's `EndToEndId` although the return omits it.
    if references.end_to_end_id.is_none() {
        references.end_to_end_id.clone_from(&payment.references.end_to_end_id);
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
    let (mut ids, pair_ids) = derive_index_ids(debtor, &references, message_id);
    ids.extend(pair_ids);
    let write_uetr_entry = async {
        let uetr = payment.references.to_references().derive_id(IdElement::Uetr);
        if let Some(uetr) = uetr.filter(|uetr| *uetr != instruction.id)
            && let record = ledger.find_debtor_entry(debtor, uetr, 0).await?
            && record.is_none_or(|record| record.get_cursor().height != payment.location.height)
        {
            ledger.write_once(transfer.clone().with_id(derive_uetr_index_id(debtor, uetr))).await?;
        }
        Ok(())
    };
    // A failed look-up of the record must not cancel the other entries.
    let (names, uetr) =
        join(try_join_all(ids.into_iter().map(write_entry)), write_uetr_entry).await;
    names.and(uetr)
}

/// Returns the id of the payment by `debtor` that may have `uetr` although that is not its id. Only the
/// debtor can read the record under `uetr`, but a payment directly follows its guards.
pub(super) async fn find_payment_by_uetr(
    ledger: &Ledger<'_>,
    debtor: AccountId,
    uetr: TransferId,
) -> Result<Option<TransferId>, Unavailable> {
    if let Some(entry) = ledger.find_entry(derive_uetr_index_id(debtor, uetr), 0).await? {
        return ledger.fetch_value(&entry, FORMAT_VERSION).await;
    }
    let record = ledger.find_debtor_entry(debtor, uetr, 0).await?;
    let Some(record) = record.filter(|x| x.get_entry().instruction.is_guard()) else {
        return Ok(None);
    };
    let Cursor { height, position } = record.get_cursor();
    for position in position + 1..=position + Guard::MAX_COUNT as u32 {
        if let Some(entry) = ledger.find_entry_at(Cursor { height, position }).await? {
            let id = entry.get_entry().instruction.id;
            return Ok(ledger.is_guard_of(&record, &entry).await?.then_some(id));
        }
    }
    Ok(None)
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
    let names = References { end_to_end_id: None, ..references.clone() };
    let end_to_end_ids = &name_ids - &derive_index_ids(debtor, &names, message_id.as_deref()).0;
    let mut payments = IndexedPayments::default();
    for (index_id, (entry, marker)) in index_ids.iter().zip(results) {
        payments.has_shared_name |= marker.is_some();
        payments.has_shared_end_to_end_id |= marker.is_some() && end_to_end_ids.contains(index_id);
        payments.has_shared_pair |= marker.is_some() && pair_ids.contains(index_id);
        let Some(entry) = entry else { continue };
        let id = ledger.fetch_value::<TransferId>(&entry, FORMAT_VERSION).await?;
        payments.ids.extend(id);
        payments.unshared_ids.extend(id.filter(|_| marker.is_none()).map(|id| (*index_id, id)));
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

fn derive_uetr_index_id(debtor: AccountId, uetr: TransferId) -> TransferId {
    derive_custom_id("pelham/return/index/uetr", &(debtor, uetr))
}

fn derive_unindexed_id(debtor: AccountId) -> TransferId {
    derive_custom_id("pelham/return/unindexed", &debtor)
}
