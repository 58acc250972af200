//! An independent model of the ledger. It shares no code with the validators' execution.

use pelham_types::{
    AccountId, CurrencyCode, Entry, Instruction, Kind, OPERATOR, Outcome, TransferId,
};

pub struct LedgerModel {
    currencies: Vec<CurrencyCode>,
    /// By member and then by currency.
    balances: Vec<Vec<i64>>,
    /// Every applied id, by debtor. The last list is the operator's.
    ids: Vec<Vec<TransferId>>,
    /// The debtor and the id of the payment whose keys may follow, if the last one settled.
    last_settled: Option<(AccountId, TransferId)>,
}

impl LedgerModel {
    pub fn new(member_count: usize, currencies: Vec<CurrencyCode>) -> Self {
        let balances = vec![vec![0; currencies.len()]; member_count];
        Self { currencies, balances, ids: vec![Vec::new(); member_count + 1], last_settled: None }
    }

    pub fn get_balances(&self) -> &[Vec<i64>] {
        &self.balances
    }

    /// Applies `entry`, or returns the outcomes that the model allows instead of the entry's.
    /// If several rejections apply, any of them is allowed. `may_be_expired` is false if the
    /// block's time is before every bundle's expiry time.
    pub fn apply_entry(&mut self, entry: &Entry, may_be_expired: bool) -> Result<(), Vec<Outcome>> {
        let Entry { debtor, instruction, outcome } = entry;
        let list_index = usize::from(*debtor).min(self.balances.len());
        self.ids[list_index].push(instruction.id);
        let last_settled = self.last_settled.take();
        let require_outcome = |expected| (*outcome == expected).then_some(()).ok_or(vec![expected]);
        match instruction.kind {
            Kind::Transfer => {}
            Kind::Key { payment_id } if last_settled == Some((*debtor, payment_id)) => {
                self.last_settled = last_settled;
                return require_outcome(Outcome::Recorded);
            }
            Kind::Marker { .. } => return require_outcome(Outcome::Recorded),
            // The benchmark sends no other kind, and no other key has an entry.
            _ => return Err(Vec::new()),
        }
        if *outcome == Outcome::Expired && may_be_expired {
            return Ok(());
        }
        let rejections = self.list_rejections(*debtor, instruction);
        if !rejections.is_empty() {
            return if rejections.contains(outcome) { Ok(()) } else { Err(rejections) };
        }
        if let Some(currency) = self.find_currency(instruction.currency) {
            self.balances[usize::from(instruction.creditor)][currency] += instruction.amount;
            if *debtor != OPERATOR {
                self.balances[usize::from(*debtor)][currency] -= instruction.amount;
            }
        }
        self.last_settled = Some((*debtor, instruction.id));
        require_outcome(Outcome::Settled)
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
        let get_balance = |member: AccountId| {
            i128::from(
                self.balances
                    .get(usize::from(member))
                    .zip(currency)
                    .map_or(0, |(row, column)| row[column]),
            )
        };
        let is_member_debtor = debtor != OPERATOR;
        let credited_balance = get_balance(creditor) + i128::from(amount);
        let is_overdrawn = is_member_debtor && get_balance(debtor) < i128::from(amount);
        let conditions = [
            (usize::from(creditor) >= self.balances.len(), Outcome::UnknownCreditor),
            (currency.is_none(), Outcome::UnknownCurrency),
            (amount == 0 || (amount < 0 && is_member_debtor), Outcome::InvalidAmount),
            (creditor == debtor, Outcome::SelfTransfer),
            (is_overdrawn || credited_balance < 0, Outcome::InsufficientFunds),
            (credited_balance > i128::from(i64::MAX), Outcome::BalanceOverflow),
        ];
        conditions.into_iter().filter_map(|(applies, outcome)| applies.then_some(outcome)).collect()
    }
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
                model.apply_entry(&Entry { debtor: AccountId(debtor), instruction, outcome }, false)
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
            model.apply_entry(&Entry { debtor, instruction, outcome }, false).unwrap();
            let (balances, instruction) =
                (model.balances.clone(), Instruction::new_key(key_id, payment_id));
            let result =
                model.apply_entry(&Entry { debtor, instruction, outcome: key_outcome }, false);
            assert_eq!((result.is_ok(), model.balances), (is_valid, balances));
        }
    }
}
