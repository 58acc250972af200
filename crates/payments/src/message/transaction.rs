//! The answer to one transaction of a pacs.008, pacs.009 or pacs.004.
//!
//! Its id follows from its bytes and its debtor's registration, and its final answer from the entry
//! under that id. Its other references can refuse it, but never supply its status.

use bytes::Bytes;
use pelham_client::{CertifiedEntry, Transfer, TransferResult};
use pelham_iso20022::{
    IdElement, Payment, Reason, Rejection, Transaction,
    pacs002::{Status, TransactionStatus},
    parse_positive_amount,
};
use pelham_types::{
    AccountId, CloseReason, Entry, Height, Instruction, Kind, MAX_GROUP_KEYS, Outcome, Role,
    TransferId, input::Notation,
};

use super::{directory_changes::DirectoryRole, unique_id::TransactionIdHolder};
use crate::{
    Ledger, Unavailable,
    legacy::{self, Content},
    links::{close_added_keys, find_conflicting_payment, follow_links},
    open_payments::finish_open_payment,
    resolution::resolve_result,
    settlement::{build_status, build_transfer, describe_original},
};

/// A transaction and the result of its checks.
pub(super) struct PreparedTransaction {
    pub transaction: Transaction,
    /// Present if the transaction describes a payment, even one that may not be made.
    pub payment: Option<Payment>,
    /// The message without its other transactions. Empty if that is too large.
    pub payload: Bytes,
    /// The Unix time after which it must not settle, or why it may not be sent.
    pub validity: Result<Option<u64>, Rejection>,
    /// The local time of that check.
    pub checked_at_ms: u64,
    /// Whether a copy may have passed the failed check under another directory.
    pub directory_role: DirectoryRole,
    /// The start of the business day by whose directory it is routed, or 0 if it names only members.
    pub routing_start_ms: u64,
    /// For a return, the other members that have settled for its receiving bank.
    pub former_creditors: Vec<AccountId>,
    /// For a return, the members to which a removed directory entry may have routed an earlier copy.
    pub removed_creditors: Vec<AccountId>,
    /// Whether its id is to be closed instead of paid.
    pub is_resolution: bool,
}

impl PreparedTransaction {
    /// Makes the transaction close its id, if it is valid or if time or a configuration can make it so.
    pub fn convert_to_resolution(&mut self) {
        use Reason::{InvalidDate, UnknownCreditor, UnknownCurrency};
        // A copy may be in flight in another mode.
        self.remove_answer_deadline();
        let is_reversible = matches!(
            self.get_reason(),
            None | Some(InvalidDate | UnknownCreditor | UnknownCurrency)
        );
        self.is_resolution = !self.transaction.is_advice()
            && (is_reversible || self.directory_role != DirectoryRole::None);
    }

    /// Checks the transaction again as one that awaits no answer.
    pub fn remove_answer_deadline(&mut self) {
        if self.transaction.remove_answer_deadline()
            && matches!(self.get_reason(), None | Some(Reason::DeadlinePassed))
            && !self.payload.is_empty()
        {
            self.validity = self.transaction.check_time(self.checked_at_ms);
        }
    }

    fn get_reason(&self) -> Option<Reason> {
        self.validity.as_ref().err().map(|rejection| rejection.reason)
    }

    /// Returns the transfer id, if the debtor has registered `element` for the message type.
    pub fn derive_id(&self, element: Option<IdElement>) -> Option<TransferId> {
        match self.transaction.is_return() {
            true => Some(self.transaction.derive_return_id()),
            false => self.transaction.references.derive_id(element?),
        }
    }

    /// Returns the status without asking the ledger: pending, or the checks' rejection.
    pub fn get_local_status(&self) -> TransactionStatus {
        let rejection = self.validity.as_ref().err().cloned();
        self.build_status(None, rejection.map_or(Status::Pending, Status::Rejected))
    }

    /// Pays a valid transaction at most once. An invalid one is never sent, but gets the answer of its
    /// id's entry. `element` is the one that the member has registered for the message type.
    pub async fn settle_once(
        &self,
        ledger: &impl Ledger,
        element: Option<IdElement>,
    ) -> TransactionStatus {
        let id = self.derive_id(element);
        // Boxed, so that the future of a valid credit transfer stays small.
        let status = match id {
            Some(id) if self.transaction.is_return() => {
                Box::pin(self.settle_return(ledger, id, false)).await
            }
            Some(id) => self.settle_credit_transfer(ledger, id).await,
            None => Box::pin(self.refuse(ledger, None, self.reject_missing_element(element))).await,
        };
        status.unwrap_or_else(|Unavailable| self.build_status(id, Status::Pending))
    }

