//! Answers one transaction of a pacs.028. It only reads, so an absent payment is pending.

use std::collections::BTreeSet;

use futures_util::future::join_all;
use pelham_client::{CertifiedEntry, TransferResult};
use pelham_iso20022::{
    BankReferences, OriginalPayment, Reason, Rejection, Routing, StatusQuery,
    camt053::Booking,
    pacs002::{Inquiry, Status, StatusReport, TransactionStatus},
};
use pelham_types::{AccountId, Outcome, Role};

use super::{
    PreparedMessage,
    selection::{Search, Selection, list_forwarded_payments, reject_ambiguous_debtor},
};
use crate::{
    Ledger, Unavailable,
    booking::{build_booking, extract_references},
    legacy,
    links::follow_links,
    open_payments::{awaits_answer_of, find_latest_entry},
    settlement::build_status,
};

const HIDDEN_CAUSE: &str = "the cause needs the scope read, because the message states a ClrSysRef";

/// A query, and the members between which its payment is searched.
pub(super) struct PreparedQuery {
    query: StatusQuery,
    debtor: AccountId,
    counterparty: Option<AccountId>,
    /// The same query for the members that have settled for its banks on earlier dates.
    former_queries: Vec<Self>,
    /// The members that `InstdAgt` or `AppHdr/To` may stand for. If only `OrgnlTxRef` names the other bank, this is
    /// `None`, and any member's payment may name that bank too.
    receivers: Option<BTreeSet<AccountId>>,
}

impl PreparedMessage {
    /// Returns whether the message names a payment by nothing but its location. Anybody can guess one, so the message
    /// would disclose or change a payment that the caller does not know. A repeat of a notice or a return does not count.
    pub async fn selects_only_by_location(&self, ledger: &impl Ledger) -> bool {
        let has_only_location =
            |x: &OriginalPayment| x.location.is_some() && x.references.iter_ids().next().is_none();
        if let Some(notice) = &self.notice {
            return notice.iter_subjects().any(has_only_location)
                && !Box::pin(notice.has_own_entry(ledger)).await;
        }
        // A return selects no original if it is refused or resolved, or if its id has an entry.
        let lookups = (self.iter_valid_transactions())
            .filter(|x| {
                !x.is_resolution && x.transaction.get_original().is_some_and(has_only_location)
            })
            .map(|x| ledger.has_entry(x.transaction.derive_return_id()));
        let used_flags = join_all(Vec::from_iter(lookups)).await;
        used_flags.into_iter().any(|is_used| is_used != Ok(true))
            || self.queries.iter().any(|item| has_only_location(&item.query.subject))
            || self.answers.iter().any(|item| has_only_location(&item.answer.subject))
    }

    /// If the message states a location, gives each of its selections that has failed the same text in `report`. The
    /// cause would show whether a payment is at that location.
    pub fn hide_selection_failures(&self, report: &mut StatusReport) {
        let mut subjects = (self.notice.iter().flat_map(|notice| notice.iter_subjects()))
            .chain(self.transactions.iter().filter_map(|item| item.transaction.get_original()))
            .chain(self.queries.iter().map(|item| &item.query.subject))
            .chain(self.answers.iter().map(|item| &item.answer.subject));
        if subjects.all(|subject| subject.location.is_none()) {
            return;
        }
        let hide_cause = |rejection: &mut Rejection| {
            if rejection.reason == Reason::UnknownOriginal {
                rejection.detail = HIDDEN_CAUSE.into();
            }
        };
        if let Err(rejection) = &mut report.statuses {
            hide_cause(rejection);
        }
        for item in report.statuses.iter_mut().flatten() {
            if let Status::Rejected(rejection) = &mut item.status {
                hide_cause(rejection);
            }
            if let Some(detail) = item.inquiry.as_mut().and_then(|x| x.detail.as_mut()) {
                *detail = format!("{HIDDEN_CAUSE}; the payment may still settle");
            }
        }
    }
}

impl PreparedQuery {
    pub fn new(routing: Routing, signer: AccountId, query: StatusQuery) -> Result<Self, Rejection> {
        let (debtor, counterparty) = query.resolve_parties(routing, signer)?;
        let build_former = |(debtor, counterparty)| Self {
            query: query.clone(),
            debtor,
            counterparty,
            former_queries: Vec::new(),
            receivers: None,
        };
        let former_queries =
            query.list_former_parties(routing, signer).into_iter().map(build_former).collect();
        let receivers = query.list_receiver_members(routing, signer);
        Ok(Self { query, debtor, counterparty, former_queries, receivers })
    }

