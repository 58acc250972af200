//! The attackers, which silence honest validators, and the observer that scores them.

mod insider;
mod schedule;
mod schedule_file;

use std::{
    collections::{BTreeMap, HashMap},
    net::Ipv4Addr,
    sync::{
        atomic::{AtomicBool, Ordering},
        mpsc::Receiver,
    },
    time::Duration,
};

use anyhow::Result;
use parking_lot::Mutex;
use pelham_crypto::ring::{Ring, RingSecretKey, Tag};
use pelham_types::{MemberSet, Round, ValidatorIndex};

use self::insider::{Insider, Sighting};
pub use self::schedule::Schedule;
use crate::{
    deployment::{Deployment, load_ring_keys},
    fleet::Fleet,
    leak::{Flush, Observation, Ranker, RoundLog, RoundRecord, RoundTracker},
    options::{AttackerKind, Scenario},
    probe::Event,
    system::{Capture, get_unix_us},
};

const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// The same without a capture or an attacker that reacts.
const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(20);
const MAX_EVENTS_PER_POLL: usize = 1024;
/// The time after a flush by which its packets have normally left the capture ring.
const CAPTURE_DELAY_US: u64 = 5000;
/// The most rounds that are remembered while none is finalized.
const MAX_OPEN_ROUNDS: usize = 256;

enum Attacker {
    /// There is none, or it follows a [`Schedule`] on a thread of its own.
    Passive,
    Insider(Insider),
    /// Strikes at a round's first vote, and again when half have voted and every proposal that can
    /// still win is out.
    Traffic {
        ranker: Box<Ranker>,
        next_strike: Option<(Round, u64)>,
    },
}

/// What the attacker knew and suspected in a round that is not finalized yet.
#[derive(Default)]
struct Guess {
    suspects: Vec<ValidatorIndex>,
    observations: Vec<Observation>,
}

/// Runs the attacker, and records the rounds of this machine's honest validators.
pub struct Attack {
    attacker: Attacker,
    events: Receiver<Event>,
    capture: Option<Capture>,
    validators_by_address: HashMap<Ipv4Addr, ValidatorIndex>,
    tracker: RoundTracker,
    ring: Ring,
    ring_keys: Vec<(ValidatorIndex, RingSecretKey)>,
    /// Whether the scored suspects are the attacker's victims, and not those of a later replay.
    records_suspects: bool,
    silenced: MemberSet,
    /// The newest round with a vote, and its voters so far.
    voted_round: Round,
    voters: MemberSet,
    finalized_round: Round,
    guesses: BTreeMap<Round, Guess>,
    log: RoundLog,
}

impl Attacker {
    fn new(scenario: &Scenario, deployment: &Deployment) -> Self {
        let (options, victim_count) = (&scenario.attack, deployment.silenced_count);
        match options.attacker.filter(|_| deployment.is_whole_cluster()) {
            Some(AttackerKind::Traffic) => {
                Self::Traffic { ranker: Box::new(Ranker::new(victim_count)), next_strike: None }
            }
            Some(AttackerKind::Insider) => {
                Self::Insider(Insider::new(options.insider_delay_ms, victim_count))
            }
            _ => Self::Passive,
        }
    }
}

impl Attack {
    pub fn new(
        scenario: &Scenario,
        deployment: &Deployment,
        events: Receiver<Event>,
    ) -> Result<Self> {
        let observed = deployment.local.intersect(&deployment.honest);
        let has_capture = scenario.attack.needs_capture();
        let attacker = Attacker::new(scenario, deployment);
        Ok(Self {
            records_suspects: !has_capture || matches!(attacker, Attacker::Traffic { .. }),
            attacker,
            events,
            capture: has_capture.then(|| deployment.open_capture()).transpose()?,
            validators_by_address: ValidatorIndex::enumerate(&deployment.addresses)
                .map(|(index, address)| (*address, index))
                .collect(),
            tracker: RoundTracker::new(observed.iter(), has_capture),
            ring: deployment.get_network().build_ring()?,
            ring_keys: load_ring_keys(&deployment.cluster, observed)?,
            silenced: MemberSet::default(),
            voted_round: 0,
            voters: MemberSet::default(),
            finalized_round: 0,
            guesses: BTreeMap::new(),
            log: RoundLog { has_capture, ..RoundLog::default() },
        })
    }

