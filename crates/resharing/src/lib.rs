//! Resharing of the threshold key to a new committee, and recovery of a lost share.
//!
//! Both are a [`Session`] of three steps, which an untrusted *coordinator* drives:
//!
//! | step | asks | for |
//! | --- | --- | --- |
//! | [`Step::OfferKeys`] | each recipient | one signed encryption key for each dealer |
//! | [`Step::Deal`] | each dealer | a polynomial's share keys, and its signed, encrypted values |
//! | [`Step::Combine`] | each recipient | the result of combining its values, or complaints |
//!
//! A complaint is the decryption key for one dealer. It lets the coordinator see that dealer's
//! invalid value, and reveals nothing else. `docs/internals/threshold-key.md` has the security argument.
//!
//! A key file can lose its new share after the resharing, so [`Step::CheckShare`] asks for it again
//! just before the activation.
//!
//! A [`Membership`] is the validator's side. Only [`TlsTransport`] has sockets or a clock, so the
//! simulator runs everything else.

#![forbid(unsafe_code)]

mod client;
mod coordinator;
mod envelope;
mod membership;
mod message;
mod participant;
mod request_queue;
mod session;
mod stored_keys;
mod transport;

pub use client::CommitteeClient;
pub use coordinator::{Coordinator, SessionError, StepSender};
pub use membership::{
    EpochKeys, KeyStore, KeyStoreError, Membership, MembershipError, MembershipSetup, Requester,
    Responder,
};
pub use message::{Dealing, KeyOffer, Reply, Request, Response, Step, Subshare};
pub use participant::{Participant, Refusal};
pub use pelham_signer::Signer;
pub use request_queue::RequestQueue;
pub use session::{Purpose, Session};
pub use stored_keys::{IdentityKeys, StoredKeys};
pub use transport::{MAX_MESSAGE_BYTES, TlsTransport, Transport};
