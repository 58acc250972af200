//! Decides when a validator takes a consensus step, and when it flushes a frame without one.

use pelham_consensus::Consensus;
use pelham_types::{Round, TimingPolicy, frame::ConsensusMessage};

/// How long rounds stay fast after a peer's restart query, so that the peer is ready sooner.
const BUSY_AFTER_QUERY_US: u64 = 1_000_000;

pub(crate) struct Pace {
    timing: TimingPolicy,
    epoch: EpochPace,
    flushed_at_us: u64,
    /// The next step waits until this time for the executor, so that its frame has the header share.
    execution_wait_end_us: u64,
    /// Rounds stay fast until this time, for a peer that has just started.
    busy_until_us: u64,
}

/// The state that a new epoch resets.
#[derive(Default)]
struct EpochPace {
    stepped_at_us: u64,
    next_step_us: u64,
    /// The highest round in which this validator has voted.
    voted_round: Round,
    /// The highest round that may name this validator's next batch.
    sealable_round: Round,
    /// From this time on, a batch is sealed even without bundles.
    clock_due_us: u64,
    /// The highest round with a step that did not wait for the step interval.
    early_step_round: Round,
    /// The round of the latest poll, and whether the validator entered it late.
    seen_round: Round,
    is_late: bool,
    /// Until this time, a late validator takes no step that has neither a vote nor a header share.
    rejoin_end_us: u64,
    /// When the latest message arrived.
    received_at_us: u64,
    /// When the latest silence of all peers ended, and `voted_round` at that time.
    silence_end: Option<(u64, Round)>,
}

impl Pace {
    pub fn new(timing: TimingPolicy) -> Self {
        let epoch = EpochPace::default();
        Self { timing, epoch, flushed_at_us: 0, execution_wait_end_us: 0, busy_until_us: 0 }
    }

    pub fn enter_epoch(&mut self) {
        self.epoch = EpochPace::default();
    }

    pub fn get_voted_round(&self) -> Round {
        self.epoch.voted_round
    }

    pub fn get_sealable_round(&self) -> Round {
        self.epoch.sealable_round
    }

    pub fn get_last_step_us(&self) -> u64 {
        self.epoch.stepped_at_us
    }

    pub fn record_peer_message(&mut self, now_us: u64) {
        let epoch = &mut self.epoch;
        if now_us >= std::mem::replace(&mut epoch.received_at_us, now_us) + self.timing.silence_us {
            epoch.silence_end = Some((now_us, epoch.voted_round));
        }
    }

    /// Returns whether a silence of all peers has ended within the last step time.
    pub fn has_returned(&self, now_us: u64) -> bool {
        self.epoch.silence_end.is_some_and(|(end_us, _)| now_us < end_us + self.timing.step_us)
    }

    pub fn record_restart_query(&mut self, now_us: u64) {
        self.busy_until_us = now_us + BUSY_AFTER_QUERY_US;
    }

    /// Returns whether a peer has just started, so that no round may be slow.
    pub fn has_starting_peer(&self, now_us: u64) -> bool {
        now_us < self.busy_until_us
    }

    /// Notes whether a new round began while this validator was paused or cut off. After a stall of
    /// the whole network, it has voted in the previous round, and the next has just begun.
    pub fn follow_round(&mut self, now_us: u64, consensus: &Consensus, is_intermittent: bool) {
        let (epoch, round) = (&mut self.epoch, consensus.get_round());
        if round <= epoch.seen_round {
            return;
        }
        let has_missed_start = |(end_us, voted_round): (u64, Round)| {
            now_us < end_us + self.timing.step_us
                && (round > voted_round + 1 || consensus.has_enough_participants())
        };
        epoch.seen_round = round;
        epoch.is_late = is_intermittent || epoch.silence_end.is_some_and(has_missed_start);
        // Peers answer its first frame with all that it has missed, which would delay its vote.
        let wait_us =
            if is_intermittent { self.timing.rejoin_wait_us } else { self.timing.collection_us };
        epoch.rejoin_end_us = now_us + if epoch.is_late { wait_us } else { 0 };
    }

