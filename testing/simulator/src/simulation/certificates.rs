//! Checks the time and the spacing of certified headers, and how soon each validator has them.

use pelham_execution::Store;
use pelham_types::Header;

use super::{Simulation, processes::START_UNIX_MS};
use crate::{TimeSample, Violation};

/// Covers three idle rounds, and a run of Byzantine proposers that omit all clock readings.
const MAX_LEDGER_TIME_LAG_MS: i64 = 15_000;

impl Simulation {
    /// Call this before the workload sees the newly certified heights of an honest `store`.
    pub(super) fn observe_certified_height(&mut self, store: &Store) -> Result<(), Violation> {
        let (height, statistics) = (store.get_certified_height(), &mut self.certificates);
        if height <= self.observed_height {
            return Ok(());
        }
        statistics.longest_gap = statistics.longest_gap.max(height - self.observed_height);
        let processes = self.honest.iter().filter_map(|index| self.get_process(index));
        let lowest_height = processes.map(|process| process.store.get_certified_height()).min();
        let lag = self.observed_height.saturating_sub(lowest_height.unwrap_or(height));
        self.certificates.highest_lag = self.certificates.highest_lag.max(lag);
        match store.get_header_proof(height) {
            Ok(Some(proof)) if proof.header.time_ms > 0 => self.check_ledger_time(&proof.header),
            _ => Ok(()),
        }
    }

    fn check_ledger_time(&mut self, header: &Header) -> Result<(), Violation> {
        let (scenario, true_ms) = (&self.scenario, START_UNIX_MS + self.now_us / 1000);
        let lag_ms = true_ms.wrapping_sub(header.time_ms).cast_signed();
        let is_valid = match lag_ms {
            _ if scenario.is_ledger_time_checked => (0..=MAX_LEDGER_TIME_LAG_MS).contains(&lag_ms),
            ..0 => scenario.get_wrong_clocks().len() > scenario.bounds.silenced_count,
            _ => true,
        };
        let (certified_at_us, entry_count) = (self.now_us, header.entry_count);
        self.time_samples.push(TimeSample { certified_at_us, lag_ms, entry_count });
        is_valid
            .then_some(())
            .ok_or(Violation::WrongLedgerTime(header.height, lag_ms.unsigned_abs()))
    }
}
