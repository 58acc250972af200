//! Carries out one ISO 20022 message.
//!
//! Each transaction of a credit transfer or a return is one transfer, and is accepted or rejected
//! by itself. Its creditor receives the message without the other transactions.

mod answer;
mod directory_changes;
mod link;
mod liquidity;
mod notice;
mod prepare;
mod returns;
mod selection;
mod status_query;
mod transaction;
mod type_key;
mod unique_id;

use std::collections::{BTreeMap, HashMap, HashSet};

use bytes::Bytes;
use futures_util::{StreamExt, future::join_all, stream};
use pelham_client::{Client, get_unix_time_ms};
use pelham_iso20022::{
    IdElement, Reason, Rejection, Request, Routing,
    pacs002::{Original, Status, StatusReport, TransactionStatus},
    scan_identity,
};
use pelham_types::{AccountId, Configuration, TransferId};

pub use self::link::MessageLink;
use self::{
    answer::PreparedAnswer,
    liquidity::PreparedLiquidityTransfer,
    notice::PreparedNotice,
    prepare::{prepare_transactions, reject_repeat},
    returns::settle_returns,
    status_query::PreparedQuery,
    transaction::PreparedTransaction,
};
pub(crate) use self::{returns::MAX_RETURN_COUNT, selection::list_elements};
use crate::{Ledger, OutcomeCounts, PaymentTotals, Unavailable, find_business_date};

/// A checked message, with the payment or the rejection of each transaction.
#[derive(Default)]
pub struct PreparedMessage {
    id: Option<String>,
    name: Option<String>,
    /// Why the message is refused as a whole.
    rejection: Option<Rejection>,
    /// Whether release 0.7.0 had no reason for `rejection`.
    is_only_ambiguous: bool,
    /// Present if the transactions are linked.
    link: Option<Box<MessageLink>>,
    /// At most one of the remaining fields is non-empty.
    transactions: Vec<PreparedTransaction>,
    notice: Option<Box<PreparedNotice>>,
    queries: Vec<PreparedQuery>,
    answers: Vec<PreparedAnswer>,
    liquidity_transfer: Option<Box<PreparedLiquidityTransfer>>,
}

impl PreparedMessage {
    /// Parses `bytes` and checks each transaction as a payment by `signer`, under `routing` and at the current time.
    pub fn new(routing: Routing, signer: AccountId, bytes: &Bytes) -> Self {
        let mut prepared = Self::prepare_request(routing, signer, bytes)
            .unwrap_or_else(|rejection| Self { rejection: Some(rejection), ..Self::default() });
        // A refused credit transfer may be only a quotation in the submitted message.
        if prepared.rejection.is_some() {
            let (id, name) = scan_identity(bytes);
            (prepared.id, prepared.name) = (id, name.or(prepared.name));
        }
        prepared
    }

    fn prepare_request(
        routing @ Routing { configuration, .. }: Routing,
        signer: AccountId,
        bytes: &Bytes,
    ) -> Result<Self, Rejection> {
        let now_ms = get_unix_time_ms();
        Ok(match Request::parse(bytes)? {
            Request::Payment(mut message) => Self {
                transactions: prepare_transactions(routing, signer, (&mut message, bytes), now_ms)?,
                id: message.id,
                name: Some(message.name),
                rejection: message.rejection,
                is_only_ambiguous: message.is_only_ambiguous,
                ..Self::default()
            },
            Request::Notice(notice) => {
                let (id, name) = (Some(notice.id.clone()), Some(notice.name.clone()));
                let notice = PreparedNotice::new(routing, signer, notice, bytes);
                let rejection = notice.get_rejection().cloned();
                Self { id, name, rejection, notice: Some(notice.into()), ..Self::default() }
            }
            Request::Status(request) => {
                let queries = request.queries.into_iter();
                let queries = queries.map(|query| PreparedQuery::new(routing, signer, query));
                Self { queries: queries.collect::<Result<_, _>>()?, ..Self::default() }
            }
            Request::Answers(answers) => {
                let answers = answers.into_iter().map(|x| PreparedAnswer::new(routing, signer, x));
                Self { answers: answers.collect::<Result<_, _>>()?, ..Self::default() }
            }
            Request::Liquidity(message) => {
                let (id, name) = (message.message_id.clone(), Some(message.name.clone()));
                let transfer =
                    PreparedLiquidityTransfer::new(configuration, signer, message, now_ms)?;
                let rejection = transfer.get_rejection().cloned();
                Self {
                    id,
                    name,
                    rejection,
                    liquidity_transfer: Some(transfer.into()),
                    ..Self::default()
                }
            }
        })
    }

    /// Makes [`Self::settle_transactions`] pay nothing: each transaction gets its earlier outcome, or
    /// else its id is closed. A message that has no such transactions is rejected.
    pub fn expire_transactions(&mut self) {
        if self.rejection.is_none() {
            self.transactions.iter_mut().for_each(PreparedTransaction::convert_to_resolution);
        }
        let is_carried_out = self.notice.is_some() || self.liquidity_transfer.is_some();
        if self.transactions.is_empty() && (self.rejection.is_none() || is_carried_out) {
            self.reject_message("only a pacs.008, pacs.009 or pacs.004 can be resolved");
        }
    }

