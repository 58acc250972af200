//! A change of the committee, and the faults that its steps trigger.

use pelham_types::ValidatorIndex;

use crate::Fault;

/// A change at one validator index.
#[derive(Clone, Debug)]
pub struct CommitteeChange {
    /// The earliest time at which it is planned.
    pub at_us: u64,
    /// The index, which may be the next new one.
    pub index: ValidatorIndex,
    /// What happens at `index`.
    pub kind: ChangeKind,
    /// Faults whose times count from the submission of the activation.
    pub faults: Vec<(u64, Fault)>,
    /// Faults that fire once, when their target reaches a step.
    pub step_faults: Vec<StepFault>,
}

/// What a change does at its index. Every kind gives all validators new shares.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChangeKind {
    /// A new honest validator is added, or replaces the current one.
    Join,
    /// The validator is removed.
    Remove,
    /// The validator rotates its keys.
    RotateKeys,
    /// Nothing.
    Refresh,
}

/// An interruption of one machine at one step.
#[derive(Clone, Copy, Debug)]
pub struct StepFault {
    /// The validator of the old epoch, or `None` for the one that joins.
    pub target: Option<ValidatorIndex>,
    /// The trigger.
    pub step: ChangeStep,
    /// The time from the trigger to the interruption. With 0, nothing happens between them.
    pub delay_us: u64,
    /// What happens to the machine.
    pub interruption: Interruption,
    /// The time until the restart or the reconnection.
    pub duration_us: u64,
}

/// A point that a validator passes in a change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum ChangeStep {
    /// It has offered its keys, but has not sent the reply.
    Offered,
    /// The same for its dealing.
    Dealt,
    /// The same for its confirmation. Its new share is stored.
    Combined,
    /// The operator submits the activation.
    Activated,
    /// It has the new epoch's proof in memory.
    ProofReceived,
    /// It has stored the proof, but has erased no key.
    ProofStored,
    /// It has erased its old keys, but has neither entered nor announced the epoch.
    KeysErased,
}

/// How a machine is interrupted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Interruption {
    /// As in [`Fault::Kill`].
    Kill,
    /// As in [`Fault::LosePower`].
    LosePower,
    /// Its packets are dropped in both directions.
    CutOff,
    /// The packets that it sends are dropped.
    CutOutbound,
}

impl CommitteeChange {
    /// Returns a change without faults.
    pub fn new(at_us: u64, index: ValidatorIndex, kind: ChangeKind) -> Self {
        Self { at_us, index, kind, faults: Vec::new(), step_faults: Vec::new() }
    }
}
