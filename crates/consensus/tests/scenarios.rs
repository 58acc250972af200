//! The voting rule, one scripted round at a time. Peer 0 has the lowest tag of round 1.
#![allow(clippy::unwrap_used)]

mod support;

use std::sync::Arc;

use pelham_types::{
    BATCH_WINDOW_ROUNDS, BatchId, BatchName, BlockId, Cryptography, Digest, FullBlock, MAX_STEP_US,
    Proposal, TimingPolicy, ValidatorIndex,
    frame::{ConsensusMessage, PartialCertificate},
};
use support::{Scenario, Sent, TIMEOUTS};

const BATCH: BatchId =
    BatchId { name: BatchName { round: 1, author: ValidatorIndex(2) }, digest: Digest([9; 32]) };

const BATCH_OF_ROUND_0: BatchId = BatchId { name: BatchName { round: 0, ..BATCH.name }, ..BATCH };

/// Returns a scenario in which the validator has voted for the lowest tag, and all proposals.
fn vote_for_lowest_tag() -> (Scenario, Vec<Arc<Proposal>>) {
    let mut scenario = Scenario::new();
    let proposals = scenario.receive_proposals(0..5);
    assert_eq!(scenario.take_step(0).votes, proposals[..1]);
    (scenario, proposals)
}

#[test]
fn uncontested_round_is_notarized_and_finalized() {
    let (mut scenario, proposals) = vote_for_lowest_tag();
    let id = proposals[0].block.compute_id();
    scenario.receive_votes(0..2, &proposals[0]);
    assert_eq!(scenario.take_step(1), Sent::default(), "q - 1 votes notarize nothing");
    scenario.receive_votes(2..3, &proposals[0]);
    let sent = scenario.take_step(1);
    assert_eq!((sent.proposals[0].block.get_parent_id(), sent.finalize_votes), (id, vec![id]));
    assert_eq!(sent.proposals[0].block.timestamp_ms, 0, "a block reveals no clock");

    (0..2).for_each(|peer| scenario.receive_message(peer, ConsensusMessage::Finalize(id)));
    scenario.receive_message(1, ConsensusMessage::Finalize(id));
    assert_eq!(scenario.consensus.get_chain().get_finalized_round(), 0);
    scenario.receive_message(2, ConsensusMessage::Finalize(id));
    let block = scenario.consensus.get_chain_mut().pop_finalized(&scenario.batches).unwrap();
    assert_eq!(block.block, proposals[0].block);
}

#[test]
fn first_vote_waits_for_the_grace_period_after_n_minus_f_proposals() {
    let mut scenario = Scenario::new();
    scenario.receive_proposals(2..5);
    assert_eq!(scenario.take_step(TIMEOUTS.stall_us).votes, []);
    let lowest = scenario.receive_proposals(1..2);
    assert_eq!(scenario.take_step(TIMEOUTS.grace_us - 1).votes, []);
    assert_eq!(scenario.take_step(1).votes, lowest);
}

#[test]
fn collection_ends_half_a_gap_after_n_minus_k_proposals_but_not_within_a_round_trip() {
    for (arrival_us, expected_us) in [(0, 12_000), (13_000, 13_500)] {
        let mut scenario = Scenario::new();
        scenario.restart_with_timing(TimingPolicy { grace_us: 50_000, ..*TIMEOUTS });
        scenario.take_step(0);
        scenario.now_us = arrival_us;
        let proposals = scenario.receive_proposals(0..4);
        assert_eq!(scenario.take_step(expected_us - arrival_us - 1).votes, []);
        assert_eq!(scenario.take_step(1).votes, proposals[..1]);
    }
}

#[test]
fn proposals_that_arrive_after_the_collection_timeout_need_no_grace_period() {
    let mut scenario = Scenario::new();
    scenario.receive_proposals(2..3);
    scenario.take_step(0);
    assert_eq!(scenario.take_step(TIMEOUTS.collection_us).votes, []);
    let lowest = scenario.receive_proposals(1..2);
    assert_eq!(scenario.take_step(0).votes, lowest);
}

