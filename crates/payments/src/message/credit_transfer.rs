//! Settles one transaction of a pacs.008 or pacs.009, or finds the outcome of its earlier submission.

use futures_util::future::{try_join, try_join3};
use pelham_client::{CertifiedEntry, Transfer, TransferResult};
use pelham_iso20022::{
    IdElement, Payment, Reason, Rejection, format_ledger_reference,
    pacs002::{Status, TransactionStatus},
};
use pelham_types::{Height, OPERATOR, Outcome, TransferId};

use super::transaction::{PreparedTransaction, Similarity, describe_original};
use crate::{
    identity::{
        Claim, History, Identity, MAX_ATTEMPT_COUNT, Migration, Record, Registration,
        finish_upgrade, follow_records, has_unreadable_references,
    },
    ledger::{Ledger, Unavailable},
};

const LOST_KEY_DETAIL: &str = "its original may have settled: an earlier transaction has one of its \
                               references, and the key of that payload is lost";

impl PreparedTransaction {
    /// Pays a valid transaction at most once. With unused references, that is one commit.
    pub async fn submit_payment(
        &self,
        ledger: &Ledger<'_>,
        registration: Result<Option<Registration>, Unavailable>,
        transfer: Transfer,
        payment: &Payment,
    ) -> Result<TransactionStatus, Unavailable> {
        self.confirm_start(ledger).await?;
        let Some(Registration { element, history, needs_content_guard, .. }) = registration? else {
            return Box::pin(self.find_earlier_status(ledger, self.reject_unregistered(), true))
                .await;
        };
        let Some(mut id) = self.transaction.references.derive_id(element) else {
            let refusal = self.reject_missing_element(element);
            return Box::pin(self.find_earlier_status(ledger, refusal, true)).await;
        };
        if history > History::Transfers {
            id = Box::pin(self.find_unregistered_id(ledger, payment)).await?.unwrap_or(id);
        }
        let mut identity = self.build_identity(id, payment);
        if needs_content_guard {
            let Self { reference_index, repeat_index, .. } = *self;
            identity = identity.with_content_guard(ledger, reference_index, repeat_index).await?;
            if !has_genesis_names(ledger, payment) {
                let closure_id = self.transaction.derive_closure_id();
                identity = Box::pin(identity.with_closure_guard(ledger, closure_id)).await?;
            }
        }
        let guarded = identity.guard_transfer(transfer.clone(), None);
        let holder = match ledger.settle_transfer(guarded).await {
            TransferResult::Conflict(entry) => Some(entry),
            TransferResult::Certified(entry) if entry.get_entry().is_closed_id() => None,
            // The references of an earlier release's payment have no records yet.
            TransferResult::Certified(entry)
                if history == History::Messages && ledger.is_repeat(&entry) =>
            {
                None
            }
            // The client cannot compare a retry with an original whose key is lost.
            TransferResult::Unknown => {
                Some(Box::pin(ledger.find_entry(id, 0)).await?.ok_or(Unavailable)?)
            }
            result => return self.report_submitted(ledger, id, result).await,
        };
        if let Some(holder) = holder
            && let Some(status) = Box::pin(self.find_identical(ledger, id, holder)).await?
        {
            return Ok(status);
        }
        Box::pin(self.settle_after_conflict(ledger, identity, element, transfer)).await
    }

    /// Returns the member's registration, which this transaction makes if it is the first of its type
    /// with a `UETR` or a `TxId`.
    pub async fn register_element(
        &self,
        ledger: &Ledger<'_>,
    ) -> Result<Option<Registration>, Unavailable> {
        let payment = self.payment.ok_or(Unavailable)?;
        let select_element = || self.build_claim(&payment).select_element(ledger);
        let (registry, type_name) = (ledger.get_registry(), self.transaction.get_type_name());
        let registration = registry.find_or_register(ledger, type_name, select_element).await?;
        if registration.is_some_and(|item| item.has_mixed_elements) {
            Migration::Contents.finish_migration(ledger).await?;
        }
        Ok(registration)
    }

    /// Returns the status of the entry with `id` if that has all of this transaction's references.
    /// Its own commit recorded them, so a large message is answered without a search for each.
    /// `holder` is the entry with which the submission conflicted.
    async fn find_identical(
        &self,
        ledger: &Ledger<'_>,
        id: TransferId,
        holder: CertifiedEntry,
    ) -> Result<Option<TransactionStatus>, Unavailable> {
        let is_own_id = holder.get_entry().instruction.id == id;
        let entry = if is_own_id { Some(holder) } else { ledger.find_entry(id, 0).await? };
        let Some(entry) = entry else { return Ok(None) };
        if self.compare_entry(ledger, &entry, true).await? != Similarity::Identical
            || !ledger.get_registry().is_after_registration(ledger, &entry).await?
        {
            return Ok(None);
        }
        self.report_copy(ledger, entry).await.map(Some)
    }

