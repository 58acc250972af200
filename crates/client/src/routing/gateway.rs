//! One gateway's connection state and reputation.

use pelham_types::Height;

/// The penalty from which a gateway ranks behind all others.
const DISTRUST_PENALTY: f32 = 3.0;
/// Faults that a network-wide outage can cause raise the penalty no further.
const MAX_MINOR_PENALTY: f32 = 2.0;
const LATE_PENALTY: f32 = 0.5;
const MAX_PENALTY: f32 = 16.0;
/// The part of a penalty that remains after a second: a half-life of one minute.
const PENALTY_DECAY_PER_SECOND: f32 = 0.9885;
/// The range to which the pause after a refusal is clamped.
const MIN_RETRY_MS: u64 = 20;
const MAX_RETRY_MS: u64 = 500;
/// A delivered bundle raises its carrier's load limit by its weight divided by this.
const LIMIT_GROWTH_DIVISOR: u32 = 4;
/// The time for which a busy gateway ranks behind its equals.
const BUSY_MS: u64 = 1000;
/// The same after a long silence, lag or a late bundle, whose cause may well recur.
const UNSTABLE_MS: u64 = 10_000;

#[derive(Clone, Copy)]
pub(super) enum Fault {
    /// It carried a bundle that needed a hedge. The whole network may have been slow.
    Late,
    /// It carried a bundle that needed a hedge, and its copy was not in the block.
    Undelivered,
    /// Another carrier's copy reached a block before its own.
    FailedTrial,
    /// As a witness, it never reported a bundle that was executed.
    MissingReport,
    /// As a witness, it reported a copy as available that was not in the block.
    FalseReport,
    /// It sent an invalid proof or message.
    InvalidMessage,
}

#[derive(Clone, Copy)]
pub(super) enum Connection {
    Closed {
        retry_at_ms: u64,
    },
    /// No heartbeat with `is_ready` has arrived yet.
    Opening {
        since_ms: u64,
    },
    /// `heard_at_ms` is the time of the latest heartbeat with `is_ready`.
    Open {
        heard_at_ms: u64,
        certified_height: Height,
    },
}

pub(super) struct GatewayState {
    pub connection: Connection,
    /// The last time at which the pool or a pending bundle needed the connection.
    pub needed_at_ms: u64,
    /// The weight of the bundles that it carries and that are not yet disseminated.
    pub load_weight: u32,
    /// The most `load_weight` that it is expected to accept. A refusal halves it.
    load_limit_weight: u32,
    /// The pool's selection counter when it last became a carrier, and a witness.
    pub carrier_turn: u64,
    pub witness_turn: u64,
    pub next_trial_at_ms: u64,
    /// The last time at which a witness showed that it had not disseminated a bundle.
    pub caught_at_ms: u64,
    refusing_until_ms: u64,
    busy_until_ms: u64,
    unstable_until_ms: u64,
    has_delivered: bool,
    penalty: f32,
}

impl GatewayState {
    pub fn new() -> Self {
        Self {
            connection: Connection::Closed { retry_at_ms: 0 },
            needed_at_ms: 0,
            load_weight: 0,
            load_limit_weight: u32::MAX,
            carrier_turn: 0,
            witness_turn: 0,
            next_trial_at_ms: 0,
            caught_at_ms: 0,
            refusing_until_ms: 0,
            busy_until_ms: 0,
            unstable_until_ms: 0,
            has_delivered: false,
            penalty: 0.0,
        }
    }

    pub fn is_trusted(&self) -> bool {
        self.has_delivered && self.penalty < DISTRUST_PENALTY
    }

    /// Returns whether the gateway has had at most one recent minor fault.
    pub fn is_reputable(&self) -> bool {
        self.penalty < DISTRUST_PENALTY / 2.0
    }

    pub fn is_refusing(&self, now_ms: u64) -> bool {
        now_ms < self.refusing_until_ms
    }

    /// Returns whether `weight` is within its load limit. One bundle at a time always is.
    pub fn is_within_limit(&self, weight: u32) -> bool {
        self.load_weight == 0 || self.load_weight + weight <= self.load_limit_weight
    }

    pub fn is_busy(&self, now_ms: u64) -> bool {
        now_ms < self.busy_until_ms
    }

    pub fn is_unstable(&self, now_ms: u64) -> bool {
        now_ms < self.unstable_until_ms
    }

    /// Lower is better: trusted gateways first, then the others by their penalty.
    pub fn get_rank(&self) -> u32 {
        if self.is_trusted() { 0 } else { 1 + self.penalty.round() as u32 }
    }

    pub fn get_heard_at_ms(&self) -> u64 {
        match self.connection {
            Connection::Open { heard_at_ms, .. } => heard_at_ms,
            _ => 0,
        }
    }

    pub fn handle_refusal(&mut self, now_ms: u64, retry_after_ms: u64) {
        if !self.is_refusing(now_ms) {
            self.add_penalty(0.1);
            self.load_limit_weight = self.load_limit_weight.min(self.load_weight) / 2;
        }
        self.refusing_until_ms = now_ms + retry_after_ms.clamp(MIN_RETRY_MS, MAX_RETRY_MS);
    }

    pub fn handle_busy(&mut self, now_ms: u64) {
        self.busy_until_ms = now_ms + BUSY_MS;
    }

    /// Records that the gateway is silent, behind the others, or late with a bundle.
    pub fn record_instability(&mut self, now_ms: u64) {
        self.unstable_until_ms = now_ms + UNSTABLE_MS;
    }

    pub fn handle_failure(&mut self, retry_at_ms: u64) {
        self.connection = Connection::Closed { retry_at_ms };
        self.add_minor_penalty();
    }

    /// `was_blamed` retracts the penalty for the bundle's lateness. Otherwise a few slow periods
    /// would drive the client from proven gateways to unknown ones.
    pub fn confirm_delivery(&mut self, weight: u32, was_blamed: bool) {
        self.has_delivered = true;
        self.load_limit_weight =
            self.load_limit_weight.saturating_add(weight / LIMIT_GROWTH_DIVISOR);
        if was_blamed {
            self.penalty = (self.penalty - LATE_PENALTY).max(0.0);
        }
    }

    pub fn record_fault(&mut self, fault: Fault) {
        let penalty = match fault {
            Fault::Late if self.has_delivered => LATE_PENALTY,
            // One slow period makes many bundles late, so repeats have a limited effect.
            Fault::Late => return self.add_minor_penalty(),
            Fault::FailedTrial if self.has_delivered => return,
            Fault::FailedTrial => 1.0,
            Fault::MissingReport => 2.0,
            Fault::Undelivered | Fault::FalseReport => 4.0,
            Fault::InvalidMessage => MAX_PENALTY,
        };
        self.has_delivered = false;
        self.add_penalty(penalty);
    }

    /// Forgives one second's worth of the penalty.
    pub fn decay_penalty(&mut self) {
        self.penalty *= PENALTY_DECAY_PER_SECOND;
    }

    fn add_minor_penalty(&mut self) {
        self.penalty = self.penalty.max((self.penalty + 1.0).min(MAX_MINOR_PENALTY));
    }

    fn add_penalty(&mut self, penalty: f32) {
        self.penalty = (self.penalty + penalty).min(MAX_PENALTY);
    }
}
