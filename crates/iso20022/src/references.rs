//! A transaction's identifiers, and the transfer id that follows from them.

use pelham_crypto::hash_value;
use pelham_types::{AccountId, ReferenceHashes, input::is_placeholder};
pub use pelham_types::{IdElement, record_ids::derive_custom_id};
use pelham_types::{TransferId, derive_transfer_id, input::parse_transfer_id};

use crate::{
    Rejection, document::find_text, original::find_identifier, reason::reject_malformed, tree::Node,
};

/// A transaction's identifiers, which its status report repeats.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct References {
    /// `InstrId`.
    pub instruction_id: Option<String>,
    /// `EndToEndId`.
    pub end_to_end_id: Option<String>,
    /// `TxId`.
    pub transaction_id: Option<String>,
    /// `UETR`.
    pub uetr: Option<String>,
}

impl References {
    pub(crate) fn parse(transaction: Node) -> Self {
        Self {
            instruction_id: find_text(transaction, "PmtId/InstrId"),
            end_to_end_id: find_text(transaction, "PmtId/EndToEndId"),
            transaction_id: find_text(transaction, "PmtId/TxId"),
            uetr: find_text(transaction, "PmtId/UETR"),
        }
    }

    /// Reads the identifiers of the payment that `transaction` refers to.
    pub(crate) fn parse_original(transaction: Node) -> Self {
        Self {
            instruction_id: find_identifier(transaction, "OrgnlInstrId"),
            end_to_end_id: find_identifier(transaction, "OrgnlEndToEndId"),
            transaction_id: find_identifier(transaction, "OrgnlTxId"),
            uetr: find_identifier(transaction, "OrgnlUETR"),
        }
    }

    /// A return's `RtrId` stands for both `InstrId` and `TxId`.
    pub(crate) fn parse_return(transaction: Node) -> Self {
        let id = find_identifier(transaction, "RtrId");
        Self { instruction_id: id.clone(), transaction_id: id, ..Self::parse_original(transaction) }
    }

    /// Returns the id that follows from [`Self::get_first_element`].
    ///
    /// An unusable reference is an error. Falling back to the next one would give a transaction
    /// that an earlier release accepted a second id.
    pub fn get_transfer_id(&self) -> Result<TransferId, Rejection> {
        let (element, text) = self
            .get_first_element()
            .ok_or_else(|| reject_malformed("the transaction has no UETR, TxId or EndToEndId"))?;
        if element == IdElement::Uetr && TransferId::try_parse(text).is_err() {
            return Err(reject_malformed(format!("UETR {text:?} is not a UUID")));
        }
        parse_transfer_id(text)
            .map_err(|error| reject_malformed(format!("{}: {error}", element.get_name())))
    }

    /// Returns the id under which the ledger may hold the transaction, even if
    /// [`Self::get_transfer_id`] refuses its reference.
    pub fn derive_unchecked_id(&self) -> Option<TransferId> {
        match self.get_first_element()? {
            (IdElement::Uetr, text) => TransferId::try_parse(text).ok(),
            (_, text) => Some(derive_transfer_id(text)),
        }
    }

    /// Returns the id that follows from `element`, unless that is absent or unusable.
    pub fn derive_id(&self, element: IdElement) -> Option<TransferId> {
        parse_transfer_id(self.get_text(element)?).ok()
    }

    /// Iterates over the usable elements and their ids, in the order of precedence. `EndToEndId` also
    /// has its [fallback id](derive_fallback_id).
    pub fn iter_ids(&self) -> impl Iterator<Item = (IdElement, TransferId)> {
        let fallback_id = self.derive_id(IdElement::EndToEndId).map(derive_fallback_id);
        let ids = IdElement::ALL.into_iter().filter_map(|item| Some((item, self.derive_id(item)?)));
        ids.chain(fallback_id.map(|id| (IdElement::EndToEndId, id)))
    }

    /// Returns the keys of the credit transfer `id`: the ids of its other `UETR` and `TxId`.
    pub fn list_keys(&self, id: TransferId, has_unique_transaction_id: bool) -> Vec<TransferId> {
        let transaction_id = has_unique_transaction_id.then_some(IdElement::TransactionId);
        let elements = [IdElement::Uetr].into_iter().chain(transaction_id);
        let ids = elements.filter_map(|element| self.derive_id(element));
        let mut keys = Vec::from_iter(ids.filter(|key| *key != id));
        keys.dedup();
        keys
    }

    /// Returns the hashes that the entry `id` of `debtor` has for these references and `message_id`.
    /// They ignore ASCII letter case and placeholders. This is a stored format.
    pub fn compute_hashes(
        &self,
        debtor: AccountId,
        id: TransferId,
        message_id: Option<&str>,
    ) -> ReferenceHashes {
        let hash_text = |name: &str, text: Option<&str>| {
            text.filter(|text| !is_placeholder(text)).map_or(0, |text| {
                let text_id = derive_transfer_id(&text.to_ascii_lowercase());
                let digest = hash_value("pelham/reference", &(debtor, id, name, text_id));
                u32::from_le_bytes(std::array::from_fn(|index| digest.0[index])).max(1)
            })
        };
        let [uetr, transaction_id, end_to_end_id] =
            IdElement::ALL.map(|element| hash_text(element.get_name(), self.get_text(element)));
        let message_id = hash_text("MsgId", message_id);
        ReferenceHashes { message_id, end_to_end_id, transaction_id, uetr }
    }

    /// Returns the present element with the highest precedence, and its text.
    pub fn get_first_element(&self) -> Option<(IdElement, &str)> {
        IdElement::ALL.into_iter().find_map(|element| Some((element, self.get_text(element)?)))
    }

    pub(crate) fn get_text(&self, element: IdElement) -> Option<&str> {
        [&self.uetr, &self.transaction_id, &self.end_to_end_id][element as usize].as_deref()
    }
}

/// Returns the transfer id of the return whose `RtrId` is `return_id`. This is a stored format.
pub fn derive_return_id(return_id: &str) -> TransferId {
    derive_custom_id("pelham/pacs.004", &derive_transfer_id(return_id))
}

/// Returns the transfer id that releases before 0.7.0 gave a payment whose `EndToEndId` gives `id`,
/// if that was another payment's `TxId`.
pub fn derive_fallback_id(id: TransferId) -> TransferId {
    derive_custom_id("pelham/fallback", &id)
}
