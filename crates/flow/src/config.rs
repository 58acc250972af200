//! Every tuned value of flow control, each with its reason.

// Admission.

/// Submissions that enter no batch, and `Await` requests: 75 a second of each member never wait.
pub const SUBMISSION_BUDGET: crate::Budget = create_budget([0.1, 0.05], 1, [50, 0]);
/// The least weight per second of all authors together. The two thirds of them that an attack leaves
/// can then carry twice the peak load, which is 100,000 with the bundles' signatures.
pub const MIN_AUTHORS_WEIGHT_PER_SECOND: u64 = 360_000;
/// That weight is granted in rounds of up to this many times the configured length. A flood that
/// makes them longer reduces its own rate.
pub const MAX_ROUND_FACTOR: u64 = 4;
/// The rounds for which an author's unused limit accumulates. An honest author leaves one unused,
/// because validators' limits and rounds differ slightly.
pub const AUTHOR_BURST_ROUNDS: i64 = 4;
/// The time from a batch's storage to its finalization above which the authors' limit falls, in
/// configured rounds. It takes 4 without faults, and about 10 under attack. 15 carried half as much again,
/// but let a flood of settling transfers overload the executors: see journal/large-banks.md.
pub const MAX_FINALIZATION_ROUNDS: u64 = 12;
/// Where every member has a rate limit, the limits state the load for which the operators have sized
/// the validators. Up to that load, the authors' limit is this multiple of the median author's weight,
/// so it doubles in 5 rounds. See journal/throughput-ceilings.md.
pub(crate) const RATED_WEIGHT_FACTOR: u32 = 4;
/// Replaces [`MAX_FINALIZATION_ROUNDS`] up to that load, which takes 12 to 16 under attack.
pub(crate) const MAX_RATED_FINALIZATION_ROUNDS: u64 = 24;
/// Disks and processors do not get faster with a shorter configured round.
pub(crate) const MIN_ROUND_MS: u64 = 50;
/// The cost of a bundle is its weight, but at least this for each transfer: what one of 2 KB weighs at
/// the peak load, with its part of the signatures. One without a payload takes as long to execute.
pub(crate) const MIN_COST_PER_TRANSFER: u64 = 3;
/// The cost per second that a member without a rate limit can always send: 10,000 transfers, where the
/// largest bank sends 8,100 at the peak.
pub(crate) const DEFAULT_DEBTOR_RATE: u64 = 30_000;
/// It can send more while the uncertified cost is below what the network certifies in this many
/// configured rounds. A flood raises the mean time to a certificate to that, and the longest to over three times that.
pub(crate) const WINDOW_ROUNDS: u64 = 10;
/// The weight that a debtor may submit to all gateways together before any of it settles, or a second
/// of its rate limit if that is more.
pub const INITIAL_CREDIT_WEIGHT: f64 = 131_072.0;
/// The credit that settled weight earns, and that a wholly rejected bundle loses, as a multiple of
/// that weight. A debtor is unrestricted while a quarter of its weight settles.
pub const CREDIT_FACTOR: f64 = 4.0;
/// The credit per second that all gateways together divide among the debtors that lack some.
pub const CREDIT_WEIGHT_PER_SECOND: f64 = 16_000.0;
/// The time constant of the settled weight from which debtors' shares follow.
pub const SHARE_HISTORY_S: f64 = 86_400.0;
/// The most weight per second that counts toward shares: the peak load. A flood of settling
/// transfers thus earns a share no faster than ordinary traffic.
pub const MAX_HISTORY_WEIGHT_PER_SECOND: f64 = 65_000.0;

/// The standby gateways of a bundle. If 43 of 120 gateways are useless, all five are in 0.6% of draws.
pub const STANDBY_COUNT: usize = 5;
/// The standby gateways that each timeout of a bundle adds.
pub const TIMEOUT_STANDBY_COUNT: usize = 2;
/// After this many consecutive bundles of old ids, as in a repeated file, a client adds standbys only
/// on a timeout. Such a bundle enters no batch, so each standby would prove all of its entries too.
pub const REPEAT_RUN_LENGTH: usize = 16;
/// The requests after which a client copies a bundle. A gateway that returns from a cut-off lacks
/// batches, so a single request is often false.
pub const HEDGE_REQUEST_COUNT: usize = 2;
/// A standby is ignored while it has asked for more than this share of its recent timely bundles.
pub const MAX_FALSE_REQUEST_RATE: f64 = 0.2;
/// The part of its weight by which a timely bundle repays its client's copy debt.
pub(crate) const COPY_REPAYMENT_SHARE: f64 = 1.0 / 3.0;
/// The median latencies by which each copy of a timely bundle postpones later copies.
pub(crate) const NEEDLESS_COPY_STEP: f64 = 0.15;
/// The other bundles that undo one such step. So at most one in 16 is copied without need.
pub(crate) const TIMELY_BUNDLES_PER_NEEDLESS_COPY: f64 = 15.0;
/// A debt postpones copies by its ratio to the free weight, raised to this power, in median
/// latencies. The last few percent of the budget thus go to the oldest bundles.
pub(crate) const COPY_DELAY_EXPONENT: i32 = 16;
/// The age at which any bundle is copied. It is reached only if copies are as late as their originals.
pub(crate) const MAX_COPY_AGE_MS: f64 = 5000.0;
/// The time constant with which a client's copy debt decays while it has no unfinished bundle.
pub(crate) const IDLE_DEBT_MEMORY_MS: f64 = 2000.0;

