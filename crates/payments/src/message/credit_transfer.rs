//! Settles one transaction of a pacs.008 or pacs.009, or finds the outcome of its earlier submission.

use futures_util::future::try_join;
use pelham_client::{CertifiedEntry, Transfer, TransferResult};
use pelham_iso20022::{
    IdElement, Payment, Reason, Rejection,
    pacs002::{Status, TransactionStatus},
};
use pelham_types::{Height, Outcome, TransferId};

use super::transaction::{PreparedTransaction, describe_original};
use crate::{
    identity::{Claim, History, Identity, Record, Registration, follow_records},
    ledger::{Ledger, Unavailable},
};

/// Each further attempt needs a concurrent submission that took one of the transaction's six ids.
const MAX_ATTEMPT_COUNT: usize = 7;

impl PreparedTransaction {
    /// Pays a valid transaction at most once. With unused references, that is one commit and no read.
    pub async fn submit_payment(
        &self,
        ledger: &Ledger<'_>,
        transfer: Transfer,
        payment: &Payment,
    ) -> Result<TransactionStatus, Unavailable> {
        self.confirm_start(ledger, payment).await?;
        let Registration { element, history, is_uniform } = self.register_element(ledger).await?;
        let Some(mut id) = self.transaction.references.derive_id(element) else {
            let refusal = self.reject_missing_element(element);
            return Box::pin(self.find_earlier_status(ledger, refusal, true)).await;
        };
        if history > History::Transfers {
            id = Box::pin(self.find_unregistered_id(ledger, payment)).await?.unwrap_or(id);
        }
        let mut identity = self.build_identity(id, payment);
        if !is_uniform {
            identity = identity.with_content_guard(self.repeat_index);
        }
        match ledger.settle_transfer(identity.guard_transfer(transfer.clone(), None)).await {
            TransferResult::Conflict(_) => {}
            TransferResult::Certified(entry) if entry.get_entry().is_closed_id() => {}
            // The references of an earlier release's payment have no records yet.
            TransferResult::Certified(entry)
                if history == History::Messages && ledger.is_earlier(entry.get_cursor().height) => {
            }
            result => return self.report_submitted(ledger, id, result).await,
        }
        Box::pin(self.settle_after_conflict(ledger, &identity, transfer)).await
    }

    /// Returns the member's registration, which this transaction makes if it is the first of its type.
    pub async fn register_element(&self, ledger: &Ledger<'_>) -> Result<Registration, Unavailable> {
        let payment = self.payment.ok_or(Unavailable)?;
        let select_element = || self.build_claim(&payment).select_element(ledger);
        ledger
            .get_registry()
            .register_once(ledger, self.transaction.get_type_name(), select_element)
            .await
    }

    /// Continues after one of the transaction's ids turned out to be in use.
    async fn settle_after_conflict(
        &self,
        ledger: &Ledger<'_>,
        identity: &Identity,
        transfer: Transfer,
    ) -> Result<TransactionStatus, Unavailable> {
        for _ in 0..MAX_ATTEMPT_COUNT {
            let search = identity.search_entries(ledger, 0).await?;
            if let Some((entry, is_copy)) = self.select_entry(ledger, &search.entries, true).await?
            {
                if !identity.record_references(ledger, &search.unused_ids, &entry).await? {
                    continue;
                }
                let id = entry.get_entry().instruction.id;
                // A guard that is encrypted to a rotated key conflicts with its own earlier copy.
                let may_be_own = is_copy
                    && !ledger.is_earlier(entry.get_cursor().height)
                    && self.matches_entry(ledger, &entry, false).await?;
                return Ok(match (is_copy, entry.get_entry().is_closed_id()) {
                    _ if may_be_own => self.report_result(id, &TransferResult::Certified(entry)),
                    (false, false) => self.report_result(id, &TransferResult::Conflict(entry)),
                    _ => self.report_repeat(entry),
                });
            }
            search.record_reuse(ledger).await?;
            let transfer = identity.guard_transfer(transfer.clone(), Some(&search));
            let id = transfer.id;
            match ledger.settle_transfer(transfer).await {
                TransferResult::Conflict(_) => {}
                result => return self.report_submitted(ledger, id, result).await,
            }
        }
        Err(Unavailable)
    }

