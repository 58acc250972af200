//! Carries out a camt.050: the operator's funds or defunds at once, and a member's asks for that.

use pelham_iso20022::{Funding, LiquidityTransfer, Reason, Rejection, pacs002::TransactionStatus};
use pelham_types::{AccountId, Configuration, OPERATOR, derive_transfer_id};

use crate::{
    Ledger,
    links::find_conflicting_payment,
    open_payments::{build_funding_request, submit_funding},
    settlement::build_status,
};

/// A liquidity transfer that has passed the checks that need no network.
pub(super) struct PreparedLiquidityTransfer {
    message: Box<LiquidityTransfer>,
    funding: Funding,
}

impl PreparedLiquidityTransfer {
    pub fn new(
        configuration: &Configuration,
        signer: AccountId,
        message: Box<LiquidityTransfer>,
        now_ms: u64,
    ) -> Result<Self, Rejection> {
        let funding = message.resolve_funding(configuration, signer, now_ms)?;
        if signer == OPERATOR && configuration.operator_threshold > 1 {
            let detail = "several operators must approve; use POST /v1/funding or `pelham fund`";
            return Err(Rejection::new(Reason::Forbidden, detail));
        }
        Ok(Self { message, funding })
    }

    pub async fn submit_once(&self, ledger: &impl Ledger) -> TransactionStatus {
        let reference = &self.message.reference;
        let id = derive_transfer_id(reference);
        let result = match ledger.get_member() {
            OPERATOR => submit_funding(ledger, reference, self.funding).await,
            _ => {
                let timeout_ms = ledger.get_terms().timeout_ms;
                ledger.submit_transfer(build_funding_request(id, self.funding, timeout_ms)).await
            }
        };
        build_status(
            self.message.to_references(),
            id,
            &find_conflicting_payment(ledger, result).await,
        )
    }
}