    /// Returns whether the validator entered the round late, and has sent nothing in it.
    pub fn is_rejoining(&self, consensus: &Consensus) -> bool {
        self.epoch.is_late && consensus.get_opened_round() < consensus.get_round()
    }

    /// `has_header` returns whether the last notarized block has been executed.
    pub fn is_step_due(
        &self,
        now_us: u64,
        consensus: &Consensus,
        has_header: impl FnOnce() -> bool,
    ) -> bool {
        match self.is_rejoining(consensus) && now_us < self.epoch.rejoin_end_us {
            true => has_header(),
            false => now_us >= self.get_next_step_us(),
        }
    }

    /// One step a round need not wait for the step interval: a vote for a block that has f + 1 votes, which
    /// may be the last that its notarization needs.
    pub fn is_early_step_due(&self, consensus: &Consensus) -> bool {
        self.epoch.early_step_round != consensus.get_round()
            && consensus.has_unvoted_supported_block()
    }

    pub fn record_early_vote(&mut self, round: Round) {
        self.epoch.early_step_round = round;
    }

    /// Starts `interval_us` after a step with `messages`, and permits the batch that may leave with them.
    /// It counts from when the step was allowed, so the step after a slow one need not wait.
    pub fn record_step(&mut self, now_us: u64, interval_us: u64, messages: &[ConsensusMessage]) {
        let epoch = &mut self.epoch;
        epoch.stepped_at_us = now_us;
        epoch.next_step_us = (epoch.next_step_us.min(now_us) + interval_us).max(now_us);
        for message in messages {
            match message {
                ConsensusMessage::Proposal(proposal) => {
                    epoch.sealable_round = proposal.block.round;
                }
                ConsensusMessage::Vote(proposal, _) => {
                    (epoch.voted_round, epoch.sealable_round) =
                        (proposal.block.round, proposal.block.round);
                }
                _ => {}
            }
        }
    }

    pub fn record_batch(&mut self, now_us: u64) {
        self.epoch.clock_due_us = now_us + self.timing.clock_interval_us;
    }

    pub fn is_clock_reading_due(&self, now_us: u64) -> bool {
        now_us >= self.epoch.clock_due_us
    }

    pub fn start_execution_wait(&mut self, now_us: u64) {
        self.execution_wait_end_us = now_us + self.timing.execution_wait_us;
    }

    pub fn end_execution_wait(&mut self) {
        self.execution_wait_end_us = 0;
    }

    pub fn get_next_step_us(&self) -> u64 {
        self.epoch.next_step_us.max(self.execution_wait_end_us)
    }

    pub fn record_flush(&mut self, now_us: u64) {
        self.flushed_at_us = now_us;
    }

    pub fn get_next_flush_us(&self, interval_us: u64) -> u64 {
        (self.flushed_at_us + interval_us).max(self.epoch.rejoin_end_us)
    }

    pub fn list_timers_us(&self, flush_interval_us: u64) -> [u64; 3] {
        [
            self.get_next_step_us(),
            self.epoch.rejoin_end_us,
            self.get_next_flush_us(flush_interval_us),
        ]
    }
}

#[cfg(test)]
mod tests {
    use pelham_types::Timing;

    use super::*;

    #[test]
    fn only_one_step_after_a_slow_one_precedes_its_interval() {
        let mut pace = Pace::new(TimingPolicy::new(Timing::from_round_trip(30)));
        let next_times_ms = [100, 100, 125, 160, 175].map(|now_ms| {
            pace.record_step(1000 * now_ms, 25_000, &[]);
            pace.get_next_step_us() / 1000
        });
        assert_eq!(next_times_ms, [100, 125, 150, 175, 200]);
    }
}
