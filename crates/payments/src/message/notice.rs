//! Delivers a camt.056 or camt.029 as the payload of a transfer with the amount 0.

use bytes::Bytes;
use futures_util::future::try_join_all;
use pelham_client::{CertifiedEntry, Transfer, TransferResult};
use pelham_iso20022::{
    Notice, Reason, References, Rejection, Request, derive_custom_id,
    pacs002::{Status, TransactionStatus},
};
use pelham_types::{AccountId, AccountStatus, Configuration, Height};

use super::original::OriginalSearch;
use crate::{
    ledger::{Ledger, Unavailable},
    settlement::get_status,
};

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
        let transfer = Transfer::new(receiver, configuration.currencies[0].code, 0);
        Ok(Self { notice, transfer: transfer.with_id(id).with_payload(bytes.clone()) })
    }

    /// Commits the notice at most once.
    pub async fn deliver_once(&self, ledger: &Ledger<'_>) -> Result<TransactionStatus, Rejection> {
        match self.submit_notice(ledger).await.unwrap_or(Status::Pending) {
            Status::Rejected(rejection) => Err(rejection),
            // With the payment's references, the status could be read as that of the payment.
            status => {
                Ok(TransactionStatus::new(References::default(), Some(self.transfer.id), status))
            }
        }
    }

    async fn submit_notice(&self, ledger: &Ledger<'_>) -> Result<Status, Unavailable> {
        let result = match self.find_mismatch(ledger).await {
            Ok(None) => ledger.settle_transfer(self.transfer.clone()).await,
            // The notice may have been delivered before its unreadable original became ambiguous.
            Err(Unavailable) => TransferResult::Conflict(
                ledger.find_entry(self.transfer.id, 0).await?.ok_or(Unavailable)?,
            ),
            // An earlier release delivered notices about unknown payments.
            Ok(Some(rejection)) => match ledger.find_entry(self.transfer.id, 0).await? {
                Some(entry)
                    if self.notice.payments.is_ok() || self.is_copy_of(ledger, &entry).await? =>
                {
                    TransferResult::Conflict(entry)
                }
                _ => return Ok(Status::Rejected(rejection)),
            },
        };
        let result = match result {
            TransferResult::Conflict(entry) if self.is_copy_of(ledger, &entry).await? => {
                TransferResult::Certified(entry)
            }
            // The client cannot compare a retry with an original whose key is lost.
            TransferResult::Unknown => match ledger.find_entry(self.transfer.id, 0).await? {
                Some(entry) if self.is_copy_of(ledger, &entry).await? => {
                    TransferResult::Certified(entry)
                }
                entry => TransferResult::Conflict(entry.ok_or(Unavailable)?),
            },
            result => result,
        };
        match get_status(&result) {
            // The ledger also certifies a notice to a removed member, which has no key.
            Status::Delivered { location } if !self.had_key(ledger, location.height).await? => {
                Ok(Status::Rejected(self.reject_removed()))
            }
            status => Ok(status),
        }
    }

    /// Returns whether the receiver had a key in the block at `height`.
    async fn had_key(&self, ledger: &Ledger<'_>, height: Height) -> Result<bool, Unavailable> {
        let configuration = ledger.fetch_configuration().await?;
        let keys = configuration.get_keys(self.transfer.creditor).ok_or(Unavailable)?;
        Ok(keys.get_records().iter().any(|record| {
            record.added_height <= height && record.revoked_height.is_none_or(|end| height <= end)
        }))
    }

    fn reject_removed(&self) -> Rejection {
        let detail =
            format!("member {} is removed, and cannot read a notice", self.transfer.creditor);
        Rejection::new(Reason::ClosedAccount, detail)
    }

    /// A notice holds customers' data, which only the other party of each of its payments may get.
    async fn find_mismatch(&self, ledger: &Ledger<'_>) -> Result<Option<Rejection>, Unavailable> {
        let payments = match &self.notice.payments {
            Ok(payments) => payments,
            Err(rejection) => return Ok(Some(rejection.clone())),
        };
        let receiver = self.transfer.creditor;
        let account_status =
            ledger.get_configuration().get_account(receiver).map(|item| item.status);
        if account_status == Some(AccountStatus::Removed) {
            return Ok(Some(self.reject_removed()));
        }
        let debtor = if self.notice.is_request { ledger.get_member() } else { receiver };
        let searches = payments.iter().map(|original| async move {
            let search = OriginalSearch {
                original,
                debtor,
                counterparty: Some(receiver),
                excludes_returns: false,
            };
            Ok(match search.find_payment_with_retry(ledger).await? {
                Ok((_, booking)) if booking.entry.is_closed_id() => Some(Rejection::new(
                    Reason::UnknownOriginal,
                    "the payment's id was resolved as expired",
                )),
                result => result.err(),
            })
        });
        Ok(try_join_all(searches).await?.into_iter().flatten().next())
    }

    async fn is_copy_of(
        &self,
        ledger: &Ledger<'_>,
        entry: &CertifiedEntry,
    ) -> Result<bool, Unavailable> {
        let payload = ledger.fetch_payload(entry).await?.unwrap_or_default();
        Ok(matches!(Request::parse(&payload), Ok(Request::Notice(original))
            if original.content_digest == self.notice.content_digest))
    }
}
