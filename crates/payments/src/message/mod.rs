//! Carries out one ISO 20022 message.
//!
//! Each transaction of a credit transfer or a return is one transfer, and is accepted or rejected
//! by itself. Its creditor receives the message without the other transactions.

mod credit_transfer;
mod notice;
mod original;
mod prepare;
mod return_closure;
mod return_index;
mod returns;
mod status_query;
mod transaction;

use std::{
    collections::HashSet,
    time::{SystemTime, UNIX_EPOCH},
};

use bytes::Bytes;
use futures_util::future::join_all;
use pelham_client::Transfer;
use pelham_iso20022::{
    IdElement, Reason, Rejection, Request,
    pacs002::{Status, StatusReport, TransactionStatus},
    scan_identity,
};
use pelham_types::{AccountId, Configuration, TransferId};

use self::{
    notice::PreparedNotice,
    prepare::{prepare_transactions, reject_repeat},
    status_query::PreparedQuery,
    transaction::PreparedTransaction,
};
pub(crate) use self::{
    return_index::index_released_return,
    returns::{MAX_RETURN_COUNT, iter_return_references},
};
use crate::{
    OutcomeCounts, PaymentTotals, Submission,
    identity::Registration,
    ledger::{Ledger, Unavailable},
};

/// A checked message, with the payment or the rejection of each transaction.
#[derive(Default)]
pub struct PreparedMessage {
    id: Option<String>,
    name: Option<String>,
    /// Why the message is refused as a whole.
    rejection: Option<Rejection>,
    /// At most one of the remaining fields is non-empty.
    transactions: Vec<PreparedTransaction>,
    notice: Option<Box<PreparedNotice>>,
    queries: Vec<PreparedQuery>,
}

impl PreparedMessage {
    /// Parses `bytes` and checks each transaction as a payment by `signer`, at the current time.
    pub fn new(configuration: &Configuration, signer: AccountId, bytes: &Bytes) -> Self {
        let mut prepared = Self::prepare_request(configuration, signer, bytes)
            .unwrap_or_else(|rejection| Self { rejection: Some(rejection), ..Self::default() });
        // A refused credit transfer may be only a quotation in the submitted message.
        if prepared.rejection.is_some() {
            let (id, name) = scan_identity(bytes);
            (prepared.id, prepared.name) = (id, name.or(prepared.name));
        }
        prepared
    }

    fn prepare_request(
        configuration: &Configuration,
        signer: AccountId,
        bytes: &Bytes,
    ) -> Result<Self, Rejection> {
        Ok(match Request::parse(bytes)? {
            Request::Payment(message) => Self {
                transactions: prepare_transactions(
                    configuration,
                    signer,
                    (&message, bytes),
                    get_unix_time_ms(),
                )?,
                id: message.id,
                name: Some(message.name),
                rejection: message.rejection,
                ..Self::default()
            },
            Request::Notice(notice) => Self {
                id: Some(notice.id.clone()),
                name: Some(notice.name.clone()),
                rejection: notice.payments.as_ref().err().cloned(),
                notice: Some(PreparedNotice::new(configuration, signer, notice, bytes)?.into()),
                ..Self::default()
            },
            Request::Status(request) => {
                let queries = request.queries.into_iter();
                let queries = queries.map(|query| PreparedQuery::new(configuration, signer, query));
                Self { queries: queries.collect::<Result<_, _>>()?, ..Self::default() }
            }
        })
    }

    /// Makes [`Self::settle_transactions`] pay nothing: each transaction gets its earlier outcome, or
    /// else expires for ever. A message that has no such transactions is rejected.
    pub fn expire_transactions(&mut self) {
        self.transactions.iter_mut().for_each(PreparedTransaction::expire_order);
        if self.notice.take().is_some() || !std::mem::take(&mut self.queries).is_empty() {
            let detail = "only a pacs.008, pacs.009 or pacs.004 can be resolved";
            self.rejection = Some(Rejection::new(Reason::Malformed, detail));
        }
    }

    /// Returns the control totals of the transactions that passed the checks.
    pub fn compute_totals(&self) -> PaymentTotals {
        let valid = self.transactions.iter().filter(|item| item.order.is_ok());
        valid.filter_map(|item| item.payment).collect()
    }

