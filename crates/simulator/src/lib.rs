//! Runs the real validator logic on a simulated network, disk and clock.
//!
//! Everything random derives from one seed, so a failing run replays exactly. Safety is checked at
//! every output of an honest validator, and progress is checked after the faults end.

#![forbid(unsafe_code)]

mod checker;
mod cryptography;
mod faults;
mod links;
mod machine;
mod scenario;
mod simulation;
mod workload;

pub use checker::Violation;
pub use faults::Fault;
pub use scenario::Scenario;
pub use simulation::{Report, Simulation};