/// The interval at which the transport reports that a response is arriving over a saturated link.
pub const EXTENSION_INTERVAL_US: u64 = 50_000;
/// The time after such a report for which the request is not repeated.
pub const TIMEOUT_EXTENSION_US: u64 = 5 * EXTENSION_INTERVAL_US;

/// Below this rate of the whole network, a high latency is more likely an attack than an overload,
/// so gateways grant windows for this rate. At the peak load they hold 2 s.
pub(crate) const MIN_OVERLOAD_TRANSFERS_PER_SECOND: f64 = 50_000.0;
/// The window grows by at most this factor for that reason.
pub(crate) const MAX_RATED_LATENCY_FACTOR: f64 = 4.0;
/// The least window while receipts are prompt: what the largest bank sends in the 250 ms until gateways
/// have seen its first batches and grant more. Forty banks together have under 2 s of the least capacity.
pub(crate) const INITIAL_TRANSFERS: f64 = 2048.0;
/// A gateway grants a debtor at most this multiple of its uncertified transfers.
pub(crate) const MAX_GRANT_FACTOR: f64 = 8.0;
/// The transfers that may wait for their signature or for a gateway, unless a quarter of the measured
/// window is more. It bounds what a client takes before the first sign of an overload.
pub(crate) const MIN_QUEUE_TRANSFERS: f64 = 4096.0;
/// Every client may have this many more, which moves the clients' windows toward equal sizes.
pub(crate) const MIN_WINDOW_TRANSFERS: f64 = 128.0;

/// Returns the mean latency of an overloaded client: 16 steps, where a healthy transfer takes about 8.
/// The slowest take up to half as long again.
pub fn get_target_latency_ms(timing: pelham_types::Timing) -> u64 {
    (16 * (timing.tick_ms + timing.round_trip_ms / 2)).max(1200)
}

/// Returns the weight of bundles without a gateway at which a client takes no more transfers: an
/// eighth of a second of its load, and at least about 1,200 transfers of 2 KB. A few faulty gateways
/// do not cause that much, and a small member never has it.
pub fn get_max_backlog_weight(weight_per_second: f64) -> u64 {
    (weight_per_second as u64 / 8).max(2560)
}

/// Returns the time by which two healthy gateways may differ in seeing one bundle or batch.
pub fn get_reordering_ms(timing: pelham_types::Timing) -> u64 {
    timing.round_trip_ms + timing.tick_ms.max(25)
}

/// Returns the number of different standby gateways that must ask for a bundle of `age_ms`. A client
/// with several primaries needs more evidence, because its copies can saturate its machine.
pub fn get_min_requesters(age_ms: u64, median_latency_ms: u64, primary_count: usize) -> usize {
    match 2 * age_ms / median_latency_ms.max(1) {
        0..2 if primary_count > 1 => 3,
        2 if primary_count > 1 => 2,
        _ => 1,
    }
}

/// Returns the copy debt that postpones no copy: 10 small bundles, a second of the client's load, and
/// for a small bank enough to try a few failing gateways in turn.
pub(crate) fn get_free_copy_weight(weight_per_second: f64) -> f64 {
    let excess_weight = (weight_per_second - 64.0).max(0.0);
    192.0 + excess_weight + (8.0 * excess_weight).min(2048.0)
}

/// Returns the time between the bundles of a client with a load of `weight_per_second`. Each bundle
/// costs every validator a signature check. For a given number of bundles in the network, the mean
/// wait is least if the interval is inversely proportional to the square root of the load. It
/// scales with the actual round, about a fifth of `latency_ms`, so a slow network gets fewer bundles.
pub fn get_bundle_interval_ms(
    timing: pelham_types::Timing,
    weight_per_second: f64,
    latency_ms: u64,
) -> u64 {
    let round_ms = (latency_ms / 5).clamp(timing.get_round_ms(), 3 * timing.get_round_ms());
    (round_ms as f64 * (20.0 / weight_per_second.sqrt()).clamp(0.25, 1.0)) as u64
}

