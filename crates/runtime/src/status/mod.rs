//! Health, readiness, metrics and the status page.
//!
//! Everything shown is a height, a round, a link state or a total. Nothing depends on an election
//! tag or on who proposed a block.

mod advertisement;
mod malformed;
mod metrics;
mod peers;
mod report;
mod server;
mod shared;
mod versions;

pub(crate) use advertisement::Advertisement;
pub(crate) use server::start_server;
pub(crate) use shared::SharedStatus;
