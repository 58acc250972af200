//! Settles the transactions of a pacs.004.
//!
//! The returns of one payment are numbered, and a return's transfer id follows from the payment's
//! debtor, its id and that number. A submitter takes a number only after it has read the certified
//! entries of all lower ones, and the ledger gives each id to one instruction. So it knows exactly
//! what has been returned, whoever submits concurrently. See `journal/returns-and-notices.md`.

use std::collections::BTreeSet;

use futures_util::future::{join, try_join, try_join_all};
use pelham_client::{CertifiedEntry, Transfer, TransferResult};
use pelham_iso20022::{
    IdElement, Message, OriginalPayment, Payment, Reason, Rejection,
    camt053::Booking,
    derive_custom_id, format_ledger_reference, format_return_reference,
    pacs002::{Status, TransactionStatus},
};
use pelham_types::{AccountId, Entry, Height, Outcome, TransferId, derive_transfer_id};

use super::{
    original::{Match, OriginalSearch},
    return_closure::{close_early_return, close_return, is_return_closed},
    return_index::{find_payment_by_uetr, index_return},
    transaction::{PreparedTransaction, Similarity},
};
use crate::ledger::{Ledger, Unavailable};

/// The most returns of one payment, including those that the ledger rejected.
pub(crate) const MAX_RETURN_COUNT: u32 = 100;

/// Iterates over the references of the possible returns of the payment `id` by `debtor`, in order.
pub(crate) fn iter_return_references(
    debtor: AccountId,
    id: TransferId,
) -> impl Iterator<Item = String> {
    (1..=MAX_RETURN_COUNT).map(move |number| format_return_reference(debtor, id, number))
}

impl PreparedTransaction {
    /// Pays a valid return at most once, if the original has enough left. An invalid one is never
    /// sent, but gets the outcome of its earlier submission.
    pub async fn settle_return(
        &self,
        ledger: &Ledger<'_>,
    ) -> Result<TransactionStatus, Unavailable> {
        let Some((payment, original)) = self.payment.zip(self.transaction.get_original()) else {
            use Reason::{Forbidden, IncorrectAgent, UnknownCreditor};
            let earlier = match self.get_reason() {
                Some(Forbidden | IncorrectAgent | UnknownCreditor) => {
                    self.find_copy_to_any_bank(ledger).await?
                }
                _ => None,
            };
            return Ok(earlier.map_or_else(|| self.get_local_status(), |x| self.report_repeat(x)));
        };
        if self.order.is_ok() {
            self.confirm_start(ledger).await?;
        }
        let final_height = self.find_final_height(ledger).await?;
        let debtor = payment.creditor;
        let [expiry_id, refusal_id] = self.derive_answer_ids(&payment, original);
        if self.order.is_ok() && ledger.find_entry(expiry_id, 0).await?.is_some() {
            // An earlier release reads no closures, and may have sent the return since.
            let copy = self.find_copy_after_expiry(ledger, &payment).await?;
            return Ok(
                copy.map_or_else(|| self.report_released_expiry(), |x| self.report_repeat(x))
            );
        }
        // A submission searches again, because it gets AB03 once the original exists.
        if self.is_resolution
            && self.order.is_ok()
            && ledger.find_entry(refusal_id, 0).await?.is_some()
            && self.list_named_returns(ledger).await?.is_empty()
        {
            return Ok(self.report_closure());
        }
        let _permit = match self.is_resolution && self.order.is_ok() {
            true => Some(ledger.acquire_resolution_permit().await?),
            false => None,
        };
        let search =
            OriginalSearch { original, debtor, counterparty: Some(debtor), excludes_returns: true };
        let Ok(mut found) = search.find_payment_with_retry(ledger).await else {
            // The return may have settled before its unreadable original became ambiguous.
            let earlier = self.find_copy_to_any_bank(ledger).await?;
            return earlier.map(|entry| self.report_repeat(entry)).ok_or(Unavailable);
        };
        let mut is_fully_closed = false;
        // An earlier resolution may have closed fewer names, so a submitter completes its closures.
        if self.order.is_ok()
            && found.as_ref().is_err_and(|x| may_match_later(&search, x))
            && (self.is_resolution
                || is_return_closed(ledger, &self.transaction, &payment, None).await?)
        {
            is_fully_closed = search.states_recorded_reference(ledger).await?;
            close_early_return(ledger, &self.transaction, &payment, &search).await?;
            found = search.find_payment(ledger).await?;
        }
        let rejection = match check_returnable(found, &payment) {
            Ok(found) => {
                let (is_closed, other_copy) = try_join(
                    is_return_closed(ledger, &self.transaction, &payment, Some(&found)),
                    self.find_ambiguous_copy(ledger, &payment, &found.1),
                )
                .await?;
                let (_, original) = found;
                if let Some((other_copy, ambiguity)) = other_copy {
                    let (id, original_id) =
                        (other_copy.get_entry().instruction.id, original.entry.instruction.id);
                    let copy = self.find_copy(ledger, debtor, original_id).await?;
                    return Ok(match (copy, ambiguity) {
                        (Some(entry), _) => self.report_repeat(entry),
                        (None, Some(rejection)) => {
                            final_height.ok_or(Unavailable)?;
                            self.reject_return(rejection)
                        }
                        (None, None) => {
                            self.report_result(id, &TransferResult::Conflict(other_copy))
                        }
                    });
                }
                let transfer = self.to_transfer().map(|transfer| Transfer {
                    expires_at_ms: if is_closed { Some(0) } else { transfer.expires_at_ms },
                    ..transfer
                });
                return self
                    .take_return_number(ledger, payment, transfer, &original, final_height)
                    .await;
            }
            Err(rejection) => rejection,
        };
        let candidates = search.list_candidates(ledger).await?;
        if let Some(entry) = self.find_copy_to_any_bank(ledger).await? {
            return Ok(self.report_repeat(entry));
        }
        final_height.ok_or(Unavailable)?;
        let is_absent = candidates.is_empty() && rejection.reason == Reason::UnknownOriginal;
        let (marker_id, status) = if is_fully_closed
            && self.has_released_expiry(ledger, &search, &candidates, is_absent).await?
            && !self.has_corrected_copy(ledger, &payment, original).await?
        {
            (expiry_id, self.report_released_expiry())
        } else if is_fully_closed && is_absent {
            // Any stated reference may be wrong, and a corrected copy may have settled or be in flight.
            (refusal_id, self.report_closure())
        } else {
            return Ok(self.reject_return(rejection));
        };
        // A later payment or registration can invalidate these conditions, but not the closures.
        ledger.write_once(ledger.build_marker(marker_id)).await?;
        Ok(status)
    }

