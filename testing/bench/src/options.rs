//! The options that `run` and `node` share.

use std::path::PathBuf;

use clap::{Args, ValueEnum};
use pelham_adversary::{Control, Strategy};
use pelham_types::{MemberSet, ValidatorIndex};

use crate::{
    faults::ImpairmentOptions, load::FloodOptions, trends::LongRunOptions, workload::LoadShape,
};

/// Everything that defines a run, apart from the machines.
#[derive(Clone, Debug, Args)]
pub struct Scenario {
    /// Seeds the load, the attacker and the Byzantine validators
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Create the data directory inside DIR [default: a temporary directory on a real disk]
    #[arg(long, value_name = "DIR")]
    pub directory: Option<PathBuf>,
    /// Copy the validators' log files to DIR at the end
    #[arg(long, value_name = "DIR")]
    pub logs: Option<PathBuf>,
    /// Write one CSV row for each submission, with what the client got
    #[arg(long, value_name = "FILE")]
    pub outcomes: Option<PathBuf>,
    #[command(flatten, next_help_heading = "Load")]
    pub load: LoadOptions,
    #[command(flatten, next_help_heading = "Attack")]
    pub attack: AttackOptions,
    #[command(flatten, next_help_heading = "Impairment")]
    pub impairment: ImpairmentOptions,
    #[command(flatten, next_help_heading = "Flood")]
    pub flood: FloodOptions,
    #[command(flatten, next_help_heading = "Payload loss")]
    pub payload_loss: PayloadLossOptions,
    #[command(flatten, next_help_heading = "Long runs")]
    pub long_run: LongRunOptions,
    #[command(flatten, next_help_heading = "Tuning")]
    pub tuning: TuningOptions,
}

#[derive(Clone, Debug, Args)]
pub struct LoadOptions {
    #[command(flatten)]
    pub shape: LoadShape,
    /// Replay this CSV file instead of the generated load
    #[arg(long, value_name = "FILE")]
    pub trace: Option<PathBuf>,
    /// Fund these opening balances instead of ample ones
    #[arg(long, value_name = "FILE")]
    pub balances: Option<PathBuf>,
    /// The most transfers in one bundle; 1 gives each transfer its own signature
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..=256))]
    pub bundle_size: Option<u16>,
    /// Drop each transfer that its client or connector refuses as overload, instead of waiting
    #[arg(long)]
    pub shed: bool,
    /// Look up this many submitted transfers per second during the load
    #[arg(long, value_name = "RATE", default_value_t = 0)]
    pub lookup_rate: u32,
    /// Let this many creditors, the largest first, stream their transfers with payloads
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    #[arg(default_value_if("interface", "iso20022", "65535"))]
    pub watchers: usize,
    /// Give a bank one client or connector for each RATE transfers per second that it sends and receives
    #[arg(long, value_name = "RATE", value_parser = clap::value_parser!(u32).range(1..))]
    pub split_rate: Option<u32>,
    /// How the banks pay and read
    #[arg(long, value_name = "NAME", default_value = "library")]
    pub interface: Interface,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Interface {
    /// The client library
    Library,
    /// One pacs.008 for each transfer, through each bank's connector. By default all creditors read
    Iso20022,
    /// Like iso20022, but debtors submit their pacs.008 through the library, to measure the streams alone
    Iso20022Streams,
}

#[derive(Clone, Debug, Args)]
pub struct AttackOptions {
    /// The highest COUNT validator indexes misbehave
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    pub byzantine: usize,
    /// How the Byzantine validators misbehave
    #[arg(long, value_name = "NAME", default_value = "mixed")]
    pub strategy: Strategy,
    /// How honest validators are chosen for silencing
    #[arg(long, value_name = "NAME")]
    pub attacker: Option<AttackerKind>,
    /// The most validators silenced at a time, faults included [default: k]
    #[arg(long, value_name = "COUNT", requires = "attacker")]
    pub silenced: Option<usize>,
    /// How the attacker silences [default: cut, or pause if nftables is unavailable]
    #[arg(long, value_name = "METHOD", requires = "attacker")]
    pub silence_by: Option<SilenceMethod>,
    /// How long `alternate`, `random` and `rotate` hold a victim [default: seeded from 150 to 5000; 150; 150]
    #[arg(long, value_name = "MS", value_parser = clap::value_parser!(u64).range(1..))]
    pub hold_ms: Option<u64>,
    /// The number of validators over which `rotate` moves [default: --silenced + 1]
    #[arg(long, value_name = "COUNT")]
    pub victims: Option<usize>,
    /// Make `rotate` draw new random victims at this interval
    #[arg(long, value_name = "MS", value_parser = clap::value_parser!(u64).range(1..=86_400_000))]
    pub retarget_ms: Option<u64>,
    /// The CSV file of moves for `replay`
    #[arg(long, value_name = "FILE")]
    pub schedule: Option<PathBuf>,
    /// Repeat that file with this period
    #[arg(long, value_name = "MS", requires = "schedule", value_parser = clap::value_parser!(u64).range(1..=86_400_000))]
    pub schedule_period_ms: Option<u64>,
    /// The time from `insider` seeing a proposal to its strike
    #[arg(long, value_name = "MS", default_value_t = 50)]
    pub insider_delay_ms: u64,
    /// Make the honest validators leak the proposer, to prove that the leak test works
    #[arg(long, value_name = "NAME")]
    pub control: Option<Control>,
    /// Capture packets and run the leak test, as `--attacker traffic` does, without silencing
    #[arg(long)]
    pub capture: bool,
    /// Apply the faults in this CSV file
    #[arg(long, value_name = "FILE")]
    pub faults: Option<PathBuf>,
    /// This long into the load, change the committee
    #[arg(long, value_name = "SECONDS")]
    pub committee_change: Option<u32>,
    /// What --committee-change does beside the resharing
    #[arg(long, value_name = "KIND", value_enum, default_value_t, requires = "committee_change")]
    pub committee_change_kind: crate::session::ChangeKind,
}

