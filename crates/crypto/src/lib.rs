//! Cryptographic primitives of Pelham. The crate performs no I/O and reads no clock.
//!
//! | module | construction |
//! | --- | --- |
//! | [`signature`] | Ed25519 with the ZIP 215 validity rules |
//! | [`threshold`] | threshold BLS12-381 certificates |
//! | [`encryption`] | HPKE, for secret shares |
//! | [`ring`] | a ring VRF built on Triptych, for secret leader election |
//! | [`merkle`] | BLAKE3 Merkle trees with range proofs |
//! | [`erasure`] | Reed-Solomon chunks under a Merkle root |
//! | [`envelope`] | payload encryption: X25519, and AES-256-CTR with a BLAKE3 synthetic IV |
//!
//! `docs/internals/cryptography.md` specifies every encoding, equation and domain separator.

#[macro_use]
mod encoding;

pub mod encryption;
pub mod envelope;
pub mod erasure;
mod error;
mod hash;
mod hash_lanes;
#[cfg(test)]
mod kernel_tests;
pub mod merkle;
mod multiscalar;
pub mod ring;
mod short_hash;
pub mod signature;
pub mod threshold;
mod validator_index;

pub use error::CryptoError;
pub use hash::{Digest, hash_bytes, hash_value};
pub use hash_lanes::{hash_each, hash_values};
pub use short_hash::ShortHashKey;
pub use validator_index::{ValidatorIndex, ValidatorIndexes};
