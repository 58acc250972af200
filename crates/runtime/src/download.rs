//! Drives the snapshot download and the backfill over the peers' service connections.

use std::{
    net::IpAddr,
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use pelham_snapshot::{Download, DownloadStatus, OutgoingRequest, POLL_INTERVAL_US};
use pelham_sync::ConnectionPool;
use pelham_tls::Identity;
use pelham_types::Network;
use tokio::{runtime::Handle, sync::watch};

use crate::{RuntimeError, inbox::Inbox};

/// Verifies and writes on the calling thread, while the service threads receive.
pub(crate) struct DownloadDriver {
    /// The peers' keys and addresses can change during a download.
    pub networks: watch::Receiver<Arc<Network>>,
    pub identity: Identity,
    pub source_ip: Option<IpAddr>,
    pub runtime: Handle,
    pub inbox: Arc<Inbox>,
}

impl DownloadDriver {
    fn create_pool(&self, networks: &mut watch::Receiver<Arc<Network>>) -> Arc<ConnectionPool> {
        let network = networks.borrow_and_update().clone();
        ConnectionPool::new(network, self.identity.clone(), self.source_ip).into()
    }

    /// Returns once `download` has finished or the validator is stopping.
    pub fn run_download(
        &self,
        download: &mut impl Download,
        publish_status: impl Fn(DownloadStatus),
    ) -> Result<(), RuntimeError> {
        let (sender, responses) = mpsc::channel();
        let started_at = Instant::now();
        let read_clock_us = move || started_at.elapsed().as_micros() as u64;
        let mut networks = self.networks.clone();
        let mut client = self.create_pool(&mut networks);
        while !download.get_status().is_finished && !self.inbox.is_stop_requested() {
            if networks.has_changed().unwrap_or(false) {
                client = self.create_pool(&mut networks);
            }
            for OutgoingRequest { id, peer, request } in download.poll_requests(read_clock_us()) {
                let (client, sender) = (client.clone(), sender.clone());
                self.runtime.spawn(async move {
                    let send_event = |response| _ = sender.send((read_clock_us(), id, response));
                    let response =
                        client.send_extensible_request(peer, &request, || send_event(None));
                    send_event(Some(response.await));
                });
            }
            let timeout_us = if download.write_data()? { 0 } else { POLL_INTERVAL_US };
            publish_status(download.get_status());
            let first = responses.recv_timeout(Duration::from_micros(timeout_us));
            for (arrived_at_us, id, response) in first.into_iter().chain(responses.try_iter()) {
                match response {
                    Some(response) => download.handle_response(arrived_at_us, id, response),
                    None => download.extend_timeout(read_clock_us(), id),
                }
            }
        }
        Ok(())
    }
}
