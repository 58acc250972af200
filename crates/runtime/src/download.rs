//! Drives the snapshot download and the backfill over connections to the validators' service addresses.

use std::{
    net::IpAddr,
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use pelham_client::LedgerSource;
use pelham_snapshot::{
    Download, DownloadStatus, OutgoingRequest, POLL_INTERVAL_US, ResponseProgress,
};
use pelham_sync::ConnectionPool;
use pelham_tls::Identity;
use pelham_types::{
    Network, ValidatorIndex,
    peer_protocol::{PeerRequest, PeerResponse},
};
use tokio::{runtime::Handle, sync::watch};

use crate::{RuntimeError, inbox::Inbox};

/// Verifies and writes on the calling thread, while the service threads receive.
pub(crate) struct DownloadDriver {
    pub transport: Transport,
    pub runtime: Handle,
    pub inbox: Arc<Inbox>,
}

/// How a download authenticates.
#[derive(Clone)]
pub(crate) enum Transport {
    /// As a validator. The peers' keys and addresses can change during a download.
    Peer { networks: watch::Receiver<Arc<Network>>, identity: Identity, source_ip: Option<IpAddr> },
    /// As a member, for an observer.
    Client(Arc<LedgerSource>),
}

#[derive(Clone)]
enum Connections {
    Peer(Arc<ConnectionPool>),
    Client(Arc<LedgerSource>),
}

enum Event {
    Progress(ResponseProgress),
    Response(PeerResponse),
}

impl Transport {
    fn open_connections(&mut self) -> Connections {
        match self {
            Self::Peer { networks, identity, source_ip } => {
                let network = networks.borrow_and_update().clone();
                Connections::Peer(ConnectionPool::new(network, identity.clone(), *source_ip).into())
            }
            Self::Client(source) => Connections::Client(source.clone()),
        }
    }

    fn are_connections_outdated(&self) -> bool {
        matches!(self, Self::Peer { networks, .. } if networks.has_changed().unwrap_or(false))
    }
}

impl Connections {
    async fn send_request(
        &self,
        peer: ValidatorIndex,
        request: PeerRequest,
        report_progress: impl Fn(usize, bool),
    ) -> PeerResponse {
        match self {
            Self::Peer(pool) => pool.send_extensible_request(peer, &request, report_progress).await,
            Self::Client(source) => {
                source.send_request(peer, request, |x| report_progress(x, false)).await
            }
        }
    }
}

impl DownloadDriver {
    /// Returns once `download` has finished or the validator is stopping.
    pub fn run_download(
        &self,
        download: &mut impl Download,
        publish_status: impl Fn(DownloadStatus),
    ) -> Result<(), RuntimeError> {
        let (sender, responses) = mpsc::channel();
        let started_at = Instant::now();
        let read_clock_us = move || started_at.elapsed().as_micros() as u64;
        let mut transport = self.transport.clone();
        let mut client = transport.open_connections();
        while !download.get_status().is_finished && !self.inbox.is_stop_requested() {
            if transport.are_connections_outdated() {
                client = transport.open_connections();
            }
            for OutgoingRequest { id, peer, request } in download.poll_requests(read_clock_us()) {
                let (client, sender) = (client.clone(), sender.clone());
                self.runtime.spawn(async move {
                    let send_event = |event| _ = sender.send((read_clock_us(), id, event));
                    let report_progress = |received_bytes, is_extended| {
                        send_event(Event::Progress(ResponseProgress {
                            received_bytes,
                            is_extended,
                        }));
                    };
                    let response = client.send_request(peer, request, report_progress).await;
                    send_event(Event::Response(response));
                });
            }
            let timeout_us = if download.write_data()? { 0 } else { POLL_INTERVAL_US };
            publish_status(download.get_status());
            let first = responses.recv_timeout(Duration::from_micros(timeout_us));
            for (arrived_at_us, id, event) in first.into_iter().chain(responses.try_iter()) {
                match event {
                    Event::Response(response) => {
                        download.handle_response(arrived_at_us, id, response)
                    }
                    Event::Progress(progress) => {
                        download.record_progress(arrived_at_us, id, progress)
                    }
                }
            }
        }
        Ok(())
    }
}
