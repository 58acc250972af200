//! Pays one transaction of a pacs.004, if its original has enough left.
//!
//! A return's key is the first unused *slot* of its original. The slot carries the amount, and gets an
//! entry only if the return settles. Slots are taken in order, so the sum of the lower ones is what has
//! been returned, whichever connectors run concurrently.

use futures_util::{StreamExt, future::join, stream};
use pelham_client::{CertifiedEntry, Transfer, TransferResult};
use pelham_iso20022::{
    Payment, Reason, Rejection,
    camt053::Booking,
    format_return_reference,
    pacs002::{Status, TransactionStatus},
};
use pelham_types::{AccountId, CloseReason, Entry, Kind, Outcome, TransferId, derive_transfer_id};

use super::{selection::Search, transaction::PreparedTransaction};
use crate::{
    Ledger, Unavailable,
    ledger::confirm_read,
    legacy::{self, Relation},
    settlement::build_status,
};

/// The most slots of one payment.
pub(crate) const MAX_RETURN_COUNT: u32 = 100;

/// Reads are admitted in FIFO order, so without this limit no return of a large message would finish
/// before nearly all of its reads.
const MAX_CONCURRENT_RETURNS: usize = 1024;
/// The most returns with an entry that await it at a time.
const MAX_CONCURRENT_REPEATS: usize = 8192;
/// In a shorter message, each return looks up its own id.
const MIN_PARTITIONED_COUNT: usize = 64;

/// Returns the status of each of `returns`. Those that have an entry are answered beside the others, so that they do not
/// use up the timeout of each attempt.
pub(super) async fn settle_returns(
    ledger: &impl Ledger,
    returns: &[&PreparedTransaction],
) -> Vec<TransactionStatus> {
    let checks = Vec::from_iter(returns.iter().map(|item| async move {
        returns.len() >= MIN_PARTITIONED_COUNT
            && item.validity.is_ok()
            && ledger.has_entry(item.transaction.derive_return_id()).await == Ok(true)
    }));
    let used_flags: Vec<_> = stream::iter(checks).buffered(MAX_CONCURRENT_REPEATS).collect().await;
    let settle_partition = |is_used: bool, max_concurrent_count| {
        let items = returns.iter().zip(&used_flags).filter(|(_, flag)| **flag == is_used);
        let pending = Vec::from_iter(items.map(|(item, _)| async move {
            let id = item.transaction.derive_return_id();
            let status = Box::pin(item.settle_return(ledger, id, is_used)).await;
            status.unwrap_or_else(|Unavailable| item.build_status(Some(id), Status::Pending))
        }));
        stream::iter(pending).buffered(max_concurrent_count).collect::<Vec<_>>()
    };
    let (new_statuses, repeat_statuses) = join(
        settle_partition(false, MAX_CONCURRENT_RETURNS),
        settle_partition(true, MAX_CONCURRENT_REPEATS),
    )
    .await;
    let mut statuses = [new_statuses, repeat_statuses].map(Vec::into_iter);
    used_flags.iter().filter_map(|is_used| statuses[usize::from(*is_used)].next()).collect()
}

impl PreparedTransaction {
    /// Pays the return `id` at most once. `is_used` is true if `id` is known to have an entry.
    pub async fn settle_return(
        &self,
        ledger: &impl Ledger,
        id: TransferId,
        is_used: bool,
    ) -> Result<TransactionStatus, Unavailable> {
        let old_return =
            legacy::find_return(ledger, &self.transaction, self.payment.as_ref()).await?;
        let status = self.answer_return(ledger, id, is_used, old_return.clone()).await?;
        Ok(match (old_return, &status.status) {
            // The transaction may be that return, whatever has become of `id`.
            (Some((Relation::Unverified, entry)), Status::Rejected(_)) => {
                build_status(status.references, id, &TransferResult::Unverified(entry))
            }
            _ => status,
        })
    }

