//! The time that packets, cryptography and fsyncs take on the reference cluster.
//!
//! A machine has two serial resources: the frame thread, and the network stack, through which every
//! packet passes in either direction. `journal/cost-model.md` compares the model with real runs.

use pelham_types::ValidatorIndex;
use rand::Rng;

/// The size of the cluster whose costs are modelled.
const REFERENCE_VALIDATOR_COUNT: u64 = 120;
/// The fastest machine's CPU time, as a percentage of the costs below. The slowest takes twice that.
const MIN_CPU_PERCENT: u64 = 150;
/// The bytes of a packet that take one more microsecond at each stage.
const BYTES_PER_US: u64 = 1000;
/// An fsync is log-normal with this median and shape, so its 99th percentile is 15 ms.
const MEDIAN_SYNC_US: f64 = 2000.0;
const SYNC_SIGMA: f64 = 0.866;

/// A unit of work, whose value is its CPU time in microseconds.
#[derive(Clone, Copy)]
pub(crate) enum Operation {
    DiscardPacket = 3,
    HandleMessage = 5,
    ReadPacket = 12,
    WritePacket = 15,
    ForwardPacket = 45,
    SignShare = 150,
    VerifySignature = 428,
    VerifyTicket = 505,
    VerifyShareSum = 600,
    CombineShares = 1144,
}

/// The costs of one run.
#[derive(Clone, Copy, Debug)]
pub struct CostModel {
    /// The number of simulated validators. Each packet is charged 120 / n times, so that a
    /// broadcast takes as long as on the reference cluster.
    pub validator_count: usize,
    /// Scales all CPU times. 100 is the reference cluster.
    pub cpu_percent: u64,
}

impl CostModel {
    /// Returns the time that machine `index` takes for work of `cost_us`.
    pub(crate) fn scale_cost_us(self, index: ValidatorIndex, cost_us: u64) -> u64 {
        let machine_percent = 100 + u64::from(index) * 37 % 101;
        cost_us * machine_percent * MIN_CPU_PERCENT * self.cpu_percent / 1_000_000
    }

    /// Returns the time that machine `index` takes for `operation` on a packet of `byte_count` bytes.
    pub(crate) fn compute_packet_us(
        self,
        index: ValidatorIndex,
        operation: Operation,
        byte_count: usize,
    ) -> u64 {
        let cost_us = operation as u64 + byte_count as u64 / BYTES_PER_US;
        self.scale_cost_us(index, cost_us * REFERENCE_VALIDATOR_COUNT) / self.validator_count as u64
    }

    /// Returns the time that machine `index` takes to decode and handle `message_count` messages.
    pub(crate) fn compute_messages_us(self, index: ValidatorIndex, message_count: usize) -> u64 {
        let cost_us = Operation::HandleMessage as u64 * message_count as u64;
        self.scale_cost_us(index, cost_us * REFERENCE_VALIDATOR_COUNT) / self.validator_count as u64
    }

    pub(crate) fn draw_sync_us(self, rng: &mut impl Rng) -> u64 {
        let standard_normal = (0..12).map(|_| rng.random::<f64>()).sum::<f64>() - 6.0;
        (MEDIAN_SYNC_US * (SYNC_SIGMA * standard_normal).exp()) as u64
    }
}
