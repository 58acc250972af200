//! The two downloads of a validator that starts with an empty disk.
//!
//! 1. [`SnapshotDownload`] runs before the validator does, and writes a checkpoint at a recent
//!    certified height. The validator then recovers like any other that has lost its log.
//! 2. [`Backfill`] runs beside the validator, and writes the history below that height. It also
//!    replaces damaged heights.
//!
//! Both trust only certificates. They are state machines without sockets, threads or a clock, which
//! the runtime and the simulator drive through [`Download`].

#![forbid(unsafe_code)]

mod backfill;
mod head;
mod id_links;
mod requests;
mod snapshot;
mod span;
mod span_queue;

use std::sync::Arc;

use pelham_crypto::threshold::Certificate;
use pelham_execution::StoreError;
use pelham_types::{
    Cryptography, Header, MemberSet, Network, ValidatorIndex,
    peer_protocol::{PeerRequest, PeerResponse},
};

pub use self::{backfill::Backfill, snapshot::SnapshotDownload, span_queue::SpanQueue};

/// The longest time between two calls of [`Download::poll_requests`].
pub const POLL_INTERVAL_US: u64 = 20_000;

/// What a download knows about the network.
#[derive(Clone)]
pub struct DownloadSetup {
    /// The network.
    pub network: Arc<Network>,
    /// The downloading validator.
    pub own_index: ValidatorIndex,
    /// Verifies certificates in place of the network's committee key.
    pub cryptography: Option<Arc<dyn Cryptography>>,
    /// Orders the peers that are equally fast.
    pub seed: u64,
}

/// A request that the caller sends.
#[derive(Debug)]
pub struct OutgoingRequest {
    /// Identifies the response to [`Download::handle_response`].
    pub id: u64,
    /// The recipient.
    pub peer: ValidatorIndex,
    /// The request.
    pub request: PeerRequest,
}

/// How far an incomplete response is.
#[derive(Clone, Copy, Debug)]
pub struct ResponseProgress {
    /// The bytes on its connection since the request.
    pub received_bytes: usize,
    /// Whether they are arriving over a saturated link.
    pub is_extended: bool,
}

/// How far a download is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DownloadStatus {
    /// The number of IDs or heights that are stored.
    pub stored_count: u64,
    /// Their total number, or `None` until a snapshot has been chosen.
    pub total_count: Option<u64>,
    /// The peers that have sent false data.
    pub faulty_peers: MemberSet,
    /// Whether the result is durable.
    pub is_finished: bool,
}

/// A download from the peers. After an error it must be dropped.
pub trait Download {
    /// Verifies a response that arrived at `now_us`. A request may also get none.
    fn handle_response(&mut self, now_us: u64, id: u64, response: PeerResponse);

    /// Records that a part of the response to request `id` has arrived. The caller repeats this every
    /// [`EXTENSION_INTERVAL_US`](pelham_flow::config::EXTENSION_INTERVAL_US) until the rest has.
    fn record_progress(&mut self, now_us: u64, id: u64, progress: ResponseProgress);

    /// Returns the requests that are due.
    fn poll_requests(&mut self, now_us: u64) -> Vec<OutgoingRequest>;

    /// Writes the next part of the verified data to disk. Returns false if there was none.
    fn write_data(&mut self) -> Result<bool, StoreError>;

    /// Returns the progress.
    fn get_status(&self) -> DownloadStatus;
}

impl DownloadSetup {
    fn iter_peers(&self) -> impl Iterator<Item = ValidatorIndex> {
        self.network
            .epoch
            .validator_set
            .iter_validators()
            .map(|(index, _)| index)
            .filter(|peer| *peer != self.own_index)
    }

    fn verify_certificate(&self, header: &Header, certificate: &Certificate) -> bool {
        let digest = header.compute_digest(&self.network.id);
        match &self.cryptography {
            Some(cryptography) => cryptography.verify_certificate(&digest, certificate),
            None => self.network.committee.verify_certificate(&digest, certificate),
        }
    }
}
