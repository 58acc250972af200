//! Requests between validators that use their own connections, so they never delay frames.
//!
//! - [`SyncService::send_request`] and [`SyncService::serve_connection`] exchange
//!   [`PeerRequest`]s and [`PeerResponse`]s.
//! - [`SyncService::read_payloads`] returns any certified transfer's payload, from slices of its
//!   holders' chunks. It trusts only what the debtor signed.
//! - [`SyncService::run_repair`] recomputes the chunks that this validator missed, and
//!   [`SyncService::get_repair_status`] reports its progress.
//!
//! | module | job |
//! | --- | --- |
//! | `pool` | spare connections for blocks, batches and certificates, and those of a snapshot download |
//! | `holders` | connections that stay open after their first use, and the peers' ranks |
//! | `downlink` | extending timeouts while this validator's own link is saturated |
//! | `collector` | asks holders until each of some bundles has enough pieces |
//! | `payloads`, `chunks` | decoding from slices, and from whole chunks with proofs |
//! | `repair`, `repair_status` | chunk repair, and the number of lost batches |
//! | `certificates` | fetching certificates for long gaps in the history |
//! | `server`, `throttle` | answering peers within a budget |
//!
//! All of it needs a tokio runtime. Disk reads and erasure coding run on its blocking threads.

#![forbid(unsafe_code)]

mod blocking;
mod certificates;
mod chunks;
mod clock;
mod collector;
mod dialer;
mod downlink;
mod holders;
mod payloads;
mod pool;
mod repair;
mod repair_status;
mod server;
mod throttle;

use std::{net::IpAddr, sync::Arc};

use parking_lot::Mutex;
use pelham_execution::Store;
use pelham_tls::Identity;
use pelham_types::{
    Epoch, Network, ValidatorIndex,
    peer_protocol::{PeerRequest, PeerResponse},
};
use tokio::sync::Notify;

pub use self::{
    blocking::measure_cpu_time,
    payloads::{LIVE_HEIGHT_COUNT, PayloadError, PayloadLocation},
    pool::ConnectionPool,
    repair_status::RepairStatus,
    throttle::{Permit, Throttle},
};
use self::{
    downlink::RequestMeter,
    holders::{Holders, Priority},
    repair_status::RepairReports,
    server::Server,
};

/// Replaces the response to a peer's request, or returns `None` to send nothing. For fault tests.
pub type ResponseFilter =
    Arc<dyn Fn(ValidatorIndex, &PeerRequest, PeerResponse) -> Option<PeerResponse> + Send + Sync>;

/// The arguments of [`SyncService::new`].
pub struct SyncSetup {
    /// The network, whose genesis has the peers' service addresses.
    pub network: Arc<Network>,
    /// This validator's index.
    pub own_index: ValidatorIndex,
    /// This validator's TLS identity.
    pub identity: Identity,
    /// The local address of outgoing connections, or `None` to let the operating system choose.
    pub source_ip: Option<IpAddr>,
    /// The least time between two steps of routine repair.
    pub min_repair_interval: std::time::Duration,
    /// This validator's store.
    pub store: Arc<Store>,
    /// `None` for an honest validator.
    pub response_filter: Option<ResponseFilter>,
}

/// One validator's client and server for peer requests.
pub struct SyncService {
    network: Arc<Network>,
    own_index: ValidatorIndex,
    min_repair_interval: std::time::Duration,
    store: Arc<Store>,
    pool: ConnectionPool,
    live_holders: Holders,
    background_holders: Holders,
    server: Server,
    repair_reports: Mutex<RepairReports>,
    /// Wakes the task that counts the lost batches.
    count_requested: Notify,
    /// Wakes the repair after a count above 0.
    loss_found: Notify,
}

impl SyncService {
    /// Creates the client and the server. Connections are opened on first use.
    pub fn new(setup: SyncSetup) -> Arc<Self> {
        let SyncSetup { network, own_index, min_repair_interval, store, .. } = setup;
        let pool = ConnectionPool::new(network.clone(), setup.identity, setup.source_ip);
        let [live_holders, background_holders] = [Priority::Live, Priority::Background]
            .map(|priority| Holders::new(pool.dialer.clone(), own_index, store.clone(), priority));
        Arc::new(Self {
            server: Server::new(network.bounds, setup.response_filter),
            network,
            own_index,
            min_repair_interval,
            store,
            pool,
            live_holders,
            background_holders,
            repair_reports: Mutex::default(),
            count_requested: Notify::new(),
            loss_found: Notify::new(),
        })
    }

    /// Dials the validators of `epoch` from now on, and closes the connections to their predecessors.
    pub fn set_epoch(&self, epoch: Arc<Epoch>) {
        let previous = std::mem::replace(&mut *self.pool.dialer.epoch.lock(), epoch.clone());
        self.pool.dialer.downlink.set_bounds(epoch.validator_set.get_bounds());
        for peer in epoch.validator_set.list_changed_indexes(&previous.validator_set).iter() {
            self.pool.close_connections(peer);
            self.live_holders.close_connection(peer);
            self.background_holders.close_connection(peer);
        }
    }

    /// Opens the standing connections to the current epoch's holders in the background, and again
    /// after each failure, where round trips are long. Otherwise each opens with its first request.
    pub fn keep_connections_open(&self) {
        self.live_holders.keep_connections_open();
    }

    /// Like [`Self::send_request`], but calls `extend_timeout` periodically while the request's
    /// connection delivers over a saturated link. The caller should not repeat the request meanwhile.
    pub async fn send_extensible_request(
        &self,
        peer: ValidatorIndex,
        request: PeerRequest,
        extend_timeout: impl Fn(),
    ) -> PeerResponse {
        let meter = Arc::default();
        let response = self.send_metered_request(peer, request, &meter);
        self.pool.dialer.downlink.report_extensions(&meter, response, extend_timeout).await
    }

    /// Sends `request` to `peer`, and returns its unverified response, or `Unavailable` after a
    /// failure or a timeout. It waits behind another request only if no spare connection is allowed.
    pub async fn send_request(&self, peer: ValidatorIndex, request: PeerRequest) -> PeerResponse {
        self.send_metered_request(peer, request, &Arc::default()).await
    }

    async fn send_metered_request(
        &self,
        peer: ValidatorIndex,
        request: PeerRequest,
        meter: &Arc<RequestMeter>,
    ) -> PeerResponse {
        if self.pool.dialer.epoch.lock().validator_set.get_validator(peer).is_none() {
            return PeerResponse::Unavailable;
        }
        // Only the holders of chunks have standing connections.
        let is_spare_used = usize::from(peer) >= self.network.genesis_bounds.validator_count
            || self.pool.has_idle_connection(peer)
            || (!self.live_holders.is_idle(peer) && self.pool.dialer.try_reserve_spare());
        match is_spare_used {
            true => self.pool.send_metered_request(peer, &request, meter).await,
            false => self.live_holders.send_request(peer, request, meter).await,
        }
    }
}
