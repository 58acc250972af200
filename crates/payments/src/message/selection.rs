//! Selects the payment that a return, a status request or a notice names.
//!
//! One stated value selects one entry. Every other stated value is only compared, and must agree.

use std::collections::BTreeSet;

use futures_util::future::try_join_all;
use pelham_client::{CertifiedEntry, PayloadResult, TransferContent};
use pelham_iso20022::{
    CREDIT_TRANSFER_TYPES, IdElement, OriginalPayment, Reason, Rejection, StatedOrigin,
    StatusQuery, camt053::Booking, format_ledger_reference,
};
use pelham_types::{AccountId, Outcome, Role, TransferId};

use crate::{
    Ledger, Unavailable,
    booking::{build_booking, extract_references},
    ledger::confirm_read,
    links::{find_keyed_entry, follow_links},
    open_payments::{awaits_answer_of, find_latest_entry},
};

/// The selected value, or why there is none.
pub(super) type Selection<T> = Result<Result<T, Rejection>, Unavailable>;

/// Returns whether `selection` has found no payment.
pub(super) fn has_no_original<T>(selection: &Result<T, Rejection>) -> bool {
    selection.as_ref().is_err_and(|rejection| rejection.reason == Reason::UnknownOriginal)
}

/// A search among the payments between the signing member and another one.
pub(super) struct Search<'a> {
    pub original: &'a OriginalPayment,
    pub debtor: AccountId,
    /// The member other than the signer, if the message names it.
    pub counterparty: Option<AccountId>,
}

/// Returns the distinct elements that `debtor` has registered for `type_name`, or else for any type,
/// in the order of precedence.
pub(crate) async fn list_elements(
    ledger: &impl Ledger,
    debtor: AccountId,
    type_name: Option<&str>,
) -> Result<Vec<IdElement>, Unavailable> {
    let mut elements = Vec::new();
    for name in CREDIT_TRANSFER_TYPES {
        if type_name.is_none_or(|stated| stated == name) {
            elements.extend(ledger.fetch_element(debtor, name).await?);
        }
    }
    elements.sort();
    elements.dedup();
    Ok(elements)
}

/// Returns the first entry of each reservation to the signing member that `original` may name, whose debtor is not in
/// `matched`, and which is sent for a bank that stands for another of the `named` members. Only the location and the id
/// are compared, because that debtor could make any other comparison fail. If the message names the payment's sender,
/// `senders` are the members that this may stand for, and no other member is searched.
///
/// A stated location may repeat the debtor's own `ClrSysRef`. So it also names each payment of such a bank that has
/// the stated id and that `ClrSysRef`.
pub(super) async fn list_forwarded_payments(
    ledger: &impl Ledger,
    original: &OriginalPayment,
    named: &BTreeSet<AccountId>,
    matched: &BTreeSet<AccountId>,
    senders: Option<&BTreeSet<AccountId>>,
) -> Result<Vec<CertifiedEntry>, Unavailable> {
    let (configuration, member) = (ledger.get_configuration(), ledger.get_member());
    let is_candidate = |debtor: &AccountId| {
        *debtor != member && !matched.contains(debtor) && senders.is_none_or(|x| x.contains(debtor))
    };
    // After a match the location holds a payment of a `matched` debtor, so its block is not read.
    let located = match original.location.filter(|_| matched.is_empty()) {
        Some(location) => ledger.find_entry_at(location).await?,
        None => None,
    };
    let debtors = match senders {
        Some(senders) => senders.clone(),
        None => list_stated_debtors(ledger, original).await?,
    };
    let searches = (debtors.into_iter().filter(is_candidate))
        .map(|debtor| list_stated_entries(ledger, original, debtor));
    let mut entries = try_join_all(Vec::from_iter(searches)).await?.concat();
    let located_cursor = located.as_ref().map(CertifiedEntry::get_cursor);
    entries.retain(|entry| Some(entry.get_cursor()) != located_cursor);
    let mut payments = Vec::new();
    for first in located.into_iter().chain(entries) {
        let debtor = first.get_entry().debtor;
        if awaits_answer_of(&first, member) && is_candidate(&debtor) {
            let payload = ledger.read_content(&first).await?.payload.into_result();
            let origin = StatedOrigin::parse(&configuration, &payload.unwrap_or_default());
            let StatedOrigin { members, location } = origin.unwrap_or_default();
            let is_forwarded = members.iter().any(|x| *x != debtor && named.contains(x));
            let is_match = match original.location.is_none()
                || Some(first.get_cursor()) == located_cursor
            {
                true => is_forwarded,
                false => location == original.location && (is_forwarded || named.contains(&debtor)),
            };
            payments.extend(is_match.then_some(first));
        }
    }
    Ok(payments)
}