    pub async fn fetch_status(&self, ledger: &impl Ledger) -> TransactionStatus {
        let cause = match self.select_only_status(ledger).await {
            Ok(Ok(status)) => return status,
            Ok(Err(rejection)) => rejection.detail,
            Err(Unavailable) => "the ledger cannot be read".into(),
        };
        let detail = format!("{cause}; the payment may still settle");
        let references = self.query.subject.references.clone();
        TransactionStatus {
            inquiry: Some(self.build_inquiry(BankReferences::default(), Some(detail))),
            ..TransactionStatus::new(references, None, Status::Pending)
        }
    }

    fn build_inquiry(&self, actual: BankReferences, detail: Option<String>) -> Box<Inquiry> {
        let StatusQuery { id, subject, .. } = &self.query;
        Box::new(Inquiry {
            request_id: id.clone(),
            message_id: subject.message_id.clone().or(actual.message_id),
            message_name: subject.message_name.clone().or(actual.message_type),
            detail,
        })
    }

    /// Ids are unique only for a debtor, so at most one of a bank's members may have such a payment.
    async fn select_only_status(&self, ledger: &impl Ledger) -> Selection<TransactionStatus> {
        let mut selection = self.select_status(ledger).await?;
        let mut matched = BTreeSet::from_iter(selection.iter().map(|(debtor, _)| *debtor));
        for query in &self.former_queries {
            let former = Box::pin(query.select_status(ledger)).await?;
            matched.extend(former.iter().map(|(debtor, _)| *debtor));
            selection = match (selection, former) {
                (Ok((_, first)), Ok((_, second))) if first.status != second.status => {
                    let detail = "payments of several members have these references; name the member in InstdAgt";
                    return Ok(Err(Rejection::new(Reason::MissingElement, detail)));
                }
                (selection, former) => former.or(selection),
            };
        }
        Ok(match selection {
            Ok((debtor, status)) => {
                let check = self.check_forwarded_payments(ledger, debtor, &matched);
                Box::pin(check).await?.map(|()| status)
            }
            Err(rejection) => Err(rejection),
        })
    }

    /// Checks that the query names no reservation of another member than the `matched` debtors, whose entries it has
    /// selected. A location selects an entry of either direction, so `debtor` need not be the one that it names.
    async fn check_forwarded_payments(
        &self,
        ledger: &impl Ledger,
        debtor: AccountId,
        matched: &BTreeSet<AccountId>,
    ) -> Selection<()> {
        let member = ledger.get_member();
        let find_payer = |query: &Self| match query.query.is_about_return() {
            true => query.counterparty.filter(|_| query.debtor == member),
            false => Some(query.debtor),
        };
        let queries = [self].into_iter().chain(&self.former_queries);
        let mut payers = BTreeSet::from_iter(queries.filter_map(find_payer));
        payers.extend(matched);
        payers.remove(&member);
        if payers.is_empty() {
            return Ok(Ok(()));
        }
        if self.counterparty.is_none() {
            payers.extend(ledger.get_configuration().iter_accounts().map(|(id, _)| id));
        }
        let (original, senders) = (&self.query.subject, self.receivers.as_ref());
        let forwarded =
            list_forwarded_payments(ledger, original, &payers, matched, senders).await?;
        let debtors = forwarded.first().map(|first| [debtor, first.get_entry().debtor]);
        Ok(debtors.map(reject_ambiguous_debtor).map_or(Ok(()), Err))
    }

    /// Returns the debtor and the status of the selected entry.
    async fn select_status(
        &self,
        ledger: &impl Ledger,
    ) -> Selection<(AccountId, TransactionStatus)> {
        let (original, is_about_return) = (&self.query.subject, self.query.is_about_return());
        let search = Search { original, debtor: self.debtor, counterparty: self.counterparty };
        let selection = match is_about_return {
            true => self.select_return(ledger).await?,
            false if let Err(rejection) = search.check_identity(ledger).await? => Err(rejection),
            false => search.select_entry(ledger).await?,
        };
        let entry = match selection {
            Ok(entry) => find_latest_entry(ledger, entry).await?,
            Err(rejection) => return Ok(Err(rejection)),
        };
        let (debtor, id) = (entry.get_payment_key().0, entry.get_entry().instruction.id);
        let search = Search { debtor, ..search };
        if !is_about_return && let Err(rejection) = search.check_located_id(ledger, &entry).await? {
            return Ok(Err(rejection));
        }
        let mut booking = self.check_entry(ledger, &search, &entry).await?;
        let mut result = match entry.get_outcome() {
            Outcome::Duplicate => TransferResult::Conflict(follow_links(ledger, entry).await?),
            _ => TransferResult::Certified(entry).separate_open(),
        };
        // The migration closes today's id of an old message as a duplicate of that message.
        if let TransferResult::Conflict(payment) = &result
            && legacy::is_payment(payment.get_entry())
        {
            let migrated = self.check_entry(ledger, &search, payment).await?;
            // The key is tested last, because it may be lost during the comparison.
            if legacy::is_unreadable_message(payment, &ledger.read_content(payment).await?) {
                let detail = "the key of a payment that may match is lost; send the message again";
                return Ok(Err(Rejection::new(Reason::UnknownOriginal, detail)));
            }
            if migrated.is_ok() {
                (booking, result) = (migrated, TransferResult::Certified(payment.clone()));
            }
        }
        Ok(booking.map(|booking| {
            let inquiry = Some(self.build_inquiry(booking.references, None));
            let status = build_status(original.references.clone(), id, &result);
            (debtor, TransactionStatus { inquiry, ..status })
        }))
    }