#[test]
fn votes_count_toward_the_collection_of_a_validator_that_missed_the_proposals() {
    let mut scenario = Scenario::new();
    let proposals = [0, 1].map(|peer| scenario.build_first_proposal(peer));
    scenario.receive_votes(0..1, &proposals[0]);
    scenario.take_step(0);
    assert_eq!(scenario.take_step(TIMEOUTS.collection_us).votes, []);
    scenario.receive_votes(1..2, &proposals[1]);
    assert_eq!(scenario.take_step(0).votes, proposals[..1]);
}

#[test]
fn one_peer_s_partial_certificate_proves_votes_and_a_false_one_makes_it_faulty() {
    let (mut voter, proposals) = vote_for_lowest_tag();
    voter.receive_votes(0..1, &proposals[0]);
    assert_eq!(voter.consensus.build_partial_certificate(), None, "f + 1 votes are too few");
    voter.receive_votes(1..2, &proposals[0]);
    let message = voter.consensus.build_partial_certificate().unwrap();
    let ConsensusMessage::VotePartialCertificate(block, mut forged) = message else {
        panic!("{message:?}")
    };
    let mut members = ValidatorIndex::iter_first(6);
    let other = members.find(|member| !forged.signers.contains(*member)).unwrap();
    forged.signers = forged.signers.iter().skip(1).chain([other]).collect();

    let mut scenario = Scenario::new();
    scenario.receive_votes(0..1, &proposals[0]);
    scenario.receive_message(3, ConsensusMessage::VotePartialCertificate(block, forged));
    assert_eq!(scenario.take_step(0).votes, []);
    assert_eq!(scenario.consensus.get_faulty().len(), 1);
    scenario.receive_message(0, message);
    assert_eq!(scenario.take_step(0).votes, proposals[..1]);
}

#[test]
fn valid_sum_of_only_f_plus_k_votes_is_no_partial_certificate() {
    let mut scenario = Scenario::new();
    let proposal = scenario.build_first_proposal(0);
    let block = proposal.block.compute_id();
    let message = block.get_vote_message(&scenario.network.id);
    let voters = scenario.peers[..2].to_vec();
    let sign_vote = |&voter| (voter, scenario.signers[usize::from(voter)].sign_share(&message));
    let shares: Vec<_> = voters.iter().map(sign_vote).collect();
    let share_sum = scenario.signers[0].sum_shares(&message, &shares).unwrap();
    let partial_certificate =
        PartialCertificate { signers: voters.into_iter().collect(), share_sum };
    scenario.receive_votes(0..1, &proposal);
    scenario
        .receive_message(3, ConsensusMessage::VotePartialCertificate(block, partial_certificate));
    assert_eq!(scenario.take_step(0).votes, []);
    assert!(scenario.consensus.get_faulty().contains(scenario.peers[3]));
}

#[test]
fn proposal_and_votes_of_one_peer_do_not_replace_the_verification_of_its_copy() {
    let mut scenario = Scenario::new();
    let mut forged = Proposal::clone(&scenario.build_first_proposal(0));
    forged.block.timestamp_ms += 1;
    let forged = Arc::new(forged);
    scenario.receive_message(0, ConsensusMessage::Proposal(forged.clone()));
    (0..2).for_each(|_| scenario.receive_votes(0..1, &forged));
    let valid = scenario.receive_proposals(1..5);
    assert_eq!(scenario.take_step(0).votes, valid[..1]);
    assert!(scenario.consensus.get_faulty().contains(scenario.peers[0]));
}

#[test]
fn idle_round_waits_until_there_is_work() {
    let mut scenario = Scenario::new();
    let proposals = scenario.receive_proposals(0..5);
    scenario.vote_delay_us = TIMEOUTS.idle_round_us;
    assert_eq!(scenario.take_step(TIMEOUTS.idle_round_us - 1).votes, []);
    scenario.vote_delay_us = 0;
    assert_eq!(scenario.take_step(0).votes, proposals[..1]);
}

#[test]
fn first_vote_follows_a_weak_quorum_only_for_the_lowest_known_tag() {
    for first_rank in [0, 1] {
        let mut scenario = Scenario::new();
        let proposals = scenario.receive_proposals(first_rank..5);
        scenario.receive_votes(1..3, &scenario.build_first_proposal(1));
        let votes = [0, TIMEOUTS.grace_us].map(|elapsed_us| scenario.take_step(elapsed_us).votes);
        assert_eq!(votes.concat(), proposals[..1]);
    }
}

