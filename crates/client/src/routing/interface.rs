//! The router's inputs and outputs.

use pelham_types::{
    Height, Timing, ValidatorIndex,
    client_protocol::{Refusal, ServerMessage},
};

/// Identifies a bundle within a client, and is the request id of its messages.
pub type BundleId = u64;

/// What a router needs to know about the network.
pub struct RouterConfig {
    /// All gateways, in order of preference among equals.
    pub gateway_order: Vec<ValidatorIndex>,
    /// The genesis timing.
    pub timing: Timing,
}

/// Something that arrived on a gateway's connection, or the connection's end.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs, reason = "the variants document their fields")]
pub enum GatewayEvent {
    /// The gateway has reached `certified_height`, and serves clients if `is_ready`.
    Heartbeat { certified_height: Height, is_ready: bool },
    /// The gateway's validator has this tick now.
    Tick { tick_ms: u64 },
    /// The member may have `transfer_count` of the transfers that the network can certify in time.
    Window { transfer_count: u32 },
    /// The gateway has acknowledged its oldest unacknowledged `Submit` or `Probe`.
    Received,
    /// The connection's `Submit` or `Probe` with this index, from 0, was not sent because its bundle was finished.
    Skipped { submit_index: u64 },
    /// The standby gateway asks for the bundle.
    BundleRequest(BundleId),
    /// The gateway dropped the request for `bundle`, and wants no other for `retry_after_ms`.
    Refused { bundle: BundleId, retry_after_ms: u64 },
    /// The connection ended.
    Closed,
    /// The connection was closed because of an invalid message.
    Misbehaved,
}

/// What the driver must do. Requests name only unfinished bundles and open connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the variants document their fields")]
pub enum Action {
    /// Open a connection, and subscribe to heartbeats.
    Connect(ValidatorIndex),
    /// Close the connection.
    Disconnect(ValidatorIndex),
    /// Make `gateway` a primary of `bundle`, for `reason`.
    Submit { bundle: BundleId, gateway: ValidatorIndex, reason: SubmitReason },
    /// Send `gateway` a probe, because the upload of `bundle` is unacknowledged.
    Probe { bundle: BundleId, gateway: ValidatorIndex },
    /// Send the gateway a probe without padding, because a large bundle is about to follow.
    Ping(ValidatorIndex),
    /// Make `gateway` a standby of `bundle`.
    Await { bundle: BundleId, gateway: ValidatorIndex },
}

/// Why a gateway becomes a primary.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SubmitReason {
    /// The bundle is new.
    First,
    /// The earlier primaries are closed, silent or refusing.
    Failover,
    /// The gateway has asked for the bundle.
    Hedge,
}

/// A client's counters since its creation, and the state of its connections.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Statistics {
    /// Bundles signed.
    pub bundle_count: u64,
    /// Copies sent because the earlier gateways were closed, silent or refusing.
    pub failover_count: u64,
    /// Copies sent because standby gateways asked for them.
    pub hedge_count: u64,
    /// Refusals by overloaded or starting gateways.
    pub refusal_count: u64,
    /// The certified payloads that a gateway had pushed, so that they needed no read.
    pub pushed_payload_count: u64,
    /// Gateways that are connected, ready and current now.
    pub usable_gateway_count: usize,
    /// The number of gateways over which the current load is spread.
    pub target_gateway_count: usize,
}

impl GatewayEvent {
    /// Returns the event for a `message` about `bundle`, if routing depends on it.
    pub fn from_message(bundle: BundleId, message: &ServerMessage) -> Option<Self> {
        Some(match *message {
            ServerMessage::Heartbeat { certified_height, is_ready } => {
                Self::Heartbeat { certified_height, is_ready }
            }
            ServerMessage::Tick { tick_ms } => Self::Tick { tick_ms },
            ServerMessage::Window { transfer_count } => Self::Window { transfer_count },
            ServerMessage::Received => Self::Received,
            ServerMessage::BundleRequest => Self::BundleRequest(bundle),
            ServerMessage::Refused(Refusal::Overloaded { retry_after_ms }) => {
                Self::Refused { bundle, retry_after_ms: retry_after_ms.into() }
            }
            ServerMessage::Refused(_) => Self::Refused { bundle, retry_after_ms: 0 },
            _ => return None,
        })
    }
}
