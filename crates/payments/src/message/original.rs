//! Finds the certified entry of the payment that a message refers to.
//!
//! The location selects it, or else the reference from which its transfer id follows. Every other
//! stated value is only compared, and must agree. A payment is selected only if no other payment can
//! have all stated values. All elements map to the same ids, so a successful look-up does not show that.

use pelham_client::CertifiedEntry;
use pelham_iso20022::{
    CREDIT_TRANSFER_TYPES, IdElement, OriginalPayment, Reason, Rejection, camt053::Booking,
    format_ledger_reference, format_return_reference, parse_return_reference,
};
use pelham_types::{AccountId, TransferId, client_protocol::Cursor, derive_transfer_id};

use crate::{
    booking::build_booking,
    identity::{derive_reuse_id, has_unreadable_references},
    ledger::{Ledger, Unavailable},
};

/// The bank may know a payment from a validator that is this far ahead of those that answered.
const SEARCH_RETRY_DELAY: std::time::Duration = std::time::Duration::from_millis(500);

/// The entry, settled or not, or else why none matches.
pub(super) type Match = Result<(CertifiedEntry, Booking), Rejection>;

/// A search among the payments between the signing member and another one.
pub(super) struct OriginalSearch<'a> {
    pub original: &'a OriginalPayment,
    pub debtor: AccountId,
    /// The member other than the signer, if the message names it.
    pub counterparty: Option<AccountId>,
    /// Whether an unreadable entry counts only if it cannot be a return.
    pub excludes_returns: bool,
}

