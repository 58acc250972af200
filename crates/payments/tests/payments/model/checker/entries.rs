//! Checks each entry against the earlier ones, and records what has used up each id.

use pelham_iso20022::Reason;
use pelham_types::{AccountId, CloseReason, Entry, IdElement, Kind, Role, TransferId};

use super::{
    Checker, Holder, Property, Violation,
    payment::{Payment, has_same_name, has_same_order},
};
use crate::{
    memory::StoredEntry,
    model::history::{Record, find_transaction},
    requests::{Credit, Original, Request, Return, Transaction},
};

impl<'a> Checker<'a> {
    pub(super) fn add_entry(&mut self, stored: &'a StoredEntry) {
        let Some(source) = &stored.source else { return };
        let entry @ Entry { debtor, instruction, .. } = stored.get_entry();
        let holder = match (entry.get_role(), instruction.kind) {
            (Role::Payment, _) => Holder::Payment(self.add_payment(stored, source.request_index)),
            (Role::Close, Kind::Close { reason }) => self.check_close(stored, reason),
            (Role::Close, _) => Holder::Rejection(Reason::Expired),
            (_, Kind::Legacy) => Holder::Rejection(Reason::ConflictingId),
            _ => return,
        };
        let previous = self.holders.insert((*debtor, instruction.id), holder);
        let location = stored.certified.get_cursor();
        require!(self, NoRepeatedReference, previous.is_none(), "the id at {location:?} is a key");
    }

    fn add_payment(&mut self, stored: &'a StoredEntry, request_index: usize) -> Payment<'a> {
        let Entry { debtor, instruction, .. } = *stored.get_entry();
        let transaction = find_transaction(&self.history.records, stored).unwrap();
        let original_id = match (transaction, instruction.kind) {
            (_, Kind::Return { original_id }) => Some(original_id),
            (Transaction::Return(item), _) => (self.payments.iter())
                .find(|payment| payment.is_settled() && payment.has_references(&item.original))
                .map(|payment| payment.get_entry().instruction.id),
            _ => None,
        };
        let payment = Payment { stored, transaction, request_index, original_id };
        let is_expected_id =
            self.derive_id(debtor, transaction).is_none_or(|id| id == instruction.id);
        let has_values = transaction.get_values() == (instruction.creditor, instruction.amount);
        let is_valid = has_values && (is_expected_id || payment.is_legacy());
        require!(
            self,
            AnswerFollowsEntry,
            is_valid,
            "request {request_index} has another id or value"
        );
        let is_submission =
            matches!(self.history.records[request_index].request, Request::Submit(_));
        require!(self, RejectedNeverSettles, is_submission, "the resolution {request_index} pays");
        if payment.is_settled() && !payment.is_legacy() {
            for key in self.list_keys(transaction).into_iter().filter(|key| *key != instruction.id)
            {
                let is_unused = self.holders.insert((debtor, key), Holder::Key(payment)).is_none();
                require!(
                    self,
                    NoRepeatedReference,
                    is_unused,
                    "request {request_index} repeats {key}"
                );
            }
            if let Transaction::Credit(credit) = transaction {
                let is_regenerated = |earlier: Credit| {
                    credit.transaction_id.is_some_and(|id| earlier.transaction_id == Some(id))
                        && self.history.registrations[usize::from(debtor)] == [IdElement::Uetr; 2]
                };
                let is_new =
                    !self.list_equal_orders(debtor, credit).into_iter().any(is_regenerated);
                require!(self, NoRepeatedReference, is_new, "request {request_index} is a copy");
            }
            if let Transaction::Return(item) = transaction {
                self.check_settled_return(payment, item);
            }
        }
        self.payments.push(payment);
        payment
    }

    fn check_settled_return(&mut self, payment: Payment, item: Return) {
        let (index, original_id) = (payment.request_index, payment.original_id.unwrap());
        let record = &self.history.records[index];
        let Some(&Holder::Payment(original)) = self.holders.get(&(item.creditor, original_id))
        else {
            return require!(self, ReturnsWithinOriginal, false, "request {index} has no original");
        };
        let (original_creditor, original_amount) = original.transaction.get_values();
        let is_returnable = original.is_settled()
            && original_creditor == record.member
            && original.original_id.is_none()
            && original.may_be_named(&item.original, record);
        require!(
            self,
            ReturnsWithinOriginal,
            is_returnable,
            "request {index} has a wrong original"
        );
        let mut total_amount = item.amount;
        for (earlier_payment, earlier) in self.list_returns(item.creditor, original_id) {
            if !earlier_payment.is_settled() {
                continue;
            }
            total_amount += earlier.amount;
            let may_be_copy = match earlier_payment.is_legacy() {
                true if item.return_id.is_none() => true,
                true => {
                    has_same_name(item, earlier)
                        || (earlier.return_id.is_none() && item.amount == earlier.amount)
                }
                false => {
                    item.return_id.zip(earlier.return_id).is_none_or(|(own, other)| own == other)
                }
            };
            let earlier_index = earlier_payment.request_index;
            require!(
                self,
                NoRepeatedReference,
                !may_be_copy,
                "request {index} repeats {earlier_index}"
            );
        }
        let is_within = total_amount <= original_amount;
        require!(self, ReturnsWithinOriginal, is_within, "request {index} makes {total_amount}");
    }

    fn check_close(&mut self, stored: &StoredEntry, reason: CloseReason) -> Holder<'a> {
        let (source, member) = (stored.source.as_ref().unwrap(), stored.get_entry().debtor);
        let transaction = find_transaction(&self.history.records, stored);
        let (reason, is_justified) = match (reason, transaction, source.transfer.kind) {
            (CloseReason::Resolved, ..) => {
                let request = &self.history.records[source.request_index].request;
                (Reason::Expired, !matches!(request, Request::Submit(_)))
            }
            (
                CloseReason::ExcessReturn,
                Some(Transaction::Return(item)),
                Kind::Return { original_id },
            ) => (Reason::WrongAmount, self.is_excess(item, original_id)),
            (CloseReason::ExcessReturn, ..) => (Reason::WrongAmount, false),
            (CloseReason::Duplicate { related_id }, transaction, kind) => {
                let is_justified = match (transaction, kind) {
                    (Some(Transaction::Return(item)), Kind::Return { original_id }) => {
                        let record = &self.history.records[source.request_index];
                        self.may_repeat_return(item, original_id, record)
                    }
                    // The key of a CSV row shows that its id is in use, so the close is skipped.
                    _ => {
                        self.holders.contains_key(&(member, related_id))
                            && transaction.is_none_or(|x| self.list_keys(x).contains(&related_id))
                            || matches!(transaction, Some(Transaction::Credit(x)) if self.may_repeat_order(member, x))
                    }
                };
                (Reason::ConflictingId, is_justified)
            }
        };
        let index = source.request_index;
        require!(
            self,
            JustifiedRejection,
            is_justified,
            "request {index} closes its id: {reason:?}"
        );
        Holder::Rejection(reason)
    }

