//! Integration tests of `pelham-mesh`.

mod endpoints;
mod sockets;
