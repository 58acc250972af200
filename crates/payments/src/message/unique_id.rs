//! Stops a copy of a payment that was made while its member's `TxId`s counted as unique, or before its creditor bank moved.
//!
//! The former has its `TxId` as a key. It has no copy key if release 0.7.0 made it, or beside a type key. The member may have
//! changed `unique_transaction_id` since, or its connectors may disagree on it.

use std::collections::BTreeSet;

use pelham_client::{CertifiedEntry, Transfer};
use pelham_iso20022::{IdElement, Payment, Routing, Transaction};
use pelham_types::{AccountId, Role, TransferId};

use super::transaction::PreparedTransaction;
use crate::{
    Ledger, Unavailable,
    legacy::{self, Content},
    links::{find_keyed_entry, follow_links, has_failed},
};

/// What the holder of a transaction's reusable `TxId`, or of its key under another creditor, is to that transaction.
pub(super) enum TransactionIdHolder {
    /// There is none, or it is another payment.
    Unrelated,
    /// The transaction is a copy of the payment with this key.
    Original(TransferId),
    /// The two differ at most in values that only this payment's payload has, and its key is lost.
    Unverified(Box<CertifiedEntry>),
}

impl TransactionIdHolder {
    /// Gives a copy the key of its original, so that the ledger skips it and its id is closed as a duplicate.
    pub fn apply_to(&self, transfer: Transfer) -> Transfer {
        match *self {
            Self::Original(key) => {
                Transfer { keys: vec![key], is_last_key_shared: false, ..transfer }
            }
            _ => transfer,
        }
    }
}

impl PreparedTransaction {
    /// Returns the key that the transaction shares with a copy that has another `UETR`.
    pub fn derive_regeneration_key(&self, ledger: &impl Ledger) -> Option<TransferId> {
        self.transaction
            .derive_regeneration_key(self.payment.as_ref()?, ledger.get_known_elements())
    }

    /// Returns the key of the payment of which the transaction `id` is a copy, if that was made under the other setting.
    /// Beside a type key, a group has room only for the key of its own setting.
    pub async fn find_key_of_other_setting(
        &self,
        ledger: &impl Ledger,
        id: TransferId,
    ) -> Result<Option<TransferId>, Unavailable> {
        if let TransactionIdHolder::Original(key) = self.inspect_transaction_id(ledger, id).await? {
            return Ok(Some(key));
        }
        let key =
            self.derive_regeneration_key(ledger).filter(|_| ledger.has_unique_transaction_id());
        let Some(key) = key else { return Ok(None) };
        let holder = find_keyed_entry(ledger, ledger.get_member(), key).await?;
        Ok(holder.is_some_and(|x| x.get_entry().instruction.id != id).then_some(key))
    }

    /// Returns whether [`Self::search_original`] can find anything.
    pub fn may_have_unkeyed_original(&self, ledger: &impl Ledger) -> bool {
        !ledger.has_unique_transaction_id()
            || self.transaction.has_directory_history(&ledger.get_configuration())
    }

    /// Searches for an original of the transaction `id` that has none of its keys.
    pub async fn search_original(
        &self,
        ledger: &impl Ledger,
        id: TransferId,
    ) -> Result<TransactionIdHolder, Unavailable> {
        match self.find_key_of_former_creditor(ledger, id).await? {
            Some(key) => Ok(TransactionIdHolder::Original(key)),
            None => self.inspect_transaction_id(ledger, id).await,
        }
    }

    /// Returns the key of the payment of which the transaction `id` is a copy, if that has paid an earlier member of the
    /// creditor bank. A copy key covers the member. If that payment has failed, an attempt under another member that has
    /// not failed takes precedence.
    async fn find_key_of_former_creditor(
        &self,
        ledger: &impl Ledger,
        id: TransferId,
    ) -> Result<Option<TransferId>, Unavailable> {
        let Some(payment) = self.payment else { return Ok(None) };
        let (transaction, member) = (&self.transaction, ledger.get_member());
        let (elements, is_unique) =
            (ledger.get_known_elements(), ledger.has_unique_transaction_id());
        let mut failed_key = None;
        let creditors = self.list_other_creditors(ledger, payment.creditor);
        for creditor in creditors.into_iter().chain([payment.creditor]) {
            // The ledger checks the keys under the current member, unless `failed_key` replaces them.
            if creditor == payment.creditor && failed_key.is_none() {
                break;
            }
            let former = Payment { creditor, ..payment };
            let keys = transaction.list_keys(id, Some(&former), elements, is_unique);
            let type_key = self.derive_group_type_key(&former, &keys, ledger);
            for key in
                transaction.derive_regeneration_key(&former, elements).into_iter().chain(type_key)
            {
                let holder = find_keyed_entry(ledger, member, key).await?;
                let Some(holder) = holder.filter(|x| x.get_entry().instruction.id != id) else {
                    continue;
                };
                let is_copy = match Some(key) == type_key {
                    // The holder also stands for each later equal payment of its type, to any bank of that member.
                    true => !transaction.shares_element(holder.get_entry(), elements),
                    false => match legacy::fetch_content(ledger, &holder).await? {
                        Content::Transaction(stored) => {
                            self.may_pay_same_bank(ledger, &stored, payment.creditor)
                        }
                        // Without its payload, the holder's bank is unknown.
                        _ => true,
                    },
                };
                if !is_copy {
                    continue;
                }
                let entry = ledger.find_entry(member, key, 0).await?.ok_or(Unavailable)?;
                if !has_failed(&follow_links(ledger, entry).await?) {
                    return Ok(Some(key));
                }
                failed_key.get_or_insert(key);
            }
        }
        Ok(failed_key)
    }