    /// Returns the settled credit transfers of this release that have the order of `credit`.
    fn list_equal_orders(&self, member: AccountId, credit: Credit) -> Vec<Credit> {
        let payments = self.payments.iter();
        let settled =
            payments.filter(|x| x.is_settled() && !x.is_legacy() && x.get_entry().debtor == member);
        let select_credit = |payment: &Payment| match payment.transaction {
            Transaction::Credit(earlier) if has_same_order(earlier, credit) => Some(earlier),
            _ => None,
        };
        settled.filter_map(select_credit).collect()
    }

    /// Returns whether the member's settings leave nothing that tells `credit` from a settled payment.
    fn may_repeat_order(&self, member: AccountId, credit: Credit) -> bool {
        let [first_element, second_element] = self.history.registrations[usize::from(member)];
        self.list_equal_orders(member, credit).into_iter().any(|earlier| {
            first_element != second_element
                || credit.transaction_id.is_some_and(|id| earlier.transaction_id == Some(id))
        })
    }

    fn is_excess(&self, item: Return, original_id: TransferId) -> bool {
        let Some(Holder::Payment(original)) = self.holders.get(&(item.creditor, original_id))
        else {
            return false;
        };
        let (_, original_amount) = original.transaction.get_values();
        let returns = self.list_returns(item.creditor, original_id);
        let amounts =
            returns.iter().filter(|(payment, _)| payment.is_settled()).map(|(payment, earlier)| {
                let is_sole_return = earlier.return_id.is_none() && !payment.is_legacy();
                if is_sole_return { original_amount } else { earlier.amount }
            });
        amounts.sum::<i64>() + item.amount > original_amount
    }

    /// Returns whether nothing that the sender of `record` can read tells `item` from an earlier return.
    fn may_repeat_return(&self, item: Return, original_id: TransferId, record: &Record) -> bool {
        let has_settled_return = self
            .list_returns(item.creditor, original_id)
            .iter()
            .any(|(payment, _)| payment.is_settled());
        // A key, an alias or a duplicate's close leads from a reference to the original.
        let names_original = |payment: Payment, earlier: Return| {
            let holder =
                payment.original_id.and_then(|id| self.holders.get(&(earlier.creditor, id)));
            let Some(Holder::Payment(original)) = holder else { return false };
            let list_ids = |Original { end_to_end_id, transaction_id, uetr, .. }| {
                [end_to_end_id, transaction_id, uetr].into_iter().flatten().map(|x| x.derive_id())
            };
            let original_ids =
                list_ids(original.transaction.to_original()).chain(payment.original_id);
            let mut linked_ids = Vec::from_iter(original_ids);
            for stored in self.chain.get_entries() {
                let Entry { debtor, instruction, .. } = stored.get_entry();
                if let Kind::Close { reason: CloseReason::Duplicate { related_id } } =
                    instruction.kind
                    && *debtor == earlier.creditor
                    && linked_ids.contains(&related_id)
                {
                    linked_ids.push(instruction.id);
                }
            }
            item.original.location == Some(original.get_location())
                || (item.creditor == earlier.creditor
                    && list_ids(item.original).any(|id| linked_ids.contains(&id)))
        };
        let may_be_legacy_copy = |(payment, earlier): (Payment, Return)| {
            let is_unnamed =
                item.return_id.and(earlier.return_id).is_none() || payment.is_key_lost(record);
            has_same_name(item, earlier)
                || (is_unnamed && item.amount == earlier.amount)
                || (payment.is_settled()
                    && payment.is_key_lost(record)
                    && names_original(payment, earlier))
        };
        (item.return_id.is_none() && has_settled_return)
            || self.list_legacy_returns(record.member).into_iter().any(may_be_legacy_copy)
    }
}
