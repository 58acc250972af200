//! Unordered, repeated datagrams between all validators.
//!
//! Under full attack the last vote of a quorum may come from a validator that is reachable for a
//! millisecond. So every packet counts by itself: there is no handshake, no order and no link that
//! is up or down. The application publishes *messages*, each under a *topic*. A message is repeated
//! to each recipient until that recipient acknowledges it or the application retires its topic.
//!
//! [`Endpoint`] is the protocol, with no socket or clock. [`Mesh`] runs it over encrypted UDP.
//!
//! # Guarantees
//!
//! - A message whose topic stays live reaches every recipient that is reachable for long enough,
//!   and reaches it again if it restarts. It may arrive twice, and in any order.
//! - A healthy link carries each message once, and its acknowledgements ride on those packets.
//! - A link that lags gets its unacknowledged messages about once per repeat interval, whether or
//!   not the peer is heard.
//! - Whatever a peer sends or withholds, it draws at most one repeat and one acknowledgement per
//!   interval, of a bounded mean size, and it occupies bounded memory.
//! - Packet sizes and times depend only on message sizes, priorities, publication times and the network.

mod endpoint;
#[cfg(any(test, feature = "fuzzing"))]
pub mod fuzzing;
mod id_window;
mod link;
mod messages;
mod packet;
mod packet_size;
mod partial_message;
mod pauses;
mod prefetch;
mod range_set;
mod receiver;
mod sender;
mod socket;

pub use endpoint::{Connectivity, Endpoint, EndpointConfig, PacketSink};
pub use link::{LinkStatus, LinkTiming, Reception};
pub use messages::{Content, Publication};
pub use packet::{MAX_MESSAGE_BYTES, PacketId, feign_loss};
pub use sender::Priority;
pub use socket::{Mesh, MeshConfig, MeshError, MeshPeer, PacketFilter, Resolver, Waker};
