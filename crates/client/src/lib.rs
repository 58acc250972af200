//! The library with which a bank submits transfers and reads the ledger.
//!
//! A [`Client`] trusts nothing but certificates: every [`CertifiedEntry`] that it returns has been
//! verified against the genesis. It bundles transfers, chooses gateways, and resubmits through
//! others when one fails. It needs a tokio runtime and performs no file I/O, except through
//! the PKCS#11 token that may hold its signing key.
//!
//! ```no_run
//! # use std::sync::Arc;
//! # use pelham_client::{Client, ClientOptions, Transfer, TransferResult};
//! # use pelham_crypto::signature::SigningKey;
//! # use pelham_types::{AccountId, CurrencyCode, Network};
//! # async fn pay(network: Arc<Network>, key: SigningKey) -> Result<(), Box<dyn std::error::Error>> {
//! let client = Client::new(network, AccountId(0), key, ClientOptions::default())?;
//! let transfer = Transfer::new(AccountId(1), CurrencyCode(*b"EUR"), 12_550).with_payload("invoice 4711");
//! match client.transfer(transfer).await? {
//!     TransferResult::Certified(entry) => println!("{:?}", entry.to_receipt()),
//!     TransferResult::Open(first) => println!("{:?}", client.wait_for_completion(&first, 0).await?),
//!     TransferResult::Conflict(original) => println!("the id was used by {original:?}"),
//!     TransferResult::Unverified(original) => println!("this may be a retry of {original:?}"),
//!     TransferResult::NoCreditorKey => println!("submit it again once the creditor has a key"),
//!     TransferResult::Unknown => println!("submit the same transfer again"),
//! }
//! # Ok(())
//! # }
//! ```
//!
//! | module | job |
//! | --- | --- |
//! | `submission` | backpressure, bundling, and the connections to gateways |
//! | `matching`, `fingerprint` | the result that follows from an entry, without I/O |
//! | `routing` | the choice of gateways and hedging, as a state machine without I/O |
//! | `read` | verified reads with failover, and the stream of transfers |
//! | `completion`, `payment_stream` | the final entries of reserved and queued payments |
//! | `key_follower` | the choice of the member's own key |
//! | `encryption` | the choice of each payload's keys |
//! | `proof` | verification of certificates and Merkle proofs |

#![forbid(unsafe_code)]

mod action;
mod client;
mod completion;
mod connect;
mod credentials;
mod encryption;
mod endpoint;
mod error;
mod fingerprint;
mod header_cache;
mod key_follower;
mod linked_transfers;
mod matching;
mod payment_stream;
mod proof;
mod read;
mod recent_map;
#[doc(hidden)]
pub mod routing;
mod stopwatch;
mod submission;
mod transfer;

pub use client::{Client, ClientOptions};
pub use completion::PaymentKey;
pub use credentials::KeyLoader;
pub use endpoint::get_unix_time_ms;
pub use error::{KeyError, ReadError, SubmitError};
pub use fingerprint::FingerprintKeys;
pub use header_cache::HeaderCache;
pub use linked_transfers::LinkedTransfers;
pub use matching::Step;
pub use payment_stream::PaymentStream;
pub use pelham_types::client_protocol::{Cursor, PayloadResult};
pub use proof::CertifiedEntry;
pub use read::{
    CertifiedBlock, LedgerSource, Lookup, ReadOptions, StreamOptions, StreamedTransfer,
    TransferContent, TransferStream,
};
pub use recent_map::RecentMap;
pub use routing::Statistics;
pub use submission::{Overload, get_key_retirement_time};
pub use transfer::{
    Mode, PendingTransfer, Reference, ResultHandler, Slot, Transfer, TransferResult,
};
