//! Hashing to scalars and points, for secret keys, nonces and generators.

use borsh::BorshSerialize;
use curve25519_dalek::{RistrettoPoint, Scalar};
use zeroize::{ZeroizeOnDrop, Zeroizing};

/// The extendable output of `BLAKE3(borsh(domain) || borsh(value))`.
#[derive(ZeroizeOnDrop)]
pub struct HashStream(blake3::OutputReader);

impl HashStream {
    pub fn new(domain: &str, value: &impl BorshSerialize) -> Self {
        let mut hasher = Zeroizing::new(blake3::Hasher::new());
        (domain, value).serialize(&mut *hasher).expect("writing to a hasher cannot fail");
        Self(hasher.finalize_xof())
    }

    /// Returns a uniform scalar from the next 64 bytes.
    pub fn read_scalar(&mut self) -> Scalar {
        Scalar::from_bytes_mod_order_wide(&self.read_block())
    }

    /// Returns a uniform point of unknown discrete logarithm from the next 64 bytes.
    pub fn read_point(&mut self) -> RistrettoPoint {
        RistrettoPoint::from_uniform_bytes(&self.read_block())
    }

    fn read_block(&mut self) -> Zeroizing<[u8; 64]> {
        let mut block = Zeroizing::new([0; 64]);
        self.0.fill(&mut block[..]);
        block
    }
}
