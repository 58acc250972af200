//! Checks each answer against the entries.

use pelham_iso20022::{
    Reason,
    pacs002::{Status, TransactionStatus},
};
use pelham_types::{Entry, Outcome};

use super::{
    Answer, Checker, Holder, Property, Violation,
    payment::{Payment, has_equal_values, has_same_name, is_copy},
};
use crate::{
    memory::MEMBER_COUNT,
    model::history::{Phase, Record},
    requests::{Credit, Query, Reference, Return, Transaction},
};

pub(super) fn is_repeated_in_message(status: &TransactionStatus) -> bool {
    matches!(&status.status, Status::Rejected(x) if x.detail.contains("of this message"))
}

pub(super) fn classify_status(status: &TransactionStatus) -> Answer {
    let rejection = match &status.status {
        Status::Settled { location, .. } => return Answer::Settled(*location),
        Status::Pending | Status::Open { .. } | Status::Delivered { .. } => return Answer::Pending,
        Status::Rejected(rejection) => rejection,
    };
    // The workload has no other cause of AM09 than an excess.
    use Reason::{ConflictingId, Expired, InsufficientFunds, WrongAmount};
    match rejection.reason {
        ConflictingId if is_repeated_in_message(status) => Answer::Refused,
        reason @ (ConflictingId | Expired | InsufficientFunds | WrongAmount) => {
            Answer::Rejected(reason, status.original.map(|original| original.location))
        }
        _ => Answer::Refused,
    }
}

