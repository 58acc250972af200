//! The key ceremony: members create a network without a trusted dealer, by exchanging files.
//!
//! Each member generates its keys and publishes a card. Anyone collects the cards into a plan, whose
//! hash the members compare over another channel. Each member then publishes four signed messages:
//!
//! | step | content |
//! | --- | --- |
//! | commitment | a commitment to a random polynomial, and an encryption key |
//! | dealing | an encrypted evaluation for each member, and an echo of all commitments |
//! | verdict | a share of the election seed, or a complaint that anyone can check |
//! | confirmation | the network id of the resulting genesis |
//!
//! Every step needs every member. A fault ends the attempt and names the member; the next attempt
//! has a new plan. Whoever carries the files can delay the ceremony, but learns no secret and cannot
//! make two honest members install different genesis files for one plan.
//!
//! A member saves each message before it publishes it, and saves each step's inputs before it uses
//! them. An interrupted run therefore resumes, and never contradicts what it has published.

#![forbid(unsafe_code)]

mod attempt;
mod card;
mod ciphersuite;
mod command;
mod directory;
mod dkg;
mod encryption;
mod error;
mod exchange;
mod files;
mod message;
mod plan;
mod protocol;
mod report;
#[cfg(test)]
mod tests;

pub use command::{Arguments, run};
pub use error::{CeremonyError, Misbehavior};
pub use report::Report;