// Reads.

/// The success rate of a peer without recent responses. Over a third may be faulty, and an author
/// can leave half of the others without a chunk.
pub(crate) const UNKNOWN_SUCCESS_RATE: f64 = 0.5;
/// The weight of one response in a success rate. A reliable peer still outranks unknown ones after
/// one failure, because a cut-off is usually brief.
pub(crate) const RESPONSE_WEIGHT: f64 = 0.25;
/// The same in the success rate of all peers, which thus covers a few reads from slices.
pub(crate) const OVERALL_RESPONSE_WEIGHT: f64 = 1.0 / 64.0;
/// Success rates are ranked in this many steps, so that small differences do not move the load.
pub(crate) const RANK_STEP_COUNT: f64 = 6.0;
/// The time in which a success rate returns to its prior, so that a failed peer is tried again.
pub(crate) const RANKING_MEMORY_US: u64 = 60_000_000;
/// The time for which an invalid response counts. It is finite because a damaged disk sends them too.
pub(crate) const BAN_US: u64 = 600_000_000;
/// The factor by which one response moves the estimate of the median latency.
pub(crate) const LATENCY_STEP: f64 = 1.03;
/// The hedge delay as a multiple of the median latency, so that an overload causes few hedges.
pub(crate) const HEDGE_LATENCY_FACTOR: f64 = 2.0;
/// Bounds the hedge delay that slow peers can cause, and its growth within a fetch.
pub(crate) const MAX_HEDGE_FACTOR: f64 = 4.0;
/// The factor by which each hedge delay of a fetch exceeds the last.
pub(crate) const HEDGE_DELAY_GROWTH: f64 = 1.5;
/// A fetch awaits one peer for this many overdue ones, so it passes f + k in 10 hedges.
pub(crate) const OVERDUE_REQUESTS_PER_HEDGE: usize = 2;
/// Spare requests cover this many standard deviations of the number of timely answers.
pub(crate) const SPARE_DEVIATIONS: f64 = 2.0;
/// Bounds the spare requests, because an overload also makes responses late.
pub(crate) const MIN_SUCCESS_RATE: f64 = 0.5;

/// A member counts as throttled for this long after it has repaid its excess.
pub(crate) const THROTTLE_MEMORY_US: u64 = 1_000_000;
/// The CPU time of a request outside its job: wake-ups, system calls and TLS.
pub const REQUEST_COST_NS: u64 = 40_000;
/// The same for a request that shares its packets with the previous one, as in a request batch.
pub const PIPELINED_REQUEST_COST_NS: u64 = 10_000;
/// The charge for reading one record of the log, which bypasses the page cache.
pub const DISK_READ_COST_NS: u64 = 100_000;

/// A peer's requests for certificates, blocks and batches, on which its execution may wait.
pub const LEDGER_BUDGET: crate::Budget = create_budget([0.2, 0.025], 1, [4, 250]);
/// Slices of recent heights: 20 MB/s for one peer, and 15 MB/s for f. A longer delay would hold up
/// the connection's later requests, and the reader has other holders.
pub const SLICE_BUDGET: crate::Budget = create_budget([0.2, 0.15], 10, [10, 20]);
/// Reads of the log: 20 MB/s or 2,000 records a second for one peer, and 3 MB/s or 300 for f.
pub const DISK_BUDGET: crate::Budget = create_budget([0.2, 0.03], 10, [10, 20]);
/// Snapshots, backfills and old chunks: 80 MB/s for one peer, and 8 MB/s for f.
pub const DOWNLOAD_BUDGET: crate::Budget = create_budget([0.25, 0.025], 3, [4, 100]);
/// The reads of the bank that runs the validator, whose bytes cross no link between banks.
pub const OWN_READ_BUDGET: crate::Budget = create_budget([0.5, 0.5], 3, [20, 1000]);
/// Members' first reads of their recent entries: 40 MB/s together. Their payloads get as much.
pub const LIVE_READ_BUDGET: crate::Budget = create_budget([0.4, 0.4], 10, [20, 150]);
/// A member's other reads: 6 MB/s for one member, and 1.5 MB/s for four or more together.
pub const OTHER_READ_BUDGET: crate::Budget = create_budget([0.2, 0.05], 32, [20, 150]);
/// The receipts of repeated ids. They wait, because a refusal would make the client submit again.
pub const RETRY_BUDGET: crate::Budget =
    crate::Budget { max_delay_us: u64::MAX, ..OTHER_READ_BUDGET };

