//! The router's inputs and outputs.

use pelham_types::{Height, MemberIndex, MemberSet, Round, Timing};

/// The `retry_after_ms` of a refusal by a gateway that is starting or catching up.
pub(crate) const NOT_READY_RETRY_MS: u64 = u64::MAX;

pub(crate) type BundleId = u64;

pub(crate) struct RouterConfig {
    pub member: MemberIndex,
    /// All gateways, in order of preference among equals.
    pub gateway_order: Vec<MemberIndex>,
    pub timing: Timing,
    pub max_batch_weight: u32,
}

/// Something that arrived on a gateway's connection, or the connection's end.
#[derive(Clone, Copy, Debug)]
pub(crate) enum GatewayEvent {
    Heartbeat {
        certified_height: Height,
        is_ready: bool,
    },
    /// The gateway accepted a bundle, but carries more than its share of the load.
    Busy,
    /// The gateway has put the bundle in its own batch of `round`, after `queued_ms` in its queue.
    Sealed {
        bundle: BundleId,
        round: Round,
        queued_ms: u16,
    },
    /// The gateway has the bundle in another validator's batch.
    Disseminated(BundleId),
    /// A quorum holds such a batch.
    Available(BundleId),
    Outcomes {
        bundle: BundleId,
        carriers: MemberSet,
    },
    /// The gateway did not disseminate the bundle, because some of its ids have outcomes.
    PartlyExecuted(BundleId),
    Refused {
        bundle: BundleId,
        retry_after_ms: u64,
    },
    Closed,
    /// The connection was closed because of an invalid message.
    Misbehaved,
}

/// `Submit` and `Await` name only unfinished bundles and connected gateways.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    Connect(MemberIndex),
    Disconnect(MemberIndex),
    Submit { bundle: BundleId, gateway: MemberIndex, reason: SubmitReason },
    Await { bundle: BundleId, gateway: MemberIndex },
}

/// Why a gateway becomes a carrier.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SubmitReason {
    First,
    /// No carrier is trusted, or the gateway is on trial.
    Speculative,
    /// The earlier carriers are silent, closed or refusing.
    Failover,
    /// The dissemination or the receipt is late.
    Hedge,
}

/// A client's counters since its creation, and the state of its connections.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Statistics {
    /// Bundles signed.
    pub bundle_count: u64,
    /// Copies sent because a gateway had not yet delivered a bundle.
    pub speculative_count: u64,
    /// Copies sent because the earlier gateways were silent, closed or refusing.
    pub failover_count: u64,
    /// Copies sent because dissemination or the receipt was late.
    pub hedge_count: u64,
    /// Refusals by overloaded or starting gateways.
    pub refusal_count: u64,
    /// Gateways that are connected, ready and accepting bundles now.
    pub usable_gateway_count: usize,
    /// The number of gateways over which the current load is spread.
    pub target_gateway_count: usize,
}
