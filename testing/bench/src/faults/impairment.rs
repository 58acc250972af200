//! A slow CPU, disk or network, on some needed machines or on all. It does not count toward k.

use std::{
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::Duration,
};

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use pelham_types::{MemberSet, ValidatorIndex};

use crate::{
    deployment::Deployment,
    fleet::Fleet,
    health::FsyncTable,
    system::{get_time_until, get_unix_us, raise_thread_priority},
};

/// A throttled validator is stopped for a part of each such period.
const THROTTLE_PERIOD_US: u64 = 20_000;

#[derive(Clone, Debug, clap::Args)]
pub struct ImpairmentOptions {
    /// Stop each impaired validator for this share of every 20 ms
    #[arg(long, value_name = "PERCENT", value_parser = clap::value_parser!(u64).range(1..100))]
    pub impair_cpu_percent: Option<u64>,
    /// Add this time to each of its fsyncs
    #[arg(long, value_name = "MS")]
    pub impair_fsync_ms: Option<u32>,
    /// Add this delay to every packet that its machine receives
    #[arg(long, value_name = "MS")]
    pub impair_delay_ms: Option<u32>,
    /// The number of honest validators to impair, all of which a full attack needs
    #[arg(long, value_name = "COUNT", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    pub impair_count: u16,
    /// Impair all validators instead
    #[arg(long, conflicts_with = "impair_count")]
    pub impair_all: bool,
    /// When the impairment starts, from the start of the load
    #[arg(long, value_name = "MS", default_value_t = 0)]
    pub impair_from_ms: u32,
    /// When it ends [default: after the drain]
    #[arg(long, value_name = "MS")]
    pub impair_until_ms: Option<u32>,
}

impl ImpairmentOptions {
    pub fn check_interval(&self) -> Result<()> {
        ensure!(
            self.impair_until_ms.is_none_or(|until_ms| self.impair_from_ms < until_ms),
            "--impair-until-ms must exceed --impair-from-ms"
        );
        ensure!(
            self.is_enabled()
                || !(self.impair_all || self.impair_count > 1 || self.impair_until_ms.is_some()),
            "an impairment needs --impair-cpu-percent, --impair-fsync-ms or --impair-delay-ms"
        );
        Ok(())
    }

    /// The subjects are the highest honest indexes but the last, which replays the ledger. Attackers
    /// with fixed victims spare them.
    pub fn collect_subjects(&self, deployment: &Deployment) -> MemberSet {
        match (self.is_enabled(), self.impair_all) {
            (false, _) => MemberSet::default(),
            (true, true) => deployment.get_network().bounds.iter_members().collect(),
            (true, false) => {
                let positions = (0..deployment.honest.len() - 1).rev();
                positions
                    .take(self.impair_count.into())
                    .map(ValidatorIndex::from_position)
                    .collect()
            }
        }
    }

    /// Impairs `subjects` for the interval from the Unix time `start_us`, or until `is_stopped`.
    pub fn impair_validators(
        &self,
        subjects: MemberSet,
        (fleet, fsyncs): (&Mutex<Fleet>, &FsyncTable),
        start_us: u64,
        is_stopped: &AtomicBool,
    ) -> Result<()> {
        if subjects.is_empty() {
            return Ok(());
        }
        raise_thread_priority();
        let convert_time = |time_ms: u32| start_us + u64::from(time_ms) * 1000;
        let end_us = self.impair_until_ms.map_or(u64::MAX, convert_time);
        let is_before = |time_us| get_unix_us() < time_us && !is_stopped.load(Ordering::Relaxed);
        let set_delays = |delayed: MemberSet, fsync_ms| {
            subjects.iter().for_each(|index| fsyncs.set_delay_ms(index, fsync_ms));
            fleet.lock().change_state(|state| state.filter.delayed = delayed)
        };
        let from_us = convert_time(self.impair_from_ms);
        while is_before(from_us) {
            thread::sleep(get_time_until(from_us).min(Duration::from_micros(THROTTLE_PERIOD_US)));
        }
        set_delays(subjects, self.impair_fsync_ms.unwrap_or(0))?;
        let stopped_us = THROTTLE_PERIOD_US * self.impair_cpu_percent.unwrap_or(0) / 100;
        let phases =
            [(subjects, stopped_us), (MemberSet::default(), THROTTLE_PERIOD_US - stopped_us)];
        while is_before(end_us) {
            for (throttled, duration_us) in phases.into_iter().filter(|phase| phase.1 > 0) {
                fleet.lock().change_state(|state| state.throttled = throttled)?;
                thread::sleep(Duration::from_micros(duration_us));
            }
        }
        set_delays(MemberSet::default(), 0)
    }

    fn is_enabled(&self) -> bool {
        self.impair_cpu_percent.is_some() || self.impair_fsync_ms.or(self.impair_delay_ms).is_some()
    }
}
