//! The faults file.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use pelham_types::{AccountId, MemberSet, ValidatorIndex};
use serde::Deserialize;

use crate::workload::{check_member, read_csv};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Action {
    Pause,
    Resume,
    /// Drops packets in both directions.
    Cut,
    /// Drops the packets that are sent to the validators.
    CutInbound,
    /// Drops the packets that the validators send.
    CutOutbound,
    /// Drops 1% of the packets that are sent to the validators.
    Loss,
    /// Ends all cut-offs and loss.
    Heal,
    Kill,
    /// Kills, and loses the writes that were not synced.
    PowerLoss,
    Start,
    /// Empties the data directory.
    Wipe,
    Snapshot,
    /// Replaces the data directory with the last snapshot, without telling the validator.
    Restore,
    /// Inverts one byte in the middle of the log.
    Corrupt,
    /// Makes writes that need space fail, until the next start.
    FullDisk,
    /// Shifts the wall clock by 10 s, until the next start.
    Skew,
    /// Makes every access to the archive fail.
    ArchiveOutage,
    /// Ends that outage.
    ArchiveRecovery,
}

#[derive(Deserialize)]
struct CsvRow {
    at_ms: u64,
    action: Action,
    validators: String,
}

#[derive(Clone, Copy, Debug)]
pub struct Fault {
    pub at_ms: u64,
    pub action: Action,
    pub validators: MemberSet,
}

/// The faults, in the order in which they are applied.
#[derive(Default)]
pub struct Script(pub Vec<Fault>);

impl Script {
    pub fn read(path: &Path, validator_count: usize) -> Result<Self> {
        let mut script = Self::default();
        for (line, row) in (2..).zip(read_csv(path)?) {
            (script.add_row(&row, validator_count))
                .with_context(|| format!("{} line {line}", path.display()))?;
        }
        Ok(script)
    }

    /// Returns the validators on which any of `actions` is applied.
    pub fn collect_subjects(&self, actions: &[Action]) -> MemberSet {
        let faults = self.0.iter().filter(|fault| actions.contains(&fault.action));
        faults.flat_map(|fault| fault.validators.iter()).collect()
    }

    pub fn collect_all_subjects(&self) -> MemberSet {
        self.0.iter().flat_map(|fault| fault.validators.iter()).collect()
    }

    /// Returns the time of the last fault.
    pub fn get_end_ms(&self) -> u64 {
        self.0.iter().map(|fault| fault.at_ms).max().unwrap_or(0)
    }

    pub fn needs_firewall(&self) -> bool {
        let actions = [Action::Cut, Action::CutInbound, Action::CutOutbound, Action::Loss];
        !self.collect_subjects(&actions).is_empty()
    }

    fn add_row(&mut self, row: &CsvRow, validator_count: usize) -> Result<()> {
        let parse_index = |text: &str| {
            let index: ValidatorIndex =
                text.parse().with_context(|| format!("{text:?} is not an index"))?;
            check_member("validator", AccountId::from_genesis_validator(index), validator_count)
                .map(|()| index)
        };
        let validators: MemberSet =
            row.validators.split_whitespace().map(parse_index).collect::<Result<_>>()?;
        ensure!(!validators.is_empty(), "the validators column is empty");
        let unsaved = validators.subtract(&self.collect_subjects(&[Action::Snapshot]));
        ensure!(
            row.action != Action::Restore || unsaved.is_empty(),
            "validators {unsaved:?} have no earlier snapshot to restore"
        );
        self.0.push(Fault { at_ms: row.at_ms, action: row.action, validators });
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn invalid_rows_are_refused_before_the_run() {
        let cases = [
            ("0,explode,1", "unknown variant"),
            ("0,kill,1 6", "line 2: validator 6 does not exist"),
            ("0,kill,x", "\"x\" is not an index"),
            ("0,snapshot,1\n5,restore,1 2", "line 3: validators {2} have no earlier snapshot"),
        ];
        for (rows, expected) in cases {
            let file = tempfile::NamedTempFile::new().unwrap();
            std::fs::write(&file, format!("at_ms,action,validators\n{rows}")).unwrap();
            let error = format!("{:#}", Script::read(file.path(), 6).err().unwrap());
            assert!(error.contains(expected), "{error}");
        }
    }
}
