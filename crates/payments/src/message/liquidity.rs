//! Carries out a camt.050: the operator's funds or defunds at once, and a member's asks for that.
//! With several operators, its answer is the proposal that they approve.

use bytes::Bytes;
use pelham_client::TransferResult;
use pelham_iso20022::{
    Funding, LiquidityTransfer, Rejection,
    pacs002::{Status, TransactionStatus},
};
use pelham_types::{AccountId, Configuration, derive_transfer_id};

use crate::{
    Ledger, OperationResult, Unavailable,
    funding::{build_funding_transfer, find_earlier_funding, submit_funding},
    settlement::build_status,
};

/// A camt.050 that describes a funding, and the result of its other checks.
pub(super) struct PreparedLiquidityTransfer {
    message: Box<LiquidityTransfer>,
    funding: Funding,
    validity: Result<(), Rejection>,
}

impl PreparedLiquidityTransfer {
    /// Checks `message` as an order or a request by `signer` at `now_ms`.
    pub fn new(
        configuration: &Configuration,
        signer: AccountId,
        message: Box<LiquidityTransfer>,
        now_ms: u64,
    ) -> Result<Self, Rejection> {
        let funding = message.resolve_funding(configuration, signer)?;
        Ok(Self { validity: message.check_conditions(now_ms), funding, message })
    }

    /// Returns why the message may not be sent.
    pub fn get_rejection(&self) -> Option<&Rejection> {
        self.validity.as_ref().err()
    }

    /// Makes or requests the funding at most once. An invalid message is never sent, but gets the
    /// outcome of its id's entry if that matches.
    pub async fn submit_once(&self, ledger: &impl Ledger) -> TransactionStatus {
        let reference = &self.message.reference;
        let (references, id) = (self.message.to_references(), derive_transfer_id(reference));
        let result = match &self.validity {
            Ok(()) => submit_funding(ledger, reference, self.funding, Bytes::new()).await,
            Err(rejection) => match self.find_earlier_result(ledger).await.transpose() {
                Some(result) => OperationResult::Outcome(result.unwrap_or(TransferResult::Unknown)),
                None => {
                    let status = Status::Rejected(rejection.clone());
                    return TransactionStatus::new(references, Some(id), status);
                }
            },
        };
        match result {
            OperationResult::Outcome(result) => build_status(references, id, &result),
            result => TransactionStatus {
                proposal: result.into_proposal(),
                ..TransactionStatus::new(references, Some(id), Status::Pending)
            },
        }
    }

    /// Fails while the ledger's time contradicts the rejection, because another process can send the message.
    async fn find_earlier_result(
        &self,
        ledger: &impl Ledger,
    ) -> Result<Option<TransferResult>, Unavailable> {
        let time_ms = ledger.fetch_recent_header().await?.time_ms;
        let transfer = build_funding_transfer(ledger, &self.message.reference, self.funding);
        match find_earlier_funding(ledger, &transfer).await? {
            None if self.message.check_conditions(time_ms).is_ok() => Err(Unavailable),
            result => Ok(result.filter(|result| !matches!(result, TransferResult::Conflict(_)))),
        }
    }
}
