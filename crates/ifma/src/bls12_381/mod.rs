//! Linear combinations in G1 and the pairing check, on public inputs only.

mod extension;
pub mod field;
mod g1;
mod pairing;

pub use self::g1::sum_g1_products;
pub use self::pairing::is_pairing_product_one;
