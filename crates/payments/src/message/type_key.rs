//! The key that stops a credit transfer's copy of the other message type, and no payment of its own type.

use pelham_client::{Transfer, TransferResult};
use pelham_types::{CloseReason, Role, TransferId};

use super::transaction::PreparedTransaction;
use crate::{Ledger, Unavailable, links::follow_links};

impl PreparedTransaction {
    /// Returns the type key, if the member's registration gives the transaction one.
    pub fn derive_type_key(&self, ledger: &impl Ledger) -> Option<TransferId> {
        let (elements, is_unique) =
            (ledger.get_known_elements(), ledger.has_unique_transaction_id());
        self.transaction.derive_type_key(self.payment.as_ref()?, elements, is_unique)
    }

    /// Returns `result`, unless it is a conflict with the type key. Then sends the result of `build_transfer`
    /// without that key if a payment of this type has it, and otherwise closes its id as a duplicate.
    pub async fn handle_type_key(
        &self,
        ledger: &impl Ledger,
        result: TransferResult,
        build_transfer: impl FnOnce() -> Transfer,
    ) -> Result<TransferResult, Unavailable> {
        let TransferResult::Conflict(key) = &result else { return Ok(result) };
        let related_id = key.get_entry().instruction.id;
        if Some(related_id) != self.derive_type_key(ledger) {
            return Ok(result);
        }
        let holder = follow_links(ledger, key.clone()).await?;
        let holder = holder.get_first_entry().get_entry();
        let mut transfer = Transfer { is_last_key_shared: false, ..build_transfer() };
        transfer.keys.retain(|key| *key != related_id);
        if holder.get_role() != Role::Payment
            || !self.transaction.shares_element(holder, ledger.get_known_elements())
        {
            transfer = transfer.into_close(CloseReason::Duplicate { related_id });
        }
        Ok(ledger.submit_transfer(transfer).await)
    }
}
