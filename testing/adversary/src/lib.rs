//! Byzantine validators and deliberately leaky controls, for the simulator and for real processes.
//!
//! A Byzantine validator runs an honest one inside, so that it follows the protocol's state, and
//! rewrites what that one sends. Colluding validators share only a seed: they derive the same
//! choices from it in every round.

#![forbid(unsafe_code)]

mod behaviors;
mod coalition;
mod control;
mod feigned_loss;
mod junk;
mod node;
mod own_votes;
mod responses;
mod strategy;

pub use behaviors::WithdrawnCopies;
pub use coalition::Coalition;
pub use control::{Control, LeakyNode, TagOracle};
pub use feigned_loss::rewrite_packet;
pub use node::create_byzantine_node;
pub use responses::{corrupt_response, create_message_filter};
pub use strategy::Strategy;