    /// Returns the ids that have a marker if this return got [`Self::report_released_expiry`] or
    /// [`Self::report_closure`] before its `original`. Both are stored formats. Release 0.5.0 wrote the
    /// first for each such AB03.
    fn derive_answer_ids(&self, payment: &Payment, original: &OriginalPayment) -> [TransferId; 2] {
        let names =
            (self.transaction.get_message_id(), &self.transaction.references.transaction_id);
        let ids = IdElement::ALL.map(|element| original.references.derive_id(element));
        let key = (payment.creditor, payment.amount, names, ids, original.location);
        ["pelham/return/expiry", "pelham/return/refusal"].map(|x| derive_custom_id(x, &key))
    }

    /// Returns whether release 0.4.0 gave these bytes AB03, and either the original `is_absent` or their
    /// `OrgnlUETR` is still the id of none of `candidates`. The marker's id is a stored format.
    async fn has_released_expiry(
        &self,
        ledger: &Ledger<'_>,
        search: &OriginalSearch<'_>,
        candidates: &[CertifiedEntry],
        is_absent: bool,
    ) -> Result<bool, Unavailable> {
        let is_unused = (search.original.references.derive_id(IdElement::Uetr))
            .is_some_and(|uetr| candidates.iter().all(|x| x.get_entry().instruction.id != uetr));
        let Some((_, payload_hash)) =
            self.payload_hashes.first().filter(|_| is_absent || is_unused)
        else {
            return Ok(false);
        };
        let id = derive_custom_id("pelham/return/resolution", &(search.debtor, payload_hash));
        Ok(ledger.find_entry(id, 0).await?.is_some())
    }

    /// Returns whether this return may have settled against a payment that has no entry of the stated
    /// receiver under a reference of `original`: another member's, or one whose `UETR` has no record.
    async fn has_corrected_copy(
        &self,
        ledger: &Ledger<'_>,
        payment: &Payment,
        original: &OriginalPayment,
    ) -> Result<bool, Unavailable> {
        let mut originals = BTreeSet::new();
        for debtor in ledger.list_other_members().filter(|x| *x != payment.creditor) {
            originals.extend(original.references.iter_ids().map(|(_, id)| (debtor, id)));
        }
        if let Some(uetr) = original.references.derive_id(IdElement::Uetr)
            && let Some(id) = find_payment_by_uetr(ledger, payment.creditor, uetr).await?
        {
            originals.insert((payment.creditor, id));
        }
        let search_returns = |(debtor, id)| async move {
            for entry in list_returns(ledger, debtor, id).await? {
                if entry.get_outcome() == Outcome::Settled
                    && (ledger.fetch_booking(&entry).await?)
                        .is_none_or(|booking| self.is_same_return(payment, &booking))
                {
                    return Ok(true);
                }
            }
            Ok(false)
        };
        Ok(try_join_all(originals.into_iter().map(search_returns)).await?.contains(&true))
    }