    /// Checks that `entry` is a close, or has every stated value.
    async fn check_entry(
        &self,
        ledger: &impl Ledger,
        search: &Search<'_>,
        entry: &CertifiedEntry,
    ) -> Selection<Booking> {
        match entry.get_entry().get_role() {
            Role::Close => {
                Ok(Ok(build_booking(&ledger.get_configuration(), entry, BankReferences::default())))
            }
            _ if self.query.is_about_return() => self.check_return(ledger, entry).await,
            _ => search.check_payment(ledger, entry).await,
        }
    }

    /// Returns the first entry of the return from `sender` to the signing member that `query` names.
    pub async fn select_incoming_return(
        ledger: &impl Ledger,
        query: StatusQuery,
        sender: AccountId,
    ) -> Selection<CertifiedEntry> {
        let query = Self {
            query,
            debtor: ledger.get_member(),
            counterparty: Some(sender),
            former_queries: Vec::new(),
            receivers: None,
        };
        match query.select_return(ledger).await? {
            Ok(entry) => Ok(query.check_return(ledger, &entry).await?.map(|_| entry)),
            Err(rejection) => Ok(Err(rejection)),
        }
    }

    /// Returns the entry at the stated location, or else that of the stated `RtrId`.
    async fn select_return(&self, ledger: &impl Ledger) -> Selection<CertifiedEntry> {
        let member = ledger.get_member();
        let sender = if self.debtor == member { self.counterparty } else { Some(member) };
        let entry = match (self.query.subject.location, sender.zip(self.query.derive_return_id())) {
            (Some(location), _) => (ledger.find_entry_at(location).await?)
                .filter(|entry| entry.get_entry().get_role() == Role::Payment),
            (None, Some((sender, id))) => ledger.find_entry(sender, id, 0).await?,
            (None, None) => None,
        };
        let Some(entry) = entry else { return Ok(Err(reject_unknown_return())) };
        // The location may be a `ClrSysRef` that the sender wrote into a later return, whose `RtrId` is a reference
        // of the payment.
        let (sender, id) = entry.get_payment_key();
        if let Some(stated) = self.query.derive_return_id().filter(|x| sender != member && *x != id)
            && (ledger.find_entry(sender, stated, 0).await?)
                .is_some_and(|first| awaits_answer_of(&first, member))
        {
            let detail = "the stated RtrId is that of another return than the one at ClrSysRef; state no \
                          ClrSysRef of the sender's own";
            return Ok(Err(Rejection::new(Reason::UnknownOriginal, detail)));
        }
        Ok(Ok(entry))
    }

    /// Checks that `certified` returns a payment of the debtor, and that both have every stated value.
    async fn check_return(
        &self,
        ledger: &impl Ledger,
        certified: &CertifiedEntry,
    ) -> Selection<Booking> {
        let entry = certified.get_entry();
        if entry.instruction.creditor != self.debtor
            || self.counterparty.is_some_and(|member| !entry.has_party(member))
        {
            return Ok(Err(reject_unknown_return()));
        }
        let booking = read_booking(ledger, certified).await?;
        let payment = match booking.references.original_id.as_ref().and_then(|x| x.parse().ok()) {
            Some(id) => ledger.find_entry(self.debtor, id, 0).await?,
            None => None,
        };
        let Some(payment) = payment.filter(|x| x.get_entry().has_party(entry.debtor)) else {
            return Ok(Err(reject_unknown_return()));
        };
        let payment = read_booking(ledger, &payment).await?;
        let is_match = self.query.matches_return(&ledger.get_configuration(), &booking, &payment);
        Ok(is_match.then_some(booking).ok_or_else(reject_unknown_return))
    }
}

async fn read_booking(
    ledger: &impl Ledger,
    entry: &CertifiedEntry,
) -> Result<Booking, Unavailable> {
    let content = ledger.read_content(entry.get_first_entry()).await?;
    Ok(build_booking(&ledger.get_configuration(), entry, extract_references(entry, &content)))
}

fn reject_unknown_return() -> Rejection {
    let detail = "no certified return matches; state its RtrId in OrgnlInstrId or OrgnlTxId and the \
                  other bank in InstdAgt, or its ClrSysRef";
    Rejection::new(Reason::UnknownOriginal, detail)
}