    /// Returns the transfers of the transactions that passed the checks, for admission control.
    /// Submitting them directly would bypass the detection of duplicates.
    pub fn list_transfers(&self) -> Vec<Transfer> {
        let payments = self.transactions.iter().filter_map(PreparedTransaction::to_transfer);
        payments.chain(self.notice.iter().map(|notice| notice.transfer.clone())).collect()
    }

    /// Returns the ids of [`Self::list_transfers`], except those that follow from an `EndToEndId`. That
    /// may be another payment's `TxId`.
    pub fn list_stated_ids(&self) -> Vec<TransferId> {
        let is_stated = |item: &&PreparedTransaction| {
            let first = item.transaction.references.get_first_element();
            item.transaction.is_return() || first.is_some_and(|x| x.0 != IdElement::EndToEndId)
        };
        let payments = self.transactions.iter().filter(is_stated).filter_map(|x| x.to_transfer());
        payments.map(|x| x.id).chain(self.notice.iter().map(|notice| notice.transfer.id)).collect()
    }

    /// Returns the message type, such as `pacs.008`, if a credit transfer passed the checks.
    pub fn get_credit_transfer_type(&self) -> Option<&'static str> {
        self.iter_credit_transfers().next().map(|item| item.transaction.get_type_name())
    }

    /// Returns the transfer ids of the valid credit transfers if their debtor has registered `element`.
    pub fn derive_ids(&self, element: IdElement) -> HashSet<TransferId> {
        let references = self.iter_credit_transfers().map(|item| &item.transaction.references);
        references.filter_map(|item| item.derive_id(element)).collect()
    }

    /// Iterates over the credit transfers that passed the checks.
    fn iter_credit_transfers(&self) -> impl Iterator<Item = &PreparedTransaction> {
        self.transactions.iter().filter(|item| item.order.is_ok() && !item.transaction.is_return())
    }

    /// Returns the report before anything is sent, in which each valid transaction is pending.
    pub fn build_local_report(&self) -> StatusReport {
        self.build_report(self.transactions.iter().map(|item| item.get_local_status()).collect())
    }

    /// Pays each valid transaction, or delivers the notice, at most once, and waits for the outcomes.
    /// A status request only reads them.
    pub async fn settle_transactions(&self, submission: &Submission) -> StatusReport {
        let (ledger, accepts_copy) = (Ledger::new(submission), self.rejection.is_none());
        if let Some(notice) = &self.notice {
            let status = Box::pin(notice.deliver_once(&ledger)).await;
            return StatusReport {
                statuses: status.map(|status| vec![status]),
                ..self.build_local_report()
            };
        }
        if !self.queries.is_empty() {
            let pending = self.queries.iter().map(|query| query.fetch_status(&ledger));
            return self.build_report(join_all(pending).await);
        }
        let registration = self.register_element(&ledger).await;
        let pending = self
            .transactions
            .iter()
            .map(|item| item.settle_once(&ledger, registration, accepts_copy));
        let mut statuses = join_all(pending).await;
        let mut settled_ids = HashSet::new();
        for item in &mut statuses {
            if matches!(item.status, Status::Settled { .. })
                && !settled_ids.insert(item.transfer_id)
            {
                item.status = Status::Rejected(reject_repeat());
            }
        }
        self.build_report(statuses)
    }

    /// Returns the member's registration, if the message has a valid credit transfer. The first with
    /// a `UETR` or a `TxId` makes it.
    async fn register_element(
        &self,
        ledger: &Ledger<'_>,
    ) -> Result<Option<Registration>, Unavailable> {
        let first = self.iter_credit_transfers().min_by_key(|item| {
            let references = &item.transaction.references;
            references.uetr.is_none() && references.transaction_id.is_none()
        });
        match first {
            Some(first) => first.register_element(ledger).await,
            None => Ok(None),
        }
    }

    /// A refused message is rejected as a whole only if none of it has, or may have, an outcome.
    fn build_report(&self, statuses: Vec<TransactionStatus>) -> StatusReport {
        let whole_rejection = self.rejection.clone().filter(|rejection| {
            let status = Status::Rejected(rejection.clone());
            statuses.iter().all(|item| item.status == status)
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

/// Returns the pacs.002 document, with a new message id and the current time.
pub fn render_report(report: &StatusReport) -> Vec<u8> {
    report.to_xml(&uuid::Uuid::now_v7().simple().to_string(), get_unix_time_ms())
}

fn get_unix_time_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}
