//! The keys that stop a credit transfer's copy of the other message type, and no payment of its own type.
//!
//! Equal payments of one type take successive keys until one of them has settled, or until all are used if their `TxId`
//! is reusable. A copy is stopped by the first key,
//! and [`follow_links`](crate::links::follow_links) then passes the payments that have failed.

use pelham_client::{Transfer, TransferResult};
use pelham_types::{CloseReason, Outcome, Role, TransferId};

use super::{transaction::PreparedTransaction, unique_id::TransactionIdHolder};
use crate::{
    Ledger, Unavailable,
    links::{MAX_KEY_COUNT, find_keyed_entry, iter_successive_keys},
    open_payments::find_latest_entry,
};

/// What the earlier payments with a transaction's type key leave to it.
enum KeySelection {
    /// It takes this key, if any.
    Available(Option<TransferId>),
    /// It is a copy of the payment with this key.
    Duplicate(TransferId),
}

impl PreparedTransaction {
    /// Returns the type key, if the member's registration gives the transaction one.
    pub fn derive_type_key(&self, ledger: &impl Ledger) -> Option<TransferId> {
        let (elements, is_unique) =
            (ledger.get_known_elements(), ledger.has_unique_transaction_id());
        self.transaction.derive_type_key(self.payment.as_ref()?, elements, is_unique)
    }

    /// Returns `result`, unless it is a conflict with the type key or a successor. Then sends the result of `build_transfer`
    /// with a later key or none if a payment of this type has it, and otherwise closes its id as a duplicate.
    pub async fn handle_type_key(
        &self,
        ledger: &impl Ledger,
        mut result: TransferResult,
        build_transfer: impl Fn() -> Transfer,
    ) -> Result<TransferResult, Unavailable> {
        let Some(first_key) = self.derive_type_key(ledger) else { return Ok(result) };
        for _ in 0..=MAX_KEY_COUNT {
            if !matches!(&result, TransferResult::Conflict(entry)
                if iter_successive_keys(first_key).any(|key| key == entry.get_entry().instruction.id))
            {
                return Ok(result);
            }
            let mut transfer = build_transfer();
            transfer.keys.retain(|key| *key != first_key);
            transfer = match self.select_type_key(ledger, transfer.id, first_key).await? {
                KeySelection::Available(key) => self.add_type_key(ledger, transfer, key),
                KeySelection::Duplicate(related_id) => {
                    transfer.into_close(CloseReason::Duplicate { related_id })
                }
            };
            result = ledger.submit_transfer(transfer).await;
        }
        Err(Unavailable)
    }

    /// Returns the transfer under `id` as a leg of a link. A link is sent only once, so its keys are selected first.
    /// The legs settle together, so one whose type key is among `earlier_keys` needs none.
    pub async fn build_leg(
        &self,
        ledger: &impl Ledger,
        id: TransferId,
        earlier_keys: &[TransferId],
    ) -> Result<Transfer, Unavailable> {
        let mut transfer = self.build_keyed_transfer(ledger, id);
        let type_key = self.derive_type_key(ledger).filter(|key| transfer.keys.last() == Some(key));
        if let Some(first_key) = type_key
            && let KeySelection::Available(key) =
                self.select_type_key(ledger, id, first_key).await?
        {
            let key = key.filter(|_| !earlier_keys.contains(&first_key));
            transfer.keys.pop();
            transfer = self.add_type_key(ledger, transfer, key);
        }
        match self.search_original(ledger, id).await? {
            TransactionIdHolder::Unverified(_) => Err(Unavailable),
            holder => Ok(holder.apply_to(transfer)),
        }
    }

    /// Returns the `result` of the leg `id`, unless another payment has taken its key since [`Self::build_leg`]. The link
    /// has then failed, so the id is closed: as a duplicate only if that payment is of the other type.
    pub async fn close_overtaken_leg(
        &self,
        ledger: &impl Ledger,
        id: TransferId,
        result: TransferResult,
    ) -> TransferResult {
        let build_close =
            || self.build_keyed_transfer(ledger, id).into_close(CloseReason::Resolved);
        self.handle_type_key(ledger, result, build_close).await.unwrap_or(TransferResult::Unknown)
    }

    /// Adds the type key `key` to `transfer`. Without one, there is room for the key against a regenerated `UETR`.
    fn add_type_key(
        &self,
        ledger: &impl Ledger,
        mut transfer: Transfer,
        key: Option<TransferId>,
    ) -> Transfer {
        let other_key = self.derive_regeneration_key(ledger).filter(|x| !transfer.keys.contains(x));
        transfer.keys.extend(key.or(other_key));
        Transfer { is_last_key_shared: key.is_some(), ..transfer }
    }

    async fn select_type_key(
        &self,
        ledger: &impl Ledger,
        id: TransferId,
        first_key: TransferId,
    ) -> Result<KeySelection, Unavailable> {
        let selection = self.inspect_successive_keys(ledger, id, first_key).await?;
        // This read is the last one, because a holder that has been passed may be the original.
        let other_key = self.find_key_of_other_setting(ledger, id).await?;
        Ok(other_key.map_or(selection, KeySelection::Duplicate))
    }

    async fn inspect_successive_keys(
        &self,
        ledger: &impl Ledger,
        id: TransferId,
        first_key: TransferId,
    ) -> Result<KeySelection, Unavailable> {
        // A copy under the other setting may be in flight with the next key, and has no other key in common.
        let needs_next_key =
            !ledger.has_unique_transaction_id() && self.derive_regeneration_key(ledger).is_some();
        for key in iter_successive_keys(first_key) {
            let holder = find_keyed_entry(ledger, ledger.get_member(), key).await?;
            let Some(holder) = holder.filter(|holder| holder.get_entry().instruction.id != id)
            else {
                return Ok(KeySelection::Available(Some(key)));
            };
            if holder.get_entry().get_role() != Role::Payment
                || !self.transaction.shares_element(holder.get_entry(), ledger.get_known_elements())
            {
                return Ok(KeySelection::Duplicate(key));
            }
            if !needs_next_key
                && find_latest_entry(ledger, holder).await?.get_outcome() == Outcome::Settled
            {
                break;
            }
        }
        Ok(KeySelection::Available(None))
    }
}
