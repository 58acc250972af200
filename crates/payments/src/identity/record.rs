//! An entry that moves no money, and states which payment has the reference of its id.

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_client::{CertifiedEntry, Guard, Transfer};
use pelham_iso20022::{
    IdElement, References, camt053::Booking, derive_custom_id, derive_fallback_id,
};
use pelham_types::{AccountId, CurrencyCode, Instruction, OPERATOR, TransferId};

use crate::ledger::{Ledger, Unavailable, encode_value};

/// The first byte of a record's payload. An alias has 1.
const FORMAT_VERSION: u8 = 2;
/// Each link is another reference of one payment.
const MAX_CHAIN_LENGTH: usize = 4;
const CONTENT_DOMAIN: &str = "pelham/record/content";

/// The creditor, the currency and the amount.
pub(crate) type Values = (AccountId, CurrencyCode, i64);

/// What tells a copy from another payment with the same `TxId`. Its encoding is a stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Record {
    /// The payment's transfer id. A record that has this id itself stands for a refused transaction.
    pub id: TransferId,
    pub(super) has_uetr: bool,
    has_transaction_id: bool,
    message_hash: TransferId,
    end_to_end_hash: TransferId,
    values: Values,
}

impl Record {
    pub fn new(
        id: TransferId,
        message_id: Option<&str>,
        references: &References,
        values: Values,
    ) -> Self {
        let [message_hash, end_to_end_hash] = [message_id, references.end_to_end_id.as_deref()]
            .map(|text| derive_custom_id("pelham/record/reference", &text));
        let (has_uetr, has_transaction_id) =
            (references.uetr.is_some(), references.derive_id(IdElement::TransactionId).is_some());
        Self { id, has_uetr, has_transaction_id, message_hash, end_to_end_hash, values }
    }

    pub(super) fn from_booking(Booking { entry, references, .. }: &Booking) -> Self {
        let (id, values) = (entry.instruction.id, get_values(&entry.instruction));
        Self::new(id, references.message_id.as_deref(), &references.to_references(), values)
    }

    pub fn with_id(self, id: TransferId) -> Self {
        Self { id, ..self }
    }

    pub(super) fn with_uetr(self) -> Self {
        Self { has_uetr: true, ..self }
    }

    pub fn has_values(&self, instruction: &Instruction) -> bool {
        self.values == get_values(instruction)
    }

    /// Decides for two transactions with one `TxId`, which a bank may use again beside a `UETR`.
    pub(super) fn is_same_payment(&self, other: &Self) -> bool {
        let has_same_values = self.values == other.values;
        match self.has_same_message(other) {
            _ if !self.has_uetr && !other.has_uetr => true,
            true => has_same_values || self.end_to_end_hash == other.end_to_end_hash,
            false => has_same_values && !(self.has_uetr && other.has_uetr),
        }
    }

    pub(super) fn has_same_message(&self, other: &Self) -> bool {
        self.message_hash == other.message_hash
    }

    /// Returns whether both have one `MsgId` and the same values.
    pub(super) fn has_same_content(&self, other: &Self) -> bool {
        self.has_same_message(other) && self.values == other.values
    }

    pub(super) fn has_same_end_to_end_id(&self, other: &Self) -> bool {
        self.end_to_end_hash == other.end_to_end_hash
    }

    pub(super) fn has_both_elements(&self) -> bool {
        self.has_uetr && self.has_transaction_id
    }

    /// Returns whether both have a `UETR` or both a `TxId`, so that this reference tells them apart.
    pub(super) fn has_common_element(&self, other: &Self) -> bool {
        (self.has_uetr && other.has_uetr) || (self.has_transaction_id && other.has_transaction_id)
    }

    /// Returns the id, a stored format, of the marker which states that a transaction with these
    /// elements was sent although another one holds `content_id`.
    pub(super) fn derive_sharing_id(&self, content_id: TransferId) -> TransferId {
        let key = (content_id, self.has_uetr, self.has_transaction_id);
        derive_custom_id("pelham/record/shared-content", &key)
    }

    /// Returns [`Self::derive_sharing_id`] of each transaction that has no element in common with this.
    pub(super) fn list_sharing_ids(&self, content_id: TransferId) -> Vec<TransferId> {
        [(false, false), (false, true), (true, false), (true, true)]
            .into_iter()
            .map(|(has_uetr, has_transaction_id)| Self { has_uetr, has_transaction_id, ..*self })
            .filter(|other| !self.has_common_element(other))
            .map(|other| other.derive_sharing_id(content_id))
            .collect()
    }

