//! Answers one transaction of a pacs.028. It only reads, so an absent payment is pending.

use std::collections::BTreeSet;

use pelham_client::{CertifiedEntry, TransferResult};
use pelham_iso20022::{
    IdElement, Reason, Rejection, StatusQuery,
    camt053::Booking,
    derive_fallback_id,
    pacs002::{Inquiry, Status, TransactionStatus},
};
use pelham_types::{AccountId, Configuration, TransferId, derive_transfer_id};

use super::{
    original::{Match, OriginalSearch, is_own_payment},
    return_index::{find_index_gap, find_payment_by_uetr, find_returned_ids},
    returns::iter_return_references,
};
use crate::{
    booking::build_booking,
    identity::derive_reuse_id,
    ledger::{Ledger, Unavailable},
    settlement::get_status,
};

/// A query, and the members between which its payment is searched.
pub(super) struct PreparedQuery {
    query: StatusQuery,
    debtor: AccountId,
    counterparty: Option<AccountId>,
}

impl PreparedQuery {
    pub fn new(
        configuration: &Configuration,
        signer: AccountId,
        query: StatusQuery,
    ) -> Result<Self, Rejection> {
        let (debtor, counterparty) = query.resolve_parties(configuration, signer)?;
        Ok(Self { query, debtor, counterparty })
    }

    pub async fn fetch_status(&self, ledger: &Ledger<'_>) -> TransactionStatus {
        let (entry, booking) = match self.find_subject(ledger).await {
            Ok(Ok(found)) => found,
            Ok(Err(rejection)) => return self.build_pending_status(&rejection.detail),
            Err(Unavailable) => return self.build_pending_status("the ledger cannot be read"),
        };
        let mut inquiry = self.build_inquiry(None);
        inquiry.message_id = inquiry.message_id.or(booking.references.message_id);
        inquiry.message_name = inquiry.message_name.or(booking.references.message_type);
        let (references, id) =
            (self.query.subject.references.clone(), booking.entry.instruction.id);
        let status = get_status(&TransferResult::Certified(entry));
        TransactionStatus {
            is_repeat: true,
            inquiry: Some(inquiry),
            ..TransactionStatus::new(references, Some(id), status)
        }
    }

    fn build_pending_status(&self, cause: &str) -> TransactionStatus {
        let inquiry = self.build_inquiry(Some(format!("{cause}; the payment may still settle")));
        let references = self.query.subject.references.clone();
        TransactionStatus {
            inquiry: Some(inquiry),
            ..TransactionStatus::new(references, None, Status::Pending)
        }
    }

    fn build_inquiry(&self, detail: Option<String>) -> Box<Inquiry> {
        let StatusQuery { id, subject, .. } = &self.query;
        let (message_id, message_name) = (subject.message_id.clone(), subject.message_name.clone());
        Box::new(Inquiry { request_id: id.clone(), message_id, message_name, detail })
    }

    async fn find_subject(&self, ledger: &Ledger<'_>) -> Result<Match, Unavailable> {
        let (original, debtor) = (&self.query.subject, self.debtor);
        if !self.query.is_about_return() {
            let search = OriginalSearch {
                original,
                debtor,
                counterparty: self.counterparty,
                excludes_returns: false,
            };
            return search.find_payment(ledger).await;
        }
        let stated_ids = self.list_stated_payments(ledger).await?;
        let mut found = self.list_returns(ledger, stated_ids.clone()).await?;
        if let [(_, only)] = &found[..]
            && self.identifies_payment(ledger, only).await?
        {
            return Ok(Ok(found.remove(0)));
        }
        let mut has_shared_name = false;
        if found.len() <= 1 {
            let payments = find_returned_ids(ledger, debtor, original).await?;
            has_shared_name = payments.has_shared_name;
            let other_ids = payments.ids.iter().copied().filter(|id| !stated_ids.contains(id));
            found.extend(self.list_returns(ledger, other_ids.collect()).await?);
            if found.is_empty()
                && let Some(uetr) = original.references.derive_id(IdElement::Uetr)
            {
                let payment_id = find_payment_by_uetr(ledger, debtor, uetr).await?;
                found = self.list_returns(ledger, Vec::from_iter(payment_id)).await?;
            }
            if let [(_, only)] = &found[..]
                && !self.identifies_payment(ledger, only).await?
            {
                let is_complete = payments.is_complete(debtor, original, &only.references);
                if self.list_elements_if_id(ledger, only).await?.contains(&IdElement::EndToEndId) {
                    // That registration declares it unique, but only one message type enforces that.
                    if !is_complete && payments.has_shared_end_to_end_id {
                        found.clear();
                    }
                } else if !is_complete {
                    found.clear();
                } else if let Some(detail) = find_index_gap(ledger, debtor).await? {
                    return Ok(Err(Rejection::new(Reason::UnknownOriginal, detail)));
                }
            }
        }
        let detail = match found.len() {
            0 if has_shared_name => {
                "none or several certified returns match; state the RtrId and the MsgId, or the ClrSysRef"
            }
            0 => {
                "no certified return matches; state the payment's OrgnlUETR if it has one, and the RtrId or MsgId"
            }
            1 => return Ok(Ok(found.remove(0))),
            _ => "several certified returns match; state the RtrId or the ClrSysRef",
        };
        Ok(Err(Rejection::new(Reason::UnknownOriginal, detail)))
    }

