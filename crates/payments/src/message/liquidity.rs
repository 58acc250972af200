//! Carries out a camt.050: the operator's funds or defunds at once, and a member's asks for that.
//! With several operators, its answer is the proposal that they approve.

use pelham_client::{Transfer, TransferResult};
use pelham_iso20022::{
    Funding, LiquidityTransfer, Rejection,
    pacs002::{Status, TransactionStatus},
};
use pelham_types::{AccountId, Configuration, Role, derive_transfer_id};

use crate::{
    Ledger, OperationResult, Unavailable,
    funding::{build_funding_transfer, find_earlier_funding, submit_funding_transfer},
    settlement::build_status,
};

/// The most by which a sender's clock is assumed to have been ahead of ledger time.
const MAX_CLOCK_LEAD_MS: u64 = 600_000;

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
        mut message: Box<LiquidityTransfer>,
        now_ms: u64,
    ) -> Result<Self, Rejection> {
        let funding = message.resolve_funding(configuration, signer)?;
        message.apply_cutovers(configuration);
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
            Ok(()) => {
                submit_funding_transfer(
                    ledger,
                    reference,
                    self.funding,
                    self.build_transfer(ledger),
                )
                .await
            }
            Err(rejection) => match self.find_earlier_result(ledger).await.transpose() {
                Some(result) => OperationResult::Outcome(result.unwrap_or(TransferResult::Unknown)),
                None => {
                    let status = Status::Rejected(rejection.clone());
                    return TransactionStatus::new(references, Some(id), status);
                }
            },
        };
        match result {
            OperationResult::Outcome(result) => {
                build_status(references, id, &self.check_start(result))
            }
            result => TransactionStatus {
                proposal: result.into_proposal(),
                ..TransactionStatus::new(references, Some(id), Status::Pending)
            },
        }
    }

    fn build_transfer(&self, ledger: &impl Ledger) -> Transfer {
        build_funding_transfer(ledger, &self.message.reference, self.funding)
            .with_reference_hashes(self.message.compute_reference_hashes(ledger.get_member()))
    }

    /// An entry without hashes, as of an approved proposal, is another transfer if it precedes the message's date.
    fn check_start(&self, result: TransferResult) -> TransferResult {
        match result {
            TransferResult::Certified(entry) | TransferResult::Open(entry)
                if let first = entry.get_first_entry()
                    && first.get_entry().instruction.reference_hashes.is_empty()
                    && first.get_entry().get_role() == Role::Payment
                    && first.get_header().time_ms + MAX_CLOCK_LEAD_MS
                        < self.message.get_start_ms() =>
            {
                TransferResult::Conflict(entry)
            }
            result => result,
        }
    }

    /// Fails while the ledger's time contradicts the rejection, because another process can send the message.
    async fn find_earlier_result(
        &self,
        ledger: &impl Ledger,
    ) -> Result<Option<TransferResult>, Unavailable> {
        let time_ms = ledger.fetch_recent_header().await?.time_ms;
        let transfer = self.build_transfer(ledger);
        match find_earlier_funding(ledger, &transfer).await? {
            None if self.message.check_conditions(time_ms).is_ok() => Err(Unavailable),
            result => Ok(result.filter(|result| !matches!(result, TransferResult::Conflict(_)))),
        }
    }
}
