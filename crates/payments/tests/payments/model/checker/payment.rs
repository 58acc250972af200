//! When two transactions are the same payment, and which references name one.

use pelham_client::Cursor;
use pelham_iso20022::Reason;
use pelham_types::{Entry, Kind, Outcome, TransferId};

use super::Answer;
use crate::{
    memory::StoredEntry,
    model::history::Record,
    requests::{Credit, Original, Reference, Return, Transaction},
};

/// A payment with an entry, of any outcome.
#[derive(Clone, Copy)]
pub(super) struct Payment<'a> {
    pub stored: &'a StoredEntry,
    pub transaction: Transaction,
    pub request_index: usize,
    /// For a return, the id of its original.
    pub original_id: Option<TransferId>,
}

impl Payment<'_> {
    pub(super) fn get_entry(&self) -> &Entry {
        self.stored.get_entry()
    }

    pub(super) fn get_location(&self) -> Cursor {
        self.stored.certified.get_cursor()
    }

    pub(super) fn is_settled(&self) -> bool {
        self.get_entry().outcome == Outcome::Settled
    }

    pub(super) fn is_legacy(&self) -> bool {
        self.get_entry().instruction.kind == Kind::Legacy
    }

    pub(super) fn is_key_lost(&self, record: &Record) -> bool {
        !self.stored.is_readable(record.member, record.first_key_index)
    }

    pub(super) fn get_answer(&self) -> Answer {
        match self.get_entry().outcome {
            Outcome::Settled => Answer::Settled(self.get_location()),
            Outcome::InsufficientFunds => Answer::Rejected(Reason::InsufficientFunds, None),
            Outcome::Expired => Answer::Rejected(Reason::Expired, None),
            outcome => panic!("no generated payment can have the outcome {outcome:?}"),
        }
    }

    /// Returns whether the payment has every reference that `stated` has.
    pub(super) fn has_references(&self, stated: &Original) -> bool {
        fn is_compatible<T: PartialEq>(stated: Option<T>, actual: Option<T>) -> bool {
            stated.is_none() || stated == actual
        }
        let actual = match self.transaction {
            Transaction::Row(row) => {
                let id = Some(row.id);
                let credit_type = stated.credit_type;
                Original {
                    credit_type,
                    end_to_end_id: id,
                    transaction_id: id,
                    uetr: id,
                    ..Default::default()
                }
            }
            transaction => transaction.to_original(),
        };
        let id = self.get_entry().instruction.id;
        // A statement shows an id that is a UUID as the payment's `UETR`.
        let uetr = actual.uetr.or(stated.uetr.filter(|uetr| uetr.derive_id() == id));
        is_compatible(stated.credit_type, actual.credit_type)
            && is_compatible(stated.message_id, actual.message_id)
            && is_compatible(stated.end_to_end_id, actual.end_to_end_id)
            && is_compatible(stated.transaction_id, actual.transaction_id)
            && is_compatible(stated.uetr, uetr)
            && is_compatible(stated.location, Some(self.get_location()))
    }

    /// Returns whether the sender of `record` may take the payment for the one that `stated` names.
    pub(super) fn may_be_named(&self, stated: &Original, record: &Record) -> bool {
        // The location or `MsgId` names the message, whose type only the payload has.
        let is_message_named = stated.location.is_some() || stated.message_id.is_some();
        let credit_type =
            stated.credit_type.filter(|_| !(self.is_key_lost(record) && is_message_named));
        // An unreadable old entry has only its id, which any element may state, as for a row.
        let is_id = |x: Option<Reference>| {
            x.is_none_or(|x| x.derive_id() == self.get_entry().instruction.id)
        };
        let states_only_id =
            [stated.end_to_end_id, stated.transaction_id, stated.uetr].into_iter().all(is_id)
                && stated.message_id.is_none()
                && stated.location.is_none_or(|location| location == self.get_location());
        (self.is_legacy() && self.is_key_lost(record) && states_only_id)
            || self.has_references(&Original { credit_type, ..*stated })
    }
}

fn is_equal_if_stated(first: Option<Reference>, second: Option<Reference>) -> bool {
    first.zip(second).is_none_or(|(first, second)| first == second)
}

/// Returns whether two transactions have the same `MsgId`, `EndToEndId` and values.
pub(super) fn has_same_order(first: Credit, second: Credit) -> bool {
    let get_order = |x: Credit| (x.message_id, x.end_to_end_id, x.creditor, x.amount);
    get_order(first) == get_order(second)
}

/// Returns whether two transactions with one id agree in all that is compared without a key.
pub(super) fn has_equal_values(first: Transaction, second: Transaction) -> bool {
    first.get_values() == second.get_values()
        && match (first, second) {
            (Transaction::Credit(first), Transaction::Credit(second)) => {
                first.end_to_end_id == second.end_to_end_id
                    && is_equal_if_stated(first.transaction_id, second.transaction_id)
                    && is_equal_if_stated(first.uetr, second.uetr)
            }
            (Transaction::Return(first), Transaction::Return(second)) => {
                is_equal_if_stated(first.original.end_to_end_id, second.original.end_to_end_id)
                    && is_equal_if_stated(first.original.uetr, second.original.uetr)
            }
            (Transaction::Row(first), Transaction::Row(second)) => {
                (first.content == 0) == (second.content == 0)
            }
            _ => false,
        }
}

/// Returns whether two transactions with one id are the same payment.
pub(super) fn is_copy(first: Transaction, second: Transaction) -> bool {
    has_equal_values(first, second)
        && match (first, second) {
            (Transaction::Credit(first), Transaction::Credit(second)) => {
                (first.credit_type, first.content) == (second.credit_type, second.content)
            }
            (Transaction::Return(first), Transaction::Return(second)) => {
                (first.return_id, first.original) == (second.return_id, second.original)
            }
            (Transaction::Row(first), Transaction::Row(second)) => first.content == second.content,
            _ => false,
        }
}

/// Returns whether `item` has the `RtrId` of the old return `earlier` or, without one, its `MsgId`.
pub(super) fn has_same_name(item: Return, earlier: Return) -> bool {
    let has_same_message = item.message_id == earlier.message_id;
    item.return_id.zip(earlier.return_id).map_or(has_same_message, |(own, other)| own == other)
}
