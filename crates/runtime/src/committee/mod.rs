//! The files and sockets of a validator's membership in the committee.

mod key_file;
mod keygen;
mod membership;
mod server;

pub use self::keygen::{NewValidator, prepare_key_rotation};
pub(crate) use self::{
    membership::{LocalMember, build_cryptography, list_listen_addresses},
    server::{CommitteeServer, Role},
};
