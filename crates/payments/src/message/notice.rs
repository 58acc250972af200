//! Delivers a message that moves no money as the payload of a notice. A camt.056 first cancels those of
//! its payments that are queued.

use std::{collections::BTreeSet, slice};

use bytes::Bytes;
use futures_util::future::{join_all, try_join_all};
use pelham_client::{CertifiedEntry, PayloadResult, Transfer, TransferResult};
use pelham_iso20022::{
    Notice, OriginalPayment, Reason, References, Rejection, Request, Routing, derive_custom_id,
    pacs002::{Status, TransactionStatus},
};
use pelham_types::{AccountId, AccountStatus, CloseReason, Outcome, Role};

use super::selection::{Search, Selection};
use crate::{
    Ledger, Unavailable, find_earlier_result, open_payments::cancel_payment,
    settlement::build_status,
};

/// A notice that has passed the checks that need no network.
pub(super) struct PreparedNotice {
    notice: Notice,
    pub transfer: Transfer,
    /// The same notice under each other id that it may have: that of each member, if the directory decides its receiver.
    /// Validators serve no earlier directory.
    former_transfers: Vec<Transfer>,
    /// The members that have settled for the receiving bank, and so may be the other party of its payments.
    former_receivers: BTreeSet<AccountId>,
    /// The Unix time by whose directory it is routed.
    time_ms: u64,
    /// Present if an earlier directory accepts the notice that this one refuses: the start of this business day.
    /// A copy may then be in flight, so only a close of the id makes the rejection final.
    close_time_ms: Option<u64>,
}

impl PreparedNotice {
    /// Checks `notice`, which was parsed from `bytes`, as a message from `signer`.
    pub fn new(routing: Routing, signer: AccountId, mut notice: Notice, bytes: &Bytes) -> Self {
        let Routing { configuration, time_ms, .. } = routing;
        let former_receivers = notice.list_former_receivers(routing, signer);
        let former_receiver = former_receivers.first().copied();
        let resolution = (notice.resolve_receiver(routing, signer)).or_else(|rejection| {
            former_receiver.filter(|_| notice.is_about_payments()).ok_or(rejection)
        });
        let is_direct = resolution.is_ok() && !notice.may_have_indirect_receiver(configuration);
        let close_time_ms =
            (resolution.is_err() && former_receiver.is_some()).then(|| routing.get_start_ms());
        let bank_id = notice.derive_bank_id(configuration);
        let receiver = resolution.unwrap_or_else(|rejection| {
            // It is never sent, but may have been delivered. No notice to the signer has an entry.
            notice.payments = Err(notice.payments.clone().err().unwrap_or(rejection));
            former_receiver.unwrap_or(signer)
        });
        let build_transfer = |receiver| {
            // The derivation is a stored format.
            let id = derive_custom_id("pelham/notice", &(&notice.type_name, receiver, &notice.id));
            Transfer::new_notice(id, receiver, bytes.clone())
                .with_content_digest(notice.content_digest)
        };
        let transfer = match bank_id {
            Some(id) => Transfer { id, has_indirect_creditor: true, ..build_transfer(receiver) },
            None => build_transfer(receiver),
        };
        let members = configuration.iter_accounts().map(|(member, _)| member);
        let former_transfers = (members.filter(|member| !is_direct || *member == receiver))
            .map(build_transfer)
            .filter(|x| x.id != transfer.id)
            .collect();
        Self { transfer, former_transfers, former_receivers, time_ms, close_time_ms, notice }
    }

    /// Returns why the notice may not be sent.
    pub fn get_rejection(&self) -> Option<&Rejection> {
        self.notice.payments.as_ref().err()
    }

    /// Iterates over the payments that the notice names.
    pub fn iter_subjects(&self) -> impl Iterator<Item = &OriginalPayment> {
        self.notice.payments.iter().flatten()
    }

    /// Returns whether the notice has an entry with the same content. A close of its id matches any content,
    /// and so does not count.
    pub async fn has_own_entry(&self, ledger: &impl Ledger) -> bool {
        let own = find_earlier_result(ledger, slice::from_ref(&self.transfer)).await;
        matches!(own, Some(TransferResult::Certified(x)) if x.get_entry().get_role() != Role::Close)
    }

