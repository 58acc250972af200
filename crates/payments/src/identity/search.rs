//! Reads who holds a transaction's references. A new payment with unused references never needs it.

use futures_util::future::{try_join, try_join_all, try_join3};
use pelham_client::{CertifiedEntry, Cursor, Transfer};
use pelham_iso20022::{
    IdElement, References, camt053::Booking, derive_custom_id, derive_fallback_id,
};
use pelham_types::{Height, Outcome, TransferId};

use super::{Record, fetch_record, follow_records, history::MIN_MESSAGE_BYTES};
use crate::{
    booking::build_booking,
    ledger::{Ledger, Unavailable},
};

/// Each further attempt needs a migration, the fallback id, or a concurrent submission that took one of a
/// transaction's ten ids.
pub(crate) const MAX_ATTEMPT_COUNT: usize = 13;
/// The most content ids with a higher index that [`Identity::is_ambiguous_copy`] reads.
const MAX_SIBLING_COUNT: u32 = 4;

/// A transaction's transfer id, and the ids of its other references.
pub(crate) struct Identity {
    /// Holds the transfer id.
    pub record: Record,
    uetr: Option<TransferId>,
    transaction_id: Option<TransferId>,
    end_to_end_id: Option<TransferId>,
    /// The ids of `UETR` and `TxId`, even if one is the transfer id.
    stated_ids: [Option<TransferId>; 2],
    /// See [`Self::with_content_guard`].
    content_id: Option<TransferId>,
}

/// What the ledger holds under the ids of an [`Identity`].
#[derive(Default)]
pub(crate) struct SearchResult {
    /// The payments and closed ids that the transaction repeats, without duplicates.
    pub entries: Vec<CertifiedEntry>,
    /// Those of `entries` to which an id other than the content id leads.
    pub referenced_entries: Vec<CertifiedEntry>,
    /// The id that a record reserves for the transaction, if that has no entry yet.
    pub reserved_id: Option<TransferId>,
    /// The ids that have no entry.
    pub unused_ids: Vec<TransferId>,
    /// The id of this transaction's `TxId`, if another payment has it as its transfer id or `TxId`.
    reused_id: Option<TransferId>,
    /// With `reused_id`: the unused ones of [`Record::list_copy_ids`].
    unused_copy_ids: Vec<TransferId>,
    /// The content ids that belong to other payments.
    shared_content_ids: Vec<TransferId>,
    /// The content id and the location of the entry that it leads to.
    content_match: Option<(TransferId, Cursor)>,
}

impl Identity {
    pub fn new(record: Record, references: &References) -> Self {
        let stated_ids =
            [IdElement::Uetr, IdElement::TransactionId].map(|x| references.derive_id(x));
        Self::from_ids(record, stated_ids, references.derive_id(IdElement::EndToEndId))
    }

    fn from_ids(
        record: Record,
        stated_ids: [Option<TransferId>; 2],
        end_to_end_id: Option<TransferId>,
    ) -> Self {
        let [uetr, transaction_id] = stated_ids.map(|id| id.filter(|id| *id != record.id));
        let transaction_id = transaction_id.filter(|id| Some(*id) != uetr);
        Self { record, uetr, transaction_id, end_to_end_id, stated_ids, content_id: None }
    }

    /// Also guards `MsgId`, `EndToEndId` and the values. If the message types have different
    /// registered elements, a copy of the other type may have nothing else in common.
    ///
    /// `reference_index` counts the message's earlier transactions with this `EndToEndId`, and
    /// `repeat_index` those of them that are no advices and have these values.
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

    /// Replaces an unused content id with `closure_id`, if [`Self::record_closure`] has used that for a
    /// transaction that no `UETR` or `TxId` distinguishes from this one.
    pub async fn with_closure_guard(
        self,
        ledger: &Ledger<'_>,
        closure_id: TransferId,
    ) -> Result<Self, Unavailable> {
        if let Some(content_id) = self.content_id
            && let Some(entry) = ledger.find_entry(closure_id, 0).await?
            && ledger.find_entry(content_id, 0).await?.is_none()
            && fetch_record(ledger, &entry)
                .await?
                .is_none_or(|other| !self.record.has_common_element(&other))
        {
            return Ok(Self { content_id: Some(closure_id), ..self });
        }
        Ok(self)
    }

