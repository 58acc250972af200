//! Changes of the configuration.

use std::sync::Arc;

use pelham_types::{AccountId, Configuration, Operation, OperationContext, Outcome};

use super::BlockContext;

impl<Index> BlockContext<'_, Index> {
    pub(super) fn apply_operation(&mut self, debtor: AccountId, operation: &Operation) -> Outcome {
        let context = OperationContext {
            network_id: self.network_id,
            height: self.block.round,
            block_digest: self.block.digest,
            block_version: self.block_version,
            time_ms: self.time_ms,
            debtor,
            has_balance: &|member| {
                self.balances.get_member(member).iter().any(|balance| *balance != 0)
                    || self.accounts.get_account(member).open_payment_count > 0
            },
        };
        let had_cutover = !self.configuration.cutovers.is_empty();
        if Configuration::apply_operation_in_place(self.configuration, operation, &context).is_err()
        {
            return Outcome::InvalidOperation;
        }
        if self.has_version_5() && matches!(operation, Operation::ResetLedgerTime) {
            Arc::make_mut(self.configuration).time_reset_height = Some(self.block.round);
        }
        if self.has_version_5() && !had_cutover && !self.configuration.cutovers.is_empty() {
            Arc::make_mut(self.configuration).first_day_height = Some(self.block.round + 1);
        }
        self.extend_accounts();
        self.add_operation_terminations(operation);
        match (&mut self.rule_state, operation) {
            (Some(state), Operation::ResetLedgerTime) => state.clock.reset_time(self.block.round),
            // An index may have a new validator, and f and k may be lower.
            (Some(state), Operation::ActivateCommittee(_)) => {
                state.clock.discard_readings(self.block.round);
            }
            _ => {}
        }
        Outcome::Applied
    }
}
