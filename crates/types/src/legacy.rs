//! The meaning of the instructions of releases 0.1.0 to 0.6.0, which had no kind. It is frozen.

use crate::{
    BlockVersion, Bundle, CurrencyCode, Entry, Instruction, Kind, OPERATOR, Outcome,
    ReferenceHashes, Role,
};

/// The first bytes of the id of a *funding marker*: a record that preceded approved funding.
const FUNDING_MARKER_PREFIX: [u8; 8] = [0x4b, 0x9e, 0x27, 0xd3, 0x61, 0xfa, 0x8c, 0x05];

impl Instruction {
    /// Returns the instruction without the fields that release 0.7.0 has added.
    pub fn to_legacy(self) -> Self {
        let reference_hashes = ReferenceHashes::default();
        Self { kind: Kind::Legacy, fingerprint: None, reference_hashes, nonce: None, ..self }
    }

    /// Returns whether this only reserves its id. It is addressed to the operator, which has no
    /// account, so it never settles.
    fn is_alias(&self) -> bool {
        self.creditor == OPERATOR && self.amount == 0
    }

    /// Returns whether this is a *guard*: an alias that, if its id is in use, makes the ledger skip
    /// the instructions up to and including the next one that is no guard.
    fn is_guard(&self) -> bool {
        self.is_alias() && self.currency == Self::NO_CURRENCY
    }

    fn is_funding_marker(&self, currency: CurrencyCode) -> bool {
        self.id.as_bytes().starts_with(&FUNDING_MARKER_PREFIX)
            && *self == Self::new(self.id, OPERATOR, currency, 0, &[]).to_legacy()
    }
}

impl Entry {
    pub(crate) fn infer_legacy_role(&self) -> Role {
        let Instruction { id, creditor, amount, payload_length, .. } = self.instruction;
        let is_notice = amount == 0
            && id.get_version_num() == 8
            && payload_length > 0
            && creditor != self.debtor;
        match self.outcome {
            Outcome::Applied | Outcome::InvalidOperation => Role::Operation,
            _ if self.instruction.is_alias() && self.debtor != OPERATOR => Role::Key,
            Outcome::Expired if amount == 0 => Role::Close,
            _ if self.instruction.is_alias() => Role::Marker,
            Outcome::InvalidAmount if is_notice => Role::Notice,
            _ => Role::Payment,
        }
    }
}

impl Bundle {
    /// Iterates over the instructions of a legacy bundle, each together with the guards that precede
    /// it. A bundle from before release 0.3.0 has no guards.
    pub fn iter_guarded_groups(&self) -> impl Iterator<Item = &[Instruction]> {
        self.instructions.split_inclusive(|item| !item.is_guard() || self.recipients.is_none())
    }

    /// Returns the instructions that approvals must cover in a block of `block_version`.
    pub(crate) fn skip_funding_marker(&self, block_version: BlockVersion) -> &[Instruction] {
        match &self.instructions[..] {
            [marker, funding]
                if block_version >= BlockVersion::V3
                    && marker.is_funding_marker(funding.currency) =>
            {
                &self.instructions[1..]
            }
            instructions => instructions,
        }
    }
}
