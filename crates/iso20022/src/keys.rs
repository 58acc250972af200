//! The keys of a credit transfer: the further ids that it uses up, so that a copy under another id cannot pay.
//!
//! They are its other `UETR` and `TxId`. Where a member's settings let a copy share neither those nor the id, a
//! *copy key* follows from the remaining references and the values. The derivations are stored formats.

use pelham_types::{IdElements, MAX_GROUP_KEYS, TransferId};

use crate::{IdElement, Payment, Transaction, derive_custom_id};

impl Transaction {
    /// Returns the keys of the credit transfer `id` of a member that has registered `elements`. Without its
    /// `payment`, it has no copy key.
    pub fn list_keys(
        &self,
        id: TransferId,
        payment: Option<&Payment>,
        elements: IdElements,
        has_unique_transaction_id: bool,
    ) -> Vec<TransferId> {
        let mut keys = self.references.list_keys(id, has_unique_transaction_id);
        let Some((payment, element)) = payment.zip(elements.get_element(self.get_type_name()))
        else {
            return keys;
        };
        // A regenerated `UETR` would leave nothing in common.
        if element == IdElement::Uetr && !has_unique_transaction_id {
            let transaction_id = self.references.derive_id(IdElement::TransactionId);
            keys.extend(transaction_id.map(|id| self.derive_copy_key(payment, Some(id))));
        }
        // A copy of the other type needs only that type's element.
        let is_shared = |other| {
            ![element, other].contains(&IdElement::EndToEndId)
                && (has_unique_transaction_id || other == IdElement::Uetr)
                && self.references.derive_id(other).is_some()
        };
        if elements.iter().filter_map(|(_, other)| other).any(|x| x != element && !is_shared(x))
            && self.references.derive_id(IdElement::EndToEndId).is_some()
            // With two keys, it has used up its `UETR` and its `TxId`.
            && keys.len() < MAX_GROUP_KEYS
        {
            keys.push(self.derive_copy_key(payment, None));
        }
        keys
    }

    /// A standing order repeats its `EndToEndId` and values on another date. Without a date or an `EndToEndId`,
    /// only `MsgId` tells two payments apart. A key is public, so it covers no customer's data.
    fn derive_copy_key(&self, payment: &Payment, transaction_id: Option<TransferId>) -> TransferId {
        let end_to_end_id = self.references.derive_id(IdElement::EndToEndId);
        let date = self.get_settlement_date();
        let message_id =
            self.get_message_id().filter(|_| date.is_none() || end_to_end_id.is_none());
        let values = (payment.creditor, payment.currency.code, payment.amount);
        derive_custom_id("pelham/copy", &(transaction_id, end_to_end_id, date, message_id, values))
    }
}
