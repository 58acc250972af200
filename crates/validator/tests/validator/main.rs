//! One validator of six (f = 1, q = 4), driven by hand.
#![allow(clippy::unwrap_used)]

mod logs;
mod migration;
mod network_restart;
mod restart;

use std::sync::Arc;

use pelham_execution::Store;
use pelham_faultfs::MemoryFileSystem;
use pelham_types::{
    BlockId, FaultBounds, Network, Notarization, Statement, Timing, ValidatorCryptography,
    ValidatorIndex, ValidatorKeys,
    development::DevelopmentNetwork,
    frame::{ConsensusMessage, Message, RestartAnswer},
};
use pelham_validator::{
    InProcessMirror, Input, Links, LogJob, MirrorMemory, Node, Now, Settings, StartMode, Validator,
    ValidatorSetup, WorkerJob, create_first_log,
};
use rand::SeedableRng;
use rand_chacha::ChaCha12Rng;

const POLL_INTERVAL_US: u64 = 1000;

struct Scenario {
    network: Arc<Network>,
    validator: Validator,
    dealt: DevelopmentNetwork,
    disk: Arc<MemoryFileSystem>,
    mirror: Arc<dyn MirrorMemory>,
    log_jobs: Vec<LogJob>,
    /// If set, worker jobs wait here. Otherwise they run after their poll.
    held_worker_jobs: Option<Vec<WorkerJob>>,
    now: Now,
}

fn create_setup(
    network: &Arc<Network>,
    keys: &ValidatorKeys,
    disk: Arc<MemoryFileSystem>,
) -> ValidatorSetup {
    let cryptography = ValidatorCryptography::new(network.clone(), keys.clone());
    ValidatorSetup {
        network: network.clone(),
        own_index: keys.index,
        identity: keys.identity.clone(),
        cryptography: Arc::new(cryptography.unwrap().unwrap()),
        file_system: disk,
        mirror: Arc::new(InProcessMirror::default()),
        start_mode: StartMode::Normal,
        seed: [0; 32],
        settings: Settings::from_timing(network.genesis.timing),
    }
}

impl Scenario {
    /// Returns validator `index`, which has passed its restart check.
    fn create_signing(index: ValidatorIndex) -> Self {
        Self::create_with_round_trip(index, 1)
    }

    /// Like [`Self::create_signing`], with the timeouts for `round_trip_ms`.
    fn create_with_round_trip(index: ValidatorIndex, round_trip_ms: u64) -> Self {
        let bounds = FaultBounds::from_validator_count(6).unwrap();
        let dealt = DevelopmentNetwork::generate(bounds, &mut ChaCha12Rng::seed_from_u64(3));
        let network = Arc::new(Network::new(dealt.genesis.clone()).unwrap());
        let disk = MemoryFileSystem::new(0);
        create_first_log(disk.clone(), network.id, index).unwrap();
        let setup = create_setup(&network, &dealt.validator_keys[usize::from(index)], disk.clone());
        let settings = Settings::from_timing(Timing::from_round_trip(round_trip_ms));
        let setup = ValidatorSetup { settings, ..setup };
        let mirror = setup.mirror.clone();
        let (validator, ..) = Validator::open(setup).unwrap();
        let now = Now { monotonic_us: 0, unix_ms: 0 };
        let mut scenario = Self {
            network,
            validator,
            dealt,
            disk,
            mirror,
            log_jobs: Vec::new(),
            held_worker_jobs: None,
            now,
        };
        scenario.answer_restart_query();
        scenario
    }

    /// Returns validator 0, which has proposed in round 1, and has no peer's proposal or vote.
    fn create_stalled() -> Self {
        let mut scenario = Self::create_signing(ValidatorIndex(0));
        let messages = scenario.poll_for_ms(3000);
        assert!(messages.iter().any(|message| matches!(message, Message::Consensus(_))));
        scenario
    }

    /// Like [`Self::restart_process`], after a reboot.
    fn reopen_validator(&mut self) -> Arc<Store> {
        self.mirror = Arc::new(InProcessMirror::default());
        self.restart_process()
    }

    /// Restarts validator 0 on its disk, without running its pending jobs.
    fn restart_process(&mut self) -> Arc<Store> {
        let setup = create_setup(&self.network, &self.dealt.validator_keys[0], self.disk.clone());
        let setup = ValidatorSetup { mirror: self.mirror.clone(), ..setup };
        let (validator, store, _) = Validator::open(setup).unwrap();
        (self.validator, self.log_jobs) = (validator, Vec::new());
        store
    }

    /// Reopens validator 0, answers its restart query, and confirms that the round has stalled.
    fn resume_after_reboot(&mut self) {
        self.reopen_validator();
        self.answer_restart_query();
        self.poll_for_ms(3000);
        self.answer_restart_query();
    }

    fn answer_restart_query(&mut self) {
        self.answer_with_statement(None);
    }

    fn answer_with_statement(&mut self, statement: Option<Statement>) {
        self.answer_from_peers(1..6, statement);
    }

    fn answer_from_peers(&mut self, peers: std::ops::Range<u16>, statement: Option<Statement>) {
        let links = Links {
            heard: ValidatorIndex::iter_range(1..6).collect(),
            responsive: ValidatorIndex::iter_range(1..6).collect(),
            ..Links::default()
        };
        self.validator.handle_input(self.now, Input::Links(links));
        let nonce =
            (0..1000).flat_map(|_| self.poll_messages()).find_map(|message| match message {
                Message::RestartQuery(nonce) => Some(nonce),
                _ => None,
            });
        let notarization = Notarization::from_network_id(self.network.id);
        let answer = RestartAnswer {
            nonces: vec![nonce.unwrap()],
            notarization,
            statement,
            is_log_confirmed: true,
        };
        for peer in peers {
            self.receive_message(
                ValidatorIndex(peer),
                Message::RestartAnswer(Box::new(answer.clone())),
            );
        }
    }

    fn receive_notarization(&mut self, block: BlockId) {
        let message = block.get_vote_message(&self.network.epoch_id);
        let keys = self.dealt.validator_keys.iter();
        let shares = Vec::from_iter(keys.map(|it| (it.index, it.share.sign(&message))));
        let certificate = self.network.committee.combine_shares(&message, &shares).unwrap();
        let notarization = ConsensusMessage::Notarization(Notarization { block, certificate });
        self.receive_message(ValidatorIndex(1), Message::Consensus(notarization));
    }

    fn receive_message(&mut self, peer: ValidatorIndex, message: Message) {
        self.validator.handle_input(self.now, Input::Message(peer, message));
    }

    /// Advances the time by `POLL_INTERVAL_US`, and returns the messages that the validator sends.
    fn poll_messages(&mut self) -> Vec<Message> {
        self.now.monotonic_us += POLL_INTERVAL_US;
        let output = self.validator.poll_output(self.now).unwrap();
        self.log_jobs.extend(output.log_jobs);
        match &mut self.held_worker_jobs {
            Some(jobs) => jobs.extend(output.worker_jobs),
            None => output.worker_jobs.into_iter().for_each(WorkerJob::run),
        }
        let mut messages = Vec::new();
        for transmission in output.transmissions {
            messages.extend(transmission.shared);
            messages.extend(transmission.direct.into_iter().map(|(_, message)| message));
        }
        messages
    }

    fn poll_for_ms(&mut self, duration_ms: u64) -> Vec<Message> {
        (0..duration_ms * 1000 / POLL_INTERVAL_US).flat_map(|_| self.poll_messages()).collect()
    }
}
