//! Drives one validator's consensus with scripted messages from five peers (f = 1, q = 4).

use std::{
    collections::BTreeMap,
    sync::{Arc, LazyLock},
};

use pelham_consensus::{BatchView, Consensus, Record, StepContext};
use pelham_types::{
    BatchId, BatchName, BlockId, Cryptography, Digest, FaultBounds, FullBlock, MemberSet, Network,
    Notarization, Proposal, Round, Timing, TimingPolicy, ValidatorCryptography, ValidatorIndex,
    development::DevelopmentNetwork, frame::ConsensusMessage,
};
use rand::SeedableRng;
use rand_chacha::ChaCha12Rng;

pub static TIMEOUTS: LazyLock<TimingPolicy> = LazyLock::new(|| TimingPolicy {
    grace_us: 100,
    round_trip_us: 12_000,
    proposal_gap_us: 1000,
    collection_us: 20_000,
    ack_wait_us: 50,
    stall_us: 10_000,
    step_us: 200,
    ..TimingPolicy::new(Timing::from_round_trip(30))
});

#[derive(Default)]
pub struct AvailableBatches(pub BTreeMap<BatchName, Digest>);

impl BatchView for AvailableBatches {
    fn list_proposable(&self, _: Round) -> Vec<BatchId> {
        self.0.iter().map(|(&name, &digest)| BatchId { name, digest }).collect()
    }

    fn resolve_batches(&self, block: &pelham_types::Block) -> Option<Vec<BatchId>> {
        block.resolve_batches(|name| self.0.get(&name).copied().into_iter())
    }
}

pub struct Scenario {
    pub network: Arc<Network>,
    pub signers: Vec<Arc<ValidatorCryptography>>,
    /// The validator under test. By default it has the highest tag of round 1.
    pub own_index: ValidatorIndex,
    /// The other validators, from the lowest tag of round 1.
    pub peers: Vec<ValidatorIndex>,
    pub consensus: Consensus,
    pub batches: AvailableBatches,
    pub log: Vec<Record>,
    pub now_us: u64,
    pub is_awaiting_acks: bool,
    pub vote_delay_us: u64,
    pub has_unsynced_batches: bool,
    pub is_late: bool,
}

impl Scenario {
    pub fn new() -> Self {
        Self::with_own_rank(5)
    }

    /// Returns a scenario in which `own_rank` peers have a lower tag of round 1 than the validator.
    pub fn with_own_rank(own_rank: usize) -> Self {
        let bounds = FaultBounds::from_validator_count(6).unwrap();
        let dealt = DevelopmentNetwork::generate(bounds, &mut ChaCha12Rng::seed_from_u64(7));
        let network = Arc::new(Network::new(dealt.genesis).unwrap());
        let create =
            |keys| Arc::new(ValidatorCryptography::new(network.clone(), keys).unwrap().unwrap());
        let signers: Vec<_> = dealt.validator_keys.into_iter().map(create).collect();
        let mut peers: Vec<_> = bounds.iter_members().collect();
        peers.sort_by_cached_key(|&peer| {
            signers[usize::from(peer)].create_ticket(1).0.tag.get_rank()
        });
        let own_index = peers.remove(own_rank);
        let mut consensus = create_consensus(&network, own_index, &signers, *TIMEOUTS);
        consensus.start_signing(1);
        let (batches, log) = Default::default();
        Self {
            network,
            signers,
            own_index,
            peers,
            consensus,
            batches,
            log,
            now_us: 0,
            is_awaiting_acks: false,
            vote_delay_us: 0,
            has_unsynced_batches: false,
            is_late: false,
        }
    }

    /// Replaces the validator with one that has only the log, and signs from `first_round`.
    pub fn restart(&mut self, first_round: Round) {
        self.consensus = create_consensus(&self.network, self.own_index, &self.signers, *TIMEOUTS);
        self.log.iter().for_each(|record| self.consensus.restore_record(record.clone()));
        self.consensus.start_signing(first_round);
    }

    /// Replaces the validator with a new one that has `timing`.
    pub fn restart_with_timing(&mut self, timing: TimingPolicy) {
        self.consensus = create_consensus(&self.network, self.own_index, &self.signers, timing);
        self.consensus.start_signing(1);
    }

