//! Writes entries in the forms of releases 0.3.0 to 0.6.0.

use pelham_client::Transfer;
use pelham_types::{AccountId, Instruction, OPERATOR, TransferId};

use super::Chain;
use crate::requests::EUR;

impl Chain {
    /// Executes `transfer` after a guard for each of its keys. A guard keeps its entry even if the
    /// transfer is skipped or rejected.
    pub fn write_legacy_transfer(
        &mut self,
        debtor: AccountId,
        request_index: usize,
        transfer: Transfer,
    ) {
        let Transfer { id, creditor, currency, amount, .. } = transfer;
        let build_guard =
            |key: &TransferId| Instruction::new(*key, OPERATOR, Instruction::NO_CURRENCY, 0, b"");
        let mut instructions = Vec::from_iter(transfer.keys.iter().map(build_guard));
        instructions.push(Instruction::new(id, creditor, currency, amount, &transfer.payload));
        let bundle = self.sign_group(debtor, instructions, (request_index, transfer));
        self.execute_block(vec![bundle]);
    }

    /// Resolves `id` by an expired transfer of the amount 0.
    pub fn write_legacy_close(&mut self, debtor: AccountId, request_index: usize, id: TransferId) {
        let transfer = Transfer::new(debtor, EUR, 0).with_id(id);
        let transfer = Transfer { expires_at_ms: Some(0), ..transfer };
        self.write_legacy_transfer(debtor, request_index, transfer);
    }
}