    async fn answer_return(
        &self,
        ledger: &impl Ledger,
        id: TransferId,
        is_used: bool,
        old_return: Option<(Relation, CertifiedEntry)>,
    ) -> Result<TransactionStatus, Unavailable> {
        // Until then, an old return under another original has not used up `id`.
        if old_return.is_none() {
            ledger.wait_for_return_ids().await?;
        }
        let close_reason = match old_return {
            Some((Relation::Copy, entry)) => {
                let id = entry.get_entry().instruction.id;
                return self.report_result(ledger, id, TransferResult::Conflict(entry)).await;
            }
            // Only a close keeps this answer after a key loss.
            Some((_, entry)) if self.validity.is_ok() || self.is_resolution => {
                Some(CloseReason::Duplicate { related_id: entry.get_entry().instruction.id })
            }
            // A gateway answers the closes of used ids with their entries in ranges, and a look-up with one receipt.
            _ => (self.is_resolution || is_used).then_some(CloseReason::Resolved),
        };
        let transfer = self.build_transfer(ledger, id);
        let result = match (close_reason, &self.validity) {
            (Some(reason), _) => ledger.submit_transfer(transfer.into_close(reason)).await,
            (None, Err(rejection)) => {
                return self.refuse(ledger, Some(id), rejection.clone()).await;
            }
            (None, Ok(_)) => {
                // A repeat then needs neither its original nor the slots.
                if let Some(entry) = ledger.find_entry(ledger.get_member(), id, 0).await? {
                    return self.report_entry(ledger, id, entry).await;
                }
                self.wait_for_start(ledger).await?;
                match self.select_original(ledger).await? {
                    Ok(original) => {
                        // A copy that has passed this check before the other payment was certified can still settle.
                        let search = self.build_search(original.debtor);
                        let check = search.check_own_reference(ledger, original.instruction.id);
                        if let Err(rejection) = Box::pin(check).await? {
                            return Box::pin(self.close_refused_id(ledger, id, rejection)).await;
                        }
                        let transfer = Transfer { creditor: original.debtor, ..transfer };
                        self.take_slot(ledger, transfer, original).await?
                    }
                    Err(rejection)
                        if Box::pin(self.has_original_by_removed_entry(ledger)).await? =>
                    {
                        return Box::pin(self.close_refused_id(ledger, id, rejection)).await;
                    }
                    Err(rejection) => return self.refuse(ledger, Some(id), rejection).await,
                }
            }
        };
        self.report_result(ledger, id, result).await
    }

    /// A return goes to the member that has paid, although the bank that it names may have moved since.
    async fn select_original(
        &self,
        ledger: &impl Ledger,
    ) -> Result<Result<Entry, Rejection>, Unavailable> {
        let payment = self.payment.expect("a valid return has a payment");
        let mut selection = self.select_original_of(ledger, payment).await?;
        for &creditor in &self.former_creditors {
            let former = Box::pin(self.select_original_of(ledger, Payment { creditor, ..payment }));
            selection = match (selection, former.await?) {
                (Ok(Entry { debtor, .. }), Ok(_)) => {
                    let detail = format!(
                        "payments of members {debtor} and {creditor} have these references; name the \
                         paying member in InstdAgt, or state the location in OrgnlClrSysRef"
                    );
                    return Ok(Err(Rejection::new(Reason::MissingElement, detail)));
                }
                (selection, former) => former.or(selection),
            };
        }
        Ok(selection)
    }

