//! The attackers whose victims depend only on the options and the time, so that separate machines
//! agree on them without communicating.

use std::{
    collections::BTreeSet,
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use pelham_types::{MemberSet, ValidatorIndex};
use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

use super::schedule_file::read_moves;
use crate::{
    fleet::Fleet,
    load::Latencies,
    options::{AttackOptions, AttackerKind},
    system::{Link, get_time_until, get_unix_us, raise_thread_priority},
};

const MIN_HOLD_US: u64 = 150_000;
const MAX_HOLD_US: u64 = 5_000_000;
/// A machine skips a shorter move that does not concern it. 1,000 a second take a tenth of a core.
const SHORT_MOVE_US: u64 = 10_000;
/// The longest sleep, after which the clock's offset and the stop flag are read again.
const MAX_SLEEP: Duration = Duration::from_millis(20);
/// The number of moves from which the fixed victims and the shortest interval are derived.
const SAMPLED_MOVE_COUNT: usize = 4096;

/// Whom the attacker silences from `at_us` after the start of the load, until the next move.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Move {
    pub at_us: u64,
    pub victims: Vec<ValidatorIndex>,
    /// A victim that occurs here loses only these links.
    pub cut_links: BTreeSet<Link>,
}

#[derive(Clone, Debug)]
enum Pattern {
    /// These moves, repeated with `period_us` if there is one.
    Fixed { moves: Vec<Move>, period_us: Option<u64> },
    /// The busiest banks and the next busiest, in turn.
    Alternate,
    /// A new random group each time.
    Random,
    /// Releases the longest-held of `victim_count` validators, and takes the longest-free. They are
    /// the busiest banks, and new random ones after each `retarget_us`.
    Rotate { victim_count: usize, retarget_us: Option<u64> },
}

#[derive(Clone, Debug)]
pub struct Schedule {
    pattern: Pattern,
    honest_count: usize,
    group_size: usize,
    hold_us: Option<u64>,
    seed: u64,
}

impl Schedule {
    /// Returns `None` without an attacker, and for one that reacts to what it observes. Those need
    /// `is_whole_cluster`, and otherwise follow `random`.
    pub fn new(
        options: &AttackOptions,
        honest_count: usize,
        group_size: usize,
        seed: u64,
        is_whole_cluster: bool,
    ) -> Result<Option<Self>> {
        let is_attacker = |kind| options.attacker == Some(kind);
        ensure!(
            (options.victims.is_none() && options.retarget_ms.is_none())
                || is_attacker(AttackerKind::Rotate),
            "--victims and --retarget-ms need --attacker rotate"
        );
        ensure!(
            options.schedule.is_none() || is_attacker(AttackerKind::Replay),
            "--schedule needs --attacker replay"
        );
        let victims: Vec<_> = ValidatorIndex::iter_first(group_size.min(honest_count)).collect();
        let hold_victims = |cut_links| Pattern::Fixed {
            moves: vec![Move { at_us: 0, victims, cut_links }],
            period_us: None,
        };
        let pattern = match options.attacker {
            None => return Ok(None),
            Some(AttackerKind::Traffic | AttackerKind::Insider) if is_whole_cluster => {
                return Ok(None);
            }
            Some(AttackerKind::Random | AttackerKind::Traffic | AttackerKind::Insider) => {
                Pattern::Random
            }
            Some(AttackerKind::Alternate) => Pattern::Alternate,
            Some(AttackerKind::Static) => hold_victims(BTreeSet::new()),
            Some(AttackerKind::Partial) => hold_victims(cut_thirds(honest_count, group_size)),
            Some(AttackerKind::Rotate) => {
                let victim_count = options.victims.unwrap_or(group_size + 1);
                ensure!(
                    group_size > 0 && (group_size + 1..=honest_count).contains(&victim_count),
                    "--victims is {victim_count}; it must exceed --silenced ({group_size}, at least 1) \
                     and be at most the {honest_count} honest validators"
                );
                let retarget_us = options.retarget_ms.map(|interval_ms| interval_ms * 1000);
                Pattern::Rotate { victim_count, retarget_us }
            }
            Some(AttackerKind::Replay) => {
                let path = options
                    .schedule
                    .as_deref()
                    .context("--attacker replay needs --schedule FILE")?;
                let period_us = options.schedule_period_ms.map(|period_ms| period_ms * 1000);
                Pattern::Fixed {
                    moves: read_moves(path, honest_count, group_size, period_us)?,
                    period_us,
                }
            }
        };
        let hold_us = options.hold_ms.map(|hold_ms| hold_ms * 1000);
        Ok(Some(Self { pattern, honest_count, group_size, hold_us, seed }))
    }

    /// Returns the validators that the attacker singles out. Random draws single out none.
    pub fn collect_fixed_victims(&self) -> MemberSet {
        let count = match self.pattern {
            Pattern::Random | Pattern::Rotate { retarget_us: Some(_), .. } => 0,
            _ => SAMPLED_MOVE_COUNT,
        };
        self.iter_moves().take(count).flat_map(|next| next.victims).collect()
    }