    /// Commits the record under `closure_id`, for a resolved transaction that has no content id
    /// because the configuration lacks its creditor or currency.
    pub async fn record_closure(
        &self,
        ledger: &Ledger<'_>,
        closure_id: TransferId,
    ) -> Result<(), Unavailable> {
        ledger.write_once(self.record.to_transfer(closure_id)).await.map(drop)
    }

    /// Changes to the fallback id if `EndToEndId` is registered for `type_name`, and its id records a
    /// reference of a payment with another one. All elements map to the same ids.
    pub async fn with_unused_id(
        self,
        ledger: &Ledger<'_>,
        type_name: &str,
    ) -> Result<Self, Unavailable> {
        let id = self.record.id;
        let holder =
            if self.end_to_end_id == Some(id) { ledger.find_entry(id, 0).await? } else { None };
        let Some(holder) = holder.filter(|entry| entry.get_entry().is_record()) else {
            return Ok(self);
        };
        let (registry, member) = (ledger.get_registry(), ledger.get_member());
        if registry.list_elements(ledger, member, Some(type_name)).await? != [IdElement::EndToEndId]
        {
            return Ok(self);
        }
        let holder_record = fetch_record(ledger, &holder).await?;
        // Unless a `TxId` or the `UETR` tells them apart, this may be a copy that has moved its `TxId`.
        let is_other = match holder_record {
            Some(other) if !self.record.has_same_end_to_end_id(&other) => {
                self.stated_ids[1].is_some()
                    || !self.record.has_same_content(&other)
                    || self.is_decided_by_uetr(ledger, &other, &holder).await?
            }
            _ => false,
        };
        let is_other = is_other && !registry.is_before_upgrade(ledger, &holder).await?;
        let fallback_id = derive_fallback_id(id);
        if !is_other {
            let Some(entry) = ledger.find_entry(fallback_id, 0).await? else { return Ok(self) };
            // After a refusal, an unreadable `holder` may still belong to this transaction's original.
            if holder_record.is_none()
                && entry.get_entry().is_record()
                && fetch_record(ledger, &entry).await?.is_some_and(|x| x.id == fallback_id)
            {
                return Ok(self);
            }
        }
        let identity =
            Self::from_ids(self.record.with_id(fallback_id), self.stated_ids, self.end_to_end_id);
        Ok(Self { content_id: self.content_id, ..identity })
    }

    /// Returns whether this transaction and `other`, of `holder`, both have a `UETR`, whose id stops a
    /// copy. Release 0.4.0 did not always store its refusal of such a pair, so its entries are excluded.
    async fn is_decided_by_uetr(
        &self,
        ledger: &Ledger<'_>,
        other: &Record,
        holder: &CertifiedEntry,
    ) -> Result<bool, Unavailable> {
        Ok(self.record.has_uetr
            && other.has_uetr
            && ledger.get_registry().is_after_uetr_marker(ledger, holder).await?)
    }

    /// Returns `transfer` as it is sent if no reference is in use, or else after `search`.
    pub fn guard_transfer(&self, transfer: Transfer, search: Option<&SearchResult>) -> Transfer {
        let id = search.and_then(|search| search.reserved_id).unwrap_or(self.record.id);
        let ids = search.map_or_else(|| self.list_other_ids(), |search| search.unused_ids.clone());
        let (record, ids) = (self.record.with_id(id), ids.into_iter().filter(|other| *other != id));
        Transfer { id, guards: ids.map(|other| record.to_guard(other)).collect(), ..transfer }
    }