    /// Like [`Self::find_copy_to_any_bank`], but skips a new attempt after AB03. Without a `RtrId`, that
    /// differs from this return only in its `MsgId`.
    async fn find_copy_after_expiry(
        &self,
        ledger: &Ledger<'_>,
        payment: &Payment,
    ) -> Result<Option<CertifiedEntry>, Unavailable> {
        for entry in self.list_named_returns(ledger).await? {
            let is_copy = match self.compare_entry(ledger, &entry, true).await? {
                Similarity::Copy => (ledger.fetch_booking(&entry).await?)
                    .is_none_or(|booking| self.is_same_return(payment, &booking)),
                similarity => similarity == Similarity::Identical,
            };
            if is_copy {
                return Ok(Some(entry));
            }
        }
        Ok(None)
    }

    /// Returns the entry of this return against another payment, if all that it states also matches
    /// `original`. Releases before 0.5.0 selected either payment by a reference that both have.
    /// If the entry may also be a distinct return, adds the rejection of [`Self::find_ambiguity`].
    async fn find_ambiguous_copy(
        &self,
        ledger: &Ledger<'_>,
        payment: &Payment,
        original: &Booking,
    ) -> Result<Option<(CertifiedEntry, Option<Rejection>)>, Unavailable> {
        let matches_original = |stated: &OriginalPayment| {
            stated.location.is_none()
                && stated.check_references(original).is_ok()
                && stated.check_values(&ledger.get_configuration(), original).is_ok()
        };
        let search_returns = |id| async move {
            for reference in iter_return_references(payment.creditor, id) {
                let Some(entry) = ledger.find_entry(derive_transfer_id(&reference), 0).await?
                else {
                    break;
                };
                if entry.get_cursor() > original.location
                    && payment.has_values(&entry.get_entry().instruction)
                    && let Some(booking) = ledger.fetch_booking(&entry).await?
                    && let is_same = self.is_same_return(payment, &booking)
                    && let ambiguity = (self.find_ambiguity(payment, &booking))
                        .filter(|_| !is_same && entry.get_outcome() == Outcome::Settled)
                    && (is_same || ambiguity.is_some())
                    && let Some(payload) = ledger.fetch_payload(&entry).await?
                    && let Ok(message) = Message::parse(&payload)
                    && message
                        .transactions
                        .iter()
                        .filter_map(|x| x.get_original())
                        .any(matches_original)
                {
                    return Ok(Some((entry, ambiguity)));
                }
            }
            Ok(None)
        };
        let mut ids =
            BTreeSet::from_iter(original.references.to_references().iter_ids().map(|x| x.1));
        ids.remove(&original.entry.instruction.id);
        Ok(try_join_all(ids.into_iter().map(search_returns)).await?.into_iter().flatten().next())
    }

    /// Returns the entry of this return against any payment that it names, by any bank in its chain.
    /// Earlier releases compared fewer references, and read some chains differently.
    async fn find_copy_to_any_bank(
        &self,
        ledger: &Ledger<'_>,
    ) -> Result<Option<CertifiedEntry>, Unavailable> {
        let originals = self.list_named_payments(ledger).await?;
        let searches = originals.into_iter().map(|(debtor, id)| self.find_copy(ledger, debtor, id));
        Ok(try_join_all(searches).await?.into_iter().flatten().next())
    }

    /// Returns the member's returns of each of [`Self::list_named_payments`].
    async fn list_named_returns(
        &self,
        ledger: &Ledger<'_>,
    ) -> Result<Vec<CertifiedEntry>, Unavailable> {
        let originals = self.list_named_payments(ledger).await?.into_iter();
        let returns = try_join_all(originals.map(|(debtor, id)| list_returns(ledger, debtor, id)));
        Ok(returns.await?.concat())
    }

    /// Returns the debtor and the id of each payment that this return may name.
    async fn list_named_payments(
        &self,
        ledger: &Ledger<'_>,
    ) -> Result<Vec<(AccountId, TransferId)>, Unavailable> {
        let Some(original) = self.transaction.get_original() else { return Ok(Vec::new()) };
        let (configuration, mut originals) = (ledger.get_configuration(), Vec::new());
        for debtor in ledger.list_other_members() {
            if self.transaction.may_name_member(&configuration, debtor) {
                originals.extend(original.references.iter_ids().map(|(_, id)| (debtor, id)));
            }
        }
        if let Some(location) = original.location
            && let Some(entry) = ledger.find_entry_at(location).await?
        {
            originals.push((entry.get_entry().debtor, entry.get_entry().instruction.id));
        }
        Ok(originals)
    }