    /// States the `mode` of the submission's [`Terms`](crate::Terms). Only in two phases does an instant
    /// payment end 20 s after its `AccptncDtTm`.
    pub fn select_mode(&mut self, mode: Option<crate::SettlementMode>) {
        if mode.is_some_and(|mode| mode != crate::SettlementMode::TwoPhase) {
            self.transactions.iter_mut().for_each(PreparedTransaction::remove_answer_deadline);
        }
    }

    /// Makes all transactions of a credit transfer settle together or not at all. Any other message is
    /// rejected.
    pub fn link_transactions(&mut self, link: MessageLink) {
        self.link = Some(link.into());
        if self.rejection.is_none() && self.get_credit_transfer_type().is_none() {
            self.reject_message("only the transactions of a pacs.008 or pacs.009 can be linked");
        }
    }

    fn reject_message(&mut self, detail: &str) {
        let (id, name) = (self.id.take(), self.name.take());
        let rejection = Some(Rejection::new(Reason::Malformed, detail));
        *self = Self { id, name, rejection, ..Self::default() };
    }

    /// Returns false if the message is known to have been parsed.
    pub(crate) fn may_be_unreadable(&self) -> bool {
        self.answers.is_empty() && self.iter_payloads().next().is_none()
    }

    /// Returns the control totals of the transactions that passed the checks.
    pub fn compute_totals(&self) -> PaymentTotals {
        self.iter_valid_transactions().filter_map(|item| item.payment).collect()
    }

    /// Returns whether this is a credit transfer or a return with one transaction, for admission control.
    pub fn is_single_payment(&self) -> bool {
        self.transactions.len() == 1
    }

    /// Returns the number of answers in a creditor's pacs.002, for admission control.
    pub fn count_answers(&self) -> usize {
        self.answers.len()
    }

    /// Iterates over the payloads of the transfers that passed the checks, for admission control.
    pub fn iter_payloads(&self) -> impl Iterator<Item = &Bytes> {
        let payloads = self.iter_valid_transactions().map(|item| &item.payload);
        payloads.chain(self.notice.iter().map(|notice| &notice.transfer.payload))
    }

    /// Returns whether the checks have refused anything, or a later one may. A notice and a status
    /// request are checked only as they are carried out.
    pub(crate) fn may_have_refusal(&self) -> bool {
        (self.transactions.is_empty() && self.answers.is_empty())
            || self.transactions.iter().any(|item| item.validity.is_err())
    }

    /// Returns the ids of the transfers that passed the checks, if `element` is the one that their debtor has
    /// registered for [`Self::get_credit_transfer_type`].
    pub fn derive_ids(&self, element: Option<IdElement>) -> HashSet<TransferId> {
        let ids = self.iter_valid_transactions().filter_map(|item| item.derive_id(element));
        ids.chain(self.notice.iter().map(|notice| notice.transfer.id)).collect()
    }