    async fn settle_credit_transfer(
        &self,
        ledger: &impl Ledger,
        id: TransferId,
    ) -> Result<TransactionStatus, Unavailable> {
        if !self.is_resolution {
            if let Err(rejection) = &self.validity {
                return Box::pin(self.refuse(ledger, Some(id), rejection.clone())).await;
            }
            self.wait_for_start(ledger).await?;
        }
        let holder = match self.may_have_unkeyed_original(ledger) {
            true => Box::pin(self.search_original(ledger, id)).await?,
            false => TransactionIdHolder::Unrelated,
        };
        if let TransactionIdHolder::Unverified(entry) = holder {
            let result = TransferResult::Unverified(*entry);
            return Ok(build_status(self.transaction.references.clone(), id, &result));
        }
        let transfer = holder.apply_to(self.build_credit_transfer(ledger, id));
        let result = ledger.submit_transfer(transfer).await;
        match &result {
            // The usual result needs no further read, whose future is large.
            TransferResult::Certified(entry)
                if entry.is_own() && entry.get_outcome() == Outcome::Settled =>
            {
                Ok(build_status(self.transaction.references.clone(), id, &result))
            }
            _ => {
                let build_transfer = || self.build_credit_transfer(ledger, id);
                let result = Box::pin(self.handle_type_key(ledger, result, build_transfer)).await?;
                Box::pin(self.report_result(ledger, id, result)).await
            }
        }
    }

    fn build_credit_transfer(&self, ledger: &impl Ledger, id: TransferId) -> Transfer {
        let transfer = self.build_keyed_transfer(ledger, id);
        let is_last_key_shared =
            transfer.keys.last().is_some_and(|key| Some(*key) == self.derive_type_key(ledger));
        let transfer = Transfer { is_last_key_shared, ..transfer };
        match self.is_resolution {
            true => transfer.into_close(CloseReason::Resolved),
            false => {
                ledger.get_terms().merge_request(self.transaction.scheme_request).apply_to(transfer)
            }
        }
    }

    /// Returns the immediate transfer under `id`, with its keys.
    pub fn build_keyed_transfer(&self, ledger: &impl Ledger, id: TransferId) -> Transfer {
        let (elements, is_unique) =
            (ledger.get_known_elements(), ledger.has_unique_transaction_id());
        let keys = self.transaction.list_keys(id, self.payment.as_ref(), elements, is_unique);
        let type_key =
            self.payment.as_ref().and_then(|x| self.derive_group_type_key(x, &keys, ledger));
        self.build_transfer(ledger, id).with_keys(keys.into_iter().chain(type_key))
    }

    /// Returns the type key of the transaction as `payment`, if its group has room for it beside `keys`.
    /// With two keys, it has used up its `UETR` and its `TxId`.
    pub fn derive_group_type_key(
        &self,
        payment: &Payment,
        keys: &[TransferId],
        ledger: &impl Ledger,
    ) -> Option<TransferId> {
        if keys.len() >= MAX_GROUP_KEYS {
            return None;
        }
        let (elements, is_unique) =
            (ledger.get_known_elements(), ledger.has_unique_transaction_id());
        self.transaction.derive_type_key(payment, elements, is_unique)
    }

    /// Returns the transfer under `id`, without keys. If the transaction describes no payment, the
    /// transfer has no amount and matches no entry.
    pub fn build_transfer(&self, ledger: &impl Ledger, id: TransferId) -> Transfer {
        let member = ledger.get_member();
        let deadline_ms = self.validity.as_ref().ok().copied().flatten();
        let transfer = match self.payment {
            Some(payment) => build_transfer(payment, self.payload.clone(), deadline_ms),
            None => Transfer::new(member, Instruction::NO_CURRENCY, 0),
        };
        // A comparison ignores `original_id`, which the selection supplies before a return is sent.
        let kind = match self.transaction.is_return() {
            true => Kind::Return { original_id: TransferId::nil() },
            false => Kind::Transfer,
        };
        (transfer.with_id(id).with_kind(kind))
            .with_content_digest(self.transaction.compute_content_digest())
            .with_reference_hashes(self.transaction.compute_reference_hashes(member, id))
    }

