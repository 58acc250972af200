//! BLAKE3 digests of bytes and of Borsh-encoded values.

use std::cell::Cell;

use borsh::BorshSerialize;

/// A thread keeps its serialization buffer between calls only up to this capacity.
const MAX_RETAINED_BUFFER_BYTES: usize = 1 << 20;

define_public_value! {
    /// A 256-bit BLAKE3 digest.
    #[derive(Default)]
    Digest, 32
}

impl Digest {
    /// The all-zero value, which has no known preimage.
    pub const ZERO: Self = Self([0; 32]);
}

/// Returns `BLAKE3(bytes)`.
pub fn hash_bytes(bytes: &[u8]) -> Digest {
    Digest(blake3::hash(bytes).into())
}

/// Returns `BLAKE3(borsh(domain) || borsh(value))`.
///
/// # Panics
/// If `value` has no Borsh encoding, such as a collection of 2^32 elements.
pub fn hash_value(domain: &str, value: &(impl BorshSerialize + ?Sized)) -> Digest {
    thread_local! {
        static BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
    }
    // BLAKE3 uses SIMD across chunks only when it receives the input in one piece.
    let mut buffer = BUFFER.take();
    buffer.clear();
    (domain, value).serialize(&mut buffer).expect("a hashed value has a Borsh encoding");
    let digest = hash_bytes(&buffer);
    if buffer.capacity() <= MAX_RETAINED_BUFFER_BYTES {
        BUFFER.set(buffer);
    }
    digest
}