    /// Returns the status of each cancelled payment, and then that of the notice. It is committed at most
    /// once, and not at all if each of its payments is cancelled. It is rejected as a whole only if none is.
    pub async fn deliver_once(
        &self,
        ledger: &impl Ledger,
    ) -> Result<Vec<TransactionStatus>, Rejection> {
        let state = async {
            let (transfer, selection) = self.select_receiver(ledger).await?;
            let earlier = self.find_result(ledger, transfer, &selection).await?;
            Ok::<_, Unavailable>((transfer, selection, earlier))
        };
        let Ok((transfer, selection, earlier)) = state.await else {
            return Ok(vec![report_result(&self.transfer, &TransferResult::Unknown)]);
        };
        let payments = selection.as_deref().unwrap_or_default();
        // A message whose id may be another one's must change nothing.
        let may_cancel = matches!(earlier, None | Some(TransferResult::Certified(_)));
        let mut statuses = self.cancel_queued_payments(ledger, payments, may_cancel).await;
        if !statuses.is_empty() && statuses.len() == payments.len() {
            return Ok(statuses);
        }
        let result = match (earlier, selection, self.close_time_ms) {
            (Some(result), _, _) => result,
            (None, Ok(_), _) => {
                let result = ledger.submit_transfer(transfer.clone()).await;
                self.inspect_conflict(ledger, result).await
            }
            (None, Err(rejection), Some(time_ms)) => {
                self.close_refused_id(ledger, time_ms, rejection).await?
            }
            (None, Err(rejection), None) => return Err(rejection),
        };
        let status = report_result(transfer, &result);
        match status.status {
            Status::Rejected(rejection) if statuses.is_empty() => return Err(rejection),
            _ => statuses.push(status),
        }
        Ok(statuses)
    }

    /// Returns `rejection` once the id is closed, or else the result of the copy that has got it first.
    async fn close_refused_id(
        &self,
        ledger: &impl Ledger,
        time_ms: u64,
        mut rejection: Rejection,
    ) -> Result<TransferResult, Rejection> {
        if ledger.wait_until_time(time_ms).await.is_err() {
            return Ok(TransferResult::Unknown);
        }
        let close = Transfer::new_close(self.transfer.id, CloseReason::Resolved);
        match ledger.submit_transfer(close).await.get_entry() {
            None => Ok(TransferResult::Unknown),
            Some(entry) if entry.get_entry().get_role() == Role::Close => {
                rejection.detail += "; the id is closed, so a new attempt needs a new id";
                Err(rejection)
            }
            Some(entry) => Ok(ledger.compare_entry(&self.transfer, entry.clone()).await),
        }
    }

    /// Returns the notice's transfer and its payments. It goes to their other party, although the bank that it names
    /// may have left that member, because a copy that was routed before may still take effect.
    async fn select_receiver(
        &self,
        ledger: &impl Ledger,
    ) -> Result<(&Transfer, Result<Vec<CertifiedEntry>, Rejection>), Unavailable> {
        let selection = self.select_payments(ledger, self.transfer.creditor).await?;
        let searches = (self.former_transfers.iter())
            .filter(|x| selection.is_err() && self.former_receivers.contains(&x.creditor))
            .filter(|_| self.notice.is_about_payments())
            .map(async |x| Ok((x, self.select_payments(ledger, x.creditor).await?)));
        let mut matches = try_join_all(Vec::from_iter(searches)).await?;
        matches.retain(|(_, selection)| selection.is_ok());
        Ok(if matches.len() == 1 { matches.remove(0) } else { (&self.transfer, selection) })
    }

    /// Returns the notice's result if it has one. The id of `transfer` is looked up only if the notice would be
    /// refused without a close, or would cancel a payment.
    async fn find_result(
        &self,
        ledger: &impl Ledger,
        transfer: &Transfer,
        selection: &Result<Vec<CertifiedEntry>, Rejection>,
    ) -> Result<Option<TransferResult>, Unavailable> {
        let searches = (self.former_transfers.iter().chain([&self.transfer]))
            .filter(|x| x.id != transfer.id)
            .map(|x| self.find_former_result(ledger, x));
        let former_results = try_join_all(Vec::from_iter(searches)).await?;
        if let Some(result) = former_results.into_iter().flatten().next() {
            return Ok(Some(result));
        }
        let is_queued = |entry: &CertifiedEntry| entry.get_outcome() == Outcome::Queued;
        if !selection.as_ref().is_ok_and(|payments| !payments.iter().any(is_queued))
            && self.close_time_ms.is_none()
            && let Some(entry) = ledger.find_entry(ledger.get_member(), transfer.id, 0).await?
        {
            let result = ledger.compare_entry(transfer, entry).await;
            return Ok(Some(self.inspect_conflict(ledger, result).await));
        }
        Ok(None)
    }