    /// Reports `entry`, which is this transaction.
    async fn report_copy(
        &self,
        ledger: &Ledger<'_>,
        entry: CertifiedEntry,
    ) -> Result<TransactionStatus, Unavailable> {
        // A guard that is encrypted to a rotated key conflicts with its own earlier copy.
        let is_own = ledger.has_made_entry(&entry).await?
            && self.matches_entry(ledger, &entry, false).await?;
        let id = entry.get_entry().instruction.id;
        Ok(match is_own {
            true => self.report_result(id, &TransferResult::Certified(entry)),
            false => self.report_repeat(entry),
        })
    }

    /// If `status` is a rejection, adds the first of `entries` that has settled with this transaction's
    /// values. The reason is unchanged, because an earlier release may have given it as a final answer.
    async fn add_settled_payment(
        &self,
        ledger: &Ledger<'_>,
        mut status: TransactionStatus,
        entries: &[CertifiedEntry],
    ) -> Result<TransactionStatus, Unavailable> {
        let is_paid = |entry: &&CertifiedEntry| {
            entry.get_outcome() == Outcome::Settled
                && self.payment.is_some_and(|x| x.has_values(&entry.get_entry().instruction))
        };
        if let Status::Rejected(rejection) = &mut status.status
            && let Some(entry) = entries.iter().find(is_paid)
        {
            let detail = format!(
                "this transaction never settles, but a payment with its values and one of its \
                 references settled at {}; check that before a new attempt",
                format_ledger_reference(entry.get_cursor())
            );
            *rejection = Rejection::new(rejection.reason, detail);
            if !self.is_unverified_original(ledger, entry).await? {
                status.original = describe_original(entry);
            }
        }
        Ok(status)
    }

    /// Continues after one of the transaction's ids turned out to be in use.
    async fn settle_after_conflict(
        &self,
        ledger: &Ledger<'_>,
        mut identity: Identity,
        element: IdElement,
        transfer: Transfer,
    ) -> Result<TransactionStatus, Unavailable> {
        let type_name = self.transaction.get_type_name();
        for _ in 0..MAX_ATTEMPT_COUNT {
            let has_copy_ids = Migration::References.is_finished(ledger);
            let search = identity.search_entries(ledger, 0).await?;
            // This follows the search, because another payment's record can take the id at any time.
            let searched_id = identity.record.id;
            identity = identity.with_unused_id(ledger, type_name).await?;
            if identity.record.id != searched_id {
                continue;
            }
            if let Some((entry, is_copy)) = self.select_entry(ledger, &search.entries, true).await?
            {
                if identity.is_ambiguous_copy(ledger, &search, &entry, self.repeat_count).await? {
                    if !identity.record_refusal(ledger, &search.unused_ids).await? {
                        continue;
                    }
                    let detail = "its original may have settled: earlier transactions match only by \
                                  MsgId, EndToEndId and values; ask with the original's UETR or TxId";
                    return Ok(self.reject_possible_copy(searched_id, detail));
                }
                if self.is_unverified_original(ledger, &entry).await? {
                    identity.mark_possible_reuse(ledger, &entry).await?;
                    if !identity.record_lost_key_refusal(ledger, element, &search, &entry).await? {
                        continue;
                    }
                    return Ok(self.reject_possible_copy(searched_id, LOST_KEY_DETAIL));
                }
                if !identity.record_references(ledger, &search.unused_ids, &entry).await? {
                    continue;
                }
                let id = entry.get_entry().instruction.id;
                return match (is_copy, entry.get_entry().is_closed_id()) {
                    (true, _) => {
                        let status = self.report_copy(ledger, entry).await?;
                        self.add_settled_payment(ledger, status, &search.referenced_entries).await
                    }
                    (false, true) => Ok(self.report_repeat(entry)),
                    (false, false) => Ok(self.report_result(id, &TransferResult::Conflict(entry))),
                };
            }
            if !has_copy_ids && identity.depends_on_copy_ids(ledger, &search).await? {
                Migration::References.finish_migration(ledger).await?;
                continue;
            }
            let transfer = identity.guard_transfer(transfer.clone(), Some(&search));
            let id = transfer.id;
            let reuse = identity.record_reuse(ledger, &search);
            let markers = identity.mark_shared_contents(ledger, &search);
            if !try_join(reuse, markers).await?.0 {
                continue;
            }
            match ledger.settle_transfer(transfer).await {
                TransferResult::Conflict(_) => {}
                TransferResult::Certified(entry) if entry.get_entry().is_closed_id() => {}
                result => return self.report_submitted(ledger, id, result).await,
            }
        }
        Err(Unavailable)
    }

