//! Authenticated links that carry opaque bytes.
//!
//! Every endpoint has an [`Identity`]: an Ed25519 key and the id of its network. Every link starts
//! with a mutual TLS 1.3 handshake pinned to known keys.
//!
//! - [`stream`] carries length-prefixed messages for clients and for bulk requests between peers.
//! - [`mesh`] carries the validators' all-to-all frames, and resumes at once after an outage.

mod error;
pub mod mesh;
pub mod stream;
mod tls;

pub use error::NetworkError;
pub use tls::{Identity, PublicKey};
