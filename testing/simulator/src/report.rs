//! What a run observed.

use pelham_types::{Digest, Height, Round, ValidatorIndex};

use crate::TrafficReport;

/// The result of a run that broke no promise.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// The end time of each resharing, and the validators that got their share in it.
    pub activations: Vec<(u64, pelham_types::MemberSet)>,
    /// The highest certified height.
    pub certified_height: Height,
    /// The number of rounds in which q honest validators sent a finalize vote.
    pub finalized_round_count: u64,
    /// The number of headers that an honest validator signed early, and that were abandoned.
    pub abandoned_header_count: u64,
    /// Each bundle's times, in the order of certification.
    pub bundles: Vec<BundleTiming>,
    /// The results of the scenario's traffic.
    pub traffic: Option<TrafficReport>,
    /// The keys of the archive's objects.
    pub archive_keys: Vec<String>,
    /// What the operators had to do after the faults ended.
    pub interventions: Vec<Intervention>,
    /// The spacing and spread of certificates.
    pub certificates: CertificateStatistics,
    /// The ledger time of each height that got its own certificate, from the first that has a time.
    pub time_samples: Vec<TimeSample>,
    /// The snapshot downloads of validators with empty disks.
    pub snapshots: DownloadStatistics,
    /// The backfills that followed them.
    pub backfills: DownloadStatistics,
    /// What a traffic observer sees of the honest validators' transmissions.
    pub bursts: Vec<Burst>,
    /// The mean rate at which an honest validator sent packets.
    pub packets_per_second: u64,
    /// The same for their bytes.
    pub bytes_per_second: u64,
    /// A hash of the time, sender, recipients and shared content of every transmission.
    pub trace_digest: Digest,
}

/// A documented procedure for a network that cannot resume by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Intervention {
    /// The blocked validators whose logs are current are started with `--attest-current`.
    Attestation,
    /// All honest validators run `pelham validator restart-network`.
    NetworkRestart,
}

/// The extremes of a run, in heights.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CertificateStatistics {
    /// The longest distance between two successive certified heights.
    pub longest_gap: u64,
    /// The most that an honest validator's certified height was behind the highest one.
    pub highest_lag: u64,
}

/// A header's time, compared with the true time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimeSample {
    /// When a validator first held the header's certificate.
    pub certified_at_us: u64,
    /// The true time at that moment, minus the header's.
    pub lag_ms: i64,
    /// The number of the block's entries.
    pub entry_count: u32,
}

/// What happened to the downloads of one kind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DownloadStatistics {
    /// The number that finished.
    pub finished_count: usize,
    /// The number that a disk fault ended.
    pub interrupted_count: usize,
    /// Whether any of them identified a peer that sent false data.
    pub has_detected_false_data: bool,
}

/// The times of one bundle.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BundleTiming {
    /// When a gateway first accepted it.
    pub submitted_at_us: u64,
    /// When a validator first held its receipts.
    pub certified_at_us: u64,
}

/// The frames of one transmission.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Burst {
    /// The round of the sender's latest proposal.
    pub round: Round,
    /// What the frames carry.
    pub kind: BurstKind,
    /// The validator.
    pub sender: ValidatorIndex,
    /// When the frames left.
    pub sent_at_us: u64,
    /// A hash of each frame's destination and size.
    pub shape_digest: Digest,
}

/// The content of a [`Burst`]. A transmission with a proposal and a first vote counts as both.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BurstKind {
    /// The round's proposal.
    Proposal,
    /// The round's first vote.
    FirstVote,
    /// An early share that missed the frame of its finalize vote.
    LateShare,
    /// The packets of one wake-up: new messages, repeats and acknowledgements.
    Packets,
    /// Anything else.
    Other,
}

impl BundleTiming {
    /// Returns the time from submission to receipt.
    pub fn get_latency_us(&self) -> u64 {
        self.certified_at_us - self.submitted_at_us
    }
}
