//! Authenticated links that carry opaque bytes.
//!
//! Every endpoint has an [`Identity`]: an Ed25519 key and the id of its network. Every link starts
//! with a mutual TLS 1.3 handshake pinned to known keys.
//! A [`stream`] carries length-prefixed messages for clients and for requests between peers.

mod blocking_signer;
mod error;
pub mod stream;
mod tls;

pub use error::NetworkError;
pub use tls::{Identity, PublicKey};
