//! Reads who holds a transaction's references. A new payment with unused references never needs it.

use futures_util::future::{try_join_all, try_join3};
use pelham_client::{CertifiedEntry, Transfer};
use pelham_iso20022::{IdElement, References, derive_custom_id};
use pelham_types::{Height, OPERATOR, TransferId};

use super::{Record, fetch_record, follow_records};
use crate::{
    booking::build_booking,
    ledger::{Ledger, Unavailable},
};

/// A transaction's transfer id, and the ids of its other references.
pub(crate) struct Identity {
    /// Holds the transfer id.
    pub record: Record,
    uetr: Option<TransferId>,
    transaction_id: Option<TransferId>,
    end_to_end_id: Option<TransferId>,
    /// See [`Self::with_content_guard`].
    content_id: Option<TransferId>,
}

/// What the ledger holds under the ids of an [`Identity`].
#[derive(Default)]
pub(crate) struct SearchResult {
    /// The payments and closed ids that the transaction repeats, without duplicates.
    pub entries: Vec<CertifiedEntry>,
    /// The id that a record reserves for the transaction, if that has no entry yet.
    pub reserved_id: Option<TransferId>,
    /// The ids that have no entry.
    pub unused_ids: Vec<TransferId>,
    /// The id of this transaction's `TxId`, if another payment has it as its transfer id or `TxId`.
    reused_id: Option<TransferId>,
}

impl Identity {
    pub fn new(record: Record, references: &References) -> Self {
        let [uetr, transaction_id] = [IdElement::Uetr, IdElement::TransactionId]
            .map(|element| references.derive_id(element).filter(|id| *id != record.id));
        let transaction_id = transaction_id.filter(|id| Some(*id) != uetr);
        let end_to_end_id = references.derive_id(IdElement::EndToEndId);
        Self { record, uetr, transaction_id, end_to_end_id, content_id: None }
    }

    /// Also guards `MsgId`, `EndToEndId` and the values. If the message types have different
    /// registered elements, a copy of the other type may have nothing else in common.
    ///
    /// `reference_index` counts the message's earlier transactions with this `EndToEndId`, and
    /// `repeat_index` those of them that are valid and have these values.
    pub async fn with_content_guard(
        self,
        ledger: &Ledger<'_>,
        reference_index: u32,
        repeat_index: u32,
    ) -> Result<Self, Unavailable> {
        let mut id = self.record.derive_content_id(repeat_index);
        if reference_index > 0 {
            let released_id = self.record.derive_released_content_id(reference_index);
            id = Box::pin(ledger.find_entry(released_id, 0)).await?.map_or(id, |_| released_id);
        }
        Ok(Self { content_id: Some(id), ..self })
    }

    /// Returns `transfer` as it is sent if no reference is in use, or else after `search`.
    pub fn guard_transfer(&self, transfer: Transfer, search: Option<&SearchResult>) -> Transfer {
        let id = search.and_then(|search| search.reserved_id).unwrap_or(self.record.id);
        let ids = match search {
            Some(search) => search.unused_ids.clone(),
            None => {
                [self.uetr, self.transaction_id, self.content_id].into_iter().flatten().collect()
            }
        };
        let (record, ids) = (self.record.with_id(id), ids.into_iter().filter(|other| *other != id));
        Transfer { id, guards: ids.map(|other| record.to_guard(other)).collect(), ..transfer }
    }

    /// Reads the holders of all ids, as of `min_height` or later.
    pub async fn search_entries(
        &self,
        ledger: &Ledger<'_>,
        min_height: Height,
    ) -> Result<SearchResult, Unavailable> {
        let mut result = SearchResult::default();
        let unique_ids = [self.record.id].into_iter().chain(self.uetr);
        let reads =
            unique_ids.map(|id| async move { Ok((id, ledger.find_entry(id, min_height).await?)) });
        let by_transaction =
            self.find_transaction_holder(ledger, min_height, &mut result.reused_id);
        let by_content = self.find_content_holder(ledger, min_height);
        let (holders, by_transaction, by_content) =
            try_join3(try_join_all(reads), by_transaction, by_content).await?;
        for (id, holder) in holders.into_iter().chain(by_transaction).chain(by_content) {
            let Some(holder) = holder else {
                result.unused_ids.push(id);
                continue;
            };
            match follow_records(ledger, holder.clone()).await? {
                Ok(entry) => result.entries.push(entry),
                Err(id) if self.has_reference(id) => {
                    result.reserved_id = result.reserved_id.or(Some(id));
                }
                // Its creditor could not name a payment by an id that the message lacks.
                Err(_) => result.entries.push(holder),
            }
        }
        result.entries.dedup_by_key(|entry| entry.get_cursor());
        Ok(result)
    }

    fn has_reference(&self, id: TransferId) -> bool {
        [Some(self.record.id), self.uetr, self.transaction_id, self.end_to_end_id]
            .contains(&Some(id))
    }

    /// Returns the entries that a transaction which is not sent may repeat. Without a `UETR`, a
    /// `TxId` that several payments have selects only those with the same `MsgId`.
    pub async fn list_originals(
        &self,
        ledger: &Ledger<'_>,
        min_height: Height,
    ) -> Result<Vec<CertifiedEntry>, Unavailable> {
        let mut entries = self.search_entries(ledger, min_height).await?.entries;
        let transaction_id = self.transaction_id.unwrap_or(self.record.id);
        if self.record.has_uetr || !is_reused(ledger, transaction_id).await? {
            return Ok(entries);
        }
        for id in self.record.with_uetr().list_guard_ids(transaction_id) {
            if let Some(holder) = ledger.find_entry(id, min_height).await? {
                entries.extend(follow_records(ledger, holder).await?);
            }
        }
        let mut originals = Vec::new();
        for entry in entries {
            if self.record.has_same_message(&describe_payment(ledger, &entry).await?) {
                originals.push(entry);
            }
        }
        Ok(originals)
    }

