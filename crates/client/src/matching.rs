//! The result of a transfer, from the certified entries of its group's ids. It performs no I/O.
//!
//! Only the entry under the transfer's own id gives a final result. The ledger skips a group whose
//! key is in use, and stores nothing, so the client then *closes* the id as a duplicate. If the id
//! has an entry after all, as after an exact retry, that close is skipped and reveals the entry.

use pelham_crypto::{Digest, hash_bytes};
use pelham_types::{CloseReason, Instruction, Kind, Outcome, Role};

use crate::{
    CertifiedEntry, FingerprintKeys, PayloadResult, Transfer, TransferResult, fingerprint::Content,
    transfer::get_link,
};

/// What follows from one entry.
#[derive(Debug)]
pub enum Step {
    /// The transfer has this result.
    Finish(TransferResult),
    /// A key is in use. This close replaces the transfer.
    Resubmit(Box<Transfer>),
    /// The entry has no fingerprint. [`Transfer::handle_payload`] decides from its payload.
    ReadPayload(CertifiedEntry),
}

impl Transfer {
    /// Returns the instructions that commit to the unencrypted [`Self::get_sent_payload`].
    pub fn build_group(&self, keys: &FingerprintKeys) -> Vec<Instruction> {
        let payload_hash = hash_bytes(self.get_sent_payload());
        self.iter_instructions(payload_hash, payload_hash, keys).collect()
    }

    /// Iterates over the group. `stored_hash` is that of the envelope, if there is one.
    pub(crate) fn iter_instructions(
        &self,
        stored_hash: Digest,
        plaintext_hash: Digest,
        keys: &FingerprintKeys,
    ) -> impl Iterator<Item = Instruction> {
        let is_fingerprinted = self.close_reason.is_none()
            && (self.content_digest.is_some() || !self.payload.is_empty());
        let fingerprint = is_fingerprinted
            .then(|| keys.compute_fingerprint(self.id, self.get_content(|| plaintext_hash)));
        let first = Instruction { fingerprint, ..self.to_instruction(stored_hash) };
        [first].into_iter().chain(self.iter_keys())
    }

    fn get_content(&self, hash_payload: impl FnOnce() -> Digest) -> Content {
        self.content_digest.map_or_else(|| Content::PayloadHash(hash_payload()), Content::Digest)
    }

    /// Handles the debtor's `entry` under the transfer's id, one of its keys or its slot.
    pub fn handle_entry(&self, entry: CertifiedEntry, keys: &FingerprintKeys) -> Step {
        self.handle_hashed_entry(entry, keys, || hash_bytes(&self.payload))
    }

    /// Like [`Self::handle_entry`], for a caller that may know the hash of `payload`.
    pub(crate) fn handle_hashed_entry(
        &self,
        entry: CertifiedEntry,
        keys: &FingerprintKeys,
        hash_payload: impl FnOnce() -> Digest,
    ) -> Step {
        let (role, certified) = (entry.get_entry().get_role(), entry.get_entry().instruction);
        if certified.id != self.id {
            return self.handle_used_key(entry);
        }
        let entry = entry.with_nonce(self.nonce);
        let has_other_length = certified.payload_length as usize != self.payload.len();
        let is_matching = match certified.fingerprint {
            _ if role == Role::Close => Some(entry.get_outcome() != Outcome::Duplicate),
            _ if !self.matches_values(&certified) => Some(false),
            // Its payload is the reference, which the id implies.
            None if self.is_funding_request() => Some(true),
            // Only an ISO 20022 transaction has these hashes, and comparing them needs no key.
            Some(_)
                if certified.reference_hashes.is_empty() != self.reference_hashes.is_empty() =>
            {
                Some(false)
            }
            Some(_) if has_other_length && self.content_digest.is_none() => Some(false),
            Some(fingerprint) => {
                keys.verify_fingerprint(fingerprint, self.id, self.get_content(hash_payload))
            }
            None if has_other_length => Some(false),
            None if self.payload.is_empty() || certified.payload_hash == hash_payload() => {
                Some(true)
            }
            None => return Step::ReadPayload(entry),
        };
        Step::Finish(build_result(entry, is_matching))
    }

