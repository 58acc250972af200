//! Why a step of a network restart is refused.

use pelham_types::{Height, ValidatorIndex};

use crate::ValidatorError;

/// A refusal or failure. The step can be repeated once its cause is removed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum NetworkRestartError {
    #[error(transparent)]
    Validator(#[from] ValidatorError),
    #[error("--absent names this validator, {0}")]
    OwnValidatorAbsent(ValidatorIndex),
    #[error("--absent leaves {count} validators, and the quorum is {quorum}")]
    TooFewParticipants { count: usize, quorum: usize },
    #[error("the report of validator {0} is invalid; copy it again, or pass --absent {0}")]
    InvalidReport(ValidatorIndex),
    #[error(
        "the report of validator {0} has the format version {1} of releases 0.2.0 and 0.3.0; unless \
         every validator has applied that incident's plan, all operators must upgrade, and start \
         again with a new --incident and an empty directory"
    )]
    EarlierReportVersion(ValidatorIndex, u32),
    #[error("the report of validator {0} is for the incident {1:?}; each needs its own directory")]
    OtherIncident(ValidatorIndex, String),
    #[error(
        "the report of validator {0} is for epoch {1}, of which the directory has no valid proof; \
         copy its file epoch-{1}-{0}.bin too, or pass --absent {0}"
    )]
    UnprovenEpoch(ValidatorIndex, u32),
    #[error(transparent)]
    FilesNotSaved(Box<dyn std::error::Error + Send + Sync>),
    #[error(
        "this validator has signed or changed its data directory since its report; all operators \
         must start again with a new --incident and an empty directory"
    )]
    OutdatedOwnReport,
    #[error(
        "this validator has approved a longer plan; all operators must start again with a new \
         --incident and an empty directory"
    )]
    ApprovedLongerPlan,
    #[error(
        "the committee changed at height {boundary}, which no reported disk reaches, and the earlier \
         committee has erased its shares; find a disk or a backup from after that change"
    )]
    BoundaryAboveBase { boundary: Height },
    #[error(
        "validator {validator} has not backfilled height {height}, and no other reported disk holds \
         it; find a disk or a backup that does, and start again with a new --incident and an empty \
         directory; if none exists, pass --accept-lost-history and have the other validators load a \
         snapshot, as docs/operations/recovery.md describes"
    )]
    MissingHistory { height: Height, validator: ValidatorIndex },
    #[error(
        "validator {validator} has lost archive segments or local files that may affect heights from \
         {height} to {last_height}, and it is unknown whether the reported disks hold height \
         {height}; restore the lost data, or find a disk or a backup that holds that height, and \
         start again with a new --incident and an empty directory; if none exists, pass \
         --accept-lost-history, which discards nothing, and have each validator that then stalls \
         load a snapshot, as docs/operations/recovery.md describes"
    )]
    LostHistory { height: Height, last_height: Height, validator: ValidatorIndex },
    #[error(
        "validator {validator} has lost data, and an archive outage or a timeout left unknown whether \
         that affects heights {height} to {last_height}; no other reported disk holds height {height}; \
         make its archive available, or find a disk or a backup that does, and start again with a \
         new --incident and an empty directory, or pass --accept-lost-history"
    )]
    UncheckedHistory { height: Height, last_height: Height, validator: ValidatorIndex },
    #[error(
        "a member presents a receipt of height {receipt}, or has a committee proof of it, but the \
         reported disks recover only height {base}; find a disk or a backup that holds the missing \
         blocks"
    )]
    ReceiptAboveBase { receipt: Height, base: Height },
    #[error(
        "the reported disks recover height {base}, but do not prove that no later block was \
         certified: {intact_count} logs are intact, {required_count} are required, and the highest \
         notarization is {highest}; add the latest receipts of every member and of the settlement \
         operator, for its fundings and configuration changes, to the directory, and then \
         pass --receipts-complete, or start again with a new --incident and --attest-current on \
         each data directory that was never restored"
    )]
    UnprovenBase { base: Height, highest: Height, intact_count: usize, required_count: usize },
    #[error(
        "validator {validator} has executed height {executed}, but the reports prove only height \
         {base}; add a receipt of height {executed} to the directory, or find a disk or a backup that \
         holds the later blocks; failing both, present all receipts, pass --receipts-complete \
         and --absent {validator}, and move its data directory aside before it starts, but only if \
         fewer than q - k validators are then lost, absent or Byzantine, or the other disks hold its \
         certified height, because --absent omits its blocks and certificates from the plan"
    )]
    ExecutedAboveBase { validator: ValidatorIndex, executed: Height, base: Height },
}
