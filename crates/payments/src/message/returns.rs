//! Settles the transactions of a pacs.004.
//!
//! The returns of one payment are numbered, and a return's transfer id follows from the payment's
//! debtor, its id and that number. A submitter takes a number only after it has read the certified
//! entries of all lower ones, and the ledger gives each id to one instruction. So it knows exactly
//! what has been returned, whoever submits concurrently. See `journal/returns-and-notices.md`.

use futures_util::future::join;
use pelham_client::{CertifiedEntry, TransferResult};
use pelham_iso20022::{
    BankReferences, Payment, Reason, Rejection,
    camt053::Booking,
    format_ledger_reference, format_return_reference,
    pacs002::{Status, TransactionStatus},
};
use pelham_types::{Entry, Height, Outcome, derive_transfer_id};

use super::{
    original::OriginalSearch, return_index::index_return, transaction::PreparedTransaction,
};
use crate::ledger::{Ledger, Unavailable};

/// The most returns of one payment, including those that the ledger rejected.
const MAX_RETURN_COUNT: u32 = 100;

/// Iterates over the references of the possible returns of `original`, in order.
pub(super) fn iter_return_references(original: Entry) -> impl Iterator<Item = String> {
    (1..=MAX_RETURN_COUNT).map(move |number| {
        format_return_reference(original.debtor, original.instruction.id, number)
    })
}

impl PreparedTransaction {
    /// Pays a valid return at most once, if the original has enough left. An invalid one is never
    /// sent, but gets the outcome of its earlier submission.
    pub async fn settle_return(
        &self,
        ledger: &Ledger<'_>,
    ) -> Result<TransactionStatus, Unavailable> {
        let Some((payment, original)) = self.payment.zip(self.transaction.get_original()) else {
            return Ok(self.get_local_status());
        };
        if self.order.is_ok() {
            self.confirm_start(ledger, &payment).await?;
        }
        let final_height = self.find_final_height(ledger).await?;
        let debtor = payment.creditor;
        let search = OriginalSearch { original, debtor, counterparty: Some(debtor) };
        let found = search.find_payment_with_retry(ledger).await?;
        match found.and_then(|(entry, _)| check_returnable(&entry, &payment)) {
            Ok(original) => self.take_return_number(ledger, payment, original, final_height).await,
            Err(rejection) => {
                let earlier = self.find_unmatched_copy(ledger, &search).await?;
                Ok(earlier.map_or_else(|| self.reject_return(rejection), |x| self.report_repeat(x)))
            }
        }
    }

    /// Returns the entry of this return if an earlier release, which compared fewer references,
    /// booked it against a payment that `search` refuses.
    async fn find_unmatched_copy(
        &self,
        ledger: &Ledger<'_>,
        search: &OriginalSearch<'_>,
    ) -> Result<Option<CertifiedEntry>, Unavailable> {
        for candidate in search.list_candidates(ledger).await? {
            for reference in iter_return_references(*candidate.get_entry()) {
                let Some(entry) = ledger.find_entry(derive_transfer_id(&reference), 0).await?
                else {
                    break;
                };
                if self.matches_entry(ledger, &entry, true).await? {
                    return Ok(Some(entry));
                }
            }
        }
        Ok(None)
    }

    /// Submits the return under the first unused number, unless an earlier number is its copy.
    async fn take_return_number(
        &self,
        ledger: &Ledger<'_>,
        payment: Payment,
        original: Entry,
        final_height: Option<Height>,
    ) -> Result<TransactionStatus, Unavailable> {
        let reject = |rejection| Ok(self.reject_return(rejection));
        let mut ambiguity = None;
        let mut remaining_amount = original.instruction.amount;
        for reference in iter_return_references(original) {
            let id = derive_transfer_id(&reference);
            let is_allowed = ambiguity.is_none() && payment.amount <= remaining_amount;
            let holder = match self.to_transfer().filter(|_| is_allowed) {
                Some(transfer) => {
                    let settlement = ledger.settle_transfer(transfer.with_reference(&reference));
                    match join(settlement, index_return(ledger, &self.transaction, original))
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
                        TransferResult::Unknown => return Err(Unavailable),
                    }
                }
                None => match ledger.find_entry(id, final_height.unwrap_or(0)).await? {
                    Some(entry) => entry,
                    None if final_height.is_none() => return Err(Unavailable),
                    None => {
                        return reject(
                            ambiguity.unwrap_or_else(|| reject_excess(&payment, remaining_amount)),
                        );
                    }
                },
            };
            let booking = ledger.fetch_booking(&holder).await?.ok_or(Unavailable)?;
            if self.is_same_return(&booking.references) {
                return self.report_submitted(ledger, id, TransferResult::Conflict(holder)).await;
            }
            if holder.get_outcome() == Outcome::Settled {
                remaining_amount = (remaining_amount - booking.entry.instruction.amount).max(0);
                ambiguity = ambiguity.or_else(|| self.find_ambiguity(&payment, &booking));
            }
        }
        let detail = format!("the payment already has {MAX_RETURN_COUNT} returns; send a pacs.009");
        reject(Rejection::new(Reason::Forbidden, detail))
    }

    fn reject_return(&self, rejection: Rejection) -> TransactionStatus {
        self.build_status(Status::Rejected(self.order.as_ref().err().cloned().unwrap_or(rejection)))
    }

    /// Decides for an earlier return of the same payment.
    fn is_same_return(&self, earlier: &BankReferences) -> bool {
        match self.transaction.references.transaction_id.as_ref().zip(earlier.return_id.as_ref()) {
            Some((own_id, earlier_id)) => own_id.eq_ignore_ascii_case(earlier_id),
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

fn check_returnable(original: &CertifiedEntry, payment: &Payment) -> Result<Entry, Rejection> {
    let entry @ Entry { debtor, instruction, outcome } = *original.get_entry();
    let (reason, detail) = if debtor != payment.creditor {
        (Reason::Forbidden, "is the signing member's own; only its creditor can return it".into())
    } else if outcome != Outcome::Settled {
        (Reason::UnknownOriginal, format!("has the outcome {}", outcome.get_name()))
    } else if instruction.currency != payment.currency.code {
        (
            Reason::WrongAmount,
            format!("is in {}, not in {}", instruction.currency, payment.currency.code),
        )
    } else {
        return Ok(entry);
    };
    Err(Rejection::new(reason, format!("the original payment {detail}")))
}

fn reject_excess(payment: &Payment, remaining_amount: i64) -> Rejection {
    let [amount, remaining] =
        [payment.amount, remaining_amount].map(|amount| payment.currency.format_amount(amount));
    let detail = format!("RtrdIntrBkSttlmAmt {amount} exceeds the {remaining} not yet returned");
    Rejection::new(Reason::WrongAmount, detail)
}
