//! What the transactions of credit transfers and of returns share: times, copies and statuses.

use bytes::Bytes;
use pelham_client::{CertifiedEntry, Transfer, TransferResult};
use pelham_crypto::{Digest, hash_bytes};
use pelham_iso20022::{
    IdElement, Message, Payment, Reason, Rejection, Transaction, derive_fallback_id,
    pacs002::{Original, Status, TransactionStatus},
};
use pelham_types::{Height, Instruction, TransferId};

use crate::{
    identity::Registration,
    ledger::{Ledger, Unavailable},
    settlement::{build_transfer, get_status},
};

/// A transaction and the result of its checks.
pub(super) struct PreparedTransaction {
    pub transaction: Transaction,
    /// Present if the transaction describes a payment, even one that may not be made.
    pub payment: Option<Payment>,
    pub order: Result<Order, Rejection>,
    /// The payload of a transaction that is refused only because its start is in the future.
    pub early_payload: Option<Bytes>,
    /// Whether the transaction is to get a final outcome without paying.
    pub is_resolution: bool,
    /// The lengths and hashes of the plaintexts that prove an entry to be this transaction. Empty
    /// if the payload is too large.
    pub payload_hashes: Vec<(usize, Digest)>,
    /// The id under which release 0.1.0 sent the whole message, and that message's length and hash.
    pub unsplit_payload: Option<(TransferId, (usize, Digest))>,
    /// The number of earlier transactions in the message with this `EndToEndId`.
    pub reference_index: u32,
    /// The number of those that are no advices and have this creditor, currency and amount.
    pub repeat_index: u32,
    /// Like `repeat_index`, but also counts this transaction and the later ones.
    pub repeat_count: u32,
}