    /// Resolves a transaction that `refusal` stops only until the configuration changes. It cannot be
    /// sent, so this records its references, and uses up the id under which it would settle. If
    /// an instruction that may be a corrected copy has one of those references, a record uses up
    /// the id, because a closed id would state that nothing was paid.
    pub async fn close_unsent(
        &self,
        ledger: &Ledger<'_>,
        refusal: TransactionStatus,
    ) -> Result<TransactionStatus, Unavailable> {
        let earlier = self.find_earlier_status(ledger, refusal, true).await?;
        let (references, type_name) =
            (&self.transaction.references, self.transaction.get_type_name());
        let (registry, member) = (ledger.get_registry(), ledger.get_member());
        let id = match registry.list_elements(ledger, member, Some(type_name)).await?.pop() {
            Some(element) => references.derive_id(element),
            None => references.iter_ids().find(|x| x.0 != IdElement::EndToEndId).map(|(_, id)| id),
        };
        let is_answered = earlier.is_repeat || earlier.original.is_some_and(|x| x.reason.is_none());
        let Some(id) = id.filter(|_| !is_answered) else { return Ok(earlier) };
        let identity = self.find_unsent_identity(ledger, id).await?;
        let id = identity.record.id;
        let may_have_copy = !identity.record_unsent_ids(ledger).await?;
        if may_have_copy {
            identity.record_refusal(ledger, &[id]).await?;
        }
        let holder = ledger.close_id(id).await?;
        let entry = follow_records(ledger, holder).await?.map_err(|_| Unavailable)?;
        let is_record = entry.get_entry().is_record();
        if entry.get_entry().is_closed_id() || (may_have_copy && is_record) {
            identity.record_closure(ledger, self.transaction.derive_closure_id()).await?;
        } else if !may_have_copy || entry.get_outcome() == Outcome::Settled {
            return self.report_submitted(ledger, id, TransferResult::Conflict(entry)).await;
        }
        let detail = "a corrected copy may have settled: another instruction has this TxId or UETR; \
                      this transaction never settles";
        Ok(if !may_have_copy {
            self.report_repeat(entry)
        } else if (is_record && earlier.original.is_none())
            || identity.may_have_settled_copy(ledger).await?
        {
            self.reject_possible_copy(id, detail)
        } else {
            earlier
        })
    }

