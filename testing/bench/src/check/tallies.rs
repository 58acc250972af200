//! Order-independent checksums of each block's entries.
//!
//! On separate machines no process holds all receipts. Each machine tallies its clients' receipts,
//! an auditor tallies the ledger, and the sums must agree at every height.

use std::collections::{BTreeMap, HashSet};

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_crypto::hash_value;
use pelham_types::{AccountId, Digest, Height, Instruction, Outcome, client_protocol::Cursor};

use super::{Violations, is_junk, truncate_digest};
use crate::{
    load::{Answer, Completion, Verdict},
    workload::{Submission, Workload},
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Tally {
    count: u32,
    checksum: u64,
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Tallies(BTreeMap<Height, Tally>);

impl Tallies {
    /// Tallies each transfer ID that has a certified outcome, once.
    pub fn from_answers(workload: &Workload, answers: &[Answer], honest_count: usize) -> Self {
        let mut tallies = Self::default();
        let mut counted_retries = HashSet::new();
        for (index, answer) in answers.iter().enumerate() {
            let (Verdict::Certified(outcome), Some(cursor)) = (answer.verdict, answer.get_cursor())
            else {
                continue;
            };
            let first_index = workload.get_first_index(index);
            let is_first_certified = matches!(answers[first_index].verdict, Verdict::Certified(_));
            if index == first_index || (!is_first_certified && counted_retries.insert(first_index))
            {
                let Submission { debtor, id, creditor, currency, amount, payload_bytes, .. } =
                    workload.get_submission(index);
                let (payload_length, payload_hash) = (payload_bytes, Digest::ZERO);
                let instruction = Instruction {
                    payload_length,
                    payload_hash,
                    ..Instruction::new(id, creditor, currency, amount, &[])
                };
                if !is_junk(debtor, amount, honest_count) {
                    tallies.add_entry(cursor, debtor, &instruction, outcome);
                    if let Some(Completion { cursor, outcome, .. }) = answer.completion {
                        let instruction = Instruction { payload_length: 0, ..instruction };
                        tallies.add_entry(cursor, debtor, &instruction, outcome);
                    }
                }
            }
        }
        tallies
    }

    /// Adds every field except the payload's hash.
    pub fn add_entry(
        &mut self,
        cursor: Cursor,
        debtor: AccountId,
        instruction: &Instruction,
        outcome: Outcome,
    ) {
        let Instruction { id, creditor, currency, amount, payload_length, .. } = instruction;
        let fields = (cursor.position, debtor, id, creditor, currency, amount, payload_length);
        let checksum = truncate_digest(&hash_value("pelham/tally", &(fields, outcome)));
        self.add_tally(cursor.height, Tally { count: 1, checksum });
    }

    pub fn merge_from(&mut self, other: &Self) {
        other.0.iter().for_each(|(height, tally)| self.add_tally(*height, *tally));
    }

    /// Compares these tallies of the ledger up to `last_height` with those of all `receipts`. The
    /// ledger may have `unanswered_count` entries for which there is no receipt.
    pub fn compare_receipts(
        &self,
        last_height: Height,
        receipts: &Self,
        unanswered_count: u64,
        violations: &mut Violations,
    ) {
        let mut receipt_count = 0;
        for (height, claimed) in receipts.0.range(..=last_height) {
            let actual = self.0.get(height).copied().unwrap_or_default();
            receipt_count += u64::from(claimed.count);
            if claimed.count >= actual.count && *claimed != actual {
                violations.add_message(format!(
                    "the clients' {} receipts at height {height} differ from its {} entries",
                    claimed.count, actual.count
                ));
            }
        }
        let entry_count: u64 = self.0.values().map(|tally| u64::from(tally.count)).sum();
        if entry_count > receipt_count.saturating_add(unanswered_count) {
            violations.add_message(format!(
                "the ledger has {entry_count} transfers, but the clients have {receipt_count} \
                 receipts and {unanswered_count} unanswered transfers"
            ));
        }
    }

    fn add_tally(&mut self, height: Height, addend: Tally) {
        let tally = self.0.entry(height).or_default();
        tally.count += addend.count;
        tally.checksum = tally.checksum.wrapping_add(addend.checksum);
    }
}

#[cfg(test)]
mod tests {
    use pelham_types::{CurrencyCode, TransferId};

    use super::*;

    fn build_tallies(positions: &[u32]) -> Tallies {
        let instruction =
            Instruction::new(TransferId::nil(), AccountId(1), CurrencyCode(*b"EUR"), 5, &[]);
        let mut tallies = Tallies::default();
        for &position in positions {
            tallies.add_entry(
                Cursor { height: 1, position },
                AccountId(0),
                &instruction,
                Outcome::Settled,
            );
        }
        tallies
    }

    #[test]
    fn receipts_must_add_up_to_the_ledger() {
        let cases: [(&[u32], u64, usize); 5] =
            [(&[1, 0], 0, 0), (&[0], 1, 0), (&[0], 0, 1), (&[0, 2], 0, 1), (&[0, 1, 2], 0, 1)];
        for (positions, unanswered_count, expected_count) in cases {
            let (receipts, mut violations) = (build_tallies(positions), Violations::default());
            build_tallies(&[0, 1]).compare_receipts(
                1,
                &receipts,
                unanswered_count,
                &mut violations,
            );
            assert_eq!(violations.into_messages().len(), expected_count, "{positions:?}");
        }
    }
}