#[test]
fn vote_for_a_higher_tag_needs_an_unimpaired_voter_and_forbids_finalizing() {
    let (mut scenario, proposals) = vote_for_lowest_tag();
    scenario.receive_votes(0..1, &proposals[3]);
    assert_eq!(scenario.take_step(TIMEOUTS.step_us).votes, []);
    scenario.receive_votes(1..2, &proposals[3]);
    assert_eq!(scenario.take_step(1).votes, [], "an impaired voter and f others prove nothing");
    scenario.receive_votes(2..3, &proposals[3]);
    let sent = scenario.take_step(1);
    assert_eq!(sent.votes, proposals[3..4]);
    assert_eq!((sent.proposals[0].block.round, sent.finalize_votes), (2, vec![]));
}

#[test]
fn split_or_stalled_round_adds_the_three_lowest_tags() {
    let (mut split, proposals) = vote_for_lowest_tag();
    split.receive_votes(1..2, &proposals[1]);
    split.receive_votes(2..3, &proposals[2]);
    assert_eq!(split.take_step(0).votes, [], "f + k dissenters split no round");
    split.receive_votes(3..4, &proposals[3]);
    assert_eq!(split.take_step(0).votes, proposals[1..4]);
    assert_eq!(split.take_step(TIMEOUTS.step_us - 1).votes, []);
    assert_eq!(split.take_step(1).votes[0], proposals[4]);

    let (mut stalled, proposals) = vote_for_lowest_tag();
    stalled.receive_votes(0..2, &proposals[0]);
    stalled.receive_votes(2..3, &proposals[2]);
    assert_eq!(stalled.take_step(TIMEOUTS.stall_us - 1).votes, []);
    assert_eq!(stalled.take_step(1).votes, proposals[1..4]);
}

#[test]
fn repeated_adoptions_do_not_delay_the_votes_of_a_split_round() {
    let (mut scenario, proposals) = vote_for_lowest_tag();
    let [first, second] = [1, 2].map(|variant_index| {
        scenario.build_proposal(0, scenario.get_genesis(), variant_index, &[])
    });
    scenario.receive_votes(0..2, &first);
    assert_eq!(scenario.take_step(0).votes, [first]);
    scenario.receive_votes(1..3, &second);
    let votes = scenario.take_step(0).votes;
    assert_eq!((&votes[0], &votes[1..]), (&second, &proposals[1..4]));
}

#[test]
fn one_step_adopts_at_most_three_proposals() {
    let (mut scenario, _) = vote_for_lowest_tag();
    for variant_index in 1..=5 {
        let variant = scenario.build_proposal(0, scenario.get_genesis(), variant_index, &[]);
        scenario.receive_votes(0..2, &variant);
    }
    assert_eq!([0, 1].map(|elapsed_us| scenario.take_step(elapsed_us).votes.len()), [3, 2]);
}

#[test]
fn invalid_lowest_proposals_are_passed_over() {
    let mut scenario = Scenario::new();
    let mut forged = Proposal::clone(&scenario.build_first_proposal(0));
    forged.ticket_proof = scenario.build_first_proposal(1).ticket_proof.clone();
    let unavailable = scenario.build_proposal(1, scenario.get_genesis(), 0, &[BATCH_OF_ROUND_0]);
    scenario.receive_message(0, ConsensusMessage::Proposal(Arc::new(forged)));
    scenario.receive_message(1, ConsensusMessage::Proposal(unavailable.clone()));
    let valid = scenario.receive_proposals(2..5);
    assert_eq!(scenario.take_step(0).votes, valid[..1]);
    assert!(scenario.consensus.get_faulty().iter().eq([scenario.peers[0]]));

    scenario.receive_votes(1..3, &unavailable);
    assert_eq!(scenario.take_step(1).votes, [], "f + 1 votes do not replace the batch digests");
}

#[test]
fn forged_copy_does_not_displace_an_honest_proposal() {
    let mut scenario = Scenario::new();
    let honest = scenario.build_first_proposal(0);
    let forged = Proposal {
        signature: scenario.build_first_proposal(4).signature,
        ..Proposal::clone(&honest)
    };
    scenario.receive_message(4, ConsensusMessage::Proposal(Arc::new(forged)));
    scenario.receive_message(0, ConsensusMessage::Proposal(honest.clone()));
    scenario.receive_proposals(1..4);
    assert_eq!(scenario.take_step(0).votes, [honest]);
}

