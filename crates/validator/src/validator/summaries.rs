//! Sends summaries to the peers whose votes or header shares are overdue.
//!
//! One summary lets a validator that has missed everything enter the round, vote and sign. The
//! recipients follow from the tallies, so they keep up with any attacker.

use pelham_types::{
    MemberSet,
    frame::{ConsensusMessage, Message},
};
use rand::{Rng, seq::IteratorRandom};

use super::Validator;
use crate::outbox::Outbox;

/// One validator in this many starts after one summary delay, and the others after this many.
/// A recipient needs only one summary, and each sender builds the partial certificates.
const SENDER_DIVISOR: u32 = 3;
/// The recipients of one sender in each interval. All but one are recent voters, if any is awaited.
const RECIPIENT_COUNT: usize = 4;
/// A peer that has proposed in the round, and whose link is not intermittent, is probably only slow.
/// It gets the summaries of this many senders in q, because those of all would double its input.
const ACTIVE_PEER_SENDER_COUNT: usize = 5;
/// The interval is at least this fraction of the time since the step, so a long stall costs little.
const BACKOFF_DIVISOR: u64 = 32;

impl Validator {
    /// Starts the timer after a step.
    pub(super) fn schedule_summary(&mut self, now_us: u64) {
        let is_early =
            self.sampling_rng.random_ratio(1, SENDER_DIVISOR) || self.peers.is_intermittent();
        let factor = if is_early { 1 } else { u64::from(SENDER_DIVISOR) };
        let jitter_us = self.draw_interval_us(now_us) / 2;
        self.summary_due_us =
            Some(now_us + factor * self.settings.timing.summary_delay_us + jitter_us);
    }

    /// An attacker who could predict the summaries would cut a link only for those.
    fn draw_interval_us(&mut self, now_us: u64) -> u64 {
        let backoff_us = now_us.saturating_sub(self.pace.get_last_step_us()) / BACKOFF_DIVISOR;
        let timing = &self.settings.timing;
        let mean_us = timing.summary_interval_us.max(backoff_us.min(timing.stall_us));
        self.sampling_rng.random_range(mean_us / 2..=3 * mean_us / 2)
    }

    fn choose_recipients(&mut self, awaited: MemberSet) -> MemberSet {
        let voters = awaited.intersect(&self.peers.list_recent_voters(self.consensus.get_round()));
        let rng = &mut self.sampling_rng;
        let preferred =
            MemberSet::from_iter(voters.iter().choose_multiple(rng, RECIPIENT_COUNT - 1));
        let others = awaited
            .subtract(&preferred)
            .iter()
            .choose_multiple(rng, RECIPIENT_COUNT - preferred.len());
        let recipients = preferred.unite(&MemberSet::from_iter(others));
        let active = self.consensus.get_proposers().subtract(&self.peers.links.intermittent);
        sample_active_peers(recipients, active, self.network.bounds.quorum, rng)
    }

    /// Sends the summary that is due. The mesh adds the own votes and shares that its recipient lacks.
    pub(super) fn send_summary(&mut self, now_us: u64, outbox: &mut Outbox) {
        if self.summary_due_us.is_none_or(|due_us| now_us < due_us) || !self.restart.is_signing() {
            return;
        }
        self.summary_due_us = Some(now_us + self.draw_interval_us(now_us));
        if self.consensus.get_opened_round() < self.consensus.get_round() {
            return;
        }
        let header = self.certifier.find_supported_header();
        let quorums = [self.consensus.find_incomplete_quorum(), header.map(|(_, signers)| signers)];
        let Some(counted) = quorums.into_iter().flatten().reduce(|a, b| a.intersect(&b)) else {
            return;
        };
        let awaited = self.peers.all.subtract(&counted);
        let recipients = self.choose_recipients(awaited);
        let notarization = ConsensusMessage::Notarization(self.consensus.get_notarization());
        let votes = [
            Some(notarization),
            self.consensus.build_relay(),
            self.consensus.build_partial_certificate(),
        ]
        .into_iter()
        .flatten();
        let header_partial_certificate =
            header.and_then(|(header, _)| self.certifier.build_partial_certificate(header));
        let messages = votes.map(Message::Consensus).chain(header_partial_certificate);
        outbox.push_shared(recipients, messages.collect());
    }
}

/// Returns `recipients`, with each of `active` kept in [`ACTIVE_PEER_SENDER_COUNT`] of `quorum` calls.
fn sample_active_peers(
    recipients: MemberSet,
    active: MemberSet,
    quorum: usize,
    rng: &mut impl Rng,
) -> MemberSet {
    let is_kept = |peer: &_| {
        !active.contains(*peer) || rng.random_range(0..quorum) < ACTIVE_PEER_SENDER_COUNT
    };
    recipients.iter().filter(is_kept).collect()
}

#[cfg(test)]
mod tests {
    use pelham_types::ValidatorIndex;
    use rand::SeedableRng;
    use rand_chacha::ChaCha12Rng;

    use super::*;

    #[test]
    fn active_peer_gets_about_five_summaries_in_each_interval_whatever_the_quorum() {
        let (recipients, active) =
            (ValidatorIndex::iter_first(2).collect(), ValidatorIndex::iter_first(1).collect());
        let rng = &mut ChaCha12Rng::seed_from_u64(0);
        for (quorum, expected_range) in [(4, 400..=400), (16, 430..=570), (77, 430..=570)] {
            let mut counts = [0; 2];
            for _ in 0..100 * quorum {
                for peer in sample_active_peers(recipients, active, quorum, rng).iter() {
                    counts[usize::from(peer)] += 1;
                }
            }
            assert!(expected_range.contains(&counts[0]), "{counts:?} with a quorum of {quorum}");
            assert_eq!(counts[1], 100 * quorum);
        }
    }
}