/// Returns the members that have an entry under any id that [`list_stated_entries`] may derive from `original`.
async fn list_stated_debtors(
    ledger: &impl Ledger,
    original: &OriginalPayment,
) -> Result<BTreeSet<AccountId>, Unavailable> {
    let query = StatusQuery::from_subject(original.clone());
    let ids = match query.is_about_return() {
        true => BTreeSet::from_iter(query.derive_return_id()),
        false => {
            IdElement::ALL.into_iter().filter_map(|x| original.references.derive_id(x)).collect()
        }
    };
    let searches = Vec::from_iter(ids.into_iter().map(|id| ledger.list_debtors(id)));
    Ok(try_join_all(searches).await?.into_iter().flatten().collect())
}

/// Returns the entries of `debtor` under the `RtrId` or the registered elements that `original` states.
async fn list_stated_entries(
    ledger: &impl Ledger,
    original: &OriginalPayment,
    debtor: AccountId,
) -> Result<Vec<CertifiedEntry>, Unavailable> {
    let query = StatusQuery::from_subject(original.clone());
    let ids = match query.is_about_return() {
        true => BTreeSet::from_iter(query.derive_return_id()),
        false => (list_elements(ledger, debtor, None).await?.into_iter())
            .filter_map(|element| original.references.derive_id(element))
            .collect(),
    };
    let mut entries = Vec::new();
    for id in ids {
        entries.extend(ledger.find_entry(debtor, id, 0).await?);
    }
    Ok(entries)
}

/// Returns why a message that matches the payments of both `debtors` selects neither.
pub(super) fn reject_ambiguous_debtor([first, second]: [AccountId; 2]) -> Rejection {
    let detail = format!(
        "payments of members {first} and {second} have these references; name the paying member itself \
         in InstdAgt"
    );
    Rejection::new(Reason::MissingElement, detail)
}

