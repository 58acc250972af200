//! Delivers a camt.056 or camt.029 as the payload of a notice.

use bytes::Bytes;
use futures_util::future::try_join_all;
use pelham_client::{CertifiedEntry, PayloadResult, Transfer, TransferResult};
use pelham_iso20022::{
    Notice, Reason, References, Rejection, Request, derive_custom_id,
    pacs002::{Status, TransactionStatus},
};
use pelham_types::{AccountId, AccountStatus, Configuration};

use super::selection::Search;
use crate::{Ledger, Unavailable, settlement::get_status};

/// A notice that has passed the checks that need no network.
pub(super) struct PreparedNotice {
    notice: Notice,
    pub transfer: Transfer,
}

impl PreparedNotice {
    /// Checks `notice`, which was parsed from `bytes`, as a message from `signer`.
    pub fn new(
        configuration: &Configuration,
        signer: AccountId,
        notice: Notice,
        bytes: &Bytes,
    ) -> Result<Self, Rejection> {
        let receiver = (notice.resolve_receiver(configuration, signer))
            .map_err(|rejection| notice.payments.clone().err().unwrap_or(rejection))?;
        // The derivation is a stored format.
        let id = derive_custom_id("pelham/notice", &(notice.type_name, receiver, &notice.id));
        let transfer = Transfer::new_notice(id, receiver, bytes.clone());
        Ok(Self { transfer: transfer.with_content_digest(notice.content_digest), notice })
    }

    /// Commits the notice at most once.
    pub async fn deliver_once(&self, ledger: &impl Ledger) -> Result<TransactionStatus, Rejection> {
        let result = self.submit_notice(ledger).await.unwrap_or(Ok(TransferResult::Unknown))?;
        let is_content_unverified =
            matches!(&result, TransferResult::Certified(entry) if entry.is_content_unverified());
        match get_status(&result) {
            Status::Rejected(rejection) => Err(rejection),
            // With the payment's references, the status could be read as that of the payment.
            status => Ok(TransactionStatus {
                is_content_unverified,
                ..TransactionStatus::new(References::default(), Some(self.transfer.id), status)
            }),
        }
    }

    async fn submit_notice(
        &self,
        ledger: &impl Ledger,
    ) -> Result<Result<TransferResult, Rejection>, Unavailable> {
        let result = match self.find_mismatch(ledger).await? {
            None => ledger.submit_transfer(self.transfer.clone()).await,
            Some(rejection) => {
                match ledger.find_entry(ledger.get_member(), self.transfer.id, 0).await? {
                    Some(entry) => ledger.compare_entry(&self.transfer, entry).await,
                    None => return Ok(Err(rejection)),
                }
            }
        };
        Ok(Ok(match result {
            TransferResult::Conflict(entry) if self.is_legacy_copy(ledger, &entry).await? => {
                TransferResult::Certified(entry)
            }
            result => result,
        }))
    }

    /// A notice holds customers' data, which only the other party of each of its payments may get.
    async fn find_mismatch(&self, ledger: &impl Ledger) -> Result<Option<Rejection>, Unavailable> {
        let payments = match &self.notice.payments {
            Ok(payments) => payments,
            Err(rejection) => return Ok(Some(rejection.clone())),
        };
        let (receiver, configuration) = (self.transfer.creditor, ledger.get_configuration());
        if configuration.get_account(receiver).is_some_and(|x| x.status == AccountStatus::Removed) {
            let detail = format!("member {receiver} is removed, and cannot read a notice");
            return Ok(Some(Rejection::new(Reason::ClosedAccount, detail)));
        }
        let debtor = if self.notice.is_request { ledger.get_member() } else { receiver };
        let searches = payments.iter().map(|original| async move {
            Search { original, debtor, counterparty: Some(receiver) }.select_payment(ledger).await
        });
        Ok(try_join_all(Vec::from_iter(searches)).await?.into_iter().find_map(Result::err))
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