    /// Finishes [`Step::ReadPayload`] with the decrypted `payload` of `entry`.
    pub fn handle_payload(&self, entry: CertifiedEntry, payload: &PayloadResult) -> TransferResult {
        let is_matching = match payload {
            PayloadResult::Available(bytes) => Some(*bytes == self.payload),
            PayloadResult::BadEncoding => Some(false),
            PayloadResult::MissingKey | PayloadResult::Lost => None,
        };
        build_result(entry, is_matching)
    }

    fn handle_used_key(&self, entry: CertifiedEntry) -> Step {
        let Instruction { id: related_id, kind, .. } = entry.get_entry().instruction;
        let is_slot = self.slot.is_some_and(|slot| slot.id == related_id);
        let is_shared = self.is_last_key_shared && self.keys.last() == Some(&related_id);
        if (is_slot && kind != (Kind::Slot { payment_id: self.id }))
            || (is_shared && kind.get_keyed_payment_id() != Some(self.id))
        {
            return Step::Finish(TransferResult::Conflict(entry));
        }
        Step::Resubmit(self.clone().into_close(CloseReason::Duplicate { related_id }).into())
    }

    /// Returns whether `instruction` has this kind, creditor, currency and amount, and each reference
    /// but `MsgId` that both state.
    pub fn matches_values(&self, instruction: &Instruction) -> bool {
        let has_equal_amount =
            (instruction.currency, instruction.amount) == (self.currency, self.amount);
        let has_equal_kind = match (instruction.kind, self.kind) {
            // Earlier releases sent a notice as the amount 0, in any currency.
            (Kind::Legacy, Kind::Notice) => instruction.amount == 0,
            (Kind::Legacy, own) => own.is_payment() && get_link(own).is_none() && has_equal_amount,
            // The content states the original, whose id may depend on the time of the selection.
            (Kind::Return { .. }, Kind::Return { .. }) => has_equal_amount,
            // The mode and the deadline of the first attempt count. Only a link must be the same.
            (certified, own) if is_credit_transfer(certified) && is_credit_transfer(own) => {
                get_link(own).is_none_or(|link| get_link(certified) == Some(link))
                    && has_equal_amount
            }
            (certified, own) => certified == own && has_equal_amount,
        };
        has_equal_kind
            && (instruction.creditor == self.creditor || self.has_indirect_creditor)
            && instruction.reference_hashes.agrees_with(self.reference_hashes)
    }
}

fn is_credit_transfer(kind: Kind) -> bool {
    kind.is_payment() && !matches!(kind, Kind::Return { .. })
}

/// `is_matching` is `None` if only the content could differ, and its key is lost.
fn build_result(entry: CertifiedEntry, is_matching: Option<bool>) -> TransferResult {
    match is_matching {
        Some(true) => TransferResult::Certified(entry),
        Some(false) => TransferResult::Conflict(entry),
        None => TransferResult::Unverified(entry),
    }
}

#[cfg(test)]
mod tests {
    use pelham_crypto::signature::SigningKey;
    use pelham_types::{AccountId, CurrencyCode, ReferenceHashes, TransferId};

    use super::*;

    #[test]
    fn values_match_unless_a_field_or_a_reference_that_both_state_differs() {
        let hashes =
            ReferenceHashes { message_id: 1, end_to_end_id: 2, transaction_id: 0, uetr: 4 };
        let transfer =
            Transfer::new(AccountId(1), CurrencyCode(*b"EUR"), 5).with_reference_hashes(hashes);
        let keys = FingerprintKeys::new(Digest::ZERO, [(0, &SigningKey::from_bytes(&[1; 32]))]);
        type Change = fn(&mut Instruction);
        let cases: [(Change, bool); 11] = [
            (|_| (), true),
            (|x| x.reference_hashes.message_id = 9, true),
            (|x| x.reference_hashes.transaction_id = 9, true),
            (|x| x.reference_hashes.uetr = 0, true),
            (|x| *x = x.to_legacy(), true),
            (|x| x.reference_hashes.uetr = 9, false),
            (|x| x.reference_hashes.end_to_end_id = 9, false),
            (|x| x.kind = Kind::Return { original_id: TransferId::nil() }, false),
            (|x| x.creditor = AccountId(2), false),
            (|x| x.currency = CurrencyCode(*b"CHF"), false),
            (|x| x.amount = 6, false),
        ];
        for (index, (change, expected)) in cases.into_iter().enumerate() {
            let mut instruction = transfer.build_group(&keys)[0];
            change(&mut instruction);
            assert_eq!(transfer.matches_values(&instruction), expected, "case {index}");
        }
    }
}
