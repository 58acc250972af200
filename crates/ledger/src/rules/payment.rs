//! Immediate payments and funding. Every rule version so far shares these checks.

use pelham_types::{AccountId, Instruction, OPERATOR, Outcome};

use super::BlockContext;

impl<Index> BlockContext<'_, Index> {
    /// Returns the outcome of a new, unexpired payment, which is that of the first check that fails.
    /// The operator has no balance: its positive amount funds the creditor, and its negative amount
    /// defunds it.
    pub(super) fn decide_payment(&self, debtor: AccountId, instruction: &Instruction) -> Outcome {
        self.check_payment(debtor, instruction).err().unwrap_or(Outcome::Settled)
    }

    fn check_payment(&self, debtor: AccountId, instruction: &Instruction) -> Result<(), Outcome> {
        let &Instruction { creditor, currency, amount, .. } = instruction;
        self.configuration.get_account(creditor).ok_or(Outcome::UnknownCreditor)?;
        let creditor_balance =
            self.balances.get_balance(creditor, currency).ok_or(Outcome::UnknownCurrency)?;
        if amount == 0 || (amount < 0 && debtor != OPERATOR) {
            return Err(Outcome::InvalidAmount);
        }
        if creditor == debtor {
            return Err(Outcome::SelfTransfer);
        }
        self.configuration.find_restriction(debtor, creditor).map_or(Ok(()), Err)?;
        if debtor != OPERATOR {
            // A debtor that is not a member has no key, so its bundle is never executed.
            check_sum(self.balances.get_balance(debtor, currency).unwrap_or(0), -amount)?;
        }
        check_sum(creditor_balance, amount)
    }
}

fn check_sum(balance: i64, amount: i64) -> Result<(), Outcome> {
    match balance.checked_add(amount) {
        Some(0..) => Ok(()),
        Some(_) => Err(Outcome::InsufficientFunds),
        None => Err(Outcome::BalanceOverflow),
    }
}