    fn list_other_ids(&self) -> Vec<TransferId> {
        [self.uetr, self.transaction_id, self.content_id].into_iter().flatten().collect()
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
        let by_content =
            self.find_content_holder(ledger, min_height, &mut result.shared_content_ids);
        let (holders, by_transaction, by_content) =
            try_join3(try_join_all(reads), by_transaction, by_content).await?;
        let copies = self.find_copy_holders(ledger, &mut result).await?;
        let content_id = by_content.as_ref().map(|(id, _)| *id);
        for (id, holder) in
            holders.into_iter().chain(by_transaction).chain(by_content).chain(copies)
        {
            let Some(holder) = holder else {
                result.unused_ids.push(id);
                continue;
            };
            if self.is_first_attempt(ledger, &holder).await? {
                continue;
            }
            // The transfer id is a `TxId` that several earlier payments have, and leads to any of them.
            if (id, Some(id)) == (self.record.id, self.stated_ids[1])
                && holder.get_entry().is_record()
                && is_reused(ledger, id).await?
            {
                result.entries.extend(self.list_same_message(ledger, id).await?);
                result.entries.push(holder);
                continue;
            }
            match follow_records(ledger, holder.clone()).await? {
                Ok(entry) => {
                    if Some(id) == content_id {
                        result.content_match = Some((id, entry.get_cursor()));
                    } else {
                        result.referenced_entries.push(entry.clone());
                    }
                    result.entries.push(entry);
                }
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

    /// Returns whether `holder` is a record that this transaction wrote before it took its fallback id.
    async fn is_first_attempt(
        &self,
        ledger: &Ledger<'_>,
        holder: &CertifiedEntry,
    ) -> Result<bool, Unavailable> {
        Ok(self.end_to_end_id.map(derive_fallback_id) == Some(self.record.id)
            && holder.get_entry().is_record()
            && fetch_record(ledger, holder).await?.is_some_and(|other| {
                Some(other.id) == self.end_to_end_id && self.record.has_same_end_to_end_id(&other)
            }))
    }

    /// If `result` has a reused `TxId`, returns the records of copies that took another guard id.
    async fn find_copy_holders(
        &self,
        ledger: &Ledger<'_>,
        result: &mut SearchResult,
    ) -> Result<Vec<(TransferId, Option<CertifiedEntry>)>, Unavailable> {
        let Some(transaction_id) = result.reused_id else { return Ok(Vec::new()) };
        let copy_ids = self.record.list_copy_ids(transaction_id);
        // Release 0.3.0 recorded no copy ids, so this is all that shows its payment with a `UETR`.
        let released_id = self.record.with_uetr().list_guard_ids(transaction_id)[1];
        let ids = copy_ids.iter().copied().chain((!self.record.has_uetr).then_some(released_id));
        let reads = ids.map(|id| async move { Ok((id, ledger.find_entry(id, 0).await?)) });
        let mut holders = Vec::new();
        for (id, holder) in try_join_all(Vec::from_iter(reads)).await? {
            match &holder {
                Some(entry) if self.may_be_held_by(ledger, entry).await? => {
                    holders.push((id, holder))
                }
                None if copy_ids.contains(&id) => result.unused_copy_ids.push(id),
                _ => {}
            }
        }
        Ok(holders)
    }

    /// Returns whether `holder`, of an id that follows from the `TxId`, may be this payment or stops it.
    async fn may_be_held_by(
        &self,
        ledger: &Ledger<'_>,
        holder: &CertifiedEntry,
    ) -> Result<bool, Unavailable> {
        let entry = holder.get_entry();
        let is_before_upgrade = || ledger.get_registry().is_before_upgrade(ledger, holder);
        let is_expired_record = entry.is_record() && entry.outcome == Outcome::Expired;
        let other = if entry.is_closed_id() || (is_expired_record && is_before_upgrade().await?) {
            None
        } else if entry.is_record() {
            fetch_record(ledger, holder).await?
        } else if let Some(booking) = fetch_references(ledger, holder).await? {
            let (references, id) = (booking.references.to_references(), entry.instruction.id);
            let other = Record::from_booking(&booking);
            // Unless a `TxId` or the `UETR` tells them apart, this may be a copy that has moved its
            // `EndToEndId`.
            let is_other = match references.derive_id(IdElement::TransactionId) {
                Some(transaction_id) => transaction_id != id,
                None => {
                    (!self.record.has_same_end_to_end_id(&other)
                        && !self.record.has_same_content(&other))
                        || self.is_decided_by_uetr(ledger, &other, holder).await?
                }
            };
            if is_other
                && references.derive_id(IdElement::EndToEndId) == Some(id)
                && !is_before_upgrade().await?
            {
                return Ok(false);
            }
            Some(other)
        } else {
            None
        };
        Ok(other
            .is_none_or(|other| other.id == self.record.id || self.record.is_same_payment(&other)))
    }

    fn has_reference(&self, id: TransferId) -> bool {
        [Some(self.record.id), self.uetr, self.transaction_id, self.end_to_end_id]
            .contains(&Some(id))
    }

    /// Returns the entries that a transaction which is not sent may repeat. Without a `UETR`, a
    /// `TxId` that several payments have selects only those that may have the same `MsgId`.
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
        entries.extend(self.list_same_message(ledger, transaction_id).await?);
        self.select_same_message(ledger, entries).await
    }

    /// Returns the payments with a `UETR`, this `MsgId` and the reused `transaction_id`.
    async fn list_same_message(
        &self,
        ledger: &Ledger<'_>,
        transaction_id: TransferId,
    ) -> Result<Vec<CertifiedEntry>, Unavailable> {
        let mut entries = Vec::new();
        for id in self.record.with_uetr().list_guard_ids(transaction_id) {
            if let Some(holder) = ledger.find_entry(id, 0).await? {
                entries.extend(follow_records(ledger, holder).await?);
            }
        }
        self.select_same_message(ledger, entries).await
    }

    async fn select_same_message(
        &self,
        ledger: &Ledger<'_>,
        entries: Vec<CertifiedEntry>,
    ) -> Result<Vec<CertifiedEntry>, Unavailable> {
        let mut originals = Vec::new();
        for entry in entries {
            let other = describe_payment(ledger, &entry).await?;
            if other.is_none_or(|other| self.record.has_same_message(&other)) {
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
            match &holder {
                Some(entry) if !self.may_be_held_by(ledger, entry).await? => {
                    *reused_id = Some(transaction_id);
                }
                _ => return Ok(Some((id, holder))),
            }
        }
        Err(Unavailable)
    }

    /// Returns the content id and its entry, unless that belongs to another payment. A payment with a
    /// `UETR` and a `TxId` stops no transaction that has either, so those with only one share a second id.
    async fn find_content_holder(
        &self,
        ledger: &Ledger<'_>,
        min_height: Height,
        shared_ids: &mut Vec<TransferId>,
    ) -> Result<Option<(TransferId, Option<CertifiedEntry>)>, Unavailable> {
        let Some(first_id) = self.content_id else { return Ok(None) };
        for id in [first_id, derive_second_content_id(first_id)] {
            let holder = ledger.find_entry(id, min_height).await?;
            let other = match holder.as_ref().filter(|entry| entry.get_entry().is_record()) {
                Some(entry) => fetch_record(ledger, entry).await?,
                None => None,
            };
            let Some(other) = other.filter(|other| self.record.has_common_element(other)) else {
                return Ok(Some((id, holder)));
            };
            if self.has_reference(other.id) {
                break;
            }
            shared_ids.push(id);
            if !other.has_both_elements() || self.record.has_both_elements() {
                break;
            }
        }
        Ok(None)
    }

    /// Returns whether `search` has found `entry` only by the content, which another original of this
    /// transaction may have too, with another outcome.
    ///
    /// `repeat_count` is the number of transactions with this content in this transaction's message.
    pub async fn is_ambiguous_copy(
        &self,
        ledger: &Ledger<'_>,
        search: &SearchResult,
        entry: &CertifiedEntry,
        repeat_count: u32,
    ) -> Result<bool, Unavailable> {
        let id = entry.get_entry().instruction.id;
        let Some((content_id, _)) = search.content_match.filter(|x| x.1 == entry.get_cursor())
        else {
            return Ok(false);
        };
        // An entry under the content id itself stops every transaction that reads it.
        if self.has_reference(id) || id == content_id {
            return Ok(false);
        }
        let own_entry = ledger.find_entry(self.record.id, 0).await?;
        if let Some(own) = &own_entry
            && let Ok(original) = follow_records(ledger, own.clone()).await?
            && original.get_cursor() == entry.get_cursor()
        {
            return self.is_answer_contradicted(ledger, own, entry, repeat_count).await;
        }
        // Releases before 0.5.0 wrote no markers, and a new attempt often follows a rejection.
        // A closed id cannot record an answer of those releases, so only evidence changes it.
        let is_rejected =
            entry.get_outcome() != Outcome::Settled && entry.get_entry().instruction.amount != 0;
        if is_rejected && own_entry.as_ref().is_none_or(|x| !x.get_entry().is_closed_id()) {
            return Ok(true);
        }
        // A transaction that is later than this one's first answer is not its original.
        let own_location = own_entry.filter(|_| !is_rejected).map(|x| x.get_cursor());
        let is_earlier = |x: &CertifiedEntry| own_location.is_none_or(|own| x.get_cursor() < own);
        for marker_id in self.record.list_sharing_ids(content_id) {
            if ledger.find_entry(marker_id, 0).await?.as_ref().is_some_and(is_earlier) {
                return Ok(true);
            }
        }
        // The original's message may have had more transactions with this content.
        for index in repeat_count..repeat_count + MAX_SIBLING_COUNT {
            let holder = ledger.find_entry(self.record.derive_content_id(index), 0).await?;
            let Some(holder) = holder.filter(is_earlier) else { return Ok(false) };
            let other = fetch_record(ledger, &holder).await?;
            if other.is_none_or(|other| other.id != id && !self.record.has_common_element(&other)) {
                break;
            }
        }
        Ok(true)
    }

    /// Decides for a copy that has been answered with `entry`, as its record `own` shows. Returns
    /// whether exactly one of `entry` and an equal transaction that precedes `own` has settled.
    async fn is_answer_contradicted(
        &self,
        ledger: &Ledger<'_>,
        own: &CertifiedEntry,
        entry: &CertifiedEntry,
        repeat_count: u32,
    ) -> Result<bool, Unavailable> {
        // A copy with both elements has selected `entry` by one of them.
        if fetch_record(ledger, own).await?.is_some_and(|x| x.has_both_elements())
            && !self.record.has_both_elements()
        {
            return Ok(false);
        }
        let is_settled = |x: &CertifiedEntry| x.get_outcome() == Outcome::Settled;
        // A false rejection invites a second payment, so every equal transaction is read for it.
        let end_index = if is_settled(entry) { repeat_count + MAX_SIBLING_COUNT } else { u32::MAX };
        for index in repeat_count..end_index {
            let holder = ledger.find_entry(self.record.derive_content_id(index), 0).await?;
            let Some(holder) = holder.filter(|x| x.get_cursor() < own.get_cursor()) else { break };
            if fetch_record(ledger, &holder)
                .await?
                .is_none_or(|x| !self.record.has_common_element(&x))
                && let Ok(other) = follow_records(ledger, holder).await?
                && is_settled(&other) != is_settled(entry)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns whether a payment with another transfer id may have settled with the `UETR` or `TxId`.
    pub async fn may_have_settled_copy(&self, ledger: &Ledger<'_>) -> Result<bool, Unavailable> {
        for id in self.list_other_ids() {
            let Some(holder) = ledger.find_entry(id, 0).await? else { continue };
            if holder.get_entry().is_record()
                && fetch_record(ledger, &holder).await?.is_some_and(|x| x.id == self.record.id)
            {
                continue;
            }
            let is_rejected = follow_records(ledger, holder).await?.is_ok_and(|entry| {
                entry.get_outcome() != Outcome::Settled && !entry.get_entry().is_record()
            });
            if !is_rejected {
                return Ok(true);
            }
        }
        match self.stated_ids[1] {
            Some(id) => is_reused(ledger, id).await,
            None => Ok(false),
        }
    }

    /// Uses up `unused_ids` with records that lead to no outcome. Returns false if a payment took one
    /// of them first.
    pub async fn record_refusal(
        &self,
        ledger: &Ledger<'_>,
        unused_ids: &[TransferId],
    ) -> Result<bool, Unavailable> {
        let writes = unused_ids.iter().map(|id| ledger.write_once(self.record.to_transfer(*id)));
        let holders = try_join_all(Vec::from_iter(writes)).await?;
        Ok(holders.iter().all(|entry| entry.get_entry().instruction.amount == 0))
    }

    /// Like [`Self::record_refusal`] for a transaction that the unreadable `entry` stops. The records have
    /// the transfer id that it would get from the registered `element` if a restored key showed that it
    /// is no copy.
    pub async fn record_lost_key_refusal(
        &self,
        ledger: &Ledger<'_>,
        element: IdElement,
        search: &SearchResult,
        entry: &CertifiedEntry,
    ) -> Result<bool, Unavailable> {
        let (mut own_id, mut ids) = (self.record.id, search.unused_ids.clone());
        // An unreadable alias of release 0.2.0 has replaced the transfer id.
        let has_alias_id = !self.stated_ids.contains(&Some(own_id))
            && self.end_to_end_id.is_none_or(|id| ![id, derive_fallback_id(id)].contains(&own_id));
        if self.end_to_end_id == Some(own_id) || has_alias_id {
            match element {
                IdElement::Uetr => own_id = self.uetr.unwrap_or(own_id),
                IdElement::TransactionId => own_id = self.stated_ids[1].unwrap_or(own_id),
                IdElement::EndToEndId => {
                    let id = self.end_to_end_id.unwrap_or(own_id);
                    let holder = ledger.find_entry(id, 0).await?;
                    if let Some(holder) = &holder
                        && holder.get_entry().is_record()
                        && (has_unreadable_references(ledger, holder).await?
                            || (has_alias_id
                                && (fetch_record(ledger, holder).await?).is_some_and(|other| {
                                    !self.record.has_same_end_to_end_id(&other)
                                })))
                    {
                        own_id = derive_fallback_id(id);
                        // A repeated search under an alias would not find a payment with this id.
                        if !has_alias_id || ledger.find_entry(own_id, 0).await?.is_none() {
                            ids.push(own_id);
                        }
                    } else if has_alias_id && holder.is_none() {
                        own_id = id;
                        ids.push(own_id);
                    }
                }
            }
        }
        let has_values = self.record.has_values(&entry.get_entry().instruction);
        ids.retain(|id| has_values || *id == own_id);
        Self { record: self.record.with_id(own_id), ..*self }.record_refusal(ledger, &ids).await
    }

    /// Marks the `TxId` as reused if it is the id of the unreadable payment `entry`. Otherwise a status
    /// request about this refused transaction would get the outcome of `entry`.
    pub async fn mark_possible_reuse(
        &self,
        ledger: &Ledger<'_>,
        entry: &CertifiedEntry,
    ) -> Result<(), Unavailable> {
        let id = entry.get_entry().instruction.id;
        if self.transaction_id == Some(id) && !entry.get_entry().is_record() {
            ledger.ensure_marker(derive_reuse_id(id)).await?;
        }
        Ok(())
    }

    /// Publishes that this transaction has the content of the other payments that `search` has found.
    pub async fn mark_shared_contents(
        &self,
        ledger: &Ledger<'_>,
        search: &SearchResult,
    ) -> Result<(), Unavailable> {
        let ids = search.shared_content_ids.iter().map(|id| self.record.derive_sharing_id(*id));
        try_join_all(Vec::from_iter(ids.map(|id| ledger.ensure_marker(id)))).await.map(drop)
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
            return self.record_refusal(ledger, &[self.record.id]).await;
        }
        if !is_closed && !self.record.has_values(&instruction) {
            return Ok(true);
        }
        // If both have a `UETR`, an unused one is not the payment's.
        let has_two_uetrs = self.record.has_uetr
            && !is_closed
            && !unused_ids.is_empty()
            && describe_payment(ledger, entry).await?.is_some_and(|other| other.has_uetr);
        let other_uetr = has_two_uetrs.then(|| self.uetr.unwrap_or(self.record.id));
        // The second content id is for a payment that differs from the holder of the first.
        let second_id = self.content_id.filter(|_| !is_closed).map(derive_second_content_id);
        let excluded_ids = [other_uetr, second_id];
        let writes = unused_ids
            .iter()
            .copied()
            .filter(|id| !excluded_ids.contains(&Some(*id)))
            .map(|id| async move {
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

    /// If the `TxId` alone no longer names one payment, publishes that and records the copy ids.
    /// Returns false if another instruction took one of those first.
    pub async fn record_reuse(
        &self,
        ledger: &Ledger<'_>,
        search: &SearchResult,
    ) -> Result<bool, Unavailable> {
        let Some(id) = search.reused_id else { return Ok(true) };
        let record = self.record.with_id(search.reserved_id.unwrap_or(self.record.id));
        let marker = ledger.write_once(ledger.build_marker(derive_reuse_id(id)));
        Ok(try_join(write_records(ledger, record, &search.unused_copy_ids), marker).await?.0)
    }

    /// Commits the records of the first attempt's guards. Returns false if one of their ids is in use.
    async fn record_other_ids(&self, ledger: &Ledger<'_>) -> Result<bool, Unavailable> {
        write_records(ledger, self.record, &self.list_other_ids()).await
    }

    /// Like [`Self::record_other_ids`] for a transaction without values. If a payment with another
    /// `UETR` and `MsgId` has its `TxId`, that is no copy, and it records the second guard id instead.
    pub async fn record_unsent_ids(&self, ledger: &Ledger<'_>) -> Result<bool, Unavailable> {
        if self.record_other_ids(ledger).await? {
            return Ok(true);
        }
        let Some(id) = self.transaction_id.filter(|_| self.record.has_uetr) else {
            return Ok(false);
        };
        let holder = ledger.find_entry(id, 0).await?.ok_or(Unavailable)?;
        let other = match holder.get_entry().is_record() {
            true => fetch_record(ledger, &holder).await?,
            false => describe_payment(ledger, &holder).await?,
        };
        let is_unrelated = other.is_some_and(|other| {
            other.has_uetr && other.id != self.record.id && !self.record.has_same_message(&other)
        });
        let ids = Vec::from_iter(self.uetr.into_iter().chain([self.record.list_guard_ids(id)[1]]));
        Ok(is_unrelated && write_records(ledger, self.record, &ids).await?)
    }

    /// Returns whether only a copy id can tell if an earlier payment with the reused `TxId` of `search`
    /// is this one. If both have a `UETR`, they also have the same second guard id.
    pub async fn depends_on_copy_ids(
        &self,
        ledger: &Ledger<'_>,
        search: &SearchResult,
    ) -> Result<bool, Unavailable> {
        let Some(id) = search.reused_id else { return Ok(false) };
        let is_only_of_message =
            self.record.has_uetr && search.unused_ids.contains(&self.record.list_guard_ids(id)[1]);
        Ok(!is_only_of_message && is_reused(ledger, id).await?)
    }

    /// Returns whether [`Self::record_unused_ids`] may have anything to commit.
    pub(super) async fn may_lack_records(&self, ledger: &Ledger<'_>) -> Result<bool, Unavailable> {
        let reads = self.list_other_ids().into_iter().map(|id| ledger.wait_for_presence(id));
        if try_join_all(reads).await?.contains(&false) {
            return Ok(true);
        }
        let Some(id) = self.transaction_id else { return Ok(false) };
        // Release 0.2.0 left the id of a `TxId` unused, so another payment can hold it without a marker.
        let read_record = async {
            match ledger.find_entry(id, 0).await? {
                Some(holder) if holder.get_entry().is_record() => {
                    fetch_record(ledger, &holder).await
                }
                _ => Ok(None),
            }
        };
        let (record, has_marker) =
            try_join(read_record, ledger.wait_for_presence(derive_reuse_id(id))).await?;
        Ok(has_marker || record.is_none_or(|record| record.id != self.record.id))
    }

    /// Commits the records that the guards of this payment, which has an entry, would have made.
    pub(super) async fn record_all_ids(&self, ledger: &Ledger<'_>) -> Result<(), Unavailable> {
        if self.record_other_ids(ledger).await? {
            return Ok(());
        }
        self.record_unused_ids(ledger).await
    }

    /// Like [`Self::record_all_ids`] for a payment of which some ids are in use.
    pub(super) async fn record_unused_ids(&self, ledger: &Ledger<'_>) -> Result<(), Unavailable> {
        for _ in 0..MAX_ATTEMPT_COUNT {
            let search =
                SearchResult { reserved_id: None, ..self.search_entries(ledger, 0).await? };
            let write = write_records(ledger, self.record, &search.unused_ids);
            if try_join(write, self.record_reuse(ledger, &search)).await? == (true, true) {
                return self.mark_repeated_transaction_id(ledger).await;
            }
        }
        Err(Unavailable)
    }

    /// Marks the `TxId` as reused if it leads to another entry than this payment's. Releases before
    /// 0.3.0 also sent two transactions that are now one payment.
    async fn mark_repeated_transaction_id(&self, ledger: &Ledger<'_>) -> Result<(), Unavailable> {
        if let Some(id) = self.transaction_id
            && let Some(holder) = ledger.find_entry(id, 0).await?
            && let Ok(entry) = follow_records(ledger, holder).await?
            && let instruction = entry.get_entry().instruction
            && instruction.amount != 0
            && instruction.id != self.record.id
        {
            ledger.write_once(ledger.build_marker(derive_reuse_id(id))).await?;
        }
        Ok(())
    }
}

/// Commits `record` under each of `ids`. Returns false if another instruction has one of them.
async fn write_records(
    ledger: &Ledger<'_>,
    record: Record,
    ids: &[TransferId],
) -> Result<bool, Unavailable> {
    let writes = Vec::from_iter(ids.iter().map(|id| ledger.try_write(record.to_transfer(*id))));
    Ok(try_join_all(writes).await?.iter().all(Result::is_ok))
}

impl Record {
    /// Returns whether the entry under `id`, which follows from `EndToEndId`, is this payment, or
    /// was closed before the registration or the upgrade, when it may have meant this payment.
    /// An unreadable payment counts if it precedes the registration, because it may have no guards.
    pub async fn is_held_by(
        &self,
        ledger: &Ledger<'_>,
        id: TransferId,
    ) -> Result<bool, Unavailable> {
        let Some(entry) = ledger.find_entry(id, 0).await? else { return Ok(false) };
        let registry = ledger.get_registry();
        if entry.get_entry().is_closed_id() {
            return Ok(!registry.is_after_registration(ledger, &entry).await?
                || registry.is_before_upgrade(ledger, &entry).await?);
        }
        Ok(self.has_values(&entry.get_entry().instruction)
            && match describe_payment(ledger, &entry).await? {
                Some(other) => self.has_same_message(&other),
                None => !registry.is_after_registration(ledger, &entry).await?,
            })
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

/// Returns the content id of a transaction with one reference if the holder of `first_id` has both.
pub(super) fn derive_second_content_id(first_id: TransferId) -> TransferId {
    derive_custom_id("pelham/record/second-content", &first_id)
}

/// Like [`fetch_references`], as a record.
async fn describe_payment(
    ledger: &Ledger<'_>,
    entry: &CertifiedEntry,
) -> Result<Option<Record>, Unavailable> {
    Ok(fetch_references(ledger, entry).await?.as_ref().map(Record::from_booking))
}

/// Returns `None` if the payload of `entry` may be a message, and its key is lost.
async fn fetch_references(
    ledger: &Ledger<'_>,
    entry: &CertifiedEntry,
) -> Result<Option<Booking>, Unavailable> {
    let is_too_short = entry.get_entry().instruction.payload_length < MIN_MESSAGE_BYTES;
    let booking = ledger.fetch_booking(entry).await?;
    Ok(booking.or_else(|| is_too_short.then(|| build_booking(entry, None))))
}

/// Returns whether `entry` is a record or may be a message, and the key of its payload is lost.
pub(crate) async fn has_unreadable_references(
    ledger: &Ledger<'_>,
    entry: &CertifiedEntry,
) -> Result<bool, Unavailable> {
    let fields = entry.get_entry();
    Ok((fields.is_record() || fields.instruction.payload_length >= MIN_MESSAGE_BYTES)
        && ledger.fetch_payload(entry).await?.is_none())
}
