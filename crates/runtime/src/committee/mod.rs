//! A validator's membership in the committee: its epoch, its share and its part in resharing.

mod key_file;
mod keygen;
mod membership;
mod server;

pub use self::keygen::{NewValidator, prepare_key_rotation};
pub(crate) use self::{
    membership::{Membership, Seating},
    server::Role,
};
