//! Notices, which reach any other member that is not removed, even a suspended one.

use pelham_types::{AccountId, AccountStatus, Instruction, Outcome};

use super::BlockContext;

impl<Index> BlockContext<'_, Index> {
    pub(super) fn decide_notice(&self, debtor: AccountId, instruction: &Instruction) -> Outcome {
        match self.configuration.get_account(instruction.creditor) {
            None => Outcome::UnknownCreditor,
            Some(_) if instruction.creditor == debtor => Outcome::SelfTransfer,
            Some(account) if account.status == AccountStatus::Removed => Outcome::CreditorRemoved,
            Some(_) => Outcome::Delivered,
        }
    }
}