#[test]
fn supported_block_with_unknown_batches_is_fetched_before_the_vote() {
    let mut scenario = Scenario::new();
    let parent = scenario.build_notarization(scenario.build_first_proposal(0).block.compute_id());
    let proposals = (0..5).map(|peer| scenario.build_proposal(peer, parent, 0, &[BATCH]));
    let proposal = proposals.min_by_key(|proposal| proposal.block.tag.get_rank()).unwrap();
    scenario.receive_votes(0..2, &proposal);
    assert_eq!(scenario.take_step(0).votes, []);
    let (missing, _) = scenario.consensus.find_missing_supported_block(&scenario.batches).unwrap();
    assert_eq!(missing, proposal.block.compute_id());

    let build =
        |batch| vec![Arc::new(FullBlock { block: proposal.block.clone(), batches: vec![batch] })];
    assert_eq!(
        scenario.consensus.add_fetched_blocks(build(BatchId { digest: Digest::ZERO, ..BATCH })),
        0
    );
    assert_eq!(scenario.consensus.add_fetched_blocks(build(BATCH)), 1);
    assert_eq!(scenario.take_step(TIMEOUTS.collection_us).votes, [proposal]);
}

#[test]
fn invalid_share_is_excluded_from_the_notarization() {
    let (mut scenario, proposals) = vote_for_lowest_tag();
    let share = scenario.signers[usize::from(scenario.peers[0])].sign_share(&Digest::ZERO);
    scenario.receive_message(0, ConsensusMessage::Vote(proposals[0].clone(), share));
    scenario.receive_votes(1..3, &proposals[0]);
    assert_eq!(scenario.take_step(1), Sent::default());
    scenario.receive_votes(3..4, &proposals[0]);
    assert_eq!(scenario.take_step(1).proposals[0].block.round, 2);
}

#[test]
fn only_a_valid_notarization_skips_rounds() {
    let mut scenario = Scenario::new();
    let valid = scenario.build_notarization(BlockId { round: 50, digest: Digest([1; 32]) });
    let mut forged = valid;
    forged.block.round = 60;
    scenario.receive_message(0, ConsensusMessage::Notarization(forged));
    scenario.receive_message(1, ConsensusMessage::Notarization(valid));
    let sent = scenario.take_step(0);
    assert_eq!((sent.proposals.len(), sent.proposals[0].block.round), (1, 51));
}

#[test]
fn restart_remembers_a_vote_that_forbids_finalizing() {
    let (mut scenario, proposals) = vote_for_lowest_tag();
    scenario.restart(1);
    assert_eq!(scenario.take_step(0).votes, proposals[..1], "the logged vote is sent again");
    let other = scenario.build_notarization(proposals[1].block.compute_id());
    scenario.receive_message(1, ConsensusMessage::Notarization(other));
    assert_eq!(scenario.take_step(0).finalize_votes, []);
}

#[test]
fn restart_never_votes_in_a_round_that_it_left() {
    let (mut scenario, proposals) = vote_for_lowest_tag();
    scenario.receive_votes(0..3, &proposals[0]);
    let finalize_votes = scenario.take_step(1).finalize_votes;
    scenario.restart(1);
    scenario.receive_votes(3..5, &proposals[1]);
    let sent = scenario.take_step(TIMEOUTS.stall_us);
    assert_eq!((sent.votes, sent.finalize_votes), (vec![], finalize_votes));
}

#[test]
fn recovering_validator_signs_nothing_up_to_its_bound() {
    let mut scenario = Scenario::new();
    scenario.restart(2);
    let proposals = scenario.receive_proposals(0..5);
    scenario.receive_votes(0..3, &proposals[0]);
    assert_eq!(scenario.take_step(TIMEOUTS.stall_us), Sent::default());
    scenario.receive_votes(3..4, &proposals[0]);
    let sent = scenario.take_step(1);
    assert_eq!((sent.proposals[0].block.round, sent.finalize_votes), (2, vec![]));
}

#[test]
fn proposal_omits_the_batches_of_its_ancestors() {
    let mut scenario = Scenario::new();
    let other = BatchId { name: BatchName { round: 1, author: ValidatorIndex(3) }, ..BATCH };
    scenario.batches.0.extend([BATCH, other].map(|batch| (batch.name, batch.digest)));
    let parent = scenario.build_notarization(scenario.build_first_proposal(0).block.compute_id());
    scenario.receive_votes(0..4, &scenario.build_proposal(0, parent, 0, &[BATCH]));
    let sent = scenario.take_step(0);
    assert!(sent.proposals[0].block.iter_batch_names().eq([other.name]));
}