    /// Returns the victims that lose only some links at some time.
    pub fn collect_partially_cut(&self) -> MemberSet {
        let Pattern::Fixed { moves, .. } = &self.pattern else { return MemberSet::default() };
        moves.iter().flat_map(|next| &next.cut_links).map(|(victim, _)| *victim).collect()
    }

    /// Returns the shortest time between two moves, if there are two.
    pub fn find_shortest_interval_us(&self) -> Option<u64> {
        let times_us: Vec<_> =
            self.iter_moves().take(SAMPLED_MOVE_COUNT).map(|next| next.at_us).collect();
        times_us.windows(2).map(|pair| pair[1] - pair[0]).min()
    }

    /// Applies each move at its time from the Unix time `start_us`, until `is_stopped`. Returns how
    /// late the moves took effect. A move is skipped if the next one is already due.
    pub fn apply_moves(
        &self,
        fleet: &Mutex<Fleet>,
        start_us: u64,
        is_stopped: &AtomicBool,
    ) -> Result<Latencies<1>> {
        raise_thread_priority();
        let (mut moves, mut delays) = (self.iter_moves().peekable(), Latencies::default());
        let (local, mut had_local_victim) = (fleet.lock().get_local_validators(), true);
        while let Some(Move { at_us, victims, cut_links }) = moves.next() {
            let has_local_victim = victims.iter().any(|victim| local.contains(*victim));
            let is_local =
                std::mem::replace(&mut had_local_victim, has_local_victim) || has_local_victim;
            let is_skipped =
                !is_local && moves.peek().is_some_and(|next| next.at_us < at_us + SHORT_MOVE_US);
            // Skipped moves share one sleep.
            let due_us = start_us + at_us - u64::from(is_skipped) * MAX_SLEEP.as_micros() as u64;
            while get_unix_us() < due_us && !is_stopped.load(Ordering::Relaxed) {
                thread::sleep(get_time_until(start_us + at_us).min(MAX_SLEEP));
            }
            if is_stopped.load(Ordering::Relaxed) {
                break;
            }
            if is_skipped {
                continue;
            }
            if moves.peek().is_none_or(|next| get_unix_us() < start_us + next.at_us) {
                let mut fleet = fleet.lock();
                fleet.change_state(|state| {
                    (state.targets, state.target_links) = (victims, cut_links)
                })?;
            }
            delays.record_latency(get_unix_us().saturating_sub(start_us + at_us));
        }
        Ok(delays)
    }

    fn iter_moves(&self) -> impl Iterator<Item = Move> {
        let mut rng = ChaCha8Rng::seed_from_u64(self.seed);
        // All honest validators. The current victims come first.
        let mut order: Vec<_> = ValidatorIndex::iter_first(self.honest_count).collect();
        let (mut next_at_us, mut retargeted_at_us) = (0, 0);
        (0..).map_while(move |sequence: usize| {
            let hold_us = match &self.pattern {
                Pattern::Fixed { moves, period_us } => {
                    let (cycle, next) = (sequence / moves.len(), &moves[sequence % moves.len()]);
                    let offset_us = if cycle == 0 { 0 } else { cycle as u64 * (*period_us)? };
                    return Some(Move { at_us: offset_us + next.at_us, ..next.clone() });
                }
                Pattern::Alternate => {
                    let end = order.len().min(2 * self.group_size);
                    order[..end].rotate_left(self.group_size.min(end));
                    // Log-uniform, because short holds are the hard case for rejoining.
                    let factor = (MAX_HOLD_US as f64 / MIN_HOLD_US as f64).powf(rng.random());
                    self.hold_us.unwrap_or((MIN_HOLD_US as f64 * factor) as u64)
                }
                Pattern::Random => {
                    order.shuffle(&mut rng);
                    self.hold_us.unwrap_or(MIN_HOLD_US)
                }
                Pattern::Rotate { victim_count, retarget_us } => {
                    if retarget_us
                        .is_some_and(|interval_us| next_at_us >= retargeted_at_us + interval_us)
                    {
                        order[*victim_count..].shuffle(&mut rng);
                        order.rotate_left(*victim_count);
                        retargeted_at_us = next_at_us;
                    }
                    order[..*victim_count].rotate_left(1);
                    self.hold_us.unwrap_or(MIN_HOLD_US).div_ceil(self.group_size as u64)
                }
            };
            let at_us = next_at_us;
            next_at_us += hold_us;
            let victims = order.iter().copied().take(self.group_size).collect();
            Some(Move { at_us, victims, cut_links: BTreeSet::new() })
        })
    }
}