    /// Returns whether a copy that a removed directory entry has routed would select an original, and so can still settle.
    async fn has_original_by_removed_entry(
        &self,
        ledger: &impl Ledger,
    ) -> Result<bool, Unavailable> {
        let payment = self.payment.expect("a valid return has a payment");
        let is_searched =
            |x: &AccountId| *x == payment.creditor || self.former_creditors.contains(x);
        for &creditor in self.removed_creditors.iter().filter(|x| !is_searched(x)) {
            if self.select_original_of(ledger, Payment { creditor, ..payment }).await?.is_ok() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the search for the original among the payments of `debtor`.
    fn build_search(&self, debtor: AccountId) -> Search<'_> {
        let original = self.transaction.get_original().expect("a valid return has an original");
        Search { original, debtor, counterparty: Some(debtor) }
    }

    async fn select_original_of(
        &self,
        ledger: &impl Ledger,
        payment: Payment,
    ) -> Result<Result<Entry, Rejection>, Unavailable> {
        let search = self.build_search(payment.creditor);
        let selection = confirm_read(
            ledger,
            || search.select_payment(ledger),
            |selection| selection.as_ref().is_ok_and(|(_, entry)| !entry.get_outcome().is_final()),
        )
        .await?;
        let check = |(booking, certified)| Ok((check_returnable(&booking, &payment)?, certified));
        let (entry, certified) = match selection.and_then(check) {
            Ok(selected) => selected,
            Err(rejection) => return Ok(Err(rejection)),
        };
        let result = legacy::check_old_original(ledger, &self.transaction, &payment, &certified);
        Ok(Box::pin(result).await?.map(|()| entry))
    }

    /// Submits `transfer` with the first unused slot of `original`, or else closes its id.
    async fn take_slot(
        &self,
        ledger: &impl Ledger,
        transfer: Transfer,
        Entry { debtor, instruction: original, .. }: Entry,
    ) -> Result<TransferResult, Unavailable> {
        let transfer = transfer.with_kind(Kind::Return { original_id: original.id });
        // Without a `RtrId`, a further return could be this one in a regenerated message.
        let is_sole_return = self.transaction.get_return_id().is_none();
        let slot_amount = if is_sole_return { original.amount } else { transfer.amount };
        let (mut remaining_amount, mut reason) = (original.amount, CloseReason::ExcessReturn);
        for number in 1..=MAX_RETURN_COUNT {
            let slot_id = derive_transfer_id(&format_return_reference(debtor, original.id, number));
            let holder = match ledger.find_entry(ledger.get_member(), slot_id, 0).await? {
                Some(holder) => holder,
                None if transfer.amount > remaining_amount => break,
                None => {
                    let attempt = transfer.clone().with_slot(slot_id, slot_amount);
                    match ledger.submit_transfer(attempt).await {
                        TransferResult::Conflict(holder)
                            if holder.get_entry().instruction.id == slot_id =>
                        {
                            holder
                        }
                        result => return Ok(result),
                    }
                }
            };
            remaining_amount =
                remaining_amount.saturating_sub(find_returned_amount(ledger, &holder).await?);
            if is_sole_return && remaining_amount < original.amount {
                reason = CloseReason::Duplicate { related_id: slot_id };
                break;
            }
        }
        // If a copy of this return has one of the slots, the ledger skips the close and shows that copy.
        Ok(ledger.submit_transfer(transfer.into_close(reason)).await)
    }
}

/// Before release 0.7.0, the entry under a slot's id was the return itself, with any outcome. A return
/// that its receiver must accept takes its slot when it is reserved, and counts unless it has failed.
async fn find_returned_amount(
    ledger: &impl Ledger,
    holder: &CertifiedEntry,
) -> Result<i64, Unavailable> {
    let Entry { debtor, instruction, mut outcome } = *holder.get_entry();
    if let Kind::Slot { payment_id } = instruction.kind {
        let completion = ledger.find_entry(debtor.to_completion_range(), payment_id, 0).await?;
        outcome = completion.map_or(Outcome::Settled, |entry| entry.get_outcome());
    }
    Ok(if outcome == Outcome::Settled { instruction.amount } else { 0 })
}

fn check_returnable(original: &Booking, payment: &Payment) -> Result<Entry, Rejection> {
    let entry @ Entry { debtor, instruction, outcome } = original.entry;
    let (reason, detail) = if debtor != payment.creditor {
        (Reason::Forbidden, "is the signing member's own; only its creditor can return it".into())
    } else if original.references.original_id.is_some() {
        (Reason::UnknownOriginal, "is itself a return; reverse it with a pacs.009".into())
    } else if outcome != Outcome::Settled {
        (Reason::UnknownOriginal, format!("has the outcome {}", entry.get_outcome_name()))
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