#[test]
fn own_tag_does_not_change_the_time_of_the_first_vote_if_the_proposal_is_lost() {
    for own_rank in [0, 5] {
        let mut scenario = Scenario::with_own_rank(own_rank);
        assert_eq!(scenario.take_step(0).proposals.len(), 1);
        let proposal = scenario.build_first_proposal(0);
        let vote_counts = [0, 1, 2].map(|peer| {
            scenario.receive_votes(peer..peer + 1, &proposal);
            scenario.take_step(1).votes.len()
        });
        assert_eq!(vote_counts, [0, 0, 1], "own rank {own_rank}");
    }
}

#[test]
fn late_validator_does_not_rank_the_proposal_that_it_holds() {
    let mut scenario = Scenario { is_late: true, ..Scenario::with_own_rank(0) };
    let proposals = scenario.receive_proposals(0..4);
    assert_eq!(scenario.take_step(0), Sent::default());
    let sent = scenario.take_step(TIMEOUTS.collection_us);
    assert_eq!((sent.proposals, &sent.votes[..]), (vec![], &proposals[..1]));
}

#[test]
fn late_validator_proposes_if_the_round_lacks_proposals() {
    let mut scenario = Scenario { is_late: true, ..Scenario::new() };
    let proposal_counts = [0, TIMEOUTS.collection_us - 1, 1, 1]
        .map(|elapsed_us| scenario.take_step(elapsed_us).proposals.len());
    assert_eq!(proposal_counts, [0, 0, 1, 0]);
}

#[test]
fn collection_ends_after_a_round_trip_once_proposals_stop_arriving() {
    let mut scenario = Scenario::new();
    scenario.receive_proposals(3..5);
    scenario.take_step(0);
    assert_eq!(scenario.take_step(TIMEOUTS.round_trip_us - 1).votes, []);
    let lowest = scenario.receive_proposals(2..3);
    assert_eq!(scenario.take_step(TIMEOUTS.proposal_gap_us - 1).votes, []);
    assert_eq!(scenario.take_step(1).votes, lowest);
}

#[test]
fn stall_timeout_starts_only_once_a_quorum_has_voted() {
    let (mut scenario, proposals) = vote_for_lowest_tag();
    scenario.receive_votes(0..2, &proposals[0]);
    assert_eq!(scenario.take_step(100 * TIMEOUTS.stall_us).votes, []);
    scenario.receive_votes(2..3, &proposals[2]);
    assert_eq!(scenario.take_step(TIMEOUTS.stall_us / 2 - 1).votes, []);
    assert_eq!(scenario.take_step(1).votes, proposals[1..4]);
}

#[test]
fn first_round_proposal_stays_valid_while_the_round_waits_for_validators() {
    let mut scenario = Scenario::new();
    let mut proposals = scenario.receive_proposals(0..1);
    assert_eq!(scenario.take_step(0).votes, []);
    proposals.extend(scenario.receive_proposals(1..5));
    assert_eq!(scenario.take_step(60_000_000).votes, proposals[..1]);
}

#[test]
fn no_vote_depends_on_a_timestamp() {
    for timestamp_ms in [1, u64::MAX] {
        let mut scenario = Scenario::new();
        let dated = scenario.build_proposal(0, scenario.get_genesis(), timestamp_ms, &[]);
        scenario.receive_message(0, ConsensusMessage::Proposal(dated.clone()));
        scenario.receive_proposals(1..5);
        assert_eq!(scenario.take_step(0).votes, [dated]);
    }
}

/// Returns a scenario in round 10, in which each validator has proposed a batch that no other one finds
/// available, and q have voted for their own proposals. Also returns the validator's proposal.
fn stall_on_unavailable_batches(own_rank: usize) -> (Scenario, Arc<Proposal>) {
    let mut scenario = Scenario::with_own_rank(own_rank);
    let parent = scenario.build_notarization(BlockId { round: 9, digest: Digest([1; 32]) });
    scenario.batches.0.insert(BATCH.name, BATCH.digest);
    for peer in 0..5 {
        let batch = BatchId { name: BatchName { round: 2 + peer as u64, ..BATCH.name }, ..BATCH };
        let proposal = scenario.build_proposal(peer, parent, 0, &[batch]);
        scenario.receive_message(peer, ConsensusMessage::Proposal(proposal.clone()));
        scenario.receive_votes(peer..peer + 1, &proposal);
    }
    let Sent { mut proposals, votes, .. } = scenario.take_step(0);
    assert_eq!(votes, proposals);
    (scenario, proposals.remove(0))
}