#[derive(Clone, Debug, Args)]
pub struct PayloadLossOptions {
    /// After the checks, delete these validators' disks and read every certified payload
    #[arg(long, value_name = "FIRST-LAST", value_parser = parse_index_range)]
    pub deleted_holders: Option<MemberSet>,
    /// Pause these validators during those reads
    #[arg(long, value_name = "FIRST-LAST", value_parser = parse_index_range, requires = "deleted_holders")]
    pub silenced_holders: Option<MemberSet>,
    /// These validators vote, but never store or repair a chunk of a peer's batch
    #[arg(long, value_name = "FIRST-LAST", value_parser = parse_index_range)]
    pub non_holders: Option<MemberSet>,
}

#[derive(Clone, Debug, Args)]
pub struct TuningOptions {
    /// Override the genesis file's tick_ms
    #[arg(long, value_name = "MS")]
    pub tick_ms: Option<u64>,
    /// Override the genesis file's round_trip_ms
    #[arg(long, value_name = "MS")]
    pub round_trip_ms: Option<u64>,
    /// Override the genesis file's max_batch_weight
    #[arg(long, value_name = "WEIGHT")]
    pub max_batch_weight: Option<u32>,
    /// Threads that run the clients [default: one for each core in `node`, else a quarter of that]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..))]
    pub client_threads: Option<u16>,
    /// First write to this much memory for each validator, because a fresh virtual machine's pages are slow
    #[arg(long, value_name = "MIB")]
    pub prefault_mib: Option<u16>,
}

/// How the results are presented.
#[derive(Clone, Debug, Args)]
#[command(next_help_heading = "Output")]
pub struct OutputOptions {
    /// Print one JSON object
    #[arg(long)]
    pub json: bool,
    /// Also print where the time went, as Markdown tables
    #[arg(long, conflicts_with = "json")]
    pub phases: bool,
    /// Write the capture's labelled per-round features as CSV
    #[arg(long, value_name = "FILE")]
    pub features: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum AttackerKind {
    /// Silences the validators whose captured packets look most like a proposer's
    Traffic,
    /// Silences the senders of the lowest tags that the Byzantine validators receive
    Insider,
    /// Switches between two groups
    Alternate,
    /// Holds the busiest banks' validators
    Static,
    /// Moves to a new seeded group again and again
    Random,
    /// Keeps k of the same `--victims` validators silenced, and releases them in turn
    Rotate,
    /// Cuts each of k victims' links to another third of the honest validators
    Partial,
    /// Follows the moves in `--schedule`
    Replay,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum SilenceMethod {
    /// Drop the validator's packets in both directions
    Cut,
    /// Stop the validator's process
    Pause,
}

impl AttackOptions {
    pub fn needs_capture(&self) -> bool {
        self.capture || self.control.is_some() || self.attacker == Some(AttackerKind::Traffic)
    }

    /// Returns whether the validators report their rounds to the benchmark.
    pub fn needs_probes(&self) -> bool {
        self.attacker.is_some() || self.needs_capture()
    }
}

fn parse_index_range(text: &str) -> Result<MemberSet, &'static str> {
    let parse_index = |text: &str| text.parse::<u8>().ok().map(usize::from);
    match text.split_once('-').map(|(first, last)| (parse_index(first), parse_index(last))) {
        Some((Some(first), Some(last))) if first <= last => {
            Ok(ValidatorIndex::iter_range(first..last + 1).collect())
        }
        _ => Err("expected two ascending validator indexes, such as 87-119"),
    }
}