    /// Returns each member but `creditor` that an earlier payment to the transaction's creditor bank may have paid.
    fn list_other_creditors(
        &self,
        ledger: &impl Ledger,
        creditor: AccountId,
    ) -> BTreeSet<AccountId> {
        let (configuration, member) = (ledger.get_configuration(), ledger.get_member());
        let (transaction, routing) =
            (&self.transaction, Routing::new(&configuration, self.checked_at_ms));
        let mut creditors = transaction.list_creditors_by_removed_entries(routing, member);
        creditors
            .extend(transaction.list_routed_payments(routing, member).iter().map(|x| x.creditor));
        creditors.extend(transaction.list_creditor_members(&configuration));
        creditors.remove(&creditor);
        creditors
    }

    /// Returns whether `stored` names a bank that also leads to `creditor`. Otherwise it has paid another bank.
    fn may_pay_same_bank(
        &self,
        ledger: &impl Ledger,
        stored: &Transaction,
        creditor: AccountId,
    ) -> bool {
        let configuration = ledger.get_configuration();
        let routing = Routing::new(&configuration, self.checked_at_ms);
        stored.resolve_payment(routing, ledger.get_member()).is_ok_and(|x| x.creditor == creditor)
            || stored.list_creditor_members(&configuration).contains(&creditor)
    }

    /// Compares the transaction `id` with the payment that has its `TxId`, if the member may reuse that.
    async fn inspect_transaction_id(
        &self,
        ledger: &impl Ledger,
        id: TransferId,
    ) -> Result<TransactionIdHolder, Unavailable> {
        let (references, member) = (&self.transaction.references, ledger.get_member());
        let key = references.derive_id(IdElement::TransactionId).filter(|key| *key != id);
        let element = ledger.get_known_elements().get_element(self.transaction.get_type_name());
        let (Some(key), Some(payment), Some(IdElement::Uetr), false) =
            (key, self.payment, element, ledger.has_unique_transaction_id())
        else {
            return Ok(TransactionIdHolder::Unrelated);
        };
        if !ledger.has_entry(key).await? {
            return Ok(TransactionIdHolder::Unrelated);
        }
        let holder = ledger.find_entry(member, key, 0).await?.ok_or(Unavailable)?;
        // Any other holder is the id of the other message type, whose copies the type key stops.
        let is_key = holder.get_entry().get_role() == Role::Key;
        let latest = follow_links(ledger, holder).await?;
        let first = latest.get_first_entry();
        let (entry, instruction) = (first.get_entry(), &first.get_entry().instruction);
        let hashes = self.transaction.compute_reference_hashes(member, instruction.id);
        let has_same_creditor = instruction.creditor == payment.creditor;
        let may_be_original = instruction.id != id
            && entry.get_role() == Role::Payment
            && entry.outcome.takes_keys()
            && Payment { creditor: instruction.creditor, ..payment }.has_values(instruction)
            && instruction.reference_hashes.transaction_id == hashes.transaction_id
            && instruction.reference_hashes.end_to_end_id == hashes.end_to_end_id
            && (has_same_creditor
                || self
                    .list_other_creditors(ledger, payment.creditor)
                    .contains(&instruction.creditor));
        if !may_be_original {
            return Ok(TransactionIdHolder::Unrelated);
        }
        Ok(match legacy::fetch_content(ledger, first).await? {
            Content::Transaction(stored)
                if self.transaction.has_copy_key_of(&stored, &payment)
                    && (has_same_creditor
                        || self.may_pay_same_bank(ledger, &stored, payment.creditor)) =>
            {
                TransactionIdHolder::Original(key)
            }
            Content::KeyLost if is_key && !self.is_resolution && !ledger.has_entry(id).await? => {
                TransactionIdHolder::Unverified(latest.into())
            }
            _ => TransactionIdHolder::Unrelated,
        })
    }
}