    /// Returns the outcome of an earlier submission of a transaction that is not sent, or else `refusal`.
    pub async fn find_earlier_status(
        &self,
        ledger: &Ledger<'_>,
        refusal: TransactionStatus,
        accepts_copy: bool,
    ) -> Result<TransactionStatus, Unavailable> {
        let reason = self.order.as_ref().err().map(|rejection| rejection.reason);
        let own_id = self.transaction.references.derive_unchecked_id();
        let Some(own_id) = own_id.filter(|_| self.may_have_been_sent(reason)) else {
            return Ok(refusal);
        };
        let final_height = self.find_final_height(ledger).await?;
        let entries = self.list_earlier_entries(ledger, own_id, final_height.unwrap_or(0)).await?;
        match self.select_entry(ledger, &entries, accepts_copy).await? {
            Some((entry, true)) => Ok(self.report_repeat(entry)),
            // An advice shares its UETR with the cover payment, which is no earlier copy of it.
            Some((entry, _))
                if accepts_copy && reason != Some(Reason::NotSettlementInstruction) =>
            {
                // A closed id would not stop a copy that has only the registered element.
                let is_usable = self.transaction.references.get_transfer_id().is_ok()
                    && !(self.order.is_ok() && entry.get_entry().is_closed_id());
                Ok(TransactionStatus {
                    original: describe_original(&entry).filter(|_| is_usable),
                    ..refusal
                })
            }
            None if final_height.is_none() => Err(Unavailable),
            _ => Ok(refusal),
        }
    }

    async fn list_earlier_entries(
        &self,
        ledger: &Ledger<'_>,
        own_id: TransferId,
        min_height: Height,
    ) -> Result<Vec<CertifiedEntry>, Unavailable> {
        if let Some(payment) = &self.payment {
            let id = self.find_unregistered_id(ledger, payment).await?.unwrap_or(own_id);
            return self.build_identity(id, payment).list_originals(ledger, min_height).await;
        }
        let Some(entry) = ledger.find_entry(own_id, min_height).await? else {
            return Ok(Vec::new());
        };
        Ok(Vec::from_iter(follow_records(ledger, entry).await?))
    }

    /// Returns the id under which the transaction was paid or closed, if no guard would reveal it.
    async fn find_unregistered_id(
        &self,
        ledger: &Ledger<'_>,
        payment: &Payment,
    ) -> Result<Option<TransferId>, Unavailable> {
        let by_end_to_end = async {
            let Some(id) = self.transaction.references.derive_id(IdElement::EndToEndId) else {
                return Ok(None);
            };
            Ok(self.build_identity(id, payment).record.is_held_by(ledger, id).await?.then_some(id))
        };
        let by_alias = self.build_claim(payment).find_earlier_id(ledger);
        let (by_alias, by_end_to_end) = try_join(by_alias, by_end_to_end).await?;
        Ok(by_alias.or(by_end_to_end))
    }

    /// Returns the one of `entries` that the answer is about, and whether it is this transaction.
    async fn select_entry(
        &self,
        ledger: &Ledger<'_>,
        entries: &[CertifiedEntry],
        accepts_copy: bool,
    ) -> Result<Option<(CertifiedEntry, bool)>, Unavailable> {
        let mut entries = entries.to_vec();
        entries.sort_by_key(|entry| {
            let entry = entry.get_entry();
            (entry.outcome != Outcome::Settled, entry.is_closed_id(), entry.is_record())
        });
        for entry in &entries {
            if self.matches_entry(ledger, entry, accepts_copy).await? {
                return Ok(Some((entry.clone(), true)));
            }
        }
        Ok(entries.into_iter().next().map(|entry| (entry, false)))
    }

    /// No release has sent a transaction whose amount, currency or size is invalid, so its
    /// rejection needs no network.
    fn may_have_been_sent(&self, reason: Option<Reason>) -> bool {
        use Reason::{AmountTooLarge, TooManyDecimals, UnknownCurrency, ZeroAmount};
        !matches!(reason, Some(UnknownCurrency | TooManyDecimals | ZeroAmount | AmountTooLarge))
            && self.transaction.has_decimal_amount()
            && !self.payload_hashes.is_empty()
    }

    fn reject_missing_element(&self, element: IdElement) -> TransactionStatus {
        let (name, type_name) = (element.get_name(), self.transaction.get_type_name());
        let detail = format!(
            "{name} is missing, and identifies this member's {type_name}; a copy that has it may \
             have settled, so send that copy again"
        );
        let status = Status::Rejected(Rejection::new(Reason::MissingElement, detail));
        TransactionStatus { transfer_id: None, ..self.build_status(status) }
    }

    fn build_identity(&self, id: TransferId, payment: &Payment) -> Identity {
        let (references, message_id) =
            (&self.transaction.references, self.transaction.get_message_id());
        let values = (payment.creditor, payment.currency.code, payment.amount);
        Identity::new(Record::new(id, message_id, references, values), references)
    }

    fn build_claim(&self, payment: &Payment) -> Claim {
        let transaction = &self.transaction;
        Claim::new(
            transaction.get_message_id(),
            &transaction.references,
            self.repeat_index,
            payment,
        )
    }
}
