//! Random requests. Most repeat or alter an earlier one, and all references come from small sets, so
//! that ids, keys and slots collide.

use pelham_types::{AccountId, Role};
use rand::{Rng, seq::IndexedRandom};

use super::history::{Record, find_transaction};
use crate::{
    memory::Chain,
    requests::{Credit, CreditType, Original, Query, Reference, Request, Return, Row, Transaction},
};

/// The members that send requests. They pay each other, and sometimes member 2.
pub const SENDERS: [AccountId; 2] = [AccountId(0), AccountId(1)];
const NON_MEMBER: AccountId = AccountId(9);
const REFERENCE_COUNT: u32 = 8;

pub struct Generator<'a> {
    pub chain: &'a mut Chain,
    pub records: &'a [Record],
}

fn get_peer(member: AccountId) -> AccountId {
    AccountId(1 - member.0)
}

impl Generator<'_> {
    /// Returns a request and its sender. Member 0 sends most payments, and member 1 most returns.
    pub fn generate_request(&mut self) -> (AccountId, Request) {
        let debtor = SENDERS[usize::from(self.flip_coin(0.15))];
        match self.chain.rng.random_range(0..100) {
            0..15 => (debtor, Request::Submit(vec![self.generate_payment(debtor)])),
            15..35 => {
                (get_peer(debtor), Request::Submit(vec![self.generate_return(debtor).into()]))
            }
            35..42 => {
                let is_transfer_id = self.flip_coin(0.5);
                (debtor, Request::ResolveId { id: self.generate_reference(), is_transfer_id })
            }
            42..52 => self.generate_query(debtor),
            _ => self.generate_copy(debtor),
        }
    }

    /// Repeats, alters, combines or resolves earlier transactions.
    fn generate_copy(&mut self, debtor: AccountId) -> (AccountId, Request) {
        let (member, mut first) = match self.choose_transaction() {
            Some(earlier) => earlier,
            None => (debtor, self.generate_payment(debtor)),
        };
        while self.flip_coin(0.5) {
            first = self.alter_transaction(member, first);
        }
        let mut transactions = vec![first];
        while self.flip_coin(0.15) {
            let next = self.generate_sibling(member, first);
            transactions.extend(next.filter(|next| !transactions.contains(next)));
        }
        match !matches!(first, Transaction::Row(_)) && self.flip_coin(0.2) {
            true => (member, Request::Resolve(transactions)),
            false => (member, Request::Submit(transactions)),
        }
    }

    /// Returns another transaction with the group header of `first`.
    fn generate_sibling(&mut self, member: AccountId, first: Transaction) -> Option<Transaction> {
        match first {
            Transaction::Credit(Credit { credit_type, message_id, is_expired, .. }) => {
                let credit = self.generate_credit(member);
                Some(Credit { credit_type, message_id, is_expired, ..credit }.into())
            }
            Transaction::Return(Return { message_id, .. }) => {
                Some(Return { message_id, ..self.generate_return(get_peer(member)) }.into())
            }
            Transaction::Row(_) => None,
        }
    }

    fn generate_query(&mut self, debtor: AccountId) -> (AccountId, Request) {
        let (member, query) = match self.flip_coin(0.25) {
            true => {
                let return_id = self.generate_number();
                (get_peer(debtor), Query::Return { return_id, creditor: debtor })
            }
            false => (debtor, Query::Payment(self.generate_original(debtor))),
        };
        (member, Request::Query(query))
    }

    pub fn generate_payment(&mut self, debtor: AccountId) -> Transaction {
        if self.flip_coin(0.75) {
            return self.generate_credit(debtor).into();
        }
        Transaction::Row(Row {
            id: self.generate_reference(),
            creditor: get_peer(debtor),
            amount: self.generate_payment_amount(),
            content: self.chain.rng.random_range(0..3),
            is_csv: self.flip_coin(0.5),
        })
    }

    fn generate_credit(&mut self, debtor: AccountId) -> Credit {
        let credit = Credit::new(self.generate_number());
        Credit {
            credit_type: self.choose_item(&[CreditType::Pacs008, CreditType::Pacs009]),
            transaction_id: credit.transaction_id.filter(|_| self.flip_coin(0.8)),
            uetr: credit.uetr.filter(|_| self.flip_coin(0.8)),
            creditor: get_peer(debtor),
            amount: self.generate_payment_amount(),
            ..credit
        }
    }

    /// Returns a return of a payment by `original_debtor`.
    pub fn generate_return(&mut self, original_debtor: AccountId) -> Return {
        Return {
            message_id: self.generate_number(),
            return_id: Some(self.generate_number()).filter(|_| self.flip_coin(0.75)),
            original: self.generate_original(original_debtor),
            creditor: original_debtor,
            amount: self.generate_return_amount(),
        }
    }

    /// Returns some references of a payment of `debtor` that has an entry, or of any other.
    fn generate_original(&mut self, debtor: AccountId) -> Original {
        let payments = self.chain.get_entries().iter().filter(|stored| {
            stored.get_entry().debtor == debtor && stored.get_entry().get_role() == Role::Payment
        });
        let payments = Vec::from_iter(payments.filter_map(|stored| {
            Some((stored.certified.get_cursor(), find_transaction(self.records, stored)?))
        }));
        // The first payments are chosen most often, so that their returns compete.
        let count = self.chain.rng.random_range(0..=payments.len()) + 1;
        let choice = payments[..count.min(payments.len())].choose(&mut self.chain.rng).copied();
        let full = match choice.filter(|_| self.flip_coin(0.85)) {
            Some((location, payment)) => {
                Original { location: Some(location), ..payment.to_original() }
            }
            None => self.generate_credit(debtor).to_original(),
        };
        Original {
            credit_type: full.credit_type.filter(|_| self.flip_coin(0.5)),
            message_id: full.message_id.filter(|_| self.flip_coin(0.5)),
            end_to_end_id: full.end_to_end_id.filter(|_| self.flip_coin(0.7)),
            transaction_id: full.transaction_id.filter(|_| self.flip_coin(0.7)),
            uetr: full.uetr.filter(|_| self.flip_coin(0.7)),
            location: full.location.filter(|_| self.flip_coin(0.3)),
        }
    }

    /// Changes one value of `transaction`.
    fn alter_transaction(&mut self, member: AccountId, transaction: Transaction) -> Transaction {
        let (choice, number) = (self.chain.rng.random_range(0..12), self.generate_number());
        let (reference, is_present) = (self.generate_reference(), self.flip_coin(0.7));
        let creditor = self.choose_item(&[get_peer(member), AccountId(2), NON_MEMBER]);
        let mut altered = transaction;
        match &mut altered {
            Transaction::Credit(credit) => match choice {
                0 => credit.credit_type = self.generate_credit(member).credit_type,
                1 => credit.message_id = number,
                2 => credit.is_expired = !credit.is_expired,
                3 => credit.end_to_end_id = reference,
                4 => credit.transaction_id = Some(reference),
                5 | 6 => credit.transaction_id = is_present.then_some(Reference::Tx(number)),
                7 | 8 => credit.uetr = is_present.then_some(Reference::Uuid(number)),
                9 => credit.creditor = creditor,
                10 => credit.amount = self.generate_payment_amount(),
                _ => credit.content = number,
            },
            Transaction::Return(item) => match choice {
                0 | 1 => item.message_id = number,
                2..5 => item.return_id = is_present.then_some(number),
                5 | 6 => item.original = self.generate_original(get_peer(member)),
                7 => item.original.uetr = is_present.then_some(Reference::Uuid(number)),
                8 => item.original.transaction_id = is_present.then_some(reference),
                9 => item.creditor = creditor,
                _ => item.amount = self.generate_return_amount(),
            },
            Transaction::Row(row) => match choice {
                0..3 => row.is_csv = !row.is_csv,
                3..6 => row.content = number,
                6..9 => row.creditor = AccountId(2),
                _ => row.amount = self.generate_payment_amount(),
            },
        }
        altered
    }

    /// Returns an earlier transaction and its sender, often one that may still be in flight.
    fn choose_transaction(&mut self) -> Option<(AccountId, Transaction)> {
        let start = if self.flip_coin(0.4) { self.records.len().saturating_sub(3) } else { 0 };
        let transactions = self.records[start..].iter().flat_map(|record| {
            record.request.get_transactions().iter().map(|item| (record.member, *item))
        });
        Vec::from_iter(transactions).choose(&mut self.chain.rng).copied()
    }

    pub fn generate_reference(&mut self) -> Reference {
        let number = self.generate_number();
        self.choose_item(&[
            Reference::Order(number),
            Reference::Tx(number),
            Reference::Uuid(number),
        ])
    }

    fn generate_number(&mut self) -> u32 {
        self.chain.rng.random_range(1..=REFERENCE_COUNT)
    }

    fn generate_payment_amount(&mut self) -> i64 {
        self.choose_item(&[60, 100, 100])
    }

    fn generate_return_amount(&mut self) -> i64 {
        self.choose_item(&[20, 20, 40, 40, 60, 100])
    }

    pub fn choose_item<T: Copy>(&mut self, items: &[T]) -> T {
        *items.choose(&mut self.chain.rng).unwrap()
    }

    pub fn flip_coin(&mut self, probability: f64) -> bool {
        self.chain.rng.random_bool(probability)
    }
}
