//! What the transactions of credit transfers and of returns share: times, copies and statuses.

use bytes::Bytes;
use pelham_client::{CertifiedEntry, Transfer, TransferResult};
use pelham_crypto::{Digest, hash_bytes};
use pelham_iso20022::{
    Message, Payment, Reason, Rejection, Transaction,
    pacs002::{Original, Status, TransactionStatus},
};
use pelham_types::{Height, TransferId};

use crate::{
    ledger::{Ledger, Unavailable},
    settlement::{build_transfer, get_status},
};

/// How far a recent block's time may be behind a correct clock.
const MAX_LEDGER_LAG_MS: u64 = 10_000;

/// A transaction and the result of its checks.
pub(super) struct PreparedTransaction {
    pub transaction: Transaction,
    /// Present if the transaction describes a payment, even one that may not be made.
    pub payment: Option<Payment>,
    pub order: Result<Order, Rejection>,
    /// The lengths and hashes of the plaintexts that prove an entry to be this transaction: the
    /// split message, and the whole one, which release 0.1.0 sent. Empty if the payload is too large.
    pub payload_hashes: Vec<(usize, Digest)>,
    /// The number of earlier transactions in the message with this `EndToEndId`.
    pub repeat_index: u32,
}

/// What a valid transaction sends.
pub(super) struct Order {
    pub payload: Bytes,
    /// The Unix time after which the ledger must not settle it.
    pub deadline_ms: Option<u64>,
}

impl PreparedTransaction {
    /// Returns the transfer under the transaction's own id, if it is valid.
    pub fn to_transfer(&self) -> Option<Transfer> {
        let (payment, order) = self.payment.zip(self.order.as_ref().ok())?;
        Some(build_transfer(payment, order.payload.clone(), order.deadline_ms))
    }

    /// Returns the status without asking the ledger: pending, or the checks' rejection.
    pub fn get_local_status(&self) -> TransactionStatus {
        let rejection = self.order.as_ref().err().cloned();
        self.build_status(rejection.map_or(Status::Pending, Status::Rejected))
    }

    /// Pays a valid transaction at most once. An invalid one is never sent, but gets the outcome of
    /// an earlier submission, which its deadline or an earlier release may have allowed.
    pub async fn settle_once(&self, ledger: &Ledger<'_>, accepts_copy: bool) -> TransactionStatus {
        let result = match (self.to_transfer(), self.payment) {
            _ if self.transaction.is_return() && !accepts_copy => Ok(self.get_local_status()),
            // Boxed, so that the future of a credit transfer stays small.
            _ if self.transaction.is_return() => Box::pin(self.settle_return(ledger)).await,
            (Some(transfer), Some(payment)) => {
                self.submit_payment(ledger, transfer, &payment).await
            }
            _ => {
                Box::pin(self.find_earlier_status(ledger, self.get_local_status(), accepts_copy))
                    .await
            }
        };
        result.unwrap_or_else(|Unavailable| {
            let element = ledger.get_registry().get_own_element(self.transaction.get_type_name());
            let transfer_id = element.and_then(|item| self.transaction.references.derive_id(item));
            TransactionStatus { transfer_id, ..self.build_status(Status::Pending) }
        })
    }

    /// Reports the `result` of submitting the transaction under `id`.
    pub async fn report_submitted(
        &self,
        ledger: &Ledger<'_>,
        id: TransferId,
        result: TransferResult,
    ) -> Result<TransactionStatus, Unavailable> {
        Ok(match result {
            TransferResult::Conflict(entry) if self.matches_entry(ledger, &entry, true).await? => {
                self.report_repeat(entry)
            }
            TransferResult::Certified(entry) if ledger.is_earlier(entry.get_cursor().height) => {
                self.report_repeat(entry)
            }
            result => self.report_result(id, &result),
        })
    }