#[test]
fn stalled_round_gets_one_proposal_without_batches_at_a_time_that_no_tag_decides() {
    for own_rank in 0..6 {
        let (mut scenario, first) = stall_on_unavailable_batches(own_rank);
        assert!(scenario.consensus.iter_timers_us().any(|at_us| at_us == 2 * TIMEOUTS.stall_us));
        assert_eq!(scenario.take_step(2 * TIMEOUTS.stall_us - 1), Sent::default());
        let [second] = &scenario.take_step(1).proposals[..] else { panic!("rank {own_rank}") };
        assert_eq!(
            (second.block.tag, second.block.iter_batch_names().count()),
            (first.block.tag, 0)
        );
        assert_eq!(scenario.take_step(2 * TIMEOUTS.stall_us), Sent::default());
    }
}

#[test]
fn only_the_first_later_proposal_without_batches_of_a_peer_gets_a_vote() {
    let (mut scenario, _) = stall_on_unavailable_batches(5);
    let parent = scenario.consensus.get_notarization();
    let other_parent = scenario.build_notarization(BlockId { round: 9, digest: Digest([2; 32]) });
    let later_proposals = [
        (0, scenario.build_proposal(0, parent, 0, &[BATCH])),
        (1, scenario.build_proposal(1, parent, 0, &[])),
        (1, scenario.build_proposal(2, other_parent, 0, &[])),
    ];
    for (peer, proposal) in &later_proposals {
        scenario.receive_message(*peer, ConsensusMessage::Proposal(proposal.clone()));
    }
    assert_eq!(scenario.take_step(0).votes, [later_proposals[1].1.clone()]);
    scenario.receive_votes(0..3, &later_proposals[1].1);
    scenario.take_step(1);
    assert_eq!(scenario.consensus.get_round(), 11);
}

#[test]
fn second_proposal_is_recent_until_its_round_has_left_the_batch_window() {
    let (mut scenario, _) = stall_on_unavailable_batches(0);
    assert!(!scenario.consensus.has_recent_second_proposal());
    scenario.take_step(2 * TIMEOUTS.stall_us);
    for (age, expected) in
        [(1, true), (BATCH_WINDOW_ROUNDS, true), (BATCH_WINDOW_ROUNDS + 1, false)]
    {
        let parent = scenario.build_notarization(BlockId { round: 9 + age, digest: Digest::ZERO });
        scenario.receive_message(0, ConsensusMessage::Notarization(parent));
        assert_eq!(scenario.consensus.has_recent_second_proposal(), expected, "age {age}");
    }
}

/// The peer has restarted in the round, and has proposed another unavailable batch.
#[test]
fn proposal_without_batches_gets_a_vote_after_two_invalid_blocks_under_its_tag() {
    let (mut scenario, _) = stall_on_unavailable_batches(5);
    let parent = scenario.consensus.get_notarization();
    let batch = BatchId { name: BatchName { round: 8, ..BATCH.name }, ..BATCH };
    let restarted = scenario.build_proposal(1, parent, 0, &[batch]);
    scenario.receive_message(1, ConsensusMessage::Relay(restarted));
    assert_eq!(scenario.take_step(TIMEOUTS.stall_us).votes, []);
    let empty = scenario.build_proposal(1, parent, 0, &[]);
    scenario.receive_message(1, ConsensusMessage::Proposal(empty.clone()));
    assert_eq!(scenario.take_step(0).votes, [empty]);
}

