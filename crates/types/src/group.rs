//! The atomic unit of a bundle: one instruction, and the keys that follow it.

use crate::{Bundle, BundleError, Instruction, Kind, OPERATOR};

/// The most keys and slots of one payment.
pub const MAX_GROUP_KEYS: usize = 2;

impl Bundle {
    /// Iterates over the groups. The ledger skips a whole group if any of its ids has an entry.
    pub fn iter_groups(&self) -> impl Iterator<Item = &[Instruction]> {
        self.instructions.chunk_by(|_, next| next.kind.is_key())
    }

    /// Checks that each instruction has the format of its bundle, and the fields of its kind.
    pub(crate) fn check_groups(&self) -> Result<(), BundleError> {
        if self.is_legacy() {
            let is_valid = self.instructions.iter().all(|item| item.get_flags() == 0);
            return is_valid.then_some(()).ok_or(BundleError::MalformedKind);
        }
        for (first, keys) in self.iter_groups().filter_map(<[_]>::split_first) {
            if !has_valid_fields(first)
                || (first.kind == Kind::Operation) != self.get_operation().is_some()
            {
                return Err(BundleError::MalformedKind);
            }
            let is_valid_key = |(index, key): (usize, &Instruction)| {
                let expected = match key.kind {
                    Kind::Slot { .. } => {
                        Instruction::new_slot(key.id, first.id, first.currency, first.amount)
                    }
                    _ => Instruction::new_key(key.id, first.id),
                };
                *key == expected
                    && first.kind.is_payment()
                    && key.id != first.id
                    && keys[..index].iter().all(|earlier| earlier.id != key.id)
            };
            if keys.len() > MAX_GROUP_KEYS || !keys.iter().enumerate().all(is_valid_key) {
                return Err(BundleError::MalformedGroup(first.id));
            }
        }
        Ok(())
    }
}

/// Returns whether `instruction` may start a group.
fn has_valid_fields(instruction: &Instruction) -> bool {
    let Instruction { creditor, currency, amount, .. } = *instruction;
    match instruction.kind {
        Kind::Legacy | Kind::Key { .. } | Kind::Slot { .. } => false,
        Kind::Completion | Kind::DayEnd { .. } => false,
        Kind::Notice => amount == 0,
        Kind::Marker { .. } | Kind::Close { .. } => {
            (creditor, currency, amount) == (OPERATOR, Instruction::NO_CURRENCY, 0)
        }
        _ => true,
    }
}