    /// Returns the id that follows from `MsgId`, `EndToEndId` and the values. `repeat_index` is the
    /// number of earlier transactions in the message with this `EndToEndId` and these values.
    pub(super) fn derive_content_id(&self, repeat_index: u32) -> TransferId {
        let key = (self.message_hash, self.end_to_end_hash, repeat_index, self.values);
        let domain = if repeat_index == 0 { CONTENT_DOMAIN } else { "pelham/record/repeat" };
        derive_custom_id(domain, &key)
    }

    /// Like [`Self::derive_content_id`] for release 0.3.0, whose `reference_index` also counted
    /// transactions with other values.
    pub(super) fn derive_released_content_id(&self, reference_index: u32) -> TransferId {
        let key = (self.message_hash, self.end_to_end_hash, reference_index, self.values);
        derive_custom_id(CONTENT_DOMAIN, &key)
    }

    /// Returns the ids under which a transaction may record `transaction_id`. It takes the first
    /// that no other payment holds, and so do its copies.
    pub(super) fn list_guard_ids(&self, transaction_id: TransferId) -> [TransferId; 3] {
        let Self { message_hash, end_to_end_hash, values, .. } = self;
        let second = match self.has_uetr {
            true => derive_custom_id("pelham/record/message", &(transaction_id, message_hash)),
            false => derive_custom_id("pelham/record/values", &(transaction_id, values)),
        };
        let key = (transaction_id, message_hash, end_to_end_hash, values);
        [transaction_id, second, derive_custom_id("pelham/record/transaction", &key)]
    }

    /// Returns the further ids that a transaction records if another payment holds `transaction_id`.
    /// With them, it has an id in common with each for which [`Self::is_same_payment`] holds.
    pub(super) fn list_copy_ids(&self, transaction_id: TransferId) -> Vec<TransferId> {
        let Self { message_hash, end_to_end_hash, values, .. } = self;
        let key = (transaction_id, message_hash, end_to_end_hash);
        let mut ids = vec![derive_custom_id("pelham/record/end-to-end", &key)];
        if self.has_uetr {
            let key = (transaction_id, message_hash, values);
            ids.push(derive_custom_id("pelham/record/message-values", &key));
            ids.push(Self { has_uetr: false, ..*self }.list_guard_ids(transaction_id)[1]);
        } else {
            ids.push(derive_custom_id("pelham/record/without-uetr", &transaction_id));
        }
        ids
    }

    pub fn to_guard(self, id: TransferId) -> Guard {
        Guard { id, payload: encode_value(FORMAT_VERSION, &self) }
    }

    /// Returns the record as an instruction that guards nothing.
    pub(super) fn to_transfer(self, id: TransferId) -> Transfer {
        Transfer::new(OPERATOR, self.values.1, 0)
            .with_id(id)
            .with_payload(self.to_guard(id).payload)
    }
}

pub(crate) fn get_values(instruction: &Instruction) -> Values {
    (instruction.creditor, instruction.currency, instruction.amount)
}

/// Reads the record in the member's own `entry`, unless its key is lost or it has another format.
pub(crate) async fn fetch_record(
    ledger: &Ledger<'_>,
    entry: &CertifiedEntry,
) -> Result<Option<Record>, Unavailable> {
    ledger.fetch_value(entry, FORMAT_VERSION).await
}

/// Returns `entry`, or if it is a record, its payment's entry. If another payment had that id, the
/// record's own was never executed, and the result is the record, as it is for an unreadable one. The
/// inner error is the id of a payment that the ledger has skipped so far.
pub(crate) async fn follow_records(
    ledger: &Ledger<'_>,
    first: CertifiedEntry,
) -> Result<Result<CertifiedEntry, TransferId>, Unavailable> {
    let (mut entry, mut values, mut previous) = (first.clone(), None, None::<Record>);
    for _ in 0..MAX_CHAIN_LENGTH {
        let instruction = entry.get_entry().instruction;
        if !entry.get_entry().is_record() {
            let is_own = entry.get_entry().is_closed_id()
                || values.is_none_or(|values| values == get_values(&instruction));
            return Ok(Ok(if is_own { entry } else { first }));
        }
        let record = fetch_record(ledger, &entry).await?;
        // The previous record's payment may have found its id in use as another payment's `TxId`.
        if previous
            .is_some_and(|item| record.is_none_or(|other| !item.has_same_end_to_end_id(&other)))
            && let Some(payment) = ledger.find_entry(derive_fallback_id(instruction.id), 0).await?
        {
            entry = payment;
            continue;
        }
        let Some(record) = record.filter(|record| record.id != instruction.id) else { break };
        previous = Some(record);
        values = values.or(Some(record.values));
        match ledger.find_entry(record.id, 0).await? {
            Some(next) => entry = next,
            None => return Ok(Err(record.id)),
        }
    }
    Ok(Ok(first))
}
