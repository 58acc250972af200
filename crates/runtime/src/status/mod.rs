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
mod service_probes;
mod shared;
mod versions;

pub(crate) use advertisement::Advertisement;
pub(crate) use metrics::Encoder;
pub(crate) use server::{StatusSource, start_server};
pub(crate) use service_probes::start_service_probes;
pub(crate) use shared::{SharedStatus, StartStage};
