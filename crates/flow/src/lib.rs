//! Flow control for clients, gateways and validators.
//!
//! Nothing here has a socket or a clock. Each time is an argument, in microseconds since an origin
//! that the caller chooses, so the simulator runs the same code as a real process.

#![forbid(unsafe_code)]

mod author_limit;
pub mod config;
mod copy_budget;
mod default_limit;
mod download_window;
mod fair_share;
mod hedged_fetch;
mod peer_ranking;
mod saturation;
mod shared_budget;
mod stall_window;
mod token_bucket;

pub use author_limit::AuthorLimit;
pub use copy_budget::{CopyBudget, CopyVerdict};
pub use default_limit::{DefaultLimit, compute_bundle_cost};
pub use download_window::{DownloadWindow, SendMark};
pub use fair_share::{BundleEffect, DebtorShares};
pub use hedged_fetch::{HedgedFetch, Redundancy};
pub use peer_ranking::{PeerRanking, Verdict};
pub use saturation::{ConnectionId, Progress, SaturationDetector};
pub use shared_budget::{Budget, SharedBudget};
pub use token_bucket::{Rate, TokenBucket};
