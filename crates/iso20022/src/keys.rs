//! The keys of a credit transfer: the further ids that it uses up, so that a copy under another id cannot pay.
//!
//! They are its other `UETR` and `TxId`. Where a member's settings may let a copy share neither those nor the id, a
//! *copy key* follows from the remaining references and the values. The derivations are stored formats.

use pelham_types::{Entry, IdElements, Instruction, TransferId};

use crate::{IdElement, Payment, References, Transaction, derive_custom_id};

impl Transaction {
    /// Returns the keys of the credit transfer `id` of a member that has registered `elements`, without
    /// [`Self::derive_type_key`]. Without its `payment`, it has no copy key.
    pub fn list_keys(
        &self,
        id: TransferId,
        payment: Option<&Payment>,
        elements: IdElements,
        has_unique_transaction_id: bool,
    ) -> Vec<TransferId> {
        let mut keys = self.references.list_keys(id, has_unique_transaction_id);
        // A group has no room for a `TxId` and two copy keys.
        let has_room = |payment: &&Payment| {
            !has_unique_transaction_id || self.derive_type_key(payment, elements, true).is_none()
        };
        keys.extend(
            payment.filter(has_room).and_then(|x| self.derive_regeneration_key(x, elements)),
        );
        keys
    }

    /// Returns the copy key against a copy with a regenerated `UETR`. Unlike the `TxId`, it is a key under either
    /// `unique_transaction_id`, on which a member's connectors may disagree.
    pub fn derive_regeneration_key(
        &self,
        payment: &Payment,
        elements: IdElements,
    ) -> Option<TransferId> {
        let transaction_id = self.references.derive_id(IdElement::TransactionId)?;
        // A copy of the other type may lack the `TxId` as a key. Without a `UETR`, the type key stops it.
        let is_needed_across_types = self.find_different_elements(elements)
            == Some((IdElement::TransactionId, IdElement::Uetr))
            && self.references.derive_id(IdElement::Uetr).is_some();
        (elements.get_element(self.get_type_name()) == Some(IdElement::Uetr)
            || is_needed_across_types)
            .then(|| self.derive_copy_key(payment, Some(transaction_id)))
    }

    /// Returns the copy key against a copy of the other message type, which needs only that type's element.
    /// Payments of one type may share it, because their registered element tells them apart.
    pub fn derive_type_key(
        &self,
        payment: &Payment,
        elements: IdElements,
        has_unique_transaction_id: bool,
    ) -> Option<TransferId> {
        let (element, other) = self.find_different_elements(elements)?;
        let is_shared = ![element, other].contains(&IdElement::EndToEndId)
            && (has_unique_transaction_id || other == IdElement::Uetr)
            && self.references.derive_id(other).is_some();
        (!is_shared && self.references.derive_id(IdElement::EndToEndId).is_some())
            .then(|| self.derive_copy_key(payment, None))
    }

    /// Returns whether the id of `holder`, the payment that has this transaction's type key, follows from the
    /// same element as this transaction's.
    pub fn shares_element(&self, holder: &Entry, elements: IdElements) -> bool {
        let Entry { debtor, instruction: Instruction { id, reference_hashes, .. }, .. } = *holder;
        match self.find_different_elements(elements) {
            None | Some((IdElement::EndToEndId, _)) => false,
            Some((_, IdElement::EndToEndId)) => {
                self.references.derive_id(IdElement::EndToEndId) != Some(id)
            }
            Some((element, _)) => {
                let references = References { uetr: Some(id.to_string()), ..References::default() };
                let is_uetr =
                    references.compute_hashes(debtor, id, None).uetr == reference_hashes.uetr;
                is_uetr == (element == IdElement::Uetr)
            }
        }
    }

    /// Returns whether `other`, which has this `TxId` and the values of `payment`, has this transaction's copy key.
    pub fn has_copy_key_of(&self, other: &Self, payment: &Payment) -> bool {
        self.derive_copy_key(payment, None) == other.derive_copy_key(payment, None)
    }

    /// Returns the element of this message type and that of the other, if they differ.
    fn find_different_elements(&self, elements: IdElements) -> Option<(IdElement, IdElement)> {
        let element = elements.get_element(self.get_type_name())?;
        elements.iter().find_map(|(_, other)| Some((element, other.filter(|x| *x != element)?)))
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