const fn create_budget(
    [single_share, flood_share]: [f64; 2],
    byte_cost_ns: u64,
    [burst_ms, max_delay_ms]: [u64; 2],
) -> crate::Budget {
    let (burst_us, max_delay_us) = (1000 * burst_ms, 1000 * max_delay_ms);
    crate::Budget { single_share, flood_share, byte_cost_ns, burst_us, max_delay_us }
}

/// Writes to all holders together. A write costs each side three packets, however many requests it
/// carries. The rate lets a request batch ask 50 holders in each configured round, and the burst lets two
/// ask every honest holder of 120.
pub const HOLDER_WRITE_RATE: crate::Rate = crate::Rate { per_second: 1000, burst: 180 };
/// The bytes of whole chunks that reads may fetch after a mismatch.
pub const RECONSTRUCTION_RATE: crate::Rate =
    crate::Rate { per_second: 8_000_000, burst: 4_000_000 };
/// Connections that overtake a stalled one. Handshakes would slow a peer that is short of CPU time.
pub const SPARE_CONNECTION_RATE: crate::Rate = crate::Rate { per_second: 4, burst: 8 };

/// The number of validators at which a stream awaits its next page while its own validator lags.
/// Under attack a quarter of the honest ones are cut off or catching up, so two are too few.
pub const PAGE_SOURCE_COUNT: usize = 3;
/// The members form this many groups, each with its own first read replicas. A replica's
/// concurrent reads share their packets, so fewer groups cost the holders less.
pub const REPLICA_GROUP_COUNT: usize = 4;
/// The number of read replicas that announce to a client. Under attack each is cut off or lacks the
/// batch in about one read of five, and one late payload holds up the stream.
pub const ANNOUNCER_COUNT: usize = 3;
/// The time for which a subscription to announcements holds. A client renews it twice as often.
pub const ANNOUNCEMENT_LEASE_US: u64 = 1_000_000;
/// A client subscribes to announcements for this long after a payload was not pushed, and races more
/// sources after its own validator has lagged. A healthy network thus pays for neither.
pub const FAULT_MEMORY_US: u64 = 10_000_000;
/// Up to this many bytes of payloads are requested again while a request for them is pending, which
/// hides a cut-off of its replica. More would saturate the machine of a large creditor.
pub const MAX_COPY_BYTES: usize = 32 << 10;
/// The payload bytes that a client requests before it knows its rate: under a second at 10 Mbit/s.
pub(crate) const INITIAL_DOWNLOAD_BYTES: usize = 1 << 20;
/// The most payload bytes that a client has requested at a time. That carries 150 MB/s.
pub(crate) const MAX_DOWNLOAD_BYTES: usize = 16 << 20;
/// A window is divided among at least this many requests, so that it spreads over replicas.
pub(crate) const PARTS_PER_WINDOW: usize = 4;
/// A request is not split below this size, at which its fixed costs dominate.
pub const MIN_PART_BYTES: usize = 16 << 10;
/// From this many of the member's entries in a page, further sources are only asked for a header.
pub const LARGE_PAGE_ENTRIES: u64 = 64;

/// The times of reads, which follow the network's timing.
#[derive(Clone, Copy, Debug)]
pub struct ReadTiming {
    /// The least hedge delay for slices of recent batches, which holders have in memory.
    pub slice_hedge_us: u64,
    /// The same for a request that may need a handshake and a disk read.
    pub query_hedge_us: u64,
    /// The same for payloads, which take a round trip to the replica, its wait for a request batch,
    /// and two round trips to holders.
    pub payload_hedge_us: u64,
    /// A read of announced payloads is overdue this much sooner. It waits for no request batch, and
    /// asks the right holders at once.
    pub announced_discount_us: u64,
    /// The time that a full window of payloads should take. It stays below the longest hedge delay,
    /// so that replicas on a saturated link keep their rank.
    pub download_horizon_us: u64,
    /// The least time between a replica's announcements, each of which causes a request batch.
    pub announcement_interval_us: u64,
}

impl ReadTiming {
    /// Derives the times from `timing`.
    pub fn new(timing: pelham_types::Timing) -> Self {
        let round_trip_us = 1000 * timing.round_trip_ms;
        Self {
            slice_hedge_us: 40_000 + 2 * round_trip_us,
            query_hedge_us: 150_000 + 4 * round_trip_us,
            payload_hedge_us: 100_000 + 4 * round_trip_us,
            announced_discount_us: 30_000 + 2 * round_trip_us,
            download_horizon_us: 400_000 + 4 * round_trip_us,
            announcement_interval_us: 1000 * timing.get_round_ms(),
        }
    }
}