    /// Returns the entry of this return among those of the payment `id` by `debtor`.
    async fn find_copy(
        &self,
        ledger: &Ledger<'_>,
        debtor: AccountId,
        id: TransferId,
    ) -> Result<Option<CertifiedEntry>, Unavailable> {
        for reference in iter_return_references(debtor, id) {
            let Some(entry) = ledger.find_entry(derive_transfer_id(&reference), 0).await? else {
                break;
            };
            if self.matches_entry(ledger, &entry, true).await? {
                return Ok(Some(entry));
            }
        }
        Ok(None)
    }

    /// Submits the return under the first unused number, unless an earlier number is its copy.
    async fn take_return_number(
        &self,
        ledger: &Ledger<'_>,
        payment: Payment,
        transfer: Option<Transfer>,
        returned: &Booking,
        final_height: Option<Height>,
    ) -> Result<TransactionStatus, Unavailable> {
        let original = returned.entry;
        let reject = |rejection| Ok(self.reject_return(rejection));
        let (mut ambiguity, mut has_unreadable_return) = (None, false);
        let mut remaining_amount = original.instruction.amount;
        for reference in iter_return_references(original.debtor, original.instruction.id) {
            let id = derive_transfer_id(&reference);
            let is_allowed = ambiguity.is_none() && payment.amount <= remaining_amount;
            let holder = match transfer.clone().filter(|_| is_allowed) {
                Some(transfer) => {
                    let settlement = ledger.settle_transfer(transfer.with_reference(&reference));
                    match join(settlement, index_return(ledger, &self.transaction, returned))
                        .await
                        .0
                    {
                        TransferResult::Certified(entry) if !entry.get_entry().is_closed_id() => {
                            return self
                                .report_submitted(ledger, id, TransferResult::Certified(entry))
                                .await;
                        }
                        TransferResult::Certified(entry) | TransferResult::Conflict(entry) => entry,
                        result @ TransferResult::NoCreditorKey => {
                            return self.report_submitted(ledger, id, result).await;
                        }
                        // The client cannot compare a retry with an entry whose key is lost.
                        TransferResult::Unknown => {
                            ledger.find_entry(id, 0).await?.ok_or(Unavailable)?
                        }
                    }
                }
                None => match ledger.find_entry(id, final_height.unwrap_or(0)).await? {
                    Some(entry) => entry,
                    None if final_height.is_none() => return Err(Unavailable),
                    None => {
                        // The refusal must outlast a recovery of the key.
                        if has_unreadable_return && self.order.is_ok() {
                            close_return(ledger, &self.transaction, &payment, returned.location)
                                .await?;
                        }
                        return reject(
                            ambiguity.unwrap_or_else(|| reject_excess(&payment, remaining_amount)),
                        );
                    }
                },
            };
            let Some(booking) = ledger.fetch_booking(&holder).await? else {
                has_unreadable_return = true;
                ambiguity = ambiguity.or_else(|| Some(reject_unreadable(&holder)));
                continue;
            };
            if self.is_same_return(&payment, &booking) {
                // An earlier release may have told the two apart, and given this one a later number.
                let copy = match self.matches_entry(ledger, &holder, true).await? {
                    true => Some(holder.clone()),
                    false => {
                        self.find_copy(ledger, original.debtor, original.instruction.id).await?
                    }
                };
                return Ok(match copy {
                    Some(entry) => self.report_repeat(entry),
                    None => self.report_result(id, &TransferResult::Conflict(holder)),
                });
            }
            if holder.get_outcome() == Outcome::Settled {
                remaining_amount = (remaining_amount - booking.entry.instruction.amount).max(0);
                ambiguity = ambiguity.or_else(|| self.find_ambiguity(&payment, &booking));
            }
        }
        let detail = format!("the payment already has {MAX_RETURN_COUNT} returns; send a pacs.009");
        reject(Rejection::new(Reason::Forbidden, detail))
    }

    /// Returns AG09 for a return that closures stop for every payment with its stated references.
    fn report_closure(&self) -> TransactionStatus {
        let detail = "the return was resolved while no payment had its references, and never settles \
                      with them; a corrected copy may have settled, so keep the RtrId until a \
                      submission gets AB03";
        self.build_status(Status::Rejected(Rejection::new(Reason::UnknownOriginal, detail)))
    }