    /// Returns the result of `transfer`, which has another id, if it has gone to the same bank. The
    /// content digest omits the header, in which one message to several banks may differ.
    async fn find_former_result(
        &self,
        ledger: &impl Ledger,
        transfer: &Transfer,
    ) -> Result<Option<TransferResult>, Unavailable> {
        let Some(result) = find_earlier_result(ledger, slice::from_ref(transfer)).await else {
            return Ok(None);
        };
        let entry = result.get_entry().ok_or(Unavailable)?;
        if entry.get_entry().get_role() == Role::Close {
            return Ok(None);
        }
        let content = ledger.read_content(entry).await?;
        let configuration = ledger.get_configuration();
        let routing = Routing::new(&configuration, self.time_ms);
        let resolve_receiver =
            |notice: &Notice| notice.resolve_receiver(routing, ledger.get_member());
        let has_other_receiver = matches!(content.payload, PayloadResult::Available(payload)
            if matches!(Request::parse(&payload), Ok(Request::Notice(earlier))
                if resolve_receiver(&earlier) != resolve_receiver(&self.notice)));
        Ok((!has_other_receiver).then_some(result))
    }

    /// Returns the statuses of those `payments` that are cancelled, or may be. It only reads unless `may_cancel`.
    async fn cancel_queued_payments(
        &self,
        ledger: &impl Ledger,
        payments: &[CertifiedEntry],
        may_cancel: bool,
    ) -> Vec<TransactionStatus> {
        let originals = self.notice.payments.iter().flatten().filter(|_| self.notice.is_request);
        let cancellations = originals.zip(payments).map(|(original, entry)| async move {
            let result = match entry.get_outcome() {
                Outcome::Queued if may_cancel => cancel_payment(ledger, entry.clone()).await,
                _ => TransferResult::Certified(entry.clone()),
            };
            let is_cancelled =
                result.get_entry().is_none_or(|x| x.get_outcome() == Outcome::Cancelled);
            let id = entry.get_entry().instruction.id;
            is_cancelled.then(|| build_status(original.references.clone(), id, &result))
        });
        join_all(Vec::from_iter(cancellations)).await.into_iter().flatten().collect()
    }

    async fn inspect_conflict(
        &self,
        ledger: &impl Ledger,
        result: TransferResult,
    ) -> TransferResult {
        let TransferResult::Conflict(entry) = result else { return result };
        match self.is_legacy_copy(ledger, &entry).await {
            Ok(true) => TransferResult::Certified(entry),
            Ok(false) => TransferResult::Conflict(entry),
            Err(Unavailable) => TransferResult::Unknown,
        }
    }

    /// A notice holds customers' data, which only the other party of each of its payments may get.
    async fn select_payments(
        &self,
        ledger: &impl Ledger,
        receiver: AccountId,
    ) -> Selection<Vec<CertifiedEntry>> {
        let payments = match &self.notice.payments {
            Ok(payments) => payments,
            Err(rejection) => return Ok(Err(rejection.clone())),
        };
        let configuration = ledger.get_configuration();
        if configuration.get_account(receiver).is_some_and(|x| x.status == AccountStatus::Removed) {
            let detail = format!("member {receiver} is removed, and cannot read a notice");
            return Ok(Err(Rejection::new(Reason::ClosedAccount, detail)));
        }
        let debtor = if self.notice.is_request { ledger.get_member() } else { receiver };
        let searches = payments.iter().map(|original| async move {
            Search { original, debtor, counterparty: Some(receiver) }.select_payment(ledger).await
        });
        let selections = try_join_all(Vec::from_iter(searches)).await?;
        Ok(selections.into_iter().map(|selection| selection.map(|(_, entry)| entry)).collect())
    }

    /// A legacy entry has no fingerprint, so its payload decides whether it is this notice.
    async fn is_legacy_copy(
        &self,
        ledger: &impl Ledger,
        entry: &CertifiedEntry,
    ) -> Result<bool, Unavailable> {
        if !entry.get_entry().instruction.kind.is_legacy() {
            return Ok(false);
        }
        Ok(matches!(ledger.read_content(entry).await?.payload, PayloadResult::Available(payload)
            if matches!(Request::parse(&payload), Ok(Request::Notice(original))
                if original.content_digest == self.notice.content_digest)))
    }
}

fn report_result(transfer: &Transfer, result: &TransferResult) -> TransactionStatus {
    // With the payment's references or an outcome, the status could be read as that of the payment.
    let id = result.get_entry().map_or(transfer.id, |entry| entry.get_payment_key().1);
    let status = build_status(References::default(), id, result);
    TransactionStatus { original: None, ..status }
}
