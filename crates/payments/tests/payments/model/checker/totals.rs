//! Checks the answers against each other, and their sum against the balances.

use std::collections::{BTreeMap, BTreeSet};

use pelham_iso20022::pacs002::TransactionStatus;
use pelham_types::{AccountId, Entry, Kind, OPERATOR, Outcome};

use super::{
    Answer, Checker, Holder, Property, Violation,
    answers::{classify_status, is_repeated_in_message},
};
use crate::{
    memory::{MAX_READ_LAG, MEMBER_COUNT},
    model::history::Record,
    requests::{Request, Transaction},
};

impl Checker<'_> {
    pub(super) fn check_finality(&mut self) {
        let mut answers = BTreeMap::<_, Vec<_>>::new();
        for (index, record) in self.history.records.iter().enumerate() {
            for (position, status) in record.statuses.iter().enumerate() {
                let subject = match &record.request {
                    Request::Query(query) => Err(*query),
                    Request::ResolveId { .. } => continue,
                    request => Ok(request.get_transactions()[position]),
                };
                if !is_repeated_in_message(status) {
                    answers
                        .entry((record.member, subject))
                        .or_default()
                        .push((index, classify_status(status)));
                }
            }
        }
        for answers in answers.values() {
            let finals =
                answers.iter().filter(|x| matches!(x.1, Answer::Settled(_) | Answer::Rejected(..)));
            let records = &self.history.records;
            let Some(&(first_index, first)) = finals.min_by_key(|x| records[x.0].ended_at) else {
                continue;
            };
            for &(index, answer) in answers {
                let is_allowed = match answer {
                    Answer::Refused => {
                        records[index].started_at <= records[first_index].ended_at + MAX_READ_LAG
                    }
                    _ => answer == first || answer == Answer::Pending,
                };
                require!(
                    self,
                    FinalAnswer,
                    is_allowed,
                    "request {first_index} gets {first:?}, and {index} {answer:?}"
                );
            }
        }
    }

    /// After an unverified answer, a bank looks up the id, and books its request if that has settled with its values.
    fn find_booked_answer(
        &self,
        member: AccountId,
        transaction: Transaction,
        status: &TransactionStatus,
    ) -> Answer {
        match status.transfer_id.and_then(|id| self.holders.get(&(member, id))) {
            Some(Holder::Payment(payment))
                if status.is_content_unverified
                    && payment.transaction.get_values() == transaction.get_values() =>
            {
                payment.get_answer()
            }
            _ => classify_status(status),
        }
    }

    pub(super) fn check_balances(&mut self) {
        let mut expected = [0; MEMBER_COUNT];
        let mut post_amount = |debtor: AccountId, (creditor, amount): (AccountId, i64)| {
            for (account, change) in [(debtor, -amount), (creditor, amount)] {
                expected.get_mut(usize::from(account)).into_iter().for_each(|x| *x += change);
            }
        };
        let mut earlier_locations = BTreeSet::new();
        for stored in self.chain.get_entries() {
            let Entry { debtor, instruction, outcome } = *stored.get_entry();
            if outcome == Outcome::Settled
                && (debtor == OPERATOR || instruction.kind == Kind::Legacy)
            {
                post_amount(debtor, (instruction.creditor, instruction.amount));
                earlier_locations.insert(stored.certified.get_cursor());
            }
        }
        let mut reported_payments = BTreeSet::new();
        for Record { member, request, statuses, .. } in &self.history.records {
            for (transaction, status) in request.get_transactions().iter().zip(statuses) {
                if let Answer::Settled(location) =
                    self.find_booked_answer(*member, *transaction, status)
                    && !earlier_locations.contains(&location)
                    && reported_payments.insert((location, transaction.get_values()))
                {
                    post_amount(*member, transaction.get_values());
                }
            }
        }
        let actual = self.chain.get_balances();
        require!(self, BalancesFollowAnswers, actual == expected, "{actual:?} is not {expected:?}");
    }
}
