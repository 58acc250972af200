//! Development clusters: one directory, one process per validator, keys from a trusted dealer.
//!
//! ```text
//! DIR/genesis.json
//! DIR/operator/{client.toml, operator.key}
//! DIR/members/INDEX/{client.toml, client.key, validator.toml, validator.key}
//! DIR/members/INDEX/{data/, validator.log, validator.pid}
//! ```
//!
//! Process control uses pidfds and the parent-death signal, so it needs Linux.

mod addresses;
mod child;
mod committee;
mod detached;
mod directory;
mod error;
mod funding;
mod options;
mod status;

pub use addresses::Addresses;
pub use child::{ChildProcess, stop_children};
pub use directory::Cluster;
pub use error::ClusterError;
pub use funding::Funding;
pub use options::ClusterOptions;
pub use rustix::process::Signal;
pub use status::ValidatorStatus;

/// How long a validator may take to exit after SIGTERM before it is killed.
const STOP_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(20);
