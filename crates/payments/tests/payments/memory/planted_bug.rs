//! Bugs that remove one rule each, between the code under test and the ledger.

use pelham_client::{CertifiedEntry, Step, Transfer, TransferResult};
use pelham_types::{Instruction, Kind, ReferenceHashes, Role};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PlantedBug {
    /// Gateways test a group's keys, but the ledger does not.
    NonAtomicGroups,
    /// A rejected payment uses up its keys.
    KeysOnRejection,
    /// A request whose key is in use, and whose id is not, is refused without a close.
    NoDuplicateClose,
    /// The id is closed, but the answer follows from the key that the gateway has shown.
    AnswerFromKey,
    /// The creditor and the amount of the id's entry are not compared.
    NoValueComparison,
    /// Its fingerprint is not compared.
    NoFingerprintComparison,
    /// Its reference hashes are not compared.
    NoReferenceComparison,
    /// A return takes no slot.
    NoSlots,
    /// A slot carries no amount.
    NoSlotAmounts,
    /// A return without a `RtrId` fills its slot with only its own amount.
    PartialSoleReturn,
    /// Returns of earlier releases are not read.
    NoLegacyReturns,
}

impl PlantedBug {
    /// Returns what is submitted in place of `transfer`.
    pub(super) fn alter_submission(self, transfer: Transfer) -> Transfer {
        match (self, transfer.slot) {
            (Self::NoSlots, _) => Transfer { slot: None, ..transfer },
            (Self::NoSlotAmounts, Some(slot)) => transfer.with_slot(slot.id, 0),
            (Self::PartialSoleReturn, Some(slot)) => {
                let amount = transfer.amount;
                transfer.with_slot(slot.id, amount)
            }
            _ => transfer,
        }
    }

    /// Returns the step that follows from `entry`, given the correct `handle_entry`.
    pub(super) fn alter_comparison(
        self,
        transfer: &Transfer,
        entry: CertifiedEntry,
        handle_entry: impl Fn(&Transfer, CertifiedEntry) -> Step,
    ) -> Step {
        let Instruction { id, creditor, amount, kind, reference_hashes, .. } =
            entry.get_entry().instruction;
        if id != transfer.id
            || kind == Kind::Legacy
            || entry.get_entry().get_role() != Role::Payment
        {
            return handle_entry(transfer, entry);
        }
        let has_hashes = !transfer.reference_hashes.is_empty() && !reference_hashes.is_empty();
        match self {
            Self::NoValueComparison => {
                handle_entry(&Transfer { creditor, amount, ..transfer.clone() }, entry)
            }
            Self::NoReferenceComparison if has_hashes => {
                let reference_hashes = ReferenceHashes { message_id: 1, ..Default::default() };
                handle_entry(&transfer.clone().with_reference_hashes(reference_hashes), entry)
            }
            Self::NoFingerprintComparison => match handle_entry(transfer, entry) {
                Step::Finish(TransferResult::Conflict(entry))
                    if transfer.matches_values(&entry.get_entry().instruction) =>
                {
                    Step::Finish(TransferResult::Certified(entry))
                }
                step => step,
            },
            _ => handle_entry(transfer, entry),
        }
    }
}