    pub fn get_genesis(&self) -> Notarization {
        Notarization::from_network_id(self.network.id)
    }

    /// Proposals that differ only in `timestamp_ms` are conflicting blocks under one tag.
    pub fn build_proposal(
        &self,
        peer: usize,
        parent: Notarization,
        timestamp_ms: u64,
        batches: &[BatchId],
    ) -> Arc<Proposal> {
        let (ticket, key) =
            self.signers[usize::from(self.peers[peer])].create_ticket(parent.block.round + 1);
        let block = FullBlock::new(6, parent.block, ticket.tag, batches.to_vec()).block;
        let block = pelham_types::Block { timestamp_ms, ..block };
        Arc::new(Proposal::sign(&self.network.id, block, parent.certificate, ticket, &key))
    }

    pub fn build_first_proposal(&self, peer: usize) -> Arc<Proposal> {
        self.build_proposal(peer, self.get_genesis(), 0, &[])
    }

    pub fn build_notarization(&self, block: BlockId) -> Notarization {
        let message = block.get_vote_message(&self.network.id);
        let shares: Vec<_> = ValidatorIndex::enumerate(
            self.signers.iter().map(|signer| signer.sign_share(&message)),
        )
        .collect();
        Notarization {
            block,
            certificate: self.signers[0].combine_shares(&message, &shares).unwrap(),
        }
    }

    pub fn receive_message(&mut self, peer: usize, message: ConsensusMessage) {
        self.consensus.handle_message(self.now_us, self.peers[peer], message);
    }

    /// Delivers a valid round 1 proposal from each of `peers`, and returns them.
    pub fn receive_proposals(&mut self, peers: std::ops::Range<usize>) -> Vec<Arc<Proposal>> {
        let receive = |peer| {
            let proposal = self.build_first_proposal(peer);
            self.receive_message(peer, ConsensusMessage::Proposal(proposal.clone()));
            proposal
        };
        peers.map(receive).collect()
    }

    pub fn receive_votes(&mut self, peers: std::ops::Range<usize>, proposal: &Arc<Proposal>) {
        let message = proposal.block.compute_id().get_vote_message(&self.network.id);
        for peer in peers {
            let share = self.signers[usize::from(self.peers[peer])].sign_share(&message);
            self.receive_message(peer, ConsensusMessage::Vote(proposal.clone(), share));
        }
    }

    /// Takes a step after `elapsed_us`, and returns its messages.
    pub fn take_step(&mut self, elapsed_us: u64) -> Sent {
        self.now_us += elapsed_us;
        let step = self.consensus.take_step(&StepContext {
            now_us: self.now_us,
            batches: &self.batches,
            reachable: self.peers.iter().copied().collect::<MemberSet>(),
            is_awaiting_acks: self.is_awaiting_acks,
            vote_delay_us: self.vote_delay_us,
            has_unsynced_batches: self.has_unsynced_batches,
            is_late: self.is_late,
            has_returned: false,
        });
        self.log.extend(step.records);
        let mut sent = Sent::default();
        for message in step.messages {
            match message {
                ConsensusMessage::VotePartialCertificate(..)
                | ConsensusMessage::ShortVote(..)
                | ConsensusMessage::Relay(_) => unreachable!("a step sent {message:?}"),
                ConsensusMessage::Proposal(proposal) => sent.proposals.push(proposal),
                ConsensusMessage::Vote(proposal, _) => sent.votes.push(proposal),
                ConsensusMessage::Finalize(block) => sent.finalize_votes.push(block),
                ConsensusMessage::Notarization(_) => {
                    assert!(self.is_late, "a proposal must carry the notarization")
                }
            }
        }
        sent
    }
}

#[derive(Debug, Default, PartialEq)]
pub struct Sent {
    pub proposals: Vec<Arc<Proposal>>,
    pub votes: Vec<Arc<Proposal>>,
    pub finalize_votes: Vec<BlockId>,
}

fn create_consensus(
    network: &Arc<Network>,
    own_index: ValidatorIndex,
    signers: &[Arc<ValidatorCryptography>],
    timing: TimingPolicy,
) -> Consensus {
    let genesis = Notarization::from_network_id(network.id).block;
    Consensus::new(
        network.clone(),
        own_index,
        signers[usize::from(own_index)].clone(),
        timing,
        genesis,
    )
}