/// A restarted peer has proposed a second block under a tag that the validator has voted under.
#[test]
fn overdue_round_adopts_any_block_with_a_weak_quorum() {
    let (mut scenario, proposals) = vote_for_lowest_tag();
    let second = scenario.build_proposal(1, scenario.get_genesis(), 1, &[]);
    scenario.receive_votes(0..1, &proposals[0]);
    scenario.receive_votes(1..2, &proposals[1]);
    scenario.receive_votes(2..3, &proposals[2]);
    assert!(scenario.take_step(TIMEOUTS.stall_us).votes.contains(&proposals[1]));
    scenario.receive_votes(3..5, &second);
    assert!(!scenario.take_step(MAX_STEP_US - 1).votes.contains(&second));
    assert!(scenario.take_step(1).votes.contains(&second));
}

#[test]
fn well_supported_block_gets_a_durable_vote_without_its_digests() {
    let mut scenario = Scenario::new();
    let parent = scenario.build_notarization(BlockId { round: 9, digest: Digest([1; 32]) });
    let proposal = scenario.build_proposal(0, parent, 0, &[BATCH]);
    scenario.receive_votes(0..3, &proposal);
    assert_eq!(scenario.take_step(0).votes, std::slice::from_ref(&proposal));

    // The log is cut before the record of the notarization that this vote completed.
    scenario.log.pop();
    scenario.restart(1);
    assert_eq!(scenario.take_step(0).votes, [proposal]);
}

/// Opens each round after `first_round` up to `last_round`, and returns whether the first vote
/// of the last one follows the normal grace period.
fn has_normal_timeouts(scenario: &mut Scenario, first_round: u64, last_round: u64) -> bool {
    for round in first_round..last_round {
        let parent = scenario.build_notarization(BlockId { round, digest: Digest([1; 32]) });
        scenario.receive_message(0, ConsensusMessage::Notarization(parent));
        scenario.take_step(0);
    }
    for peer in 0..4 {
        let parent = scenario.consensus.get_notarization();
        let proposal = scenario.build_proposal(peer, parent, 0, &[]);
        scenario.receive_message(peer, ConsensusMessage::Proposal(proposal));
    }
    !scenario.take_step(TIMEOUTS.grace_us).votes.is_empty()
}

/// Delivers a proposal of the current round from the peer that [`has_normal_timeouts`] omits.
fn receive_late_proposal(scenario: &mut Scenario, delay_us: u64) {
    let proposal = scenario.build_proposal(4, scenario.consensus.get_notarization(), 0, &[]);
    scenario.now_us += delay_us;
    scenario.receive_message(4, ConsensusMessage::Proposal(proposal));
}

#[test]
fn timeouts_are_extended_from_a_long_unfinalized_run_until_they_are_reset() {
    let mut scenario = Scenario::new();
    assert!(has_normal_timeouts(&mut scenario, 999, 1000), "skipped rounds do not count");
    receive_late_proposal(&mut scenario, 1_000_000);
    assert!(has_normal_timeouts(&mut scenario, 1000, 1012));
    assert!(!has_normal_timeouts(&mut scenario, 1012, 1016));
    assert_eq!(scenario.take_step(TIMEOUTS.get_extension_us(1016, 16)).votes.len(), 1);
    scenario.consensus.reset_timeouts();
    receive_late_proposal(&mut scenario, 1_000_000);
    assert!(has_normal_timeouts(&mut scenario, 1016, 1020));
}

#[test]
fn extended_collection_lasts_at_most_twice_the_longest_delay_of_a_proposal() {
    let mut scenario = Scenario::new();
    assert!(has_normal_timeouts(&mut scenario, 999, 1000));
    receive_late_proposal(&mut scenario, 5000 - TIMEOUTS.grace_us);
    assert!(!has_normal_timeouts(&mut scenario, 1000, 1040));
    assert_eq!([9999, 1].map(|elapsed_us| scenario.take_step(elapsed_us).votes.len()), [0, 1]);
}

#[test]
fn first_vote_waits_briefly_for_unsynced_batches() {
    for (is_synced, expected_counts) in [(true, [1, 0]), (false, [0, 1])] {
        let mut scenario = Scenario { has_unsynced_batches: true, ..Scenario::new() };
        scenario.receive_proposals(0..5);
        assert_eq!(scenario.take_step(0).votes, []);
        scenario.has_unsynced_batches = !is_synced;
        let delays_us = [TIMEOUTS.ack_wait_us - 1, 1];
        assert_eq!(delays_us.map(|it| scenario.take_step(it).votes.len()), expected_counts);
    }
}

