//! An independent model of the ledger. It shares no code with the validators' execution.

mod open_payments;
#[cfg(test)]
mod scheme_tests;

use pelham_types::{
    AccountId, CurrencyCode, Entry, Instruction, Kind, OPERATOR, Outcome, TransferId,
    client_protocol::Cursor,
};

use self::open_payments::OpenPayments;

/// An error has the outcomes that the model allows instead of an entry's.
type Expectation = Result<(), Vec<Outcome>>;

pub struct LedgerModel {
    currencies: Vec<CurrencyCode>,
    /// The booked balances, by member and then by currency.
    balances: Vec<Vec<i64>>,
    /// The parts of `balances` that open reservations hold.
    reserved: Vec<Vec<i64>>,
    open: OpenPayments,
    /// Every applied id, by debtor. The last list is the operator's.
    ids: Vec<Vec<TransferId>>,
    /// The debtor and the id of the payment whose keys may follow, unless the last one was rejected.
    last_payment: Option<(AccountId, TransferId)>,
    time_ms: u64,
    may_be_expired: bool,
}

impl LedgerModel {
    pub fn new(member_count: usize, currencies: Vec<CurrencyCode>) -> Self {
        let balances = vec![vec![0; currencies.len()]; member_count];
        Self {
            currencies,
            reserved: balances.clone(),
            balances,
            open: OpenPayments::default(),
            ids: vec![Vec::new(); member_count + 1],
            last_payment: None,
            time_ms: 0,
            may_be_expired: false,
        }
    }

    /// Opens accounts until there are `member_count`.
    pub fn extend_accounts(&mut self, member_count: usize) {
        let added_ids = vec![Vec::new(); member_count - self.balances.len()];
        self.ids.splice(self.balances.len()..self.balances.len(), added_ids);
        self.balances.resize(member_count, vec![0; self.currencies.len()]);
        self.reserved.resize(member_count, vec![0; self.currencies.len()]);
    }

    pub fn get_balances(&self) -> &[Vec<i64>] {
        &self.balances
    }

    /// `may_be_expired` is false if `time_ms` is before every bundle's expiry time.
    pub fn start_block(&mut self, time_ms: u64, may_be_expired: bool) {
        (self.time_ms, self.may_be_expired) = (time_ms, may_be_expired);
    }

    /// Applies `entry`, which is at `cursor`. If several rejections apply, any of them is allowed.
    pub fn apply_entry(&mut self, cursor: Cursor, entry: &Entry) -> Expectation {
        let Entry { debtor, instruction, outcome } = *entry;
        if !matches!(instruction.kind, Kind::Completion { .. }) {
            self.ids[usize::from(debtor).min(self.balances.len())].push(instruction.id);
        }
        let link_result = self.track_transfer_link(entry);
        let takes_keys = matches!(outcome, Outcome::Settled | Outcome::Reserved | Outcome::Queued);
        let payment = takes_keys.then_some((debtor, instruction.id));
        let last_payment = std::mem::replace(&mut self.last_payment, payment);
        link_result.and(match instruction.kind {
            Kind::Transfer => self.apply_transfer(entry),
            Kind::LinkedTransfer { .. } => Ok(()),
            Kind::Reservation { deadline_ms }
            | Kind::LinkedReservation { deadline_ms, .. }
            | Kind::QueuedTransfer { deadline_ms, .. } => {
                self.open_payment(cursor, entry, deadline_ms)
            }
            Kind::Accept { first_entry, .. } => {
                self.apply_answer(cursor, entry, first_entry, Outcome::Settled)
            }
            Kind::Reject { first_entry, .. } => {
                self.apply_answer(cursor, entry, first_entry, Outcome::Rejected)
            }
            Kind::Completion { first_entry, .. } => {
                self.complete_payment(cursor, entry, first_entry)
            }
            Kind::Key { payment_id } if last_payment == Some((debtor, payment_id)) => {
                self.last_payment = last_payment;
                require_outcome(entry, Outcome::Recorded)
            }
            Kind::Marker { .. } => require_outcome(entry, Outcome::Recorded),
            // The benchmark sends no other kind, and no other key has an entry.
            _ => Err(Vec::new()),
        })
    }

    fn apply_transfer(&mut self, entry: &Entry) -> Expectation {
        if entry.outcome == Outcome::Expired && self.may_be_expired {
            return Ok(());
        }
        let rejections = self.list_rejections(entry.debtor, &entry.instruction);
        if !rejections.is_empty() {
            return if rejections.contains(&entry.outcome) { Ok(()) } else { Err(rejections) };
        }
        self.post_payment(entry.debtor, &entry.instruction);
        require_outcome(entry, Outcome::Settled)
    }

    /// A balance may be out of range between the payments of an offset set.
    fn post_payment(&mut self, debtor: AccountId, instruction: &Instruction) {
        let Some(currency) = self.find_currency(instruction.currency) else { return };
        let credited = &mut self.balances[usize::from(instruction.creditor)][currency];
        *credited = credited.wrapping_add(instruction.amount);
        if debtor != OPERATOR {
            let debited = &mut self.balances[usize::from(debtor)][currency];
            *debited = debited.wrapping_sub(instruction.amount);
        }
    }