/// How an entry relates to a transaction.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Similarity {
    Different,
    /// The same payment, perhaps with other references.
    Copy,
    /// The same payment with the same references, apart from its message's `CreDtTm` or formatting.
    Identical,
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

    /// Makes the transaction expire instead of paying, even if its start is in the future.
    pub fn expire_order(&mut self) {
        self.is_resolution = true;
        let payload = self.order.as_ref().ok().map(|order| order.payload.clone());
        if let Some(payload) = payload.or(self.early_payload.take()) {
            self.order = Ok(Order { payload, deadline_ms: Some(0) });
        }
    }

    /// Returns the reason for which the checks refuse the transaction.
    pub fn get_reason(&self) -> Option<Reason> {
        self.order.as_ref().err().map(|rejection| rejection.reason)
    }

    /// Returns whether this resolves a credit transfer that a new member or currency would make valid.
    pub fn needs_closing(&self) -> bool {
        self.is_resolution
            && !self.transaction.is_advice()
            && matches!(self.get_reason(), Some(Reason::UnknownCreditor | Reason::UnknownCurrency))
    }

    /// Returns the status without asking the ledger: pending, or the checks' rejection.
    pub fn get_local_status(&self) -> TransactionStatus {
        let rejection = self.order.as_ref().err().cloned();
        self.build_status(rejection.map_or(Status::Pending, Status::Rejected))
    }

    /// Pays a valid transaction at most once. An invalid one is never sent, but gets the outcome of
    /// an earlier submission, which its deadline or an earlier release may have allowed.
    /// `registration` is the member's for a message with a valid credit transfer.
    pub async fn settle_once(
        &self,
        ledger: &Ledger<'_>,
        registration: Result<Option<Registration>, Unavailable>,
        accepts_copy: bool,
    ) -> TransactionStatus {
        let result = match (self.to_transfer(), self.payment) {
            _ if self.transaction.is_return() && !accepts_copy => Ok(self.get_local_status()),
            // Boxed, so that the future of a credit transfer stays small.
            _ if self.transaction.is_return() => Box::pin(self.settle_return(ledger)).await,
            (Some(transfer), Some(payment)) => {
                self.submit_payment(ledger, registration, transfer, &payment).await
            }
            _ if self.needs_closing() => {
                Box::pin(self.close_unsent(ledger, self.get_local_status())).await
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
            TransferResult::Certified(entry) if ledger.is_repeat(&entry) => {
                self.report_repeat(entry)
            }
            result => self.report_result(id, &result),
        })
    }

    /// The ledger enforces no start, so a local clock that is ahead would pay early. While the two
    /// clocks disagree, the transaction is pending.
    pub async fn confirm_start(&self, ledger: &Ledger<'_>) -> Result<(), Unavailable> {
        let start_ms = self.transaction.get_start_ms();
        if ledger.wait_for_time().await? < start_ms && !self.is_resolution {
            Box::pin(ledger.wait_until_time(start_ms)).await?;
        }
        Ok(())
    }

    /// Returns the height from which an absence confirms the rejection, or `None` while the ledger's
    /// time contradicts the local clock. Until then another submission can settle.
    pub async fn find_final_height(
        &self,
        ledger: &Ledger<'_>,
    ) -> Result<Option<Height>, Unavailable> {
        let (Some(reason @ (Reason::DeadlinePassed | Reason::InvalidDate)), Some(payment)) =
            (self.get_reason(), self.payment)
        else {
            return Ok(Some(0));
        };
        let header = ledger.fetch_recent_header().await?;
        let result =
            self.transaction.check_conditions(&payment, ledger.get_member(), header.time_ms);
        Ok(result.is_err_and(|rejection| rejection.reason == reason).then_some(header.height))
    }

    /// Returns whether `entry` is this transaction: from the same bytes, or, if `accepts_copy`,
    /// from a regenerated message.
    pub async fn matches_entry(
        &self,
        ledger: &Ledger<'_>,
        entry: &CertifiedEntry,
        accepts_copy: bool,
    ) -> Result<bool, Unavailable> {
        Ok(self.compare_entry(ledger, entry, accepts_copy).await? != Similarity::Different)
    }

    /// Like [`Self::matches_entry`]. If the payload's key is lost, an entry with these values is a
    /// copy exactly if its id is the transaction's `UETR`, or [`Self::has_same_transaction_id`] holds.
    pub async fn compare_entry(
        &self,
        ledger: &Ledger<'_>,
        entry: &CertifiedEntry,
        accepts_copy: bool,
    ) -> Result<Similarity, Unavailable> {
        let (instruction, own) = (&entry.get_entry().instruction, &self.transaction);
        if !self.may_have_values(ledger, instruction) {
            return Ok(Similarity::Different);
        }
        let unsplit = self.unsplit_payload.filter(|item| item.0 == instruction.id);
        let iter_hashes = || self.payload_hashes.iter().copied().chain(unsplit.map(|item| item.1));
        let is_own_hash = |hash| iter_hashes().any(|own| own.1 == hash);
        if is_own_hash(instruction.payload_hash) {
            return Ok(Similarity::Identical);
        }
        let accepts_copy =
            accepts_copy && self.payment.is_some_and(|payment| payment.has_values(instruction));
        let length = instruction.payload_length as usize;
        if !accepts_copy && iter_hashes().all(|own| own.0 != length) {
            return Ok(Similarity::Different);
        }
        let has_id =
            |element| own.references.iter_ids().any(|item| item == (element, instruction.id));
        let Some(payload) = ledger.fetch_payload(entry).await? else {
            let is_copy = accepts_copy
                && length > 0
                && (has_id(IdElement::Uetr)
                    || Box::pin(self.has_same_transaction_id(ledger, entry)).await?);
            return Ok(if is_copy { Similarity::Copy } else { Similarity::Different });
        };
        if is_own_hash(hash_bytes(&payload)) {
            return Ok(Similarity::Identical);
        }
        let is_unique = accepts_copy && has_id(IdElement::EndToEndId) && {
            let (member, type_name) = (ledger.get_member(), Some(own.get_type_name()));
            let elements = ledger.get_registry().list_elements(ledger, member, type_name).await?;
            elements == [IdElement::EndToEndId]
        };
        let message = Message::parse(&payload).ok().filter(|_| accepts_copy);
        let originals = message.map(|message| message.transactions).unwrap_or_default();
        // An unsplit payload also holds transactions with other entries.
        let original = originals.iter().find(|original| {
            (originals.len() == 1
                || original.references.derive_unchecked_id() == Some(instruction.id))
                && own.is_copy_of(original, is_unique)
        });
        Ok(original.map_or(Similarity::Different, |original| {
            let is_identical = original.references == own.references
                && original.get_message_id() == own.get_message_id();
            if is_identical { Similarity::Identical } else { Similarity::Copy }
        }))
    }

    /// Returns whether the unreadable `entry` has this transaction's unique `TxId`. If one type has
    /// registered `TxId` and the other `EndToEndId`, its id may follow from either.
    async fn has_same_transaction_id(
        &self,
        ledger: &Ledger<'_>,
        entry: &CertifiedEntry,
    ) -> Result<bool, Unavailable> {
        let id = self.transaction.references.derive_id(IdElement::TransactionId);
        if id != Some(entry.get_entry().instruction.id) {
            return Ok(false);
        }
        let elements =
            ledger.get_registry().list_elements(ledger, ledger.get_member(), None).await?;
        let is_ambiguous = elements.contains(&IdElement::TransactionId)
            && elements.contains(&IdElement::EndToEndId);
        Ok(!is_ambiguous && self.has_unique_id(ledger, entry).await?)
    }

    /// Returns whether the id of `entry` follows from a reference that this transaction shares with no
    /// other payment: its `UETR`, its registered element, or before the registration its first one.
    pub async fn has_unique_id(
        &self,
        ledger: &Ledger<'_>,
        entry: &CertifiedEntry,
    ) -> Result<bool, Unavailable> {
        let (references, registry) = (&self.transaction.references, ledger.get_registry());
        let id = Some(entry.get_entry().instruction.id);
        if references.derive_id(IdElement::Uetr) == id {
            return Ok(true);
        }
        let type_name = self.transaction.get_type_name();
        let element = match registry.get_own_element(type_name) {
            None => {
                registry.list_elements(ledger, ledger.get_member(), Some(type_name)).await?.pop()
            }
            element => element,
        };
        let registered_id = element.and_then(|element| references.derive_id(element));
        Ok([registered_id, registered_id.map(derive_fallback_id)].contains(&id)
            || (references.derive_unchecked_id() == id
                && !registry.is_after_registration(ledger, entry).await?))
    }

    /// Any transfer can carry a message as its payload, so equal bytes prove no equal values.
    fn may_have_values(&self, ledger: &Ledger<'_>, instruction: &Instruction) -> bool {
        let (configuration, creditor) = (ledger.get_configuration(), instruction.creditor);
        self.transaction.has_amount(&configuration, instruction)
            && self.transaction.may_name_member(&configuration, creditor)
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