    /// Attacks from the Unix time `start_us` until `is_stopped`.
    pub fn run_until_stopped(
        mut self,
        fleet: &Mutex<Fleet>,
        start_us: u64,
        is_stopped: &AtomicBool,
    ) -> Result<RoundLog> {
        let is_idle = matches!(self.attacker, Attacker::Passive) && self.capture.is_none();
        let poll_interval = if is_idle { IDLE_POLL_INTERVAL } else { POLL_INTERVAL };
        while !is_stopped.load(Ordering::Relaxed) {
            let first_event = self.events.recv_timeout(poll_interval).ok();
            let events: Vec<_> = first_event
                .into_iter()
                .chain(self.events.try_iter().take(MAX_EVENTS_PER_POLL))
                .collect();
            self.read_packets();
            let Some(elapsed_us) = get_unix_us().checked_sub(start_us) else {
                // Rounds before the load are not scored.
                self.capture.as_mut().map(Capture::take_dropped_count);
                continue;
            };
            events.into_iter().for_each(|event| self.handle_event(event));
            let victims = self.poll_victims(start_us + elapsed_us);
            let mut fleet = fleet.lock();
            if let Some(victims) = victims {
                fleet.change_state(|state| state.targets = victims)?;
            }
            self.silenced = fleet.get_state().collect_silenced();
        }
        self.log.dropped_packet_count =
            self.capture.as_mut().map_or(0, Capture::take_dropped_count);
        if self.log.has_capture {
            self.record_tag_ranks();
        }
        Ok(self.log)
    }

    fn read_packets(&mut self) {
        let Some(capture) = &mut self.capture else { return };
        capture.read_packets(|packet| {
            if let Some(validator) = self.validators_by_address.get(&packet.source) {
                self.log.captured_packet_count += 1;
                self.tracker.add_packet(*validator, packet);
            }
        });
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Flush { validator, step_round, unix_us, has_vote } => {
                let is_silenced = self.silenced.contains(validator);
                self.tracker.add_flush(validator, Flush { unix_us, step_round, is_silenced });
                if let Some(round) = step_round.filter(|_| has_vote) {
                    self.handle_vote(validator, round, unix_us);
                }
            }
            Event::Finalized { round, tag } if round > self.finalized_round => {
                self.finalized_round = round;
                self.record_round(round, &tag);
            }
            Event::Finalized { .. } => {}
            Event::ProposalReceived { sender, round, unix_us, tag_rank } => {
                let sighting = Sighting { unix_us, round, tag_rank, sender };
                if let Attacker::Insider(insider) = &mut self.attacker
                    && let Some(suspects) = insider.add_sighting(sighting)
                {
                    self.add_guess(round, Guess { suspects, observations: Vec::new() });
                }
            }
        }
    }

    fn handle_vote(&mut self, validator: ValidatorIndex, round: Round, unix_us: u64) {
        if round > self.voted_round {
            (self.voted_round, self.voters) = (round, MemberSet::default());
        }
        let half_count = self.ring_keys.len().saturating_sub(self.silenced.len()) / 2;
        if let Attacker::Traffic { next_strike, .. } = &mut self.attacker
            && round == self.voted_round
            && self.voters.insert(validator)
            && [1, half_count].contains(&self.voters.len())
        {
            *next_strike = Some((round, unix_us + CAPTURE_DELAY_US));
        }
    }

    fn poll_victims(&mut self, unix_us: u64) -> Option<Vec<ValidatorIndex>> {
        match &mut self.attacker {
            Attacker::Passive => None,
            Attacker::Insider(insider) => insider.poll_victims(unix_us),
            Attacker::Traffic { ranker, next_strike } => {
                let (round, _) = next_strike.take_if(|(_, due_us)| *due_us <= unix_us)?;
                let observations = self.tracker.observe_round(round);
                let suspects = ranker.choose_suspects(&observations);
                self.add_guess(round, Guess { suspects: suspects.clone(), observations });
                Some(suspects)
            }
        }
    }

    fn add_guess(&mut self, round: Round, guess: Guess) {
        self.guesses.insert(round, guess);
        if self.guesses.len() > MAX_OPEN_ROUNDS {
            self.guesses.pop_first();
        }
    }

    fn record_round(&mut self, round: Round, tag: &Tag) {
        let is_proposer =
            |(_, key): &&(_, RingSecretKey)| self.ring.compute_tag(key, round) == *tag;
        let proposer = self.ring_keys.iter().find(is_proposer).map(|(index, _)| *index);
        let guess = self.guesses.remove(&round).unwrap_or_default();
        if let Attacker::Traffic { ranker, .. } = &mut self.attacker {
            ranker.learn_round(&guess.observations, proposer);
        }
        let suspects = self.records_suspects.then_some(guess.suspects);
        let observations = self.tracker.observe_round(round);
        let record = RoundRecord { proposer, suspects, observations, ..RoundRecord::default() };
        self.log.rounds.insert(round, record);
    }

    /// Runs after the attack, because a round's tags take milliseconds at n = 120.
    fn record_tag_ranks(&mut self) {
        for (round, record) in &mut self.log.rounds {
            let compute_rank = |(index, key): &(_, RingSecretKey)| {
                let rank = self.ring.compute_tag(key, *round).get_rank().0;
                (*index, u32::from_be_bytes(std::array::from_fn(|index| rank[index])))
            };
            record.tag_ranks = self.ring_keys.iter().map(compute_rank).collect();
        }
    }
}