    fn would_overflow(&self, instruction: &Instruction) -> bool {
        self.list_rejections(OPERATOR, instruction).contains(&Outcome::BalanceOverflow)
    }

    /// Returns the transfer IDs that were applied more than once.
    pub fn find_repeated_ids(&mut self) -> Vec<(AccountId, TransferId)> {
        let member_count = self.balances.len();
        let mut repeats = Vec::new();
        for (index, ids) in self.ids.iter_mut().enumerate() {
            let debtor = if index == member_count { OPERATOR } else { AccountId(index as u16) };
            ids.sort_unstable();
            let pairs = ids.windows(2).filter(|pair| pair[0] == pair[1]);
            repeats.extend(pairs.map(|pair| (debtor, pair[0])));
        }
        repeats
    }

    fn find_currency(&self, code: CurrencyCode) -> Option<usize> {
        self.currencies.iter().position(|known| *known == code)
    }

    fn list_rejections(&self, debtor: AccountId, instruction: &Instruction) -> Vec<Outcome> {
        let Instruction { creditor, currency, amount, .. } = *instruction;
        let currency = self.find_currency(currency);
        let get_amount = |table: &[Vec<i64>], member: AccountId| {
            let row = table.get(usize::from(member));
            i128::from(row.zip(currency).map_or(0, |(row, column)| row[column]))
        };
        let get_available =
            |member| get_amount(&self.balances, member) - get_amount(&self.reserved, member);
        let is_member_debtor = debtor != OPERATOR;
        let credited_balance = get_amount(&self.balances, creditor) + i128::from(amount);
        let is_overdrawn = match is_member_debtor {
            true => get_available(debtor) < i128::from(amount),
            false => get_available(creditor) + i128::from(amount) < 0,
        };
        let conditions = [
            (usize::from(creditor) >= self.balances.len(), Outcome::UnknownCreditor),
            (currency.is_none(), Outcome::UnknownCurrency),
            (amount == 0 || (amount < 0 && is_member_debtor), Outcome::InvalidAmount),
            (creditor == debtor, Outcome::SelfTransfer),
            (is_overdrawn, Outcome::InsufficientFunds),
            (credited_balance > i128::from(i64::MAX), Outcome::BalanceOverflow),
        ];
        conditions.into_iter().filter_map(|(applies, outcome)| applies.then_some(outcome)).collect()
    }
}

fn require_outcome(entry: &Entry, expected: Outcome) -> Expectation {
    if entry.outcome == expected { Ok(()) } else { Err(vec![expected]) }
}

#[cfg(test)]
mod tests {
    use Outcome::*;

    use super::*;

    #[test]
    fn each_transfer_has_exactly_the_expected_outcome() {
        let [eur, chf] = [*b"EUR", *b"CHF"].map(CurrencyCode);
        let cases = [
            (0, 1, eur, 100, Settled),
            (OPERATOR.0, 0, eur, -100, Settled),
            (0, 1, eur, 101, InsufficientFunds),
            (OPERATOR.0, 0, eur, -101, InsufficientFunds),
            (0, 3, eur, 1, UnknownCreditor),
            (0, 1, chf, 1, UnknownCurrency),
            (0, 1, eur, 0, InvalidAmount),
            (0, 1, eur, -1, InvalidAmount),
            (0, 0, eur, 1, SelfTransfer),
            (0, 2, eur, 1, BalanceOverflow),
        ];
        for (debtor, creditor, currency, amount, expected) in cases {
            let instruction =
                Instruction::new(TransferId::nil(), AccountId(creditor), currency, amount, &[]);
            let apply = |outcome| {
                let mut model = LedgerModel::new(3, vec![eur]);
                model.balances = vec![vec![100], vec![0], vec![i64::MAX]];
                model.apply_entry(
                    Cursor::default(),
                    &Entry { debtor: AccountId(debtor), instruction, outcome },
                )
            };
            assert_eq!(apply(expected), Ok(()));
            let opposite = if expected == Settled { InsufficientFunds } else { Settled };
            assert!(apply(opposite).unwrap_err().contains(&expected));
            assert!(apply(Expired).is_err());
        }
    }

    #[test]
    fn a_key_moves_nothing_and_follows_only_its_own_settled_payment() {
        let (eur, [id, key_id]) = (CurrencyCode(*b"EUR"), [1, 2].map(TransferId::from_u128));
        for (amount, payment_id, key_outcome, is_valid) in [
            (100, id, Recorded, true),
            (101, id, Recorded, false),
            (100, key_id, Recorded, false),
            (100, id, Settled, false),
        ] {
            let (mut model, debtor) = (LedgerModel::new(2, vec![eur]), AccountId(0));
            model.balances[0][0] = 100;
            let instruction = Instruction::new(id, AccountId(1), eur, amount, &[]);
            let outcome = if amount > 100 { InsufficientFunds } else { Settled };
            model.apply_entry(Cursor::default(), &Entry { debtor, instruction, outcome }).unwrap();
            let (balances, instruction) =
                (model.balances.clone(), Instruction::new_key(key_id, payment_id));
            let result = model.apply_entry(
                Cursor::default(),
                &Entry { debtor, instruction, outcome: key_outcome },
            );
            assert_eq!((result.is_ok(), model.balances), (is_valid, balances));
        }
    }
}