#[test]
fn proposal_waits_for_acks_until_they_arrive_or_the_delay_ends() {
    for (is_still_awaiting, expected_counts) in [(false, [1, 0]), (true, [0, 1])] {
        let (mut scenario, proposals) = vote_for_lowest_tag();
        scenario.is_awaiting_acks = true;
        scenario.receive_votes(0..3, &proposals[0]);
        assert_eq!(scenario.take_step(1), Sent::default());
        let end_us = scenario.now_us + TIMEOUTS.ack_wait_us;
        assert!(scenario.consensus.iter_timers_us().any(|at_us| at_us == end_us));
        scenario.is_awaiting_acks = is_still_awaiting;
        let delays_us = [TIMEOUTS.ack_wait_us - 1, 1];
        assert_eq!(delays_us.map(|it| scenario.take_step(it).proposals.len()), expected_counts);
    }
}

#[test]
fn validator_that_lacks_the_batches_of_over_f_plus_k_proposals_waits_to_adopt() {
    for (invalid_count, is_waiting) in [(2, false), (3, true)] {
        let mut scenario = Scenario::new();
        for peer in 0..invalid_count {
            let proposal =
                scenario.build_proposal(peer, scenario.get_genesis(), 0, &[BATCH_OF_ROUND_0]);
            scenario.receive_message(peer, ConsensusMessage::Proposal(proposal));
        }
        let valid = scenario.receive_proposals(invalid_count..5);
        if is_waiting {
            assert_eq!(scenario.take_step(0).votes, []);
            assert_eq!(scenario.take_step(TIMEOUTS.collection_us - 1).votes, []);
        }
        assert_eq!(scenario.take_step(1).votes, valid[..1]);
    }
}

#[test]
fn first_vote_waits_for_no_batch_if_the_round_lacks_spare_validators() {
    let mut scenario = Scenario { has_unsynced_batches: true, ..Scenario::new() };
    let proposals = scenario.receive_proposals(0..3);
    scenario.take_step(0);
    assert_eq!(scenario.take_step(TIMEOUTS.round_trip_us).votes, proposals[..1]);
}

#[test]
fn late_validator_with_enough_proposals_votes_after_the_normal_gap() {
    let mut scenario = Scenario { is_late: true, ..Scenario::new() };
    let proposals = scenario.receive_proposals(0..3);
    scenario.take_step(0);
    assert_eq!(scenario.take_step(TIMEOUTS.round_trip_us).votes, proposals[..1]);
}

#[test]
fn short_votes_are_adopted_once_a_peer_relays_their_proposal() {
    let mut scenario = Scenario::new();
    let proposal = scenario.build_first_proposal(0);
    let (id, false_tag) = (proposal.block.compute_id(), scenario.build_first_proposal(1).block.tag);
    let message = id.get_vote_message(&scenario.network.id);
    for peer in 0..4 {
        let share = scenario.signers[usize::from(scenario.peers[peer])].sign_share(&message);
        let tag = if peer == 3 { false_tag } else { proposal.block.tag };
        scenario.receive_message(peer, ConsensusMessage::ShortVote(id, tag, share));
    }
    assert_eq!(scenario.take_step(0).votes, []);
    // A summary's relay overtakes its sender's vote if that vote waited for the round to begin.
    scenario.receive_message(4, ConsensusMessage::Relay(proposal.clone()));
    let sent = scenario.take_step(0);
    assert_eq!((sent.votes, sent.finalize_votes), (vec![proposal], vec![id]));
}

#[test]
fn block_of_an_earlier_version_gets_a_vote_only_by_adoption() {
    let mut scenario = Scenario::new();
    let current = scenario.build_first_proposal(0);
    let (ticket, key) = scenario.signers[usize::from(scenario.peers[0])].create_ticket(1);
    let batches_digest = pelham_types::BlockVersion::V2.hash_batches(&[]);
    let block = pelham_types::Block { batches_digest, ..current.block.clone() };
    let (network_id, certificate) = (scenario.network.id, current.parent_certificate);
    let earlier = Arc::new(Proposal::sign(&network_id, block, certificate, ticket, &key));
    scenario.receive_message(0, ConsensusMessage::Proposal(earlier.clone()));
    let others = scenario.receive_proposals(1..5);
    assert_eq!(scenario.take_step(0).votes, others[..1]);
    scenario.receive_votes(0..2, &earlier);
    assert_eq!(scenario.take_step(1).votes, [earlier]);
}
