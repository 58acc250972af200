//! Finds the certified entry of the payment that a message refers to.
//!
//! The location selects it, or else the reference from which its transfer id follows. Every other
//! stated value is only compared, and must agree.

use pelham_client::CertifiedEntry;
use pelham_iso20022::{
    IdElement, OriginalPayment, Reason, Rejection, camt053::Booking, format_ledger_reference,
};
use pelham_types::{AccountId, client_protocol::Cursor};

use crate::{
    booking::build_booking,
    identity::derive_reuse_id,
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
                    return self.compare_entry(ledger, entry, true).await;
                }
                entry => has_other_payment |= entry.is_some(),
            }
        }
        // The debtor's own `ClrSysRef` may have the form of a location.
        if has_other_payment
            && let Ok(found) = self.find_by_references(ledger).await?
            && found.1.references.clearing_reference == Some(format_ledger_reference(location))
        {
            return Ok(Ok(found));
        }
        self.find_at_location(ledger, location).await
    }

    async fn find_by_references(&self, ledger: &Ledger<'_>) -> Result<Match, Unavailable> {
        let (mut mismatch, mut closed_entry, mut uetr_record) = (None, None, None);
        for (index, (element, id)) in
            Vec::from_iter(self.original.references.iter_ids().enumerate())
        {
            let Some(entry) = ledger.find_debtor_entry(self.debtor, id, 0).await? else { continue };
            if element == IdElement::Uetr && entry.get_entry().is_record() {
                uetr_record = Some(entry);
            } else if is_own_payment(ledger, &entry) {
                let is_unique = match (element, &uetr_record) {
                    (IdElement::EndToEndId, _) => false,
                    // Only an unreadable payment needs this check, which may read a block.
                    (_, Some(record)) => {
                        ledger.fetch_payload(&entry).await?.is_none()
                            && ledger.is_guard_of(record, &entry).await?
                    }
                    _ => index == 0,
                };
                match self.compare_entry(ledger, entry, is_unique).await? {
                    Ok(found) if self.is_selected_by(ledger, element, &found.1).await? => {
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
    ) -> Result<Match, Unavailable> {
        match ledger.find_entry_at(location).await?.filter(|entry| is_own_payment(ledger, entry)) {
            Some(entry) => self.compare_entry(ledger, entry, true).await,
            None => {
                let location = format_ledger_reference(location);
                let detail = format!("the signing member has no payment at {location}");
                Ok(Err(Rejection::new(Reason::UnknownOriginal, detail)))
            }
        }
    }

    /// If the payload's key is lost, an entry counts only if a reference that `is_unique` found it.
    async fn compare_entry(
        &self,
        ledger: &Ledger<'_>,
        entry: CertifiedEntry,
        is_unique: bool,
    ) -> Result<Match, Unavailable> {
        let (result, booking) = match ledger.fetch_booking(&entry).await? {
            Some(booking) => (self.original.check_references(&booking), booking),
            None if is_unique => (Ok(()), build_booking(&entry, None)),
            None => return Err(Unavailable),
        };
        let other = self.counterparty.filter(|member| !booking.entry.has_party(*member));
        Ok(result
            .and(other.map_or(Ok(()), |member| Err(reject_counterparty(member, &booking))))
            .and(self.original.check_values(&ledger.get_configuration(), &booking))
            .map(|()| (entry, booking)))
    }

    /// Returns whether no payment but `booking`, whose id follows from `element`, can be meant.
    async fn is_selected_by(
        &self,
        ledger: &Ledger<'_>,
        element: IdElement,
        booking: &Booking,
    ) -> Result<bool, Unavailable> {
        let OriginalPayment { references, message_id, .. } = self.original;
        Ok(match element {
            _ if references.uetr.is_some() || message_id.is_some() => true,
            IdElement::EndToEndId if !booking.is_identified_by_message() => false,
            IdElement::EndToEndId => {
                references.transaction_id.is_some()
                    || self.list_elements(ledger).await? == [element]
            }
            _ => {
                let reuse_id = derive_reuse_id(booking.entry.instruction.id);
                self.original.states_amount()
                    || ledger.find_debtor_entry(self.debtor, reuse_id, 0).await?.is_none()
            }
        })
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
        IdElement::EndToEndId => "add OrgnlMsgId, or OrgnlTxId for a transfer that is no message",
        _ => "add OrgnlUETR or the original amount",
    };
    let detail = format!("Orgnl{} alone may name several payments; {fix}", element.get_name());
    Rejection::new(Reason::MissingElement, detail)
}

fn reject_counterparty(member: AccountId, booking: &Booking) -> Rejection {
    let location = format_ledger_reference(booking.location);
    let detail = format!("member {member} is no party to the payment at {location}");
    Rejection::new(Reason::IncorrectAgent, detail)
}