    /// The ledger enforces no start, so a local clock that is ahead would pay early. While the two
    /// clocks disagree, the transaction is pending.
    pub async fn wait_for_start(&self, ledger: &impl Ledger) -> Result<(), Unavailable> {
        ledger.wait_until_time(self.transaction.get_start_ms().max(self.routing_start_ms)).await
    }

    /// Answers a transaction that is not sent: from the entry of its `id`, or else with the rejection
    /// of its checks or `rejection`, and with the settled payment that has one of its keys.
    pub async fn refuse(
        &self,
        ledger: &impl Ledger,
        id: Option<TransferId>,
        rejection: Rejection,
    ) -> Result<TransactionStatus, Unavailable> {
        let (member, is_advice) = (ledger.get_member(), self.transaction.is_advice());
        let rejection = self.validity.clone().err().unwrap_or(rejection);
        if let Some(id) = id.filter(|_| self.directory_role == DirectoryRole::Decisive) {
            return Box::pin(self.close_refused_id(ledger, id, rejection)).await;
        }
        let mut refusal = self.build_status(id, Status::Rejected(rejection));
        let final_height = self.find_final_height(ledger).await?;
        if let Some(id) = id
            && let Some(entry) = ledger.find_entry(member, id, final_height.unwrap_or(0)).await?
        {
            let status = self.report_entry(ledger, id, entry).await?;
            // An advice shares its references with the cover payment, which it does not duplicate.
            return Ok(if is_advice && !status.is_repeat { refusal } else { status });
        }
        final_height.ok_or(Unavailable)?;
        if is_advice || self.transaction.is_return() {
            return Ok(refusal);
        }
        let paid = legacy::find_paid_message(ledger, &self.transaction, self.payment, id).await?;
        if let Some(payment) = paid.as_ref().and_then(TransferResult::get_entry) {
            return Ok(TransactionStatus { original: describe_original(payment), ..refusal });
        }
        let references = &self.transaction.references;
        for key in references.list_keys(id.unwrap_or_default(), ledger.has_unique_transaction_id())
        {
            let Some(entry) = ledger.find_entry(member, key, 0).await? else { continue };
            let payment = follow_links(ledger, entry).await?;
            if payment.get_outcome().takes_keys() {
                refusal.original = describe_original(&payment);
                break;
            }
        }
        Ok(refusal)
    }

    /// Answers with `rejection` once `id` is closed, or else from the entry that a copy has got first.
    pub async fn close_refused_id(
        &self,
        ledger: &impl Ledger,
        id: TransferId,
        mut rejection: Rejection,
    ) -> Result<TransactionStatus, Unavailable> {
        ledger.wait_until_time(self.routing_start_ms).await?;
        let build_close = || {
            let transfer = match self.transaction.is_return() {
                true => self.build_transfer(ledger, id),
                false => self.build_credit_transfer(ledger, id),
            };
            transfer.into_close(CloseReason::Resolved)
        };
        let result = ledger.submit_transfer(build_close()).await;
        let result = self.handle_type_key(ledger, result, build_close).await?;
        let is_closed = matches!(&result, TransferResult::Certified(entry)
            if entry.get_entry().get_role() == Role::Close);
        let mut status = self.report_result(ledger, id, result).await?;
        if is_closed && status.original.is_none() {
            rejection.detail += "; the id is closed, so a new attempt needs a new id";
            status.status = Status::Rejected(rejection);
        }
        Ok(status)
    }