impl OriginalSearch<'_> {
    /// Like [`Self::find_payment`], for a message that is rejected if nothing matches.
    pub async fn find_payment_with_retry(&self, ledger: &Ledger<'_>) -> Result<Match, Unavailable> {
        match self.find_payment(ledger).await? {
            Err(rejection) if rejection.reason == Reason::UnknownOriginal => {
                tokio::time::sleep(SEARCH_RETRY_DELAY).await;
                self.find_payment(ledger).await
            }
            result => Ok(result),
        }
    }

    pub async fn find_payment(&self, ledger: &Ledger<'_>) -> Result<Match, Unavailable> {
        let Some(location) = self.original.location else {
            return self.find_by_references(ledger).await;
        };
        // A look-up costs far less than the location's block.
        let mut has_other_payment = false;
        for (_, id) in Vec::from_iter(self.original.references.iter_ids()) {
            let entry = ledger.find_debtor_entry(self.debtor, id, 0).await?;
            match entry.filter(|entry| is_own_payment(ledger, entry)) {
                Some(entry) if entry.get_cursor() == location => {
                    return self.compare_located_entry(ledger, entry, false).await;
                }
                entry => has_other_payment |= entry.is_some(),
            }
        }
        // The debtor's own `ClrSysRef` may have the form of a location.
        let mut may_be_own_reference = false;
        if has_other_payment && let Ok(found) = self.find_by_references(ledger).await? {
            if found.1.references.clearing_reference == Some(format_ledger_reference(location)) {
                return Ok(Ok(found));
            }
            may_be_own_reference = ledger.fetch_booking(&found.0).await?.is_none();
        }
        match self.find_at_location(ledger, location, has_other_payment).await? {
            Err(_) if may_be_own_reference => Err(Unavailable),
            result => Ok(result),
        }
    }

    async fn find_by_references(&self, ledger: &Ledger<'_>) -> Result<Match, Unavailable> {
        let (mut mismatch, mut closed_entry) = (None, None);
        for (index, (element, id)) in
            Vec::from_iter(self.original.references.iter_ids().enumerate())
        {
            let Some(entry) = ledger.find_debtor_entry(self.debtor, id, 0).await? else { continue };
            if is_own_payment(ledger, &entry) {
                let booking = match ledger.fetch_booking(&entry).await? {
                    Some(booking) => self.compare_references(booking),
                    None if self.is_only_match(ledger, element, &entry).await? => {
                        Ok(self.describe_unreadable(ledger, &entry).await?)
                    }
                    None => return Err(Unavailable),
                };
                match self.compare_entry(ledger, entry, booking) {
                    Ok(found) if self.is_selected_by(ledger, element, &found).await? => {
                        return Ok(Ok(found));
                    }
                    Ok(_) => mismatch = mismatch.or(Some(reject_ambiguous(element))),
                    Err(rejection) => mismatch = mismatch.or(Some(rejection)),
                }
            } else if entry.get_entry().is_closed_id()
                && self.is_stopped_by(ledger, &entry, element, index == 0).await?
            {
                closed_entry = Some(entry);
            }
        }
        let missing = self.find_missing_element(ledger).await?;
        Ok(match (missing.or(mismatch), closed_entry) {
            (Some(rejection), _) => Err(rejection),
            (None, Some(entry)) => Ok((entry.clone(), build_booking(&entry, None))),
            (None, None) => Err(self.reject_absent()),
        })
    }

    /// Returns the entries that the location or any stated reference selects, without a comparison.
    pub async fn list_candidates(
        &self,
        ledger: &Ledger<'_>,
    ) -> Result<Vec<CertifiedEntry>, Unavailable> {
        let mut entries = Vec::new();
        if let Some(location) = self.original.location {
            entries.extend(ledger.find_entry_at(location).await?);
        }
        for (_, id) in Vec::from_iter(self.original.references.iter_ids()) {
            entries.extend(ledger.find_debtor_entry(self.debtor, id, 0).await?);
        }
        Ok(entries)
    }

    async fn find_at_location(
        &self,
        ledger: &Ledger<'_>,
        location: Cursor,
        has_other_payment: bool,
    ) -> Result<Match, Unavailable> {
        match ledger.find_entry_at(location).await?.filter(|entry| is_own_payment(ledger, entry)) {
            Some(entry) => self.compare_located_entry(ledger, entry, has_other_payment).await,
            None => {
                let location = format_ledger_reference(location);
                let detail = format!("the signing member has no payment at {location}");
                Ok(Err(Rejection::new(Reason::UnknownOriginal, detail)))
            }
        }
    }

    /// If the payload's key is lost, the stated `UETR`, or else the `TxId`, must be that of `entry`.
    /// `has_other_payment` is whether the stated references select only another payment.
    async fn compare_located_entry(
        &self,
        ledger: &Ledger<'_>,
        entry: CertifiedEntry,
        has_other_payment: bool,
    ) -> Result<Match, Unavailable> {
        let booking = match (ledger.fetch_booking(&entry).await?, self.get_primary_id()) {
            (Some(booking), _) => self.compare_references(booking),
            (None, Some(id)) if self.is_id_or_guard(ledger, id, &entry).await? => {
                Ok(self.describe_unreadable(ledger, &entry).await?)
            }
            (None, None) if !has_other_payment => {
                Ok(self.describe_unreadable(ledger, &entry).await?)
            }
            // A migration or an earlier attempt records a payment's reference outside its guards.
            (None, _) if !has_other_payment && self.is_return_refused(ledger, &entry).await? => {
                Ok(build_booking(&entry, None))
            }
            (None, _) => return Err(Unavailable),
        };
        Ok(self.compare_entry(ledger, entry, booking))
    }

    /// Returns whether the references can mean only the unreadable `entry`, whose id follows from
    /// `element`. No other stated reference can distinguish it from a payment that reuses its `TxId`.
    async fn is_only_match(
        &self,
        ledger: &Ledger<'_>,
        element: IdElement,
        entry: &CertifiedEntry,
    ) -> Result<bool, Unavailable> {
        let is_unique = match (element, self.original.references.derive_id(IdElement::Uetr)) {
            (IdElement::EndToEndId, _) => false,
            (_, Some(uetr)) => self.is_id_or_guard(ledger, uetr, entry).await?,
            (_, None) => {
                !self.has_reuse_marker(ledger, entry.get_entry().instruction.id).await?
                    && (self.has_all_records(ledger).await?
                        || self.is_return_refused(ledger, entry).await?)
            }
        };
        Ok(is_unique
            && (!self.may_name_other_payment(ledger, element, entry).await?
                || self.is_return_refused(ledger, entry).await?))
    }

    /// Returns whether the ledger contradicts a stated reference of the unreadable `entry`, or the id
    /// of `entry` may follow from another element than `element`. The other payment may have no entry.
    async fn may_name_other_payment(
        &self,
        ledger: &Ledger<'_>,
        element: IdElement,
        entry: &CertifiedEntry,
    ) -> Result<bool, Unavailable> {
        let OriginalPayment { references, message_id, .. } = self.original;
        let [uetr, transaction_id, end_to_end_id] = IdElement::ALL.map(|x| references.derive_id(x));
        let id = entry.get_entry().instruction.id;
        let may_be_message = has_unreadable_references(ledger, entry).await?;
        if message_id.is_some() && !may_be_message {
            return Ok(true);
        }
        if element == IdElement::Uetr {
            // A payment whose `TxId` is the id of another payment is sent after the reuse marker.
            let Some(other_id) = transaction_id.filter(|x| *x != id) else { return Ok(false) };
            let holder = ledger.find_debtor_entry(self.debtor, other_id, 0).await?;
            return Ok(holder.is_some_and(|x| x.get_entry().instruction.amount != 0)
                && !self.has_reuse_marker(ledger, other_id).await?
                && self.has_all_records(ledger).await?);
        }
        if !may_be_message || self.list_elements(ledger).await?.contains(&element) {
            return Ok(false);
        }
        // `TxId` is not registered for the stated type, and `entry` may have either type.
        let registered = ledger.get_registry().list_elements(ledger, self.debtor, None).await?;
        Ok(match (registered.contains(&IdElement::EndToEndId), end_to_end_id) {
            (true, Some(end_to_end_id)) => end_to_end_id != id,
            (true, None) => uetr.is_none(),
            (false, _) => uetr.is_none() && message_id.is_some(),
        })
    }

    /// Returns whether several of the debtor's payments have `id` as their transfer id or `TxId`.
    async fn has_reuse_marker(
        &self,
        ledger: &Ledger<'_>,
        id: TransferId,
    ) -> Result<bool, Unavailable> {
        Ok(ledger.find_debtor_entry(self.debtor, derive_reuse_id(id), 0).await?.is_some())
    }

    /// Release 0.2.0 wrote no records or reuse markers, and a migration skips an unreadable message.
    async fn has_all_records(&self, ledger: &Ledger<'_>) -> Result<bool, Unavailable> {
        Ok(ledger.get_client().get_network().genesis.excludes_old_releases
            || !ledger.get_registry().has_unregistered_messages(ledger, self.debtor).await?)
    }

    /// Returns whether this is the search of a return, and the first return of `entry` is unreadable.
    /// Every return of `entry` then gets AM05, so selecting it without proof pays nothing.
    async fn is_return_refused(
        &self,
        ledger: &Ledger<'_>,
        entry: &CertifiedEntry,
    ) -> Result<bool, Unavailable> {
        if !self.excludes_returns {
            return Ok(false);
        }
        let reference =
            format_return_reference(entry.get_entry().debtor, entry.get_entry().instruction.id, 1);
        match ledger.find_entry(derive_transfer_id(&reference), 0).await? {
            Some(first_return) => Ok(ledger.fetch_booking(&first_return).await?.is_none()),
            None => Ok(false),
        }
    }

    /// Returns whether `id` is the transfer id of `entry`, or the id of one of its guards.
    async fn is_id_or_guard(
        &self,
        ledger: &Ledger<'_>,
        id: TransferId,
        entry: &CertifiedEntry,
    ) -> Result<bool, Unavailable> {
        if id == entry.get_entry().instruction.id {
            return Ok(true);
        }
        match ledger.find_debtor_entry(entry.get_entry().debtor, id, 0).await? {
            Some(record) => ledger.is_guard_of(&record, entry).await,
            None => Ok(false),
        }
    }

    /// Returns the id of the stated `UETR`, or else of the stated `TxId`.
    pub fn get_primary_id(&self) -> Option<TransferId> {
        let (element, id) = self.original.references.iter_ids().next()?;
        (element != IdElement::EndToEndId).then_some(id)
    }

    /// Returns the booking of the selected `entry`, whose payload's key is lost.
    async fn describe_unreadable(
        &self,
        ledger: &Ledger<'_>,
        entry: &CertifiedEntry,
    ) -> Result<Booking, Unavailable> {
        if self.excludes_returns
            && self.may_be_return(entry)
            && !self.is_return_refused(ledger, entry).await?
        {
            return Err(Unavailable);
        }
        Ok(build_booking(entry, None))
    }

    /// Decides for a selected, unreadable `entry`. A return has no guard, and its id is the version 5
    /// UUID of a return's reference.
    fn may_be_return(&self, entry: &CertifiedEntry) -> bool {
        let (references, instruction) = (&self.original.references, entry.get_entry().instruction);
        let has_guard = self.get_primary_id().is_some_and(|id| id != instruction.id);
        let texts = [
            (IdElement::TransactionId, &references.transaction_id),
            (IdElement::EndToEndId, &references.end_to_end_id),
        ];
        let has_payment_reference = texts.into_iter().any(|(element, text)| {
            references.derive_id(element) == Some(instruction.id)
                && text.as_ref().is_some_and(|text| {
                    TransferId::try_parse(text).is_err()
                        && parse_return_reference(text, instruction.creditor).is_none()
                })
        });
        instruction.id.get_version() == Some(uuid::Version::Sha1)
            && instruction.id.get_variant() == uuid::Variant::RFC4122
            && !has_guard
            && !has_payment_reference
    }

    fn compare_references(&self, booking: Booking) -> Result<Booking, Rejection> {
        self.original.check_references(&booking).map(|()| booking)
    }

    /// Compares the counterparty and the values, unless `booking` is already rejected.
    fn compare_entry(
        &self,
        ledger: &Ledger<'_>,
        entry: CertifiedEntry,
        booking: Result<Booking, Rejection>,
    ) -> Match {
        let booking = booking?;
        if let Some(member) = self.counterparty.filter(|member| !booking.entry.has_party(*member)) {
            return Err(reject_counterparty(member, &booking));
        }
        self.original.check_values(&ledger.get_configuration(), &booking)?;
        Ok((entry, booking))
    }

    /// Returns whether no payment but `booking`, whose id follows from `element`, can be meant.
    async fn is_selected_by(
        &self,
        ledger: &Ledger<'_>,
        element: IdElement,
        (entry, booking): &(CertifiedEntry, Booking),
    ) -> Result<bool, Unavailable> {
        let OriginalPayment { references, message_id, .. } = self.original;
        if references.uetr.is_some() {
            return Ok(true);
        }
        if element == IdElement::EndToEndId && booking.is_identified_by_message() {
            // If the id also follows from a `UETR` or `TxId`, its message may repeat the `EndToEndId`.
            let is_id_element = (booking.references.to_references().iter_ids())
                .all(|(other, id)| other == element || id != booking.entry.instruction.id);
            if (is_id_element && message_id.is_some())
                || self.list_elements(ledger).await? == [element]
            {
                return Ok(true);
            }
            // `OrgnlMsgId` implies the message type, also if `OrgnlMsgNmId` is no ISO 20022 name.
            let (registry, message_type) =
                (ledger.get_registry(), &booking.references.message_type);
            let type_name = message_type.as_ref().and_then(|name| name.get(.."pacs.008".len()));
            if message_id.is_some()
                && type_name.is_some()
                && registry.list_elements(ledger, self.debtor, type_name).await? == [element]
                && registry.is_after_registration(ledger, entry).await?
            {
                return Ok(true);
            }
        }
        let Some(id) = references.derive_id(IdElement::TransactionId) else { return Ok(false) };
        // By `Record::is_same_payment`, a transaction with this `TxId` and these values is a copy.
        let states_values = self.original.states_amount() && self.counterparty.is_some();
        let excludes_reuse = match message_id {
            Some(_) => states_values || references.end_to_end_id.is_some(),
            None => states_values && booking.references.to_references().uetr.is_none(),
        };
        Ok(excludes_reuse || !self.has_reuse_marker(ledger, id).await?)
    }

    /// Returns whether the payment can never settle, given that `closed` has the id of `element`.
    async fn is_stopped_by(
        &self,
        ledger: &Ledger<'_>,
        closed: &CertifiedEntry,
        element: IdElement,
        is_first_stated: bool,
    ) -> Result<bool, Unavailable> {
        let registered = self.list_elements(ledger).await?;
        let is_identity = registered == [element] || (registered.is_empty() && is_first_stated);
        // An earlier release closed any reference, also of a payment that had settled under another.
        let registry = ledger.get_registry();
        Ok(is_identity
            && (!registry.has_unregistered_messages(ledger, self.debtor).await?
                || (element == IdElement::Uetr
                    && registry.is_after_registration(ledger, closed).await?)))
    }

    async fn find_missing_element(
        &self,
        ledger: &Ledger<'_>,
    ) -> Result<Option<Rejection>, Unavailable> {
        let registered = self.list_elements(ledger).await?;
        let is_missing =
            |element: &&IdElement| self.original.references.derive_id(**element).is_none();
        Ok(registered.first().filter(is_missing).map(|element| {
            let (debtor, name) = (self.debtor, element.get_name());
            let detail = format!("Orgnl{name} is missing; member {debtor} identifies its messages' payments by {name}");
            Rejection::new(Reason::MissingElement, detail)
        }))
    }

    /// Returns the distinct elements that may identify the payment, in the order of precedence.
    pub async fn list_elements(&self, ledger: &Ledger<'_>) -> Result<Vec<IdElement>, Unavailable> {
        let (registry, type_name) = (ledger.get_registry(), self.original.get_type_name());
        let mut elements =
            registry.list_elements(ledger, self.debtor, type_name.as_deref()).await?;
        elements.sort();
        elements.dedup();
        Ok(elements)
    }

    /// Returns whether a reference is stated whose id has an entry once any payment has that reference.
    /// A location is no such reference, because it may be the debtor's own `ClrSysRef`.
    pub async fn states_recorded_reference(
        &self,
        ledger: &Ledger<'_>,
    ) -> Result<bool, Unavailable> {
        let first_id = self.original.references.iter_ids().next();
        Ok(match first_id {
            Some((IdElement::Uetr, _)) => true,
            Some((IdElement::TransactionId, _)) => self.has_all_records(ledger).await?,
            Some((element, _)) => {
                ledger.get_registry().list_elements(ledger, self.debtor, None).await?
                    == CREDIT_TRANSFER_TYPES.map(|_| element)
                    && self.has_all_records(ledger).await?
            }
            None => false,
        })
    }

    fn reject_absent(&self) -> Rejection {
        let hint = match self.original.references.uetr {
            Some(_) => "",
            None => "state OrgnlUETR if the payment has one; ",
        };
        let detail =
            format!("{hint}member {} has no certified payment with these references", self.debtor);
        Rejection::new(Reason::UnknownOriginal, detail)
    }
}

/// Returns whether `entry` is a payment, settled or not, to or from the signing member.
pub(super) fn is_own_payment(ledger: &Ledger<'_>, entry: &CertifiedEntry) -> bool {
    entry.get_entry().has_party(ledger.get_member()) && entry.get_entry().instruction.amount != 0
}

fn reject_ambiguous(element: IdElement) -> Rejection {
    let fix = match element {
        IdElement::EndToEndId => "add OrgnlUETR, OrgnlTxId or the location",
        _ => "add OrgnlUETR, the location, or OrgnlMsgId and OrgnlEndToEndId",
    };
    let detail = format!("Orgnl{} alone may name several payments; {fix}", element.get_name());
    Rejection::new(Reason::MissingElement, detail)
}

fn reject_counterparty(member: AccountId, booking: &Booking) -> Rejection {
    let location = format_ledger_reference(booking.location);
    let detail = format!("member {member} is no party to the payment at {location}");
    Rejection::new(Reason::IncorrectAgent, detail)
}
