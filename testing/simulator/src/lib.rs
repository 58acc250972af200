//! Runs the real validator logic on a simulated network, disk and clock.
//!
//! Everything random derives from one seed, so a failing run replays exactly. Safety is checked at
//! every output of an honest validator. Progress, look-ups and payloads are checked after the
//! faults end, and latency if they stayed within the threat model.

#![forbid(unsafe_code)]

mod checker;
mod committee_change;
mod costs;
mod cryptography;
mod deferred_payments;
mod families;
mod faults;
pub mod fuzzing;
mod impairment;
mod links;
mod machine;
mod planted_bug;
mod report;
mod scenario;
pub mod search;
mod simulation;
mod traffic;
mod workload;

pub use checker::Violation;
pub use committee_change::{ChangeKind, ChangeStep, CommitteeChange, Interruption, StepFault};
pub use costs::CostModel;
pub use cryptography::Election;
pub use families::Family;
pub use faults::{Fault, Silencing};
pub use impairment::Impairment;
pub use planted_bug::PlantedBug;
pub use report::{
    BundleTiming, Burst, BurstKind, CertificateStatistics, DownloadStatistics, Intervention,
    Report, TimeSample,
};
pub use scenario::{ProposerStrike, Scenario};
pub use simulation::Simulation;
pub use traffic::{Flood, FloodKind, GatewayTactic, Surge, Traffic, TrafficReport};
