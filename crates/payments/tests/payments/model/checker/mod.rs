//! Checks a history against the documented promises.
//!
//! It compares requests as values. It reads no fingerprint, reference hash, key or slot, and calls
//! nothing in `pelham_payments`.

macro_rules! require {
    ($checker:expr, $property:ident, $condition:expr, $($detail:tt)+) => {
        if !$condition {
            let violation = Violation { property: Property::$property, detail: format!($($detail)+) };
            $checker.violations.push(violation);
        }
    };
}

mod answers;
mod entries;
mod payment;
mod totals;

use std::collections::{BTreeMap, BTreeSet};

use pelham_client::Cursor;
use pelham_iso20022::{Reason, derive_return_id};
use pelham_types::{AccountId, TransferId};

use self::payment::Payment;
use super::history::History;
use crate::{
    memory::Chain,
    requests::{Reference, Request, Return, Transaction, format_return_id},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Property {
    /// A transaction or a query never gets another answer after a final one.
    FinalAnswer,
    /// A final answer is that of the entry under the id. ACSC is about the payment that the caller means.
    AnswerFollowsEntry,
    /// The balances are the funding plus the payments that got ACSC. At most one answer reports each as new.
    BalancesFollowAnswers,
    /// No two settled payments of a member share an id, a key or a `RtrId`, or may be the same return.
    NoRepeatedReference,
    /// A transaction with a final rejection never settles, and a refused request moves no money.
    RejectedNeverSettles,
    /// A return's original is settled and has the stated references, and its returns never exceed it.
    ReturnsWithinOriginal,
    /// An id is closed as a duplicate or an excess only if it is one.
    JustifiedRejection,
    /// Without faults, each transaction gets an answer, and a complete query finds its payment.
    Progress,
}

#[derive(Debug)]
pub struct Violation {
    pub property: Property,
    #[expect(dead_code, reason = "it is read through Debug")]
    detail: String,
}

/// What has used up an id.
#[derive(Clone, Copy)]
enum Holder<'a> {
    Payment(Payment<'a>),
    /// A key of this settled payment.
    Key(Payment<'a>),
    /// A close with this reason, or a record of an earlier release.
    Rejection(Reason),
}

/// The part of a status that must not change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Answer {
    Settled(Cursor),
    /// The reason, and the location of the other payment.
    Rejected(Reason, Option<Cursor>),
    /// A rejection that uses no id, so that its cause can go away.
    Refused,
    Pending,
}

struct Checker<'a> {
    history: &'a History,
    chain: &'a Chain,
    holders: BTreeMap<(AccountId, TransferId), Holder<'a>>,
    /// In ledger order.
    payments: Vec<Payment<'a>>,
    violations: Vec<Violation>,
}

pub fn check_history(history: &History) -> Vec<Violation> {
    let chain = &*history.network.lock_chain();
    let (holders, payments, violations) = Default::default();
    let mut checker = Checker { history, chain, holders, payments, violations };
    chain.get_entries().iter().for_each(|stored| checker.add_entry(stored));
    for (index, record) in history.records.iter().enumerate() {
        for (position, status) in record.statuses.iter().enumerate() {
            match record.request {
                Request::Query(query) => checker.check_query(index, query, status),
                Request::ResolveId { id, .. } => checker.check_resolution(index, id, status),
                _ => checker.check_transaction(index, position, status),
            }
        }
    }
    checker.check_finality();
    checker.check_balances();
    checker.violations
}

impl<'a> Checker<'a> {
    /// Returns the id that the documentation gives `transaction`, unless it is an unnamed return.
    fn derive_id(&self, member: AccountId, transaction: Transaction) -> Option<TransferId> {
        match transaction {
            Transaction::Credit(credit) => {
                let elements = self.history.registrations[usize::from(member)];
                Some(credit.get_reference(elements[credit.credit_type as usize])?.derive_id())
            }
            Transaction::Return(item) => Some(derive_return_id(&format_return_id(item.return_id?))),
            Transaction::Row(row) => Some(row.id.derive_id()),
        }
    }

    fn list_keys(&self, transaction: Transaction) -> BTreeSet<TransferId> {
        let Transaction::Credit(credit) = transaction else { return BTreeSet::new() };
        let is_unique = self.chain.options.has_unique_transaction_id;
        let references = [credit.uetr, credit.transaction_id.filter(|_| is_unique)];
        references.into_iter().flatten().map(Reference::derive_id).collect()
    }

    fn find_payment_at(&self, location: Cursor) -> Option<Payment<'a>> {
        self.payments.iter().copied().find(|payment| payment.get_location() == location)
    }

    /// Returns the returns so far, of any outcome, of the payment `original_id` by `debtor`.
    fn list_returns(
        &self,
        debtor: AccountId,
        original_id: TransferId,
    ) -> Vec<(Payment<'a>, Return)> {
        let select_return = |payment: &Payment<'a>| match payment.transaction {
            Transaction::Return(item)
                if (item.creditor, payment.original_id) == (debtor, Some(original_id)) =>
            {
                Some((*payment, item))
            }
            _ => None,
        };
        self.payments.iter().filter_map(select_return).collect()
    }

    /// Returns the returns of earlier releases that `member` has sent.
    fn list_legacy_returns(&self, member: AccountId) -> Vec<(Payment<'a>, Return)> {
        let payments =
            self.payments.iter().filter(|x| x.is_legacy() && x.get_entry().debtor == member);
        let select_return = |payment: &Payment<'a>| match payment.transaction {
            Transaction::Return(item) => Some((*payment, item)),
            _ => None,
        };
        payments.filter_map(select_return).collect()
    }
}
