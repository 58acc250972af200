//! The [`Guard`](crate::Guard) instructions of one bundle.

use std::borrow::Cow;

use pelham_crypto::envelope::PayloadDigests;
use pelham_types::{Instruction, OPERATOR};

use crate::Transfer;

/// The guards that are not known to have an entry, each with the index of its transfer.
/// Sorted by the guard's id.
pub(super) struct SentGuards(Vec<(Instruction, usize)>);

/// An instruction, and the digests of its envelope.
type Sealed = (Instruction, Option<PayloadDigests>);

/// Returns one item for each instruction: every transfer follows its guards.
pub(super) fn expand_guards(transfers: &[Transfer]) -> Cow<'_, [Transfer]> {
    if transfers.iter().all(|transfer| transfer.guards.is_empty()) {
        return transfers.into();
    }
    let mut expanded = Vec::with_capacity(2 * transfers.len());
    for transfer in transfers {
        let template = Transfer {
            guards: Vec::new(),
            payload: transfer.payload.clone(),
            reference: transfer.reference.clone(),
            ..*transfer
        };
        expanded.extend(transfer.guards.iter().map(|guard| Transfer {
            id: guard.id,
            creditor: OPERATOR,
            currency: Instruction::NO_CURRENCY,
            amount: 0,
            payload: guard.payload.clone(),
            ..template.clone()
        }));
        expanded.push(template);
    }
    expanded.into()
}

impl SentGuards {
    /// Separates `sealed`, in the order of [`expand_guards`], into the guards and the transfers.
    pub fn extract_from(sealed: impl Iterator<Item = Sealed>) -> (Self, Vec<Sealed>) {
        let (mut pairs, mut guards, mut transfers) = (Vec::new(), Vec::new(), Vec::new());
        for item @ (instruction, _) in sealed {
            if instruction.is_guard() {
                guards.push(instruction);
            } else {
                pairs.extend(guards.drain(..).map(|guard| (guard, transfers.len())));
                transfers.push(item);
            }
        }
        pairs.sort_by_key(|(guard, _)| guard.id);
        (Self(pairs), transfers)
    }

    /// Removes the guards with the id of `certified`. Returns the indices of the transfers that
    /// another holder of that id blocks. One whose own guard is certified may be sent without it.
    pub fn handle_entry(&mut self, certified: &Instruction) -> Vec<usize> {
        let start = self.0.partition_point(|(guard, _)| guard.id < certified.id);
        let end = self.0.partition_point(|(guard, _)| guard.id <= certified.id);
        self.0
            .drain(start..end)
            .filter(|(guard, _)| guard != certified)
            .map(|pair| pair.1)
            .collect()
    }

    pub fn is_pending(&self, guard: &Instruction) -> bool {
        self.0.binary_search_by_key(&guard.id, |pair| pair.0.id).is_ok()
    }
}
