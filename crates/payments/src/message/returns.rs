//! Settles the transactions of a pacs.004.
//!
//! The returns of one payment are numbered, and a return's transfer id follows from the payment's
//! debtor, its id and that number. A submitter takes a number only after it has read the certified
//! entries of all lower ones, and the ledger gives each id to one instruction. So it knows exactly
//! what has been returned, whoever submits concurrently. See `journal/returns-and-notices.md`.

use std::time::Duration;

use pelham_client::{CertifiedEntry, TransferResult};
use pelham_iso20022::{
    BankReferences, OriginalPayment, Payment, Reason, Rejection, format_return_reference,
    pacs002::{Status, TransactionStatus},
};
use pelham_types::{Entry, Outcome, derive_transfer_id};

use super::{
    ledger::{Ledger, Unavailable},
    original::OriginalSearch,
    transaction::PreparedTransaction,
};

/// The most returns of one payment, including those that the ledger rejected.
const MAX_RETURN_COUNT: u32 = 100;
const SEARCH_RETRY_DELAY: Duration = Duration::from_millis(500);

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
        let Some(((payment, _), original)) = self.payment.zip(self.transaction.get_original())
        else {
            return Ok(self.get_local_status());
        };
        let reject = |rejection| {
            Ok(self.build_status(Status::Rejected(
                self.order.as_ref().err().cloned().unwrap_or(rejection),
            )))
        };
        if self.order.is_ok() {
            self.confirm_start(ledger, &payment).await?;
        }
        let final_height = self.find_final_height(ledger).await?;
        let original = match find_returned_entry(ledger, original, &payment).await? {
            Ok(entry) => entry,
            Err(rejection) => return reject(rejection),
        };
        let mut remaining_amount = original.instruction.amount;
        for reference in iter_return_references(original) {
            let id = derive_transfer_id(&reference);
            let holder = match self.to_transfer().filter(|_| payment.amount <= remaining_amount) {
                Some(transfer) => {
                    match ledger.settle_transfer(transfer.with_reference(&reference)).await {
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
                    None => return reject(reject_excess(&payment, remaining_amount)),
                },
            };
            let booking = ledger.fetch_booking(&holder).await?.ok_or(Unavailable)?;
            if self.is_same_return(&payment, &booking.entry, &booking.references) {
                return self.report_submitted(ledger, id, TransferResult::Conflict(holder)).await;
            }
            if holder.get_outcome() == Outcome::Settled {
                remaining_amount = (remaining_amount - booking.entry.instruction.amount).max(0);
            }
        }
        let detail = format!("the payment already has {MAX_RETURN_COUNT} returns; send a pacs.009");
        reject(Rejection::new(Reason::Forbidden, detail))
    }

    /// Decides for an earlier return of the same payment. Without two `RtrId` values, a settled
    /// return of the same amount may be this one in a regenerated message, so it counts as the same.
    fn is_same_return(&self, payment: &Payment, entry: &Entry, earlier: &BankReferences) -> bool {
        match self.transaction.references.transaction_id.as_ref().zip(earlier.return_id.as_ref()) {
            Some((own_id, earlier_id)) => own_id.eq_ignore_ascii_case(earlier_id),
            None => {
                (earlier.is_return()
                    && self.transaction.get_message_id() == earlier.message_id.as_deref())
                    || (entry.outcome == Outcome::Settled
                        && entry.instruction.amount == payment.amount)
            }
        }
    }
}

/// Returns the settled entry that `payment` reverses.
async fn find_returned_entry(
    ledger: &Ledger<'_>,
    original: &OriginalPayment,
    payment: &Payment,
) -> Result<Result<Entry, Rejection>, Unavailable> {
    let debtor = payment.creditor;
    let search = OriginalSearch { original, debtor, counterparty: Some(debtor) };
    let mut result = search.find_payment(ledger).await?;
    if result.as_ref().is_err_and(|rejection| rejection.reason == Reason::UnknownOriginal) {
        // The bank may know the payment from a validator that is ahead of those that answered.
        tokio::time::sleep(SEARCH_RETRY_DELAY).await;
        result = search.find_payment(ledger).await?;
    }
    Ok(result.and_then(|(entry, _)| check_returnable(&entry, payment)))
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
