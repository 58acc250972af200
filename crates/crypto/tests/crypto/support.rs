//! Non-canonical encodings.

use curve25519_dalek::Scalar;

/// Returns a second encoding of the canonical `scalar`: the integer plus the group order.
pub fn add_group_order(scalar: &[u8; 32]) -> [u8; 32] {
    let (order_minus_one, mut carry) = ((-Scalar::ONE).to_bytes(), 1);
    std::array::from_fn(|offset| {
        let sum = u16::from(scalar[offset]) + u16::from(order_minus_one[offset]) + carry;
        carry = sum >> 8;
        sum as u8
    })
}
