//! The interface between a validator and its driver: the process runtime or the simulator.

use std::{fmt, sync::Arc};

use pelham_availability::{BundleQueue, QueueChange};
use pelham_execution::{ExecutionResult, ExecutionTask};
use pelham_mesh::Priority;
use pelham_types::{
    BatchId, CommitteeProof, Cryptography, Evidence, Height, MemberSet, Network, Round,
    ValidatorIndex,
    frame::{Message, Topic},
    peer_protocol::{PeerRequest, PeerResponse},
};
use serde::{Deserialize, Serialize};

use crate::{LogJob, RestartStatus, ThreadUsage, ValidatorError, WorkerJob, validator::Stall};

/// Matches a bulk response with its request.
pub type RequestId = u64;

/// The time of a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Now {
    /// Time since an arbitrary origin. It drives all timeouts.
    pub monotonic_us: u64,
    /// Wall-clock time. It is used only for the clock readings in batches.
    pub unix_ms: u64,
}

/// The peers from which packets arrive. No message depends on them for its delivery.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Links {
    /// The peers that were heard in the last 2 s.
    pub heard: MemberSet,
    /// Those of them whose links are not interrupted.
    pub responsive: MemberSet,
    /// Those of them that are reachable only for moments.
    pub intermittent: MemberSet,
}

impl Links {
    pub(crate) fn restrict_to(self, peers: MemberSet) -> Self {
        let [heard, responsive, intermittent] =
            [self.heard, self.responsive, self.intermittent].map(|set| set.intersect(&peers));
        Self { heard, responsive, intermittent }
    }
}

/// What a validator needs in a new epoch.
#[derive(Clone)]
pub struct EpochSetup {
    /// The network in that epoch.
    pub network: Arc<Network>,
    /// The operations with that epoch's share and ring.
    pub cryptography: Arc<dyn Cryptography>,
    /// The epoch's proof, which [`save_committee_proof`](crate::save_committee_proof) has stored.
    pub proof: Arc<CommitteeProof>,
}

impl fmt::Debug for EpochSetup {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "epoch {}", self.proof.get_epoch_number())
    }
}

/// An event for a validator.
#[derive(Clone, Debug)]
pub enum Input {
    /// A peer's message.
    Message(ValidatorIndex, Message),
    /// A peer's message of another epoch, with that epoch's number.
    OtherEpoch(ValidatorIndex, u32, Message),
    /// The driver's answer to [`Output::handover`]. No input of the old epoch may follow it, except
    /// for results and responses.
    EnterEpoch(EpochSetup),
    /// The current Unix time in milliseconds according to an earlier process's
    /// [`Status::accepted_time`]. It has an effect only before the first poll.
    InheritedTime(u64),
    /// The gateway has admitted or withdrawn a bundle. See [`BundleInbox`](crate::BundleInbox).
    Bundle(QueueChange),
    /// What the mesh now knows about the peers.
    Links(Links),
    /// The totals of the thread that polls the node. Without them the step interval follows only the peers.
    Usage(ThreadUsage),
    /// The executor prepared or committed a block.
    Executed(ExecutionResult),
    /// A [`WorkerJob`] has finished. The next poll takes its result.
    WorkerJobFinished,
    /// A peer answered a bulk request.
    Response(RequestId, PeerResponse),
    /// The responses of the request's peer are arriving over a saturated link.
    TimeoutExtension(RequestId),
}

/// One frame for each recipient: the `shared` messages, then the recipient's `direct` messages.
#[derive(Clone, Debug, Default)]
pub struct Transmission {
    /// The peers that get a frame.
    pub recipients: MemberSet,
    /// The messages for every recipient.
    pub shared: Vec<Message>,
    /// The messages for one recipient, in ascending order of recipients.
    pub direct: Vec<(ValidatorIndex, Message)>,
}

