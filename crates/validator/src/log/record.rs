//! The records of both logs, other than batches.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_storage::{Log, LogPosition};
use pelham_types::{FullBlock, Network, Notarization, Round, Statement, ValidatorIndex, wire};

use crate::restart::{RecoveryCause, RestartState};

/// The first byte of every record except a batch.
const RECORD_TAG: u8 = 1;

/// A log record other than a batch, whose format belongs to the store.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Record {
    Consensus(pelham_consensus::Record),
    /// The predecessor of `Frame`, with only the sequence number. Only read.
    Sequence(u64),
    /// Peers' new latest statements.
    Statements(Vec<(ValidatorIndex, Statement)>),
    /// A summary of a release that did not record the cause of a recovery. Only read.
    SummaryV1(Summary<RestartStateV1>),
    Summary(Summary),
    /// A finalized block, or one of a network restart.
    Block(Arc<FullBlock>),
    Frame(FrameState),
    /// In the batch log: the vote log supersedes the records before this one.
    VotesMoved,
    /// The summary of an epoch after the first, with that epoch's number.
    EpochSummary(u32, Summary),
    /// In the batch log: the batches before this record belong to earlier epochs than this one.
    EpochStart(u32),
    ReportEvidence(ReportEvidence),
}

/// States that the log was confirmed to be current when it was reported for a network restart. The
/// report clears the mirror, and may have to be written again in the same incident.
#[derive(PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ReportEvidence {
    pub incident: String,
    pub sequence: u64,
}

/// What a frame's statement, batch and ACKs depend on.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct FrameState {
    /// The sequence number of the statement.
    pub sequence: u64,
    /// The round of the last own batch, which is sent before its record is durable.
    pub sealed_round: Round,
    /// The batch log is durable up to here.
    pub batch_log_end: LogPosition,
}

/// The state that has no expiry, repeated so that a replay may start here.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Summary<State = RestartState> {
    /// No earlier record holds a vote or a block of a later round.
    pub round: Round,
    pub notarization: Notarization,
    pub restart: State,
    pub sequence: u64,
    pub statements: Vec<(ValidatorIndex, Statement)>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct RestartStateV1 {
    is_recovering: bool,
    first_signing_round: Round,
}

impl Summary<RestartStateV1> {
    /// A replacement log has sequence number 0 until its recovery ends. Any other recovery is
    /// taken as requested: if a statement caused it, peers present that statement again.
    pub fn upgrade_format(self) -> Summary {
        let Self { round, notarization, restart, sequence, statements } = self;
        let cause =
            if sequence == 0 { RecoveryCause::IncompleteLog } else { RecoveryCause::Requested };
        let restart = RestartState {
            recovery_cause: restart.is_recovering.then_some(cause),
            first_signing_round: restart.first_signing_round,
            ..RestartState::FIRST
        };
        Summary { round, notarization, restart, sequence, statements }
    }
}

impl Record {
    pub fn from_summary(network: &Network, summary: Summary) -> Self {
        match network.epoch.get_number() {
            0 => Self::Summary(summary),
            number => Self::EpochSummary(number, summary),
        }
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        borsh::from_slice(bytes.strip_prefix(&[RECORD_TAG])?).ok()
    }

    /// Returns the block that the record holds with its batch digests, if any.
    pub fn get_block(&self) -> Option<&Arc<FullBlock>> {
        match self {
            Self::Block(block) | Self::Consensus(pelham_consensus::Record::Vote(_, block)) => {
                Some(block)
            }
            _ => None,
        }
    }

    /// Returns the round of a summary.
    pub fn get_summary_round(&self) -> Option<Round> {
        match self {
            Self::Summary(Summary { round, .. })
            | Self::EpochSummary(_, Summary { round, .. })
            | Self::SummaryV1(Summary { round, .. }) => Some(*round),
            _ => None,
        }
    }

    pub fn append_to(&self, log: &mut Log) -> LogPosition {
        log.append_with(|buffer| wire::append_value(buffer, &(RECORD_TAG, self))).get_position()
    }
}