/// Cuts victim `v` from each other honest validator whose index is `v` modulo 3.
fn cut_thirds(honest_count: usize, victim_count: usize) -> BTreeSet<Link> {
    let list_links = |victim| {
        let peers = (victim_count..honest_count).filter(move |peer| peer % 3 == victim % 3);
        peers.map(move |peer| {
            (ValidatorIndex::from_position(victim), ValidatorIndex::from_position(peer))
        })
    };
    (0..victim_count).flat_map(list_links).collect()
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    #[derive(Parser)]
    struct Arguments {
        #[command(flatten)]
        options: AttackOptions,
    }

    /// Returns the first 100 moves of an attacker who silences 10 of 87.
    fn list_moves(arguments: &str) -> Result<Vec<Move>> {
        let arguments =
            Arguments::try_parse_from(format!("bench --attacker {arguments}").split(' '))?;
        let schedule = Schedule::new(&arguments.options, 87, 10, 1, true)?.unwrap();
        Ok(schedule.iter_moves().take(100).collect())
    }

    #[test]
    fn static_never_moves() {
        let expected =
            Move { victims: ValidatorIndex::iter_first(10).collect(), ..Move::default() };
        assert_eq!(list_moves("static").unwrap(), [expected]);
    }

    #[test]
    fn alternate_switches_between_two_groups() {
        for pair in list_moves("alternate").unwrap().windows(2) {
            assert!((MIN_HOLD_US..=MAX_HOLD_US).contains(&(pair[1].at_us - pair[0].at_us)));
            let mut victims = [&pair[0].victims[..], &pair[1].victims].concat();
            victims.sort_unstable();
            assert_eq!(victims, Vec::from_iter(ValidatorIndex::iter_first(20)));
        }
    }

    #[test]
    fn random_gives_every_machine_the_same_moves() {
        assert_eq!(list_moves("random").unwrap(), list_moves("random").unwrap());
    }

    #[test]
    fn rotate_holds_each_victim_for_the_hold_time_and_frees_it_for_the_rest() {
        for (arguments, expected_us) in [
            ("rotate", [15_000, 150_000]),
            ("rotate --hold-ms 10", [1000, 10_000]),
            ("rotate --victims 13", [45_000, 150_000]),
        ] {
            let mut moves = list_moves(arguments).unwrap();
            assert!(moves.iter().all(|next| next.victims.len() == 10));
            moves.dedup_by_key(|next| next.victims.contains(&ValidatorIndex(5)));
            let durations_us = [1, 2].map(|index| moves[index + 1].at_us - moves[index].at_us);
            assert_eq!(durations_us, expected_us, "{arguments}");
        }
        assert!(list_moves("rotate --victims 10").is_err());
    }

    #[test]
    fn rotate_moves_to_new_victims_after_the_retarget_interval() {
        let moves = list_moves("rotate --retarget-ms 300").unwrap();
        let collect_victims =
            |moves: &[Move]| moves.iter().flat_map(|next| next.victims.clone()).collect();
        let pools: Vec<MemberSet> = moves.chunks(20).map(collect_victims).collect();
        assert!(pools.iter().all(|pool| pool.len() == 11));
        assert!(pools.windows(2).all(|pair| pair[0].intersect(&pair[1]).is_empty()));
    }

    fn build_link(victim: u16, peer: u16) -> (ValidatorIndex, ValidatorIndex) {
        (ValidatorIndex(victim), ValidatorIndex(peer))
    }

    #[test]
    fn partial_cuts_each_victim_from_a_third_of_the_others() {
        let links = &list_moves("partial").unwrap()[0].cut_links;
        let count_links =
            |victim| links.iter().filter(|link| link.0 == ValidatorIndex(victim)).count();
        assert!((0..10).all(|victim| (25..=26).contains(&count_links(victim))));
        assert!(
            links.contains(&build_link(0, 12))
                && links.contains(&build_link(1, 13))
                && !links.contains(&build_link(1, 12))
        );
    }

    #[test]
    fn replay_repeats_a_valid_file_and_refuses_others() {
        let replay_rows = |rows: &str| {
            let file = tempfile::NamedTempFile::new().unwrap();
            std::fs::write(&file, format!("at_us,validators,links\n{rows}")).unwrap();
            list_moves(&format!(
                "replay --schedule-period-ms 2 --schedule {}",
                file.path().display()
            ))
        };
        let moves = replay_rows("0,1 2,3-7 3-8\n500,,").unwrap();
        let expected = Move {
            at_us: 2000,
            victims: vec![ValidatorIndex(1), ValidatorIndex(2), ValidatorIndex(3)],
            cut_links: [build_link(3, 7), build_link(3, 8)].into(),
        };
        assert_eq!((&moves[2], moves[3].at_us, moves[3].victims.len()), (&expected, 2500, 0));
        for (rows, expected) in [
            ("", "has no rows"),
            ("0,87,", "line 2: validator 87 is not one of the 87 honest"),
            ("0,0 1 2 3 4 5 6 7 8 9,10-11", "11 victims exceed --silenced"),
            ("5,1,\n5,2,", "line 3: at_us must increase"),
            ("2000,1,", "below --schedule-period-ms"),
            ("0,,3", "VICTIM-PEER"),
        ] {
            let error = format!("{:#}", replay_rows(rows).unwrap_err());
            assert!(error.contains(expected), "{error}");
        }
    }
}