    /// Returns the first guard id of `TxId` that is unused or belongs to this payment, and its entry.
    async fn find_transaction_holder(
        &self,
        ledger: &Ledger<'_>,
        min_height: Height,
        reused_id: &mut Option<TransferId>,
    ) -> Result<Option<(TransferId, Option<CertifiedEntry>)>, Unavailable> {
        let Some(transaction_id) = self.transaction_id else { return Ok(None) };
        for id in self.record.list_guard_ids(transaction_id) {
            let holder = ledger.find_entry(id, min_height).await?;
            let Some(entry) = holder.as_ref().filter(|entry| !entry.get_entry().is_closed_id())
            else {
                return Ok(Some((id, holder)));
            };
            let other = match entry.get_entry().is_record() {
                true => fetch_record(ledger, entry).await?,
                false => Some(describe_payment(ledger, entry).await?),
            };
            // An unreadable record may be this payment's.
            if other.is_none_or(|x| x.id == self.record.id || self.record.is_same_payment(&x)) {
                return Ok(Some((id, holder)));
            }
            *reused_id = Some(transaction_id);
        }
        Err(Unavailable)
    }

    /// Returns the content id and its entry, unless that belongs to another payment.
    async fn find_content_holder(
        &self,
        ledger: &Ledger<'_>,
        min_height: Height,
    ) -> Result<Option<(TransferId, Option<CertifiedEntry>)>, Unavailable> {
        let Some(id) = self.content_id else { return Ok(None) };
        let holder = ledger.find_entry(id, min_height).await?;
        if let Some(entry) = holder.as_ref().filter(|entry| entry.get_entry().is_record())
            && let Some(other) = fetch_record(ledger, entry).await?
            && self.record.has_common_element(&other)
        {
            return Ok(None);
        }
        Ok(Some((id, holder)))
    }

    /// Makes `unused_ids` lead to `entry`, so that a copy with only those references does not pay.
    /// Returns false if another instruction took one of them first.
    pub async fn record_references(
        &self,
        ledger: &Ledger<'_>,
        unused_ids: &[TransferId],
        entry: &CertifiedEntry,
    ) -> Result<bool, Unavailable> {
        let (instruction, is_closed) =
            (entry.get_entry().instruction, entry.get_entry().is_closed_id());
        // A record may become readable, or lead to a payment, later. The refusal must outlast that.
        if entry.get_entry().is_record() && unused_ids.contains(&self.record.id) {
            let holder = ledger.write_once(self.record.to_transfer(self.record.id)).await?;
            return Ok(holder.get_entry().instruction.amount == 0);
        }
        if !is_closed && !self.record.has_values(&instruction) {
            return Ok(true);
        }
        // If both have a `UETR`, an unused one is not the payment's.
        let has_two_uetrs = self.record.has_uetr
            && !is_closed
            && !unused_ids.is_empty()
            && describe_payment(ledger, entry).await?.has_uetr;
        let other_uetr = has_two_uetrs.then(|| self.uetr.unwrap_or(self.record.id));
        let writes =
            unused_ids.iter().copied().filter(|id| Some(*id) != other_uetr).map(|id| async move {
                match is_closed {
                    true => ledger.close_id(id).await,
                    false => {
                        ledger.write_once(self.record.with_id(instruction.id).to_transfer(id)).await
                    }
                }
            });
        Ok(try_join_all(writes)
            .await?
            .iter()
            .all(|entry| entry.get_entry().instruction.amount == 0))
    }
}

impl SearchResult {
    /// Publishes that the `TxId` alone no longer names one payment, if that is so.
    pub async fn record_reuse(&self, ledger: &Ledger<'_>) -> Result<(), Unavailable> {
        let Some(id) = self.reused_id else { return Ok(()) };
        let transfer = Transfer::new(OPERATOR, ledger.get_configuration().currencies[0].code, 0);
        ledger.write_once(transfer.with_id(derive_reuse_id(id))).await.map(drop)
    }
}

impl Record {
    /// Returns whether the entry under `id`, which follows from `EndToEndId`, is closed or is this
    /// payment. Both can date only from before the registration.
    pub async fn is_held_by(
        &self,
        ledger: &Ledger<'_>,
        id: TransferId,
    ) -> Result<bool, Unavailable> {
        let Some(entry) = ledger.find_entry(id, 0).await? else { return Ok(false) };
        Ok(entry.get_entry().is_closed_id()
            || (self.has_values(&entry.get_entry().instruction)
                && self.has_same_message(&describe_payment(ledger, &entry).await?)))
    }
}

/// Returns whether several of the member's payments have `id` as their transfer id or `TxId`.
pub(crate) async fn is_reused(ledger: &Ledger<'_>, id: TransferId) -> Result<bool, Unavailable> {
    Ok(ledger.find_entry(derive_reuse_id(id), 0).await?.is_some())
}

/// Returns the id that has an entry if the transfer or record `id` is also another payment's `TxId`.
pub(crate) fn derive_reuse_id(id: TransferId) -> TransferId {
    derive_custom_id("pelham/record/reuse", &id)
}

/// Without the payload's key, only the values are known.
async fn describe_payment(
    ledger: &Ledger<'_>,
    entry: &CertifiedEntry,
) -> Result<Record, Unavailable> {
    let booking = ledger.fetch_booking(entry).await?;
    Ok(Record::from_booking(&booking.unwrap_or_else(|| build_booking(entry, None))))
}
