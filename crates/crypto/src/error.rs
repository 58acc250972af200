//! The error type of the crate.

/// Why a cryptographic operation failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant and fields")]
pub enum CryptoError {
    #[error("invalid {type_name}: expected {digit_count} hexadecimal digits")]
    InvalidHex { type_name: &'static str, digit_count: usize },
    #[error("invalid Ed25519 public key: expected a curve point of large order")]
    InvalidPublicKey,
    #[error("invalid secret share: expected a nonzero big-endian scalar below the group order")]
    InvalidSecretShare,
    #[error("invalid committee key: expected a compressed G2 point other than the identity")]
    InvalidCommitteeKey,
    #[error("invalid share key at index {index}: expected a compressed G2 point")]
    InvalidShareKey { index: usize },
    #[error("invalid quorum {quorum} of {member_count}: expected 1 <= quorum <= members <= 1024")]
    InvalidQuorum { quorum: usize, member_count: usize },
    #[error("the share keys and the committee key lie on no polynomial of degree quorum - 1")]
    InconsistentShareKeys,
    #[error("invalid ring size {size}: expected 2 to 1024 keys")]
    InvalidRingSize { size: usize },
    #[error("invalid ring key at index {index}: expected a non-identity Ristretto point")]
    InvalidRingKey { index: usize },
    #[error("the ring key at index {index} repeats an earlier key; ring keys must be distinct")]
    DuplicateRingKey { index: usize },
    #[error("the ring secret key belongs to no member of the ring; check the key and the genesis")]
    NotRingMember,
    #[error("got {chunk_count} distinct valid chunks; reconstruction requires {required_count}")]
    InsufficientChunks { chunk_count: usize, required_count: usize },
    #[error("the chunk root does not commit to a valid encoding of any data of the stated length")]
    InvalidEncoding,
}
