//! Detects that this validator is cut off, and the end of the cut-off. No I/O or clock.
//!
//! A link finds the end of an outage only with its next probe, and a step waits for the slowest
//! link. All links of a validator that is cut off recover together, so one packet speaks for all:
//!
//! 1. While no majority of peers has been heard for [`QUIET_US`], one random quiet peer is probed
//!    every [`SAMPLE_INTERVAL_US`]. A network that only waits for a step answers these probes.
//! 2. If most of the latest probes are overdue, this validator is *cut off*, until it has heard a
//!    majority again.
//! 3. The first packet that it then receives makes it *announce* the end to all peers, which
//!    resend their unacknowledged frames.
//!
//! The links keep probing, so the bound on the time to rejoin doesn't depend on this module.
//!
//! **Byzantine peers** are a minority, so they can neither start step 1 in a busy network nor
//! prevent it, and can't end a cut-off. If their packets pass the cut-off, one of them can
//! cause an early announcement, which delays the next by the answer timeout. No majority answers
//! that announcement, so this module ignores the peer from then on.

use std::collections::VecDeque;

use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;

use super::link::{LinkClock, LinkTiming, SILENCE_US};

const QUIET_US: u64 = 50_000;
const SAMPLE_INTERVAL_US: u64 = 3000;
/// The number of probes that are evaluated together.
const SAMPLE_COUNT: usize = 8;
/// The overdue probes among them that indicate a cut-off. With 33 Byzantine and 10 silenced of 120
/// validators, at most 36% of the peers ignore a reachable validator, and at least 72% any other.
const MIN_OVERDUE_COUNT: usize = 6;

#[derive(Debug, PartialEq, Eq)]
pub(super) enum CutOffAction {
    /// Request an acknowledgement from the peer with this index.
    Probe(usize),
    /// Report to all peers the end of a cut-off that began after `since_us`.
    Announce { since_us: u64 },
}

struct CutOff {
    detected_at_us: u64,
    /// The peer whose packet causes, or has caused, an announcement.
    trigger_index: Option<usize>,
    /// When the answers to that announcement are due, once it has been made.
    answers_due_us: Option<u64>,
}

pub(super) struct CutOffDetector {
    answer_timeout_us: u64,
    /// By validator index.
    heard_at_us: Vec<u64>,
    /// By validator index: whether the peer has caused an announcement that no majority answered.
    is_ignored: Vec<bool>,
    /// A majority of the peers has been heard at or after this time. Updated only when it is old.
    majority_heard_at_us: u64,
    /// The peer index and time of the latest probes, oldest first.
    probes: VecDeque<(usize, u64)>,
    next_probe_us: u64,
    cut_off: Option<CutOff>,
    random: SmallRng,
}

impl CutOffDetector {
    pub(super) fn new(
        validator_count: usize,
        own_index: usize,
        timing: LinkTiming,
        seed: u64,
    ) -> Self {
        let mut heard_at_us = vec![0; validator_count];
        heard_at_us[own_index] = u64::MAX / 2;
        Self {
            answer_timeout_us: timing.answer_timeout_us,
            heard_at_us,
            is_ignored: vec![false; validator_count],
            majority_heard_at_us: 0,
            probes: VecDeque::new(),
            next_probe_us: 0,
            cut_off: None,
            random: SmallRng::seed_from_u64(seed),
        }
    }

    /// Records a packet with a new highest number from `peer_index`.
    pub(super) fn handle_packet(&mut self, now_us: u64, peer_index: usize) {
        self.heard_at_us[peer_index] = now_us;
        if let Some(cut_off) = &mut self.cut_off
            && !self.is_ignored[peer_index]
        {
            cut_off.trigger_index.get_or_insert(peer_index);
        }
    }

    /// Returns when to call [`Self::poll_action`], unless a packet arrives first.
    pub(super) fn get_deadline_us(&self) -> u64 {
        self.next_probe_us.max(self.majority_heard_at_us + QUIET_US)
    }

    /// Returns the next action, if one is due. Call it just after a drain.
    pub(super) fn poll_action(&mut self, clock: LinkClock) -> Option<CutOffAction> {
        let (since_us, drained_at_us) = (self.majority_heard_at_us, clock.drained_at_us);
        if drained_at_us < since_us + QUIET_US {
            return None;
        }
        if let Some(CutOff { trigger_index: Some(_), answers_due_us: due_us @ None, .. }) =
            &mut self.cut_off
        {
            self.next_probe_us = *due_us.insert(clock.now_us + self.answer_timeout_us);
            return Some(CutOffAction::Announce { since_us });
        }
        let majority_heard_at_us = self.compute_median_heard_at_us();
        self.majority_heard_at_us = majority_heard_at_us;
        let has_ended =
            self.cut_off.take_if(|cut_off| majority_heard_at_us > cut_off.detected_at_us).is_some();
        if has_ended || drained_at_us < majority_heard_at_us + QUIET_US {
            self.probes.clear();
            return None;
        }
        self.expire_announcement(drained_at_us);
        if self.count_overdue_probes(drained_at_us) >= MIN_OVERDUE_COUNT {
            self.cut_off.get_or_insert(CutOff {
                detected_at_us: clock.now_us,
                trigger_index: None,
                answers_due_us: None,
            });
        }
        (drained_at_us >= self.next_probe_us).then(|| self.choose_probe(clock))?
    }

    /// Permits another announcement if the latest has not ended the cut-off in time.
    fn expire_announcement(&mut self, drained_at_us: u64) {
        if let Some(cut_off) = &mut self.cut_off
            && cut_off.answers_due_us.take_if(|due_us| drained_at_us >= *due_us).is_some()
            && let Some(peer_index) = cut_off.trigger_index.take()
        {
            self.is_ignored[peer_index] = true;
            // Slow answers and brief gaps in a cut-off make honest peers accumulate.
            if self.is_ignored.iter().filter(|&&is_ignored| is_ignored).count()
                > self.is_ignored.len() / 2
            {
                self.is_ignored.fill(false);
            }
        }
    }

    fn compute_median_heard_at_us(&self) -> u64 {
        let mut times_us = self.heard_at_us.clone();
        let index = (times_us.len() - 1) / 2;
        *times_us.select_nth_unstable(index).1
    }

    /// Counts the unanswered ones among the latest [`SAMPLE_COUNT`] probes whose answers are due,
    /// and forgets older probes.
    fn count_overdue_probes(&mut self, drained_at_us: u64) -> usize {
        let due_count = (self.probes).partition_point(|&(_, sent_at_us)| {
            sent_at_us + self.answer_timeout_us <= drained_at_us
        });
        self.probes.drain(..due_count.saturating_sub(SAMPLE_COUNT));
        (self.probes.iter().take(due_count.min(SAMPLE_COUNT)))
            .filter(|&&(peer_index, sent_at_us)| self.heard_at_us[peer_index] <= sent_at_us)
            .count()
    }

    /// Skips the peers that were already silent when a majority was last heard.
    fn choose_probe(&mut self, clock: LinkClock) -> Option<CutOffAction> {
        self.next_probe_us = clock.drained_at_us + SAMPLE_INTERVAL_US;
        let quiet_range_us =
            self.majority_heard_at_us.saturating_sub(SILENCE_US)..=clock.drained_at_us - QUIET_US;
        let peer_index = (0..self.heard_at_us.len())
            .filter(|&index| {
                !self.is_ignored[index] && quiet_range_us.contains(&self.heard_at_us[index])
            })
            .choose(&mut self.random)?;
        self.probes.push_back((peer_index, clock.now_us));
        Some(CutOffAction::Probe(peer_index))
    }
}