    /// Returns the height from which an absence confirms the rejection, or `None` while the ledger's
    /// time contradicts the local clock. Until then another submission can settle.
    async fn find_final_height(&self, ledger: &impl Ledger) -> Result<Option<Height>, Unavailable> {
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

    /// Answers from `entry`, which a look-up has found under `id`.
    pub async fn report_entry(
        &self,
        ledger: &impl Ledger,
        id: TransferId,
        entry: CertifiedEntry,
    ) -> Result<TransactionStatus, Unavailable> {
        let result = ledger.compare_entry(&self.build_transfer(ledger, id), entry).await;
        self.report_result(ledger, id, result).await
    }

    /// Answers from the `result` of submitting the transaction, or its close, under `id`.
    pub async fn report_result(
        &self,
        ledger: &impl Ledger,
        id: TransferId,
        result: TransferResult,
    ) -> Result<TransactionStatus, Unavailable> {
        let result = match result {
            TransferResult::Conflict(entry) => {
                Box::pin(self.inspect_conflict(ledger, entry)).await?
            }
            result => result,
        };
        self.report_compared_result(ledger, id, result).await
    }

    /// Like [`Self::report_result`], but a conflict in `result` stands whatever its entry's payload states.
    pub async fn report_compared_result(
        &self,
        ledger: &impl Ledger,
        id: TransferId,
        result: TransferResult,
    ) -> Result<TransactionStatus, Unavailable> {
        let result = match self.is_resolution {
            true => Box::pin(resolve_result(ledger, result)).await,
            false => result,
        };
        let result = match find_conflicting_payment(ledger, result).await {
            TransferResult::Conflict(entry) if ledger.has_legacy_entries() => {
                let payment = legacy::follow_record(ledger, entry, self.payment.as_ref());
                TransferResult::Conflict(Box::pin(payment).await?)
            }
            result => result,
        };
        let mut status = build_status(self.transaction.references.clone(), id, &result);
        match (&status.status, &result) {
            // The entry of `id` says nothing about a payment that an earlier release made under another.
            (Status::Rejected(_), _) => {
                let search =
                    legacy::find_paid_message(ledger, &self.transaction, self.payment, Some(id));
                if let Some(paid) = Box::pin(search).await? {
                    let paid_status = build_status(status.references.clone(), id, &paid);
                    // A conflict that already names that payment stands without its key.
                    if paid_status.original != status.original {
                        status = paid_status;
                    }
                }
            }
            (_, TransferResult::Certified(entry) | TransferResult::Open(entry))
                if !self.transaction.is_return() && !self.transaction.is_advice() =>
            {
                let references = &self.transaction.references;
                Box::pin(close_added_keys(ledger, entry.get_first_entry(), references)).await?;
            }
            (_, TransferResult::Unverified(entry)) => {
                Box::pin(legacy::close_unreadable_keys(ledger, entry, &self.transaction)).await?;
            }
            _ => {}
        }
        Ok(status)
    }

    /// The payload decides for a legacy entry, which has no fingerprint, and for one with another
    /// creditor, because the same agents lead to another member once the directory has changed.
    async fn inspect_conflict(
        &self,
        ledger: &impl Ledger,
        certified: CertifiedEntry,
    ) -> Result<TransferResult, Unavailable> {
        let entry @ Entry { instruction, .. } = certified.get_entry();
        if legacy::is_payment(entry) && self.payment.is_some_and(|x| x.has_values(instruction)) {
            return legacy::compare_transaction(ledger, certified, &self.transaction).await;
        }
        if instruction.reference_hashes.is_empty()
            || self.payment.is_some_and(|payment| payment.creditor == instruction.creditor)
        {
            return Ok(TransferResult::Conflict(certified));
        }
        Ok(match legacy::fetch_content(ledger, &certified).await? {
            Content::Transaction(stored)
                if stored.states_same_values(&self.transaction)
                    && legacy::is_copy(entry, &stored, &self.transaction) =>
            {
                finish_open_payment(ledger, TransferResult::Certified(certified).separate_open())
                    .await
            }
            Content::KeyLost if self.matches_without_creditor(ledger, instruction) => {
                TransferResult::Unverified(certified)
            }
            _ => TransferResult::Conflict(certified),
        })
    }

    /// Returns whether `instruction` has the transaction's kind, amount and references.
    fn matches_without_creditor(&self, ledger: &impl Ledger, instruction: &Instruction) -> bool {
        let texts = self.transaction.currency.as_ref().zip(self.transaction.amount.as_ref());
        let amount = texts.and_then(|(currency, amount)| {
            parse_positive_amount(
                &ledger.get_configuration(),
                currency,
                amount,
                Notation::XmlDecimal,
            )
            .ok()
        });
        amount.is_some_and(|(currency, amount)| {
            let (currency, creditor) = (currency.code, instruction.creditor);
            let transfer = self.build_transfer(ledger, instruction.id);
            Transfer { creditor, currency, amount, ..transfer }.matches_values(instruction)
        })
    }

    pub fn build_status(&self, id: Option<TransferId>, status: Status) -> TransactionStatus {
        TransactionStatus::new(self.transaction.references.clone(), id, status)
    }

    fn reject_missing_element(&self, element: Option<IdElement>) -> Rejection {
        let type_name = self.transaction.get_type_name();
        let detail = match element.map(IdElement::get_name) {
            Some(name) => format!(
                "{name} is missing, and identifies this member's {type_name}; a copy that has it may \
                 have settled, so send that copy again"
            ),
            None => format!(
                "no id element is registered for {type_name}; run `pelham register UETR` (or TxId), \
                 and send this again"
            ),
        };
        Rejection::new(Reason::MissingElement, detail)
    }
}
