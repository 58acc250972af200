//! The atomic unit of a bundle: one instruction, and the keys that follow it.

use crate::{Bundle, BundleError, Control, Instruction, Kind, OPERATOR};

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
            if (first.kind == Kind::Operation) != self.get_operation().is_some() {
                return Err(BundleError::MalformedKind);
            }
            first.check_group(keys)?;
        }
        Ok(())
    }
}

impl Instruction {
    /// Checks that this instruction and `keys` are a valid group.
    pub fn check_group(&self, keys: &[Self]) -> Result<(), BundleError> {
        if !has_valid_fields(self) {
            return Err(BundleError::MalformedKind);
        }
        let is_valid_key = |(index, key): (usize, &Self)| {
            let expected = match key.kind {
                Kind::Slot { .. } => Self::new_slot(key.id, self.id, self.currency, key.amount),
                _ => Self::new_key(key.id, self.id),
            };
            // A close never takes its keys, but is skipped if one is in use.
            *key == expected
                && (self.kind.is_payment() || matches!(self.kind, Kind::Close { .. }))
                && key.id != self.id
                && keys[..index].iter().all(|earlier| earlier.id != key.id)
        };
        let is_valid = keys.len() <= MAX_GROUP_KEYS && keys.iter().enumerate().all(is_valid_key);
        is_valid.then_some(()).ok_or(BundleError::MalformedGroup(self.id))
    }
}

/// Returns whether `instruction` may start a group.
fn has_valid_fields(instruction: &Instruction) -> bool {
    let Instruction { creditor, currency, amount, .. } = *instruction;
    match instruction.kind {
        Kind::Legacy | Kind::Key { .. } | Kind::Slot { .. } => false,
        kind if kind.is_derived() => false,
        Kind::LinkedTransfer { link } => link.has_valid_leg_count(),
        Kind::LinkedReservation { link, leg_index, .. } => {
            link.has_valid_leg_count() && leg_index < link.leg_count
        }
        Kind::Reject { reason_code, .. } => reason_code.is_well_formed(),
        Kind::SetControl { control } => {
            matches!(control, Control::BilateralLimit { .. }) == (creditor != OPERATOR)
                && (control.has_amount() || (currency, amount) == (Instruction::NO_CURRENCY, 0))
        }
        Kind::Notice => amount == 0,
        Kind::Marker { .. } | Kind::Close { .. } => {
            (creditor, currency, amount) == (OPERATOR, Instruction::NO_CURRENCY, 0)
        }
        _ => true,
    }
}
