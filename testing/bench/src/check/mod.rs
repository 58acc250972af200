//! The checker: reads the ledger back from the validators, and tests it against the promises.
//!
//! The client library has already verified each receipt's Merkle proof and certificate, and
//! verifies those of every read here.

mod audit;
mod model;
mod payloads;
mod reader;
mod tallies;
mod violations;

use std::collections::{BTreeMap, btree_map::Entry};

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_types::{AccountId, CurrencyCode, Digest, Height, ValidatorIndex};

pub use self::{reader::Checker, tallies::Tallies, violations::Violations};
use crate::statistics::{Counters, add_counts};

/// The results of replaying the whole ledger.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Replay {
    pub last_height: Height,
    pub tallies: Tallies,
    /// By currency and then by member, from a certified read at `last_height`.
    pub final_balances: BTreeMap<CurrencyCode, Vec<i64>>,
}

/// What one machine has found, or all of them together.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Findings {
    pub violations: Violations,
    /// How much was checked.
    pub counters: Counters,
    /// The honest, running validators that did not serve the final height in time.
    pub lagging_validators: Vec<ValidatorIndex>,
    pub replay: Option<Replay>,
    /// The clients' receipts, if no single machine holds them all.
    pub receipt_tallies: Option<Tallies>,
    /// The first validator that served each sampled height, and its header's digest.
    headers: BTreeMap<Height, (ValidatorIndex, u64)>,
}

impl Findings {
    /// Compares a validator's header with the others' at the same height. Headers are chained, so
    /// equal headers imply equal histories up to them.
    pub fn compare_header(&mut self, validator: ValidatorIndex, height: Height, digest: u64) {
        match self.headers.entry(height) {
            Entry::Vacant(entry) => drop(entry.insert((validator, digest))),
            Entry::Occupied(entry) if entry.get().1 != digest => {
                self.violations.add_message(format!(
                    "validators {} and {validator} have different headers at height {height}",
                    entry.get().0
                ))
            }
            Entry::Occupied(_) => {}
        }
    }

    pub fn merge_from(&mut self, other: &Self) {
        self.violations.merge_from(&other.violations);
        add_counts(&mut self.counters, &other.counters);
        self.lagging_validators.extend(&other.lagging_validators);
        self.replay = self.replay.take().or_else(|| other.replay.clone());
        if let Some(tallies) = &other.receipt_tallies {
            self.receipt_tallies.get_or_insert_default().merge_from(tallies);
        }
        for (height, (validator, digest)) in &other.headers {
            self.compare_header(*validator, *height, *digest);
        }
    }

    pub fn has_compared_headers(&self) -> bool {
        !self.headers.is_empty()
    }

    /// Runs the check that needs every machine's findings.
    pub fn compare_tallies(&mut self, unanswered_count: u64) {
        if let (Some(replay), Some(receipts)) = (&self.replay, &self.receipt_tallies) {
            replay.tallies.compare_receipts(
                replay.last_height,
                receipts,
                unanswered_count,
                &mut self.violations,
            );
        }
    }

    fn add_count(&mut self, name: &str, count: usize) {
        *self.counters.entry(name.into()).or_default() += count as u64;
    }
}

/// Returns whether a Byzantine validator may have signed this transfer itself, with its bank's key.
/// Such transfers move at most one minor unit, and no client has a receipt for them.
fn is_junk(debtor: AccountId, amount: i64, honest_count: usize) -> bool {
    (0..=1).contains(&amount) && usize::from(debtor) >= honest_count
}

/// Returns 64 bits of `digest`, which keeps result files small.
fn truncate_digest(digest: &Digest) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|index| digest.0[index]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn different_headers_on_two_machines_are_a_violation() {
        let mut merged = Findings::default();
        for (validator, height, digest) in [(0, 16, 7), (1, 16, 7), (2, 32, 8), (3, 16, 9)] {
            let mut findings = Findings::default();
            findings.compare_header(ValidatorIndex(validator), height, digest);
            merged.merge_from(&findings);
        }
        let expected = "validators 0 and 3 have different headers at height 16";
        assert_eq!(merged.violations.into_messages(), [expected]);
    }
}
