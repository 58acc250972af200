//! What the clients submit: a generated load or a replayed trace, and the opening balances.
//!
//! A workload is a list of submissions, addressed by index. A payload is a function of
//! `(debtor, id, payload_bytes)`, so no payload is kept in memory and a repeated submission is an
//! exact retry.

mod balances;
mod generated;
mod random;
mod split;
mod terms;
mod trace;

use std::path::Path;

use anyhow::{Context, Result, ensure};
use pelham_types::{AccountId, CurrencyCode, Instruction, TransferId};
use serde::de::DeserializeOwned;

pub use balances::{OpeningBalance, build_default_balances, read_balances};
pub use generated::{GeneratedLoad, LoadShape, Shard};
pub use split::Split;
pub use terms::{Decision, Mode, Terms};
pub use trace::Trace;

/// One request to settle a transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Submission {
    /// The scheduled time, from the start of the load.
    pub submit_at_us: u64,
    pub id: TransferId,
    pub debtor: AccountId,
    pub creditor: AccountId,
    pub amount: i64,
    pub currency: CurrencyCode,
    pub payload_bytes: u32,
    pub terms: Terms,
}

/// The submissions of one machine.
pub enum Workload {
    Generated(GeneratedLoad),
    Replayed(Trace),
}

impl Submission {
    /// Returns the incompressible payload.
    pub fn build_payload(&self) -> Vec<u8> {
        let (high, low) = self.id.as_u64_pair();
        let parts = [self.debtor.0.into(), high, low, self.payload_bytes.into()];
        random::SplitMix::from_parts(&parts).generate_bytes(self.payload_bytes as usize)
    }

    /// Compares every field of `instruction` except the payload's hash.
    pub fn matches_fields(&self, instruction: &Instruction) -> bool {
        let Instruction { id, creditor, currency, amount, payload_length, .. } = *instruction;
        (self.id, self.creditor, self.currency, self.amount, self.payload_bytes)
            == (id, creditor, currency, amount, payload_length)
    }
}

impl Workload {
    pub fn get_submission_count(&self) -> usize {
        match self {
            Self::Generated(load) => load.get_submission_count(),
            Self::Replayed(trace) => trace.rows.len(),
        }
    }

    /// Returns submission `index`. `submit_at_us` does not decrease with `index`.
    pub fn get_submission(&self, index: usize) -> Submission {
        match self {
            Self::Generated(load) => load.generate_submission(index),
            Self::Replayed(trace) => trace.rows[index].submission,
        }
    }

    /// Returns the index of the first submission with the same transfer ID as submission `index`.
    pub fn get_first_index(&self, index: usize) -> usize {
        match self {
            Self::Generated(load) => load.get_first_index(index),
            Self::Replayed(trace) => trace.rows[index].first_index,
        }
    }

    /// Returns the id of submission `index`, spelled as in the trace.
    pub fn format_id(&self, index: usize) -> String {
        match self {
            Self::Generated(load) => load.generate_submission(index).id.to_string(),
            Self::Replayed(trace) => trace.rows[index].id_text.clone(),
        }
    }

    /// Returns whether any submission may have other terms than the default.
    pub fn has_scheme_payments(&self) -> bool {
        match self {
            Self::Generated(load) => load.is_two_phase(),
            Self::Replayed(trace) => {
                trace.rows.iter().any(|x| x.submission.terms != Terms::default())
            }
        }
    }

    pub fn get_duration_us(&self) -> u64 {
        match self {
            Self::Generated(load) => load.get_duration_us(),
            Self::Replayed(trace) => trace.duration_us,
        }
    }

    /// Returns the debtors, in ascending order.
    pub fn list_debtors(&self) -> Vec<AccountId> {
        match self {
            Self::Generated(load) => load.list_debtors(),
            Self::Replayed(trace) => trace.list_debtors(),
        }
    }
}

/// Reads all rows of a CSV file that has a header.
pub fn read_csv<T: DeserializeOwned>(path: &Path) -> Result<Vec<T>> {
    let read_rows = || -> csv::Result<Vec<T>> {
        csv::ReaderBuilder::new().trim(csv::Trim::All).from_path(path)?.deserialize().collect()
    };
    read_rows().with_context(|| format!("cannot read {}", path.display()))
}

/// Fails unless `member`, from the CSV column `column`, is below `member_count`.
pub fn check_member(column: &str, member: AccountId, member_count: usize) -> Result<()> {
    ensure!(
        usize::from(member) < member_count,
        "{column} {member} does not exist, because --validators is {member_count}"
    );
    Ok(())
}
