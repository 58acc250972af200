//! The key ceremony: members create a network without a trusted dealer, by exchanging files.
//!
//! Each member generates its keys and publishes a card. Anyone collects the cards into a plan, whose
//! hash the members compare over another channel. Each member then publishes these signed messages:
//!
//! | step | content |
//! | --- | --- |
//! | commitment | a commitment to a random polynomial, and an encryption key |
//! | dealing | an encrypted evaluation for each member, and an echo of all commitments |
//! | verdict | a share of the election seed, or the dealers whose evaluations are invalid |
//! | answer | only after an accusation: the disputed evaluations, in the clear |
//! | acceptance | only after an accusation: a share of the election seed under the remaining dealers' key |
//! | confirmation | the network id of the resulting genesis |
//!
//! A step ends when every member has a message or is marked absent. Members that are absent or whose
//! message is invalid are named together, and with each operator's consent the same attempt continues
//! without up to f + k of them. Whoever carries the files can delay or fail an attempt, but learns no
//! secret. Two honest members never install different genesis files for one plan, because each needs
//! q confirmations.
//!
//! A member saves each message before it publishes it, and saves each step's inputs before it uses
//! them. An interrupted run therefore resumes, and never contradicts what it has published.

#![forbid(unsafe_code)]

mod account_card;
mod attempt;
mod card;
mod ciphersuite;
mod command;
mod directory;
mod dkg;
mod error;
mod exchange;
mod files;
mod key_arguments;
mod message;
mod plan;
mod policy;
mod protocol;
mod report;
#[cfg(test)]
mod tests;
mod validation;

pub use account_card::{AccountCard, load_operator_key};
pub use command::{Arguments, run};
pub use error::{CeremonyError, Misbehavior};
pub use key_arguments::KeyArguments;
pub use policy::{check_identity, check_ip_versions, check_new_address, check_spare_operator};
pub use report::Report;