impl Checker<'_> {
    pub(super) fn check_transaction(
        &mut self,
        index: usize,
        position: usize,
        status: &TransactionStatus,
    ) {
        let record = &self.history.records[index];
        let (member, transaction) = (record.member, record.request.get_transactions()[position]);
        let answer = classify_status(status);
        let settled_payment = self.payments.iter().find(|payment| {
            payment.is_settled()
                && (payment.get_entry().debtor, payment.transaction) == (member, transaction)
        });
        let settled_payment = settled_payment.copied();
        if let Some(original) = status.original {
            let entry = self.chain.find_entry_at(original.location).unwrap().get_entry();
            let is_true = entry.debtor == member
                && original.reason.is_none() == (entry.outcome == Outcome::Settled);
            require!(self, AnswerFollowsEntry, is_true, "request {index} has a wrong {original:?}");
        }
        match answer {
            Answer::Pending if status.is_content_unverified => {
                let is_justified = self.is_unverifiable(record, transaction, status);
                return require!(self, Progress, is_justified, "request {index} is unverified");
            }
            Answer::Pending => {
                return require!(
                    self,
                    Progress,
                    record.phase != Phase::Final,
                    "request {index} is pending"
                );
            }
            Answer::Refused => {
                let has_paid =
                    settled_payment.is_some_and(|payment| payment.request_index == index);
                require!(self, RejectedNeverSettles, !has_paid, "the refused request {index} pays");
                let is_justified = is_repeated_in_message(status) && position > 0
                    || self.may_refuse(record, transaction);
                return require!(
                    self,
                    Progress,
                    is_justified,
                    "the valid request {index} is refused"
                );
            }
            Answer::Rejected(..) => {
                let has_paid = settled_payment.is_some();
                require!(
                    self,
                    RejectedNeverSettles,
                    !has_paid,
                    "the rejected request {index} settles"
                );
            }
            Answer::Settled(location) => {
                let is_own =
                    self.find_payment_at(location).is_some_and(|x| x.request_index == index);
                let is_true = is_own != status.is_repeat;
                require!(
                    self,
                    BalancesFollowAnswers,
                    is_true,
                    "request {index} has a wrong is_repeat"
                );
            }
        }
        let is_expected = self.is_expected_answer(record, transaction, status);
        require!(self, AnswerFollowsEntry, is_expected, "request {index} gets {answer:?}");
    }

    /// Returns whether the payment that `status` names has a lost key, and the values of `transaction`.
    fn is_unverifiable(
        &self,
        record: &Record,
        transaction: Transaction,
        status: &TransactionStatus,
    ) -> bool {
        let holder = match self.holders.get(&(record.member, status.transfer_id.unwrap())) {
            Some(Holder::Payment(payment)) => Some(*payment),
            _ => None,
        };
        let original = status.original.map_or(holder, |x| self.find_payment_at(x.location));
        let Some(payment) = original else { return false };
        // The same agents may have led to another member under an earlier directory.
        let (creditor, _) = payment.transaction.get_values();
        let rerouted = match transaction {
            Transaction::Credit(credit) => Credit { creditor, ..credit }.into(),
            Transaction::Return(item) => Return { creditor, ..item }.into(),
            row => row,
        };
        payment.is_key_lost(record)
            && match payment.is_legacy() {
                true => payment.transaction.get_values() == transaction.get_values(),
                false => {
                    has_equal_values(payment.transaction, rerouted)
                        && Some(payment.get_entry().instruction.id) == status.transfer_id
                }
            }
    }

    /// Returns false if `transaction` is certainly valid.
    fn may_refuse(&self, record: &Record, transaction: Transaction) -> bool {
        match transaction {
            _ if record.phase != Phase::Final => true,
            Transaction::Credit(credit) => {
                credit.is_expired
                    || usize::from(credit.creditor) >= MEMBER_COUNT
                    || self.derive_id(record.member, transaction).is_none()
            }
            Transaction::Return(item) => {
                let original = item.original.location.and_then(|x| self.find_payment_at(x));
                !original.is_some_and(|original| {
                    let Entry { debtor, instruction, .. } = *original.get_entry();
                    original.is_settled()
                        && original.original_id.is_none()
                        && !(original.is_legacy() && original.is_key_lost(record))
                        && original.has_references(&item.original)
                        && (debtor, instruction.creditor) == (item.creditor, record.member)
                })
            }
            Transaction::Row(_) => false,
        }
    }

    /// Returns whether the final `status` is the one that the holder of its id implies.
    fn is_expected_answer(
        &self,
        record: &Record,
        transaction: Transaction,
        status: &TransactionStatus,
    ) -> bool {
        let (answer, id) = (classify_status(status), status.transfer_id.unwrap());
        let Some(&holder) = self.holders.get(&(record.member, id)) else { return false };
        let is_own_id = match (holder, transaction) {
            (
                Holder::Payment(
                    payment @ Payment { transaction: Transaction::Return(earlier), .. },
                ),
                Transaction::Return(item),
            ) if payment.is_legacy() => has_same_name(item, earlier),
            _ => self.derive_id(record.member, transaction).is_none_or(|expected| expected == id),
        };
        let build_conflict = |payment: Payment| {
            let is_message = !matches!(transaction, Transaction::Row(_));
            Answer::Rejected(Reason::ConflictingId, is_message.then(|| payment.get_location()))
        };
        // An earlier release may have paid the message under another id.
        let old_payment = status.original.and_then(|x| self.find_payment_at(x.location));
        let is_old_copy = old_payment.is_some_and(|payment| {
            let is_match = is_copy(payment.transaction, transaction);
            matches!(transaction, Transaction::Credit(credit)
                if credit.uetr.or(credit.transaction_id).map(Reference::derive_id)
                    == Some(payment.get_entry().instruction.id))
                && payment.is_legacy()
                && payment.is_settled()
                && payment.get_entry().instruction.id != id
                && is_match
                && answer == build_conflict(payment)
        });
        is_own_id
            && match holder {
                _ if is_old_copy => true,
                Holder::Rejection(reason) => {
                    matches!(answer, Answer::Rejected(x, _) if x == reason)
                }
                Holder::Key(payment) => answer == build_conflict(payment),
                Holder::Payment(payment) if is_copy(payment.transaction, transaction) => {
                    answer == payment.get_answer()
                }
                Holder::Payment(payment) => answer == build_conflict(payment),
            }
    }

    pub(super) fn check_resolution(
        &mut self,
        index: usize,
        id: Reference,
        status: &TransactionStatus,
    ) {
        let (member, answer) = (self.history.records[index].member, classify_status(status));
        let expected = self.holders.get(&(member, id.derive_id())).map(|holder| match holder {
            Holder::Payment(payment) => payment.get_answer(),
            Holder::Key(_) => Answer::Rejected(Reason::ConflictingId, None),
            Holder::Rejection(reason) => Answer::Rejected(*reason, None),
        });
        let is_expected = answer == Answer::Pending || Some(answer) == expected;
        require!(self, AnswerFollowsEntry, is_expected, "request {index} gets {answer:?}");
    }

    pub(super) fn check_query(&mut self, index: usize, query: Query, status: &TransactionStatus) {
        let (record, answer) = (&self.history.records[index], classify_status(status));
        let is_named = |payment: &Payment, is_exact: bool| match (query, payment.transaction) {
            _ if payment.get_entry().debtor != record.member => false,
            (Query::Payment(stated), _) if is_exact => payment.has_references(&stated),
            (Query::Payment(stated), _) => payment.may_be_named(&stated, record),
            (Query::Return { return_id, creditor }, Transaction::Return(item)) => {
                !payment.is_legacy()
                    && (item.return_id, item.creditor) == (Some(return_id), creditor)
            }
            (Query::Return { .. }, _) => false,
        };
        let settled_payment = self.payments.iter().find(|x| x.is_settled() && is_named(x, true));
        let holder = status.transfer_id.and_then(|id| self.holders.get(&(record.member, id)));
        match (answer, holder) {
            (Answer::Pending, _) => {
                let is_complete =
                    settled_payment.is_some_and(|payment| match (query, payment.transaction) {
                        (Query::Payment(stated), Transaction::Credit(credit)) => {
                            // Only its payload has an old payment's references.
                            stated == credit.to_original()
                                && !(payment.is_legacy() && payment.is_key_lost(record))
                        }
                        _ => matches!(query, Query::Return { .. }),
                    });
                let is_justified = record.phase != Phase::Final || !is_complete;
                require!(self, Progress, is_justified, "the query {index} is pending");
            }
            (_, Some(Holder::Payment(payment))) => {
                let is_true = answer == payment.get_answer() && is_named(payment, false);
                require!(self, AnswerFollowsEntry, is_true, "the query {index} gets {answer:?}");
            }
            // Today's id of an old message is closed as a duplicate of that message.
            (Answer::Settled(location), Some(Holder::Rejection(Reason::ConflictingId))) => {
                let is_true = self.find_payment_at(location).is_some_and(|payment| {
                    let is_named = match (query, payment.transaction) {
                        (Query::Return { return_id, creditor }, Transaction::Return(item)) => {
                            (item.return_id, item.creditor) == (Some(return_id), creditor)
                        }
                        _ => is_named(&payment, true),
                    };
                    payment.is_legacy() && answer == payment.get_answer() && is_named
                });
                require!(self, AnswerFollowsEntry, is_true, "the query {index} gets {answer:?}");
            }
            (Answer::Rejected(reason, _), Some(&Holder::Rejection(expected)))
                if reason == expected =>
            {
                let settled_index = settled_payment.map(|payment| payment.request_index);
                require!(
                    self,
                    RejectedNeverSettles,
                    settled_index.is_none(),
                    "the query {index} denies {settled_index:?}"
                );
            }
            _ => require!(self, AnswerFollowsEntry, false, "the query {index} gets {answer:?}"),
        }
    }
}