    /// The ledger enforces no start, so a local clock that is ahead would pay early. While the two
    /// clocks disagree, the transaction is pending.
    pub async fn confirm_start(
        &self,
        ledger: &Ledger<'_>,
        payment: &Payment,
    ) -> Result<(), Unavailable> {
        let is_early = |time_ms: u64| {
            let now_ms = time_ms.saturating_add(MAX_LEDGER_LAG_MS);
            let result = self.transaction.check_conditions(payment, ledger.get_member(), now_ms);
            result.is_err_and(|rejection| rejection.reason == Reason::InvalidDate)
        };
        if is_early(ledger.wait_for_time().await?)
            && is_early(ledger.fetch_latest_header().await?.time_ms)
        {
            return Err(Unavailable);
        }
        Ok(())
    }

    /// Returns the height from which an absence confirms the rejection. An earlier submission can
    /// still settle until the ledger's time has passed the deadline too.
    pub async fn find_final_height(
        &self,
        ledger: &Ledger<'_>,
    ) -> Result<Option<Height>, Unavailable> {
        if !self.order.as_ref().is_err_and(|rejection| rejection.reason == Reason::DeadlinePassed) {
            return Ok(Some(0));
        }
        let header = ledger.fetch_latest_header().await?;
        let is_refused = self.payment.is_none_or(|payment| {
            self.transaction
                .check_conditions(&payment, ledger.get_member(), header.time_ms)
                .is_err()
        });
        Ok(is_refused.then_some(header.height))
    }

    /// Returns whether `entry` is this transaction: from the same bytes, or, if `accepts_copy`,
    /// from a regenerated message.
    pub async fn matches_entry(
        &self,
        ledger: &Ledger<'_>,
        entry: &CertifiedEntry,
        accepts_copy: bool,
    ) -> Result<bool, Unavailable> {
        let instruction = &entry.get_entry().instruction;
        let is_own_hash = |hash| self.payload_hashes.iter().any(|own| own.1 == hash);
        if is_own_hash(instruction.payload_hash) {
            return Ok(true);
        }
        let accepts_copy =
            accepts_copy && self.payment.is_some_and(|payment| payment.has_values(instruction));
        let length = instruction.payload_length as usize;
        if !accepts_copy && self.payload_hashes.iter().all(|own| own.0 != length) {
            return Ok(false);
        }
        let payload = ledger.fetch_payload(entry).await?;
        if is_own_hash(hash_bytes(&payload)) {
            return Ok(true);
        }
        Ok(Message::parse(&payload).ok().filter(|_| accepts_copy).is_some_and(|message| {
            // An unsplit payload also holds transactions with other entries.
            let is_split = message.transactions.len() == 1;
            message.transactions.iter().any(|original| {
                (is_split || original.references.derive_unchecked_id() == Some(instruction.id))
                    && self.transaction.is_copy_of(original)
            })
        }))
    }

    pub fn report_repeat(&self, entry: CertifiedEntry) -> TransactionStatus {
        let id = entry.get_entry().instruction.id;
        TransactionStatus {
            is_repeat: true,
            ..self.report_result(id, &TransferResult::Certified(entry))
        }
    }

    pub fn report_result(&self, id: TransferId, result: &TransferResult) -> TransactionStatus {
        let original = match result {
            TransferResult::Conflict(entry) => describe_original(entry),
            _ => None,
        };
        TransactionStatus {
            transfer_id: Some(id),
            original,
            ..self.build_status(get_status(result))
        }
    }

    pub fn build_status(&self, status: Status) -> TransactionStatus {
        let references = self.transaction.references.clone();
        let transfer_id =
            references.get_transfer_id().ok().filter(|_| !self.transaction.is_return());
        TransactionStatus::new(references, transfer_id, status)
    }
}

/// Returns `None` for a record, which has no outcome.
pub(super) fn describe_original(entry: &CertifiedEntry) -> Option<Original> {
    let (location, reason) = (entry.get_cursor(), Reason::from_outcome(entry.get_outcome()));
    (!entry.get_entry().is_record()).then_some(Original { location, reason })
}