    /// Returns the outcome of an earlier submission of a transaction that is not sent, or else `refusal`.
    pub async fn find_earlier_status(
        &self,
        ledger: &Ledger<'_>,
        refusal: TransactionStatus,
        accepts_copy: bool,
    ) -> Result<TransactionStatus, Unavailable> {
        let reason = self.get_reason();
        let own_id = self.transaction.references.derive_unchecked_id();
        let Some(own_id) = own_id.filter(|_| self.may_have_been_sent(reason)) else {
            return Ok(refusal);
        };
        finish_upgrade(ledger).await?;
        let final_height = self.find_final_height(ledger).await?;
        let entries = self.list_earlier_entries(ledger, own_id, final_height.unwrap_or(0)).await?;
        match self.select_entry(ledger, &entries, accepts_copy).await? {
            Some((entry, true)) => {
                self.add_settled_payment(ledger, self.report_repeat(entry), &entries).await
            }
            // An advice shares its UETR with the cover payment, which is no earlier copy of it.
            Some((entry, _))
                if accepts_copy && reason != Some(Reason::NotSettlementInstruction) =>
            {
                // A transaction that is late now may have settled in time.
                let is_time_error =
                    matches!(reason, Some(Reason::DeadlinePassed | Reason::InvalidDate));
                if self.is_unverified_original(ledger, &entry).await? {
                    let status = TransactionStatus {
                        transfer_id: None,
                        ..self.reject_possible_copy(own_id, LOST_KEY_DETAIL)
                    };
                    return Ok(if is_time_error { status } else { refusal });
                }
                if is_time_error && has_unreadable_references(ledger, &entry).await? {
                    let id = entry.get_entry().instruction.id;
                    return Ok(self.report_result(id, &TransferResult::Conflict(entry)));
                }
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
            let identity = self.build_identity(id, payment);
            let identity =
                identity.with_unused_id(ledger, self.transaction.get_type_name()).await?;
            return identity.list_originals(ledger, min_height).await;
        }
        let id = self.find_unsent_identity(ledger, own_id).await?.record.id;
        let Some(entry) = ledger.find_entry(id, min_height).await? else {
            return Ok(Vec::new());
        };
        Ok(Vec::from_iter(follow_records(ledger, entry).await?))
    }

    /// Returns the identity of a transaction with the reference `id` that describes no payment.
    async fn find_unsent_identity(
        &self,
        ledger: &Ledger<'_>,
        id: TransferId,
    ) -> Result<Identity, Unavailable> {
        let (references, message_id) =
            (&self.transaction.references, self.transaction.get_message_id());
        let values = (OPERATOR, ledger.get_configuration().currencies[0].code, 0);
        let identity = Identity::new(Record::new(id, message_id, references, values), references);
        identity.with_unused_id(ledger, self.transaction.get_type_name()).await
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
        let (by_first_reference, by_alias, by_end_to_end) =
            try_join3(self.find_released_settlement(ledger), by_alias, by_end_to_end).await?;
        Ok(by_first_reference.or(by_alias).or(by_end_to_end))
    }

    /// Returns the id of the first reference, which releases before 0.3.0 used, if exactly this
    /// transaction settled under it. They may also have paid what is now a copy of it.
    async fn find_released_settlement(
        &self,
        ledger: &Ledger<'_>,
    ) -> Result<Option<TransferId>, Unavailable> {
        let Some(id) = self.transaction.references.derive_unchecked_id() else { return Ok(None) };
        let entry = ledger.find_entry(id, 0).await?;
        let Some(entry) = entry.filter(|x| x.get_outcome() == Outcome::Settled) else {
            return Ok(None);
        };
        Ok((self.compare_entry(ledger, &entry, true).await? == Similarity::Identical).then_some(id))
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

    /// Returns whether only a lost key could tell if `entry` belongs to this payment or to another.
    async fn is_unverified_original(
        &self,
        ledger: &Ledger<'_>,
        entry: &CertifiedEntry,
    ) -> Result<bool, Unavailable> {
        Ok((entry.get_entry().is_record() || !self.has_unique_id(ledger, entry).await?)
            && has_unreadable_references(ledger, entry).await?)
    }

    /// No release has sent a transaction whose amount, currency or size is invalid, so its
    /// rejection needs no network.
    fn may_have_been_sent(&self, reason: Option<Reason>) -> bool {
        use Reason::{AmountTooLarge, TooManyDecimals, UnknownCurrency, ZeroAmount};
        !matches!(reason, Some(UnknownCurrency | TooManyDecimals | ZeroAmount | AmountTooLarge))
            && self.transaction.has_decimal_amount()
            && !self.payload_hashes.is_empty()
    }

    /// Returns AM05 without an outcome, for a transaction that never settles under `id`.
    fn reject_possible_copy(&self, id: TransferId, detail: &str) -> TransactionStatus {
        let status = Status::Rejected(Rejection::new(Reason::ConflictingId, detail));
        TransactionStatus { transfer_id: Some(id), ..self.build_status(status) }
    }

    fn reject_unregistered(&self) -> TransactionStatus {
        let detail = "the transaction has no UETR or TxId; add one, or if each EndToEndId of this \
                      member is unique, run `pelham register EndToEndId` first";
        let status = Status::Rejected(Rejection::new(Reason::MissingElement, detail));
        TransactionStatus { transfer_id: None, ..self.build_status(status) }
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
            self.reference_index,
            payment,
        )
    }
}

/// Returns whether the currency and every name of the creditor of `payment` date from the genesis, so
/// that no copy was resolved while one of them was unknown.
fn has_genesis_names(ledger: &Ledger<'_>, payment: &Payment) -> bool {
    let (genesis, configuration) =
        (&ledger.get_client().get_network().genesis, ledger.get_configuration());
    let member = genesis.members.get(usize::from(payment.creditor));
    genesis.currencies.contains(&payment.currency)
        && member.zip(configuration.get_account(payment.creditor)).is_some_and(
            |(member, account)| {
                (&member.bic, &member.clearing_id) == (&account.bic, &account.clearing_id)
                    && account.former_bics.is_empty()
                    && account.former_clearing_ids.is_empty()
            },
        )
}
