//! Checks and records each poll of a validator.

use pelham_crypto::hash_value;
use pelham_types::{
    Round, ValidatorIndex,
    frame::{AvailabilityMessage, ConsensusMessage, Message, ShareKind},
};
use pelham_validator::{Output, Phase, RecoveryCause, Transmission};

use super::{Event, Simulation};
use crate::{Burst, BurstKind, Violation, links::Packet};

impl Simulation {
    pub(super) fn observe_output(
        &mut self,
        index: ValidatorIndex,
        output: &Output,
    ) -> Result<(), Violation> {
        for Transmission { recipients, shared, .. } in &output.transmissions {
            let trace = (self.trace_digest, self.now_us, index, recipients, shared);
            self.trace_digest = hash_value("trace", &trace);
        }
        // A removed validator is no longer in `honest`, but signs until it learns of its removal.
        if !self.byzantine.contains(index) {
            self.check_status(index, output)?;
            for transmission in &output.transmissions {
                self.record_transmission(index, transmission);
                let mut messages = transmission.shared.iter();
                messages.try_for_each(|message| self.checker.check_message(index, message))?;
            }
        }
        let byzantine = self.list_byzantine_peers(index);
        // A validator counts its own messages, even if it has no link to send them on.
        let presumed = byzantine.iter().chain([index]).collect();
        self.checker.check_quorums(&output.tasks, presumed)?;
        self.checker.check_shares(byzantine, presumed)
    }

    fn check_status(&mut self, index: ValidatorIndex, output: &Output) -> Result<(), Violation> {
        let honest = self.honest.subtract(&self.list_byzantine_peers(index));
        let machine = &mut self.machines[usize::from(index)];
        let Some(process) = &machine.process else { return Ok(()) };
        let status = process.node.get_status();
        let signers = output.evidence.iter().map(|evidence| evidence.signer);
        if let Some(peer) = status.faulty.iter().chain(signers).find(|peer| honest.contains(*peer))
        {
            return Err(Violation::FalseAccusation(index, peer));
        }
        machine.is_recovery_expected &= status.phase != Phase::Recovering;
        let mut messages =
            output.transmissions.iter().flat_map(|transmission| &transmission.shared);
        for round in messages.clone().filter_map(get_signed_round) {
            if Some(round) <= machine.lost_round {
                return Err(Violation::SignedInLostRound(index, round));
            }
            machine.signed_round = machine.signed_round.max(round);
        }
        if matches!(status.phase, Phase::CatchingUp | Phase::Ready) {
            (machine.is_log_current, machine.is_mirror_expected) = (true, true);
        }
        let is_recovery_requested = machine.has_requested_recovery
            && status.restart.recovery_cause == Some(RecoveryCause::Requested);
        let expected_height = process.certified_height_at_start;
        match status.phase {
            Phase::Recovering if !machine.has_lost_log && !is_recovery_requested => {
                Err(Violation::LostSyncedState(index))
            }
            Phase::Asking | Phase::Recovering if messages.any(is_commitment) => {
                Err(Violation::SignedBeforeRecovery(index))
            }
            Phase::CatchingUp | Phase::Ready if machine.is_recovery_expected => {
                Err(Violation::UndetectedDiskLoss(index))
            }
            Phase::Ready if process.store.get_certified_height() < expected_height => {
                Err(Violation::ForgottenReceipt(index, expected_height))
            }
            _ => Ok(()),
        }
    }

    /// Records what an observer of the wire sees, repeats included.
    pub(super) fn record_packets(
        &mut self,
        sender: ValidatorIndex,
        sent_at_us: u64,
        packets: &[Packet],
    ) {
        let Some(process) = self.get_process(sender) else { return };
        if self.honest.contains(sender) && !packets.is_empty() {
            let shape: Vec<_> =
                packets.iter().map(|packet| (packet.to, packet.bytes.len())).collect();
            let (round, shape_digest) = (process.proposed_round, hash_value("shape", &shape));
            self.packet_count += packets.len() as u64;
            self.sent_bytes += shape.iter().map(|(_, byte_count)| *byte_count as u64).sum::<u64>();
            self.bursts.push(Burst {
                round,
                kind: BurstKind::Packets,
                sender,
                sent_at_us,
                shape_digest,
            });
        }
    }

    fn record_transmission(&mut self, sender: ValidatorIndex, transmission: &Transmission) {
        let Some(process) = &mut self.machines[usize::from(sender)].process else { return };
        let mut contents = Vec::new();
        for message in &transmission.shared {
            if message.get_cast_vote().is_some() {
                process.voted_at_us = self.now_us;
            }
            let (round, kind, highest_round) = match message {
                Message::Consensus(ConsensusMessage::Proposal(proposal)) => {
                    (proposal.block.round, BurstKind::Proposal, &mut process.proposed_round)
                }
                Message::Consensus(ConsensusMessage::Vote(proposal, _)) => {
                    (proposal.block.round, BurstKind::FirstVote, &mut process.voted_round)
                }
                _ => continue,
            };
            if std::mem::replace(highest_round, round) < round {
                contents.push((round, kind));
            }
        }
        if contents.is_empty() {
            let kind = match transmission.shared[..] {
                [Message::HeaderShare(_, _, ShareKind::Early), ..] => BurstKind::LateShare,
                _ => BurstKind::Other,
            };
            contents.push((process.proposed_round, kind));
        }
        let proposed_round = process.proposed_round;
        let (sent_at_us, shape_digest) =
            (self.now_us, hash_value("shape", &measure_frames(transmission)));
        let build_burst = |(round, kind)| Burst { round, kind, sender, sent_at_us, shape_digest };
        self.bursts.extend(contents.into_iter().map(build_burst));
        self.schedule_round_faults(proposed_round);
    }

    fn schedule_round_faults(&mut self, round: Round) {
        let faults = self.scenario.round_faults.get_mut(round as usize).map(std::mem::take);
        for (delay_us, fault) in faults.unwrap_or_default() {
            if self.now_us + delay_us < self.scenario.duration_us {
                self.schedule_event(self.now_us + delay_us, Event::Fault(fault));
            }
        }
    }
}

/// Returns the round of a proposal, a vote, a finalize vote or an ACK.
fn get_signed_round(message: &Message) -> Option<Round> {
    match message {
        Message::Consensus(ConsensusMessage::Finalize(block)) => Some(block.round),
        Message::Consensus(message) => message.get_proposal_round(),
        Message::Availability(AvailabilityMessage::Acks { round, .. }) => Some(*round),
        _ => None,
    }
}

/// Returns whether an old log could make `message` contradict an earlier one.
fn is_commitment(message: &Message) -> bool {
    match message {
        Message::Consensus(message) => !matches!(message, ConsensusMessage::Notarization(_)),
        Message::Availability(message) => matches!(message, AvailabilityMessage::Acks { .. }),
        Message::Statement(_) | Message::HeaderShare(_, _, ShareKind::Early) => true,
        _ => false,
    }
}

/// Returns each frame's destination and size.
fn measure_frames(
    Transmission { recipients, shared, direct }: &Transmission,
) -> Vec<(ValidatorIndex, usize)> {
    let count_bytes = |message| borsh::object_length::<Message>(message).unwrap_or(0);
    let shared_bytes: usize = shared.iter().map(count_bytes).sum();
    let measure_frame = |peer| {
        let messages = direct.iter().filter(|(recipient, _)| *recipient == peer);
        (peer, shared_bytes + messages.map(|(_, message)| count_bytes(message)).sum::<usize>())
    };
    recipients.iter().map(measure_frame).collect()
}