/// What the driver must do. Everything that it depends on is already durable.
#[derive(Default)]
pub struct Output {
    /// Frames to publish. The driver repeats their messages as [`Node::get_priority`] says.
    pub transmissions: Vec<Transmission>,
    /// Bulk requests to send. The validator handles their timeouts.
    pub requests: Vec<(RequestId, ValidatorIndex, PeerRequest)>,
    /// Work for the executor, in order.
    pub tasks: Vec<ExecutionTask>,
    /// Work on the logs, in order.
    pub log_jobs: Vec<LogJob>,
    /// Computations for other threads, in any order.
    pub worker_jobs: Vec<WorkerJob>,
    /// Proofs of misbehavior to store.
    pub evidence: Vec<Evidence>,
    /// The batches that have just got 2f + 1 READYs, for the gateway's reports to clients.
    pub proposable_batches: Vec<BatchId>,
    /// The batches that have just become available, and their ACKers, for reads of their payloads.
    pub available_batches: Vec<(BatchId, MemberSet)>,
    /// The current round, for the gateway.
    pub round: Round,
    /// The validator's clock reading, for the gateway.
    pub unix_ms: Option<u64>,
    /// The bundles that still wait, for [`BundleInbox::replace_replica`](crate::BundleInbox::replace_replica).
    pub bundle_queue: Option<BundleQueue>,
    /// The proof of a later epoch. The driver enters it after sending `transmissions`.
    pub handover: Option<Arc<CommitteeProof>>,
}

/// A validator's stage since its start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// It is asking its peers whether its disk is current, or abstains, and signs nothing.
    #[default]
    Asking,
    /// Its disk was old or empty. It signs nothing until it has caught up.
    Recovering,
    /// It votes, but its ledger is too far behind to serve clients.
    CatchingUp,
    /// It votes and serves clients.
    Ready,
}

/// Totals since the validator's start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    /// Consensus steps that sent a frame.
    pub step_count: u64,
    /// The times that a peer was heard for the first time, or after 2 s of silence.
    pub link_up_count: u64,
    /// Bulk requests for missing blocks, batches and certificates.
    pub fetch_count: u64,
    /// Batches with bundles that this validator authored.
    pub sealed_batch_count: u64,
}

/// A summary for operators. Nothing in it depends on which tag is whose.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Status {
    /// The stage.
    pub phase: Phase,
    /// The progress of the restart check.
    pub restart: RestartStatus,
    /// The first round of this data directory's signatures. It exceeds 1 once the directory has
    /// replaced a lost or old one.
    pub first_signing_round: Round,
    /// The current round.
    pub round: Round,
    /// The tick.
    pub tick_ms: u64,
    /// The highest height that is known to be finalized.
    pub finalized_height: Height,
    /// The highest height that this validator has executed.
    pub executed_height: Height,
    /// The highest height whose certificate this validator has seen.
    pub certified_height: Height,
    /// The work that makes no progress, if any.
    pub stall: Option<Stall>,
    /// The peers that report such work.
    pub stalled_peers: MemberSet,
    /// The highest round in which each validator has sent a proposal or a vote.
    pub peer_rounds: Vec<Round>,
    /// The peers that were heard in the last 2 s.
    pub links: MemberSet,
    /// The peers that have sent an invalid share, ticket, certificate or batch.
    pub faulty: MemberSet,
    /// The wall clock's lead over the time of the last executed block, or 0 if that has none.
    pub clock_offset_ms: i64,
    /// The step of the wall clock that is held back, or 0.
    pub held_clock_step_ms: i64,
    /// The latest time at which no step was held back.
    pub accepted_time: Option<Now>,
    /// Totals.
    pub counters: Counters,
}

/// A participant in the protocol.
pub trait Node {
    /// Records an event. The work that it causes happens in [`Node::poll_output`].
    fn handle_input(&mut self, now: Now, input: Input);

    /// Advances the protocol, fsyncs, and returns what to do. Call it after each group of inputs,
    /// after each [`LogJob`] and [`WorkerJob`], and at the deadline. After an error the node must be
    /// dropped.
    fn poll_output(&mut self, now: Now) -> Result<Output, ValidatorError>;

    /// Returns the monotonic time at which to call [`Node::poll_output`] if no input arrives.
    fn get_deadline_us(&self) -> u64;

    /// Returns how the published messages of `topic` are repeated, or `None` if they are outdated.
    fn get_priority(&self, topic: Topic) -> Option<Priority>;

    /// Returns a summary for operators.
    fn get_status(&self) -> Status;
}