impl Search<'_> {
    /// Returns the payment, settled or not, and its latest entry, for a message that is rejected if there
    /// is none.
    pub async fn select_payment(
        &self,
        ledger: &impl Ledger,
    ) -> Selection<(Booking, CertifiedEntry)> {
        let entry = match self.select_known_entry(ledger).await? {
            // The migration closes today's id of an old message as a duplicate of that message.
            Ok(entry) => follow_links(ledger, entry).await?,
            Err(rejection) => return Ok(Err(rejection)),
        };
        Ok(self.check_payment(ledger, &entry).await?.map(|booking| (booking, entry)))
    }

    /// Returns the first entry of the payment that an answer names. Its payload is read only if the entry has no
    /// hashes of the stated references.
    pub async fn select_first_entry(&self, ledger: &impl Ledger) -> Selection<CertifiedEntry> {
        if let Err(rejection) = self.check_identity(ledger).await? {
            return Ok(Err(rejection));
        }
        let first = match self.select_entry(ledger).await? {
            Ok(entry) => entry.get_first_entry().clone(),
            Err(rejection) => return Ok(Err(rejection)),
        };
        let result = self.check_parties(ledger, &first);
        if let Err(rejection) = result.and(self.check_located_id(ledger, &first).await?) {
            return Ok(Err(rejection));
        }
        let result = match self.check_booking(ledger, &first, None) {
            Err(_) if first.get_entry().instruction.reference_hashes.is_empty() => {
                Box::pin(self.check_payment(ledger, &first)).await?
            }
            result => result,
        };
        Ok(result.map(|_| first))
    }

    /// Checks that no stated registered element gives another id than that of the incoming payment `entry`, which a
    /// location has selected, if either id is a reservation's. The location may be a `ClrSysRef` that the debtor wrote
    /// into a later message.
    pub async fn check_located_id(
        &self,
        ledger: &impl Ledger,
        entry: &CertifiedEntry,
    ) -> Selection<()> {
        let (first, member) = (entry.get_first_entry(), ledger.get_member());
        let is_incoming = first.get_entry().instruction.creditor == member;
        let Some(location) = self.original.location.filter(|_| is_incoming) else {
            return Ok(Ok(()));
        };
        let (type_name, id) = (self.original.get_type_name(), first.get_entry().instruction.id);
        let is_reservation = |first: &CertifiedEntry| awaits_answer_of(first, member);
        for element in list_elements(ledger, self.debtor, type_name.as_deref()).await? {
            if let Some(stated) = self.original.references.derive_id(element).filter(|x| *x != id)
                && (is_reservation(first)
                    || ledger
                        .find_entry(self.debtor, stated, 0)
                        .await?
                        .is_some_and(|x| is_reservation(&x)))
            {
                let (name, location) = (element.get_name(), format_ledger_reference(location));
                let detail = format!(
                    "Orgnl{name} does not give the id of the payment at {location}; state OrgnlMsgNmId, and \
                     no ClrSysRef of the debtor's own"
                );
                return Ok(Err(Rejection::new(Reason::UnknownOriginal, detail)));
            }
        }
        Ok(Ok(()))
    }

    /// Checks that the stated location, which has selected the payment `located_id`, is not also the own `ClrSysRef`
    /// of another incoming payment of the debtor that the references select.
    pub async fn check_own_reference(
        &self,
        ledger: &impl Ledger,
        located_id: TransferId,
    ) -> Selection<()> {
        let Some(location) = self.original.location else { return Ok(Ok(())) };
        let type_name = self.original.get_type_name();
        let derive_id = |element| self.original.references.derive_id(element);
        let registered = list_elements(ledger, self.debtor, type_name.as_deref()).await?;
        let mut ids = Vec::from_iter(registered.into_iter().filter_map(derive_id));
        if ids.is_empty() {
            ids.extend(derive_id(IdElement::Uetr).or_else(|| derive_id(IdElement::TransactionId)));
        }
        for id in ids.into_iter().filter(|id| *id != located_id) {
            let read = || find_keyed_entry(ledger, self.debtor, id);
            let Some(other) = confirm_read(ledger, read, Option::is_none).await? else { continue };
            let entry = other.get_entry();
            if entry.instruction.id == located_id
                || entry.get_role() != Role::Payment
                || entry.instruction.creditor != ledger.get_member()
            {
                continue;
            }
            let payload = ledger.read_content(&other).await?.payload.into_result();
            let origin =
                StatedOrigin::parse(&ledger.get_configuration(), &payload.unwrap_or_default());
            if origin.is_some_and(|origin| origin.location == Some(location)) {
                let [location, other] = [location, other.get_cursor()].map(format_ledger_reference);
                let detail = format!(
                    "{location} is also the debtor's own ClrSysRef in the payment at {other}"
                );
                return Ok(Err(Rejection::new(Reason::UnknownOriginal, detail)));
            }
        }
        Ok(Ok(()))
    }

    /// Checks that the location or the debtor's registered element selects an incoming payment. Only that
    /// element of a payload is compared with its entry, so any other could be that of an earlier payment.
    pub async fn check_identity(&self, ledger: &impl Ledger) -> Selection<()> {
        if self.original.location.is_some() || self.debtor == ledger.get_member() {
            return Ok(Ok(()));
        }
        let type_name = self.original.get_type_name();
        Ok(match list_elements(ledger, self.debtor, type_name.as_deref()).await?[..] {
            [element] if self.original.references.derive_id(element).is_none() => {
                Err(self.reject_missing(&[element]))
            }
            [] | [_] => Ok(()),
            _ => {
                let detail = format!(
                    "member {} identifies pacs.008 and pacs.009 differently; state OrgnlMsgNmId",
                    self.debtor
                );
                Err(Rejection::new(Reason::MissingElement, detail))
            }
        })
    }

    /// Like [`Self::select_entry`], for a payment that the bank has seen.
    async fn select_known_entry(&self, ledger: &impl Ledger) -> Selection<CertifiedEntry> {
        confirm_read(ledger, || self.select_entry(ledger), has_no_original).await
    }

    /// Returns the entry of the first stated value among the location, the debtor's registered
    /// elements, the `UETR` and the `TxId`. For a key, that is the entry of its payment. A deferred
    /// payment may have either of its entries.
    pub async fn select_entry(&self, ledger: &impl Ledger) -> Selection<CertifiedEntry> {
        let type_name = self.original.get_type_name();
        let registered = list_elements(ledger, self.debtor, type_name.as_deref()).await?;
        let selector = (registered.iter().chain(&[IdElement::Uetr, IdElement::TransactionId]))
            .find_map(|&element| Some((element, self.original.references.derive_id(element)?)));
        let mut entry = match selector {
            Some((_, id)) => find_keyed_entry(ledger, self.debtor, id).await?,
            None => None,
        };
        if let Some(location) = self.original.location {
            // The look-ups cost far less than the location's block.
            if let Some(first) = entry.take_if(|entry| entry.get_cursor() < location) {
                entry = Some(find_latest_entry(ledger, first).await?);
            }
            if entry.as_ref().is_none_or(|entry| entry.get_cursor() != location) {
                entry = ledger.find_entry_at(location).await?;
            }
            let entry = entry.filter(|entry| entry.get_entry().get_role() == Role::Payment);
            return Ok(entry.ok_or_else(|| {
                let location = format_ledger_reference(location);
                let detail = format!("the signing member has no payment at {location}");
                Rejection::new(Reason::UnknownOriginal, detail)
            }));
        }
        let Some((element, id)) = selector else {
            return Ok(Err(self.reject_missing(&registered)));
        };
        let is_identity = match registered[..] {
            // The debtor may yet register any element. The migration closes each as a duplicate of its message.
            [] => {
                let is_migrated = ledger.has_legacy_entries()
                    && entry.as_ref().is_some_and(|x| x.get_outcome() == Outcome::Duplicate);
                let stated_ids = IdElement::ALL.map(|x| self.original.references.derive_id(x));
                // Unless it is registered, a reusable `TxId` stops no payment.
                let is_key = element == IdElement::Uetr || ledger.has_unique_transaction_id();
                is_migrated || (is_key && stated_ids.into_iter().flatten().all(|x| x == id))
            }
            // A repeat that adds a `UETR` to its payment closes that as a duplicate.
            _ => {
                let is_duplicate =
                    entry.as_ref().is_some_and(|x| x.get_outcome() == Outcome::Duplicate);
                (element == IdElement::Uetr && !is_duplicate)
                    || registered.iter().all(|x| *x == element)
            }
        };
        Ok(match entry.as_ref().map(|entry| entry.get_entry().get_role()) {
            // A legacy record names no payment, and a message may settle beside a closed reference.
            Some(Role::Key) => Err(self.reject_missing(&registered)),
            Some(Role::Close) if !is_identity => Err(self.reject_missing(&registered)),
            _ => entry.ok_or_else(|| self.reject_absent()),
        })
    }

    /// Checks that `certified` is a payment of the signing member, and has every stated value.
    pub async fn check_payment(
        &self,
        ledger: &impl Ledger,
        certified: &CertifiedEntry,
    ) -> Selection<Booking> {
        if let Err(rejection) = self.check_parties(ledger, certified) {
            return Ok(Err(rejection));
        }
        let content = ledger.read_content(certified.get_first_entry()).await?;
        Ok(self.check_booking(ledger, certified, Some(&content)))
    }

    fn check_parties(&self, ledger: &impl Ledger, entry: &CertifiedEntry) -> Result<(), Rejection> {
        let entry = entry.get_entry();
        let is_own_payment =
            entry.get_role() == Role::Payment && entry.has_party(ledger.get_member());
        is_own_payment.then_some(()).ok_or_else(|| self.reject_absent())
    }

    fn check_booking(
        &self,
        ledger: &impl Ledger,
        certified: &CertifiedEntry,
        content: Option<&TransferContent>,
    ) -> Result<Booking, Rejection> {
        let (entry, configuration) = (certified.get_entry(), ledger.get_configuration());
        let references = content.map(|content| extract_references(certified, content));
        let booking = build_booking(&configuration, certified, references.unwrap_or_default());
        match content.is_some_and(|content| content.payload == PayloadResult::MissingKey) {
            true => self.original.check_without_payload(&booking)?,
            false => self.original.check_references(&booking)?,
        }
        if let Some(member) = self.counterparty.filter(|member| !entry.has_party(*member)) {
            let location = format_ledger_reference(booking.location);
            let detail = format!("member {member} is no party to the payment at {location}");
            return Err(Rejection::new(Reason::IncorrectAgent, detail));
        }
        self.original.check_values(&configuration, &booking).map(|()| booking)
    }

    fn reject_missing(&self, registered: &[IdElement]) -> Rejection {
        let name = registered.first().map_or("UETR or OrgnlTxId", |element| element.get_name());
        let detail = format!(
            "the stated references select no payment of member {}; state Orgnl{name}, or the location",
            self.debtor
        );
        Rejection::new(Reason::MissingElement, detail)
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
