//! Deliberate bugs, which show that the checks can fail.
//!
//! They are planted around the validator, in its genesis, disk, input and output, so that
//! production code has no switch for them.

use pelham_types::{
    MemberSet,
    frame::{ConsensusMessage, Message, ShareKind},
};
use pelham_validator::{Input, Output, RestartPlan};

/// A bug in every honest validator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum PlantedBug {
    /// The quorum is q - 1.
    SmallQuorum,
    /// An fsync has no effect, so votes are sent before they are durable.
    SkippedFsync,
    /// A finalize vote follows every notarization, whatever the validator voted for.
    UnconditionalFinalize,
    /// An early share is sent for every header, whatever the validator voted for.
    UnconditionalEarlyShare,
    /// Peers' early shares are taken as final ones, so f + 1 of them cause co-signing.
    TrustedEarlyShares,
    /// The statements in restart answers are ignored, so an old disk is taken as current.
    IgnoredStatements,
    /// Start-up creates a first log on an empty disk, and ignores statements.
    FirstLogAtStartup,
    /// A backup includes the mirror, so a restored validator does not abstain.
    MirrorInBackup,
    /// Catch-up stops for good after a few requests.
    SingleCatchUp,
    /// A restart answer never counts, so a restarted validator can never vote.
    IgnoredRestartAnswers,
    /// A network restart counts another log as intact in place of one that is.
    SwappedIntactLog,
}

impl PlantedBug {
    /// Returns whether `input` is delivered. `incarnation` is 1 for a validator's first start.
    pub(crate) fn modify_input(self, input: &mut Input, incarnation: u64) -> bool {
        let Input::Message(_, message) = input else { return true };
        if self == Self::TrustedEarlyShares {
            set_share_kinds(std::slice::from_mut(message), ShareKind::Final);
        }
        let Message::RestartAnswer(answer) = message else { return true };
        if matches!(self, Self::IgnoredStatements | Self::FirstLogAtStartup) {
            answer.statement = None;
        }
        self != Self::IgnoredRestartAnswers || incarnation == 1
    }

    pub(crate) fn modify_plan(self, plan: &mut RestartPlan, participants: MemberSet) {
        let intact = plan.intact_logs;
        let pair = intact.iter().zip(participants.subtract(&intact).iter()).next();
        if let (Self::SwappedIntactLog, Some((removed, added))) = (self, pair) {
            plan.intact_logs.remove(removed);
            plan.intact_logs.insert(added);
        }
    }

    pub(crate) fn modify_output(self, output: &mut Output) {
        match self {
            Self::SingleCatchUp => output.requests.retain(|(id, _, _)| *id < 8),
            Self::UnconditionalEarlyShare => {
                for transmission in &mut output.transmissions {
                    set_share_kinds(&mut transmission.shared, ShareKind::Early);
                }
            }
            Self::UnconditionalFinalize => {
                for transmission in &mut output.transmissions {
                    if let Some(Message::Consensus(ConsensusMessage::Proposal(proposal))) =
                        transmission.shared.first()
                    {
                        let finalize = ConsensusMessage::Finalize(proposal.block.get_parent_id());
                        transmission.shared.push(Message::Consensus(finalize));
                    }
                }
            }
            _ => {}
        }
    }
}

fn set_share_kinds(messages: &mut [Message], new_kind: ShareKind) {
    for message in messages {
        if let Message::HeaderShare(_, _, kind) = message {
            *kind = new_kind;
        }
    }
}
