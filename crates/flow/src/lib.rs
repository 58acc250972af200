//! Flow control for clients, gateways and validators.
//!
//! Nothing here has a socket or a clock. Each time is an argument, in microseconds since an origin
//! that the caller chooses, so the simulator runs the same code as a real process.

#![forbid(unsafe_code)]

mod admission_window;
mod author_limit;
pub mod config;
mod copy_budget;
mod debtor_limit;
mod download_window;
mod fair_window;
mod hedged_fetch;
mod network_window;
mod peer_ranking;
mod saturation;
mod shared_budget;
mod stall_window;
mod token_bucket;

pub use admission_window::AdmissionWindow;
pub use author_limit::AuthorLimit;
pub use copy_budget::{CopyBudget, CopyVerdict};
pub use debtor_limit::{BundleClass, BundleEffect, BundleLoad, DebtorLimit, iter_rate_limits};
pub use download_window::{DownloadWindow, SendMark};
pub use hedged_fetch::{Demand, HedgedFetch, Redundancy};
pub use peer_ranking::{PeerRanking, Verdict};
pub use saturation::{ConnectionId, Progress, SaturationDetector};
pub use shared_budget::{Budget, SharedBudget};
pub use token_bucket::{Rate, TokenBucket};
