//! Flow control for clients, gateways and validators.
//!
//! Nothing here has a socket or a clock. Each time is an argument, in microseconds since an origin
//! that the caller chooses, so the simulator runs the same code as a real process.

#![forbid(unsafe_code)]

pub mod config;
mod token_bucket;

pub use token_bucket::{Rate, TokenBucket};