    /// Returns whether the request can mean no payment but that of the matching return `found`.
    async fn identifies_payment(
        &self,
        ledger: &Ledger<'_>,
        found: &Booking,
    ) -> Result<bool, Unavailable> {
        let (subject, debtor) = (&self.query.subject, self.debtor);
        if subject.location.is_some() || subject.references.uetr.is_some() {
            return Ok(true);
        }
        if let Some(id) = self.find_payment_id(IdElement::TransactionId, found)
            && subject.references.transaction_id != found.references.return_id
            && ledger.find_debtor_entry(debtor, derive_reuse_id(id), 0).await?.is_none()
        {
            return Ok(true);
        }
        let elements = self.list_elements_if_id(ledger, found).await?;
        Ok(!elements.is_empty() && elements.iter().all(|x| *x == IdElement::EndToEndId))
    }

    /// Returns the debtor's registered elements, or none unless the stated `EndToEndId` is the id of the
    /// payment of the return `found`.
    async fn list_elements_if_id(
        &self,
        ledger: &Ledger<'_>,
        found: &Booking,
    ) -> Result<Vec<IdElement>, Unavailable> {
        match self.find_payment_id(IdElement::EndToEndId, found) {
            Some(_) => ledger.get_registry().list_elements(ledger, self.debtor, None).await,
            None => Ok(Vec::new()),
        }
    }

    /// Returns the id of the payment of the return `found`, if it follows from the stated `element`.
    fn find_payment_id(&self, element: IdElement, found: &Booking) -> Option<TransferId> {
        let payment_id = found.references.original_id.as_ref()?.parse().ok()?;
        let id = self.query.subject.references.derive_id(element)?;
        let is_fallback = element == IdElement::EndToEndId && derive_fallback_id(id) == payment_id;
        (id == payment_id || is_fallback).then_some(payment_id)
    }

    /// Returns the ids that the returned payment may have, by what the request states.
    async fn list_stated_payments(
        &self,
        ledger: &Ledger<'_>,
    ) -> Result<Vec<TransferId>, Unavailable> {
        let Some(location) = self.query.subject.location else {
            return Ok(self.query.subject.references.iter_ids().map(|(_, id)| id).collect());
        };
        let booking =
            fetch_own_booking(ledger, ledger.find_entry_at(location).await?.as_ref()).await?;
        Ok(Vec::from_iter(booking.and_then(|booking| booking.references.original_id?.parse().ok())))
    }

    /// Returns the matching returns of the debtor's payments with `payment_ids`.
    async fn list_returns(
        &self,
        ledger: &Ledger<'_>,
        payment_ids: Vec<TransferId>,
    ) -> Result<Vec<(CertifiedEntry, Booking)>, Unavailable> {
        let mut returns = Vec::new();
        for id in BTreeSet::from_iter(payment_ids) {
            let entry = ledger.find_debtor_entry(self.debtor, id, 0).await?;
            let Some(payment) = entry.filter(|x| is_own_payment(ledger, x)) else { continue };
            let readable = ledger.fetch_booking(&payment).await?;
            // If the key of the payment is lost, its return still states its references.
            let describe_payment = |Booking { references, .. }: &Booking| {
                readable.clone().unwrap_or_else(|| Booking {
                    references: references.clone(),
                    ..build_booking(&payment, None)
                })
            };
            for reference in iter_return_references(self.debtor, id) {
                let (creditor, id) =
                    (payment.get_entry().instruction.creditor, derive_transfer_id(&reference));
                let Some(entry) = ledger.find_debtor_entry(creditor, id, 0).await? else { break };
                if entry.get_entry().instruction.creditor == self.debtor
                    && let Some(booking) = fetch_own_booking(ledger, Some(&entry)).await?
                    && self.query.matches_return(
                        &ledger.get_configuration(),
                        &booking,
                        &describe_payment(&booking),
                    )
                {
                    returns.push((entry, booking));
                }
            }
        }
        Ok(returns)
    }
}

/// Returns `None` unless `entry` is a payment to or from the member.
async fn fetch_own_booking(
    ledger: &Ledger<'_>,
    entry: Option<&CertifiedEntry>,
) -> Result<Option<Booking>, Unavailable> {
    let Some(entry) = entry.filter(|entry| is_own_payment(ledger, entry)) else { return Ok(None) };
    ledger.fetch_booking(entry).await?.ok_or(Unavailable).map(Some)
}