    /// Returns the message type, if it is pacs.008 or pacs.009.
    pub fn get_credit_transfer_type(&self) -> Option<&'static str> {
        let first = &self.transactions.first()?.transaction;
        (!first.is_return()).then(|| first.get_type_name())
    }

    pub(crate) fn needs_migration(&self) -> bool {
        !self.transactions.is_empty()
    }

    fn iter_valid_transactions(&self) -> impl Iterator<Item = &PreparedTransaction> {
        self.transactions.iter().filter(|item| item.validity.is_ok())
    }

    /// Returns the report before anything is sent, in which each valid transaction is pending.
    pub fn build_local_report(&self) -> StatusReport {
        self.build_report(self.transactions.iter().map(|item| item.get_local_status()).collect())
    }

    /// Pays each valid transaction, or delivers the notice, at most once, and waits for the outcomes.
    /// A status request only reads them.
    pub async fn settle_transactions(&self, ledger: &impl Ledger) -> StatusReport {
        let mut report = self.execute_request(ledger).await;
        let configuration = ledger.get_configuration();
        for item in report.statuses.iter_mut().flatten() {
            if let Status::Settled { location, time_ms, .. } = item.status {
                item.business_date = find_business_date(&configuration, location.height, time_ms);
            }
        }
        report
    }

    async fn execute_request(&self, ledger: &impl Ledger) -> StatusReport {
        // A single payment, the most frequent request, needs none of the state of several.
        let ([item], None, None) = (&self.transactions[..], &self.rejection, &self.link) else {
            return Box::pin(self.execute_general_request(ledger)).await;
        };
        let element = match self.get_credit_transfer_type() {
            Some(name) => ledger.fetch_element(ledger.get_member(), name).await,
            None => Ok(None),
        };
        let status = match element {
            Ok(element) => item.settle_once(ledger, element).await,
            Err(Unavailable) => item.build_status(None, Status::Pending),
        };
        self.build_report(vec![status])
    }

    async fn execute_general_request(&self, ledger: &impl Ledger) -> StatusReport {
        if let Some(notice) = &self.notice {
            let statuses = Box::pin(notice.deliver_once(ledger)).await;
            return StatusReport { statuses, ..self.build_local_report() };
        }
        if let Some(transfer) = &self.liquidity_transfer {
            return self.build_report(vec![Box::pin(transfer.submit_once(ledger)).await]);
        }
        if !self.answers.is_empty() {
            return self.build_report(PreparedAnswer::submit_all(ledger, &self.answers).await);
        }
        if !self.queries.is_empty() {
            let pending = self.queries.iter().map(|query| query.fetch_status(ledger));
            return self.build_report(join_all(Vec::from_iter(pending)).await);
        }
        // This release sends no transaction of a refused message, but an earlier one may have.
        if self.rejection.is_some() && !self.is_only_ambiguous && !ledger.has_legacy_entries() {
            return self.build_local_report();
        }
        let type_name = self.get_credit_transfer_type();
        let element = match type_name {
            Some(name) => ledger.fetch_element(ledger.get_member(), name).await,
            None => Ok(None),
        };
        let Ok(element) = element else {
            let statuses = self.transactions.iter().map(|x| x.build_status(None, Status::Pending));
            return self.build_report(statuses.collect());
        };
        let (mut first_indexes, mut repeats) = (HashMap::new(), BTreeMap::new());
        for (index, item) in self.transactions.iter().enumerate() {
            let first_index = (item.derive_id(element).filter(|_| !item.transaction.is_advice()))
                .map_or(index, |id| *first_indexes.entry(id).or_insert(index));
            repeats.extend((first_index < index).then_some((index, first_index)));
        }
        let is_first = |index: &usize| !repeats.contains_key(index);
        let indexes = Vec::from_iter((0..self.transactions.len()).filter(is_first));
        let items = Vec::from_iter(indexes.iter().map(|index| &self.transactions[*index]));
        let first_statuses = match (&self.link, type_name) {
            (Some(link), _) => {
                let statuses =
                    Box::pin(link.settle_transactions(ledger, element, &self.transactions)).await;
                indexes.iter().map(|index| statuses[*index].clone()).collect()
            }
            (None, Some(_)) => {
                let pending = Vec::from_iter(items.iter().map(|x| x.settle_once(ledger, element)));
                stream::iter(pending).buffered(usize::MAX).collect().await
            }
            (None, None) => Box::pin(settle_returns(ledger, &items)).await,
        };
        let mut first_statuses = first_statuses.into_iter();
        let take_status = |(index, item): (usize, &PreparedTransaction)| match is_first(&index) {
            true => first_statuses.next(),
            false => {
                Some(item.build_status(item.derive_id(element), Status::Rejected(reject_repeat())))
            }
        };
        let mut statuses =
            Vec::from_iter(self.transactions.iter().enumerate().filter_map(take_status));
        // The settled payment under a repeated id may be the repeat itself, from an earlier message.
        for (index, first_index) in repeats {
            let TransactionStatus { status, original, .. } = &statuses[first_index];
            let is_open = matches!(status, Status::Open { .. });
            let own =
                status.get_location().map(|location| Original { location, reason: None, is_open });
            statuses[index].original = own.or(*original);
        }
        self.build_report(statuses)
    }

    /// A refused message is rejected as a whole only if none of it has, or may have, an outcome.
    fn build_report(&self, statuses: Vec<TransactionStatus>) -> StatusReport {
        let whole_rejection = self.rejection.clone().filter(|_| {
            statuses
                .iter()
                .all(|item| matches!(item.status, Status::Rejected(_)) && !item.is_repeat)
        });
        StatusReport {
            original_id: self.id.clone(),
            original_name: self.name.clone(),
            statuses: whole_rejection.map_or(Ok(statuses), Err),
        }
    }
}

/// Counts a report's statuses. A message that is rejected as a whole counts once.
pub fn count_statuses(report: &StatusReport) -> OutcomeCounts {
    let rejected_count = report.statuses.is_err().into();
    let mut counts = OutcomeCounts { rejected_count, ..OutcomeCounts::default() };
    for item in report.statuses.iter().flatten() {
        counts.add_status(&item.status, item.is_already_settled());
    }
    counts
}

/// Returns the pacs.002 or camt.025 document, with a new message id and the current time.
pub fn render_report(report: &StatusReport) -> Vec<u8> {
    report.to_xml(&uuid::Uuid::now_v7().simple().to_string(), get_unix_time_ms())
}

/// Returns the members of `configuration`, and its indirect participants at the network's time. Until `client`
/// has read that, it uses the local clock, and [`Submission::confirm_check`](crate::Submission::confirm_check) corrects the result.
pub fn get_routing<'a>(client: &Client, configuration: &'a Configuration) -> Routing<'a> {
    let network_time_ms =
        (!configuration.directory.is_empty()).then(|| client.find_network_time_ms());
    Routing::new(configuration, network_time_ms.flatten().unwrap_or_else(get_unix_time_ms))
}