    /// Returns the AB03 that release 0.4.0 or 0.5.0 gave this return without an original.
    fn report_released_expiry(&self) -> TransactionStatus {
        let detail = "the return was resolved before it could be sent; a new attempt needs a new RtrId, \
                      but if a reference or the receiving bank was wrong, a corrected copy may have \
                      settled";
        self.build_status(Status::Rejected(Rejection::new(Reason::Expired, detail)))
    }

    fn reject_return(&self, rejection: Rejection) -> TransactionStatus {
        self.build_status(Status::Rejected(self.order.as_ref().err().cloned().unwrap_or(rejection)))
    }

    /// Decides for an earlier return of the same payment. Some systems change the letter case of a
    /// `RtrId`, and others count with it, so the amount then decides.
    fn is_same_return(&self, payment: &Payment, booking: &Booking) -> bool {
        let (earlier, instruction) = (&booking.references, &booking.entry.instruction);
        match self.transaction.references.transaction_id.as_ref().zip(earlier.return_id.as_ref()) {
            Some((own_id, earlier_id)) => {
                own_id == earlier_id
                    || (own_id.eq_ignore_ascii_case(earlier_id) && payment.has_values(instruction))
            }
            None => {
                earlier.is_return()
                    && self.transaction.get_message_id() == earlier.message_id.as_deref()
            }
        }
    }

    /// Without two `RtrId` values, the `settled` return of the same amount may be another return, or
    /// this one in a regenerated message.
    fn find_ambiguity(&self, payment: &Payment, settled: &Booking) -> Option<Rejection> {
        let has_two_ids = self.transaction.references.transaction_id.is_some()
            && settled.references.return_id.is_some();
        (!has_two_ids && settled.entry.instruction.amount == payment.amount).then(|| {
            let detail = format!(
                "the return at {} settled the same amount; two returns of one amount both need a RtrId",
                format_ledger_reference(settled.location)
            );
            Rejection::new(Reason::ConflictingId, detail)
        })
    }
}

/// Returns the member's entries under the return numbers of the payment `id` by `debtor`, in order.
async fn list_returns(
    ledger: &Ledger<'_>,
    debtor: AccountId,
    id: TransferId,
) -> Result<Vec<CertifiedEntry>, Unavailable> {
    let mut entries = Vec::new();
    for reference in iter_return_references(debtor, id) {
        let Some(entry) = ledger.find_entry(derive_transfer_id(&reference), 0).await? else {
            break;
        };
        entries.push(entry);
    }
    Ok(entries)
}

/// Returns whether a later payment may end the `rejection` of `search`. A transfer that is no message
/// needs no registered element.
fn may_match_later(search: &OriginalSearch<'_>, rejection: &Rejection) -> bool {
    rejection.reason == Reason::UnknownOriginal
        || (rejection.reason == Reason::MissingElement && search.get_primary_id().is_some())
}

fn check_returnable(found: Match, payment: &Payment) -> Match {
    let (entry, booking) = found?;
    let Entry { debtor, instruction, outcome } = booking.entry;
    let (reason, detail) = if debtor != payment.creditor {
        (Reason::Forbidden, "is the signing member's own; only its creditor can return it".into())
    } else if booking.references.is_return() {
        (Reason::UnknownOriginal, "is itself a return; reverse it with a pacs.009".into())
    } else if outcome != Outcome::Settled {
        (Reason::UnknownOriginal, format!("has the outcome {}", outcome.get_name()))
    } else if instruction.currency != payment.currency.code {
        (
            Reason::WrongAmount,
            format!("is in {}, not in {}", instruction.currency, payment.currency.code),
        )
    } else {
        return Ok((entry, booking));
    };
    Err(Rejection::new(reason, format!("the original payment {detail}")))
}

fn reject_unreadable(earlier: &CertifiedEntry) -> Rejection {
    let (outcome, location) = (earlier.get_outcome().get_name(), earlier.get_cursor());
    let detail = format!(
        "the return at {} has the outcome {outcome} and may be this one, but its key is lost; pay a \
         further return with a pacs.009",
        format_ledger_reference(location)
    );
    Rejection::new(Reason::ConflictingId, detail)
}

fn reject_excess(payment: &Payment, remaining_amount: i64) -> Rejection {
    let [amount, remaining] =
        [payment.amount, remaining_amount].map(|amount| payment.currency.format_amount(amount));
    let detail = format!("RtrdIntrBkSttlmAmt {amount} exceeds the {remaining} not yet returned");
    Rejection::new(Reason::WrongAmount, detail)
}
