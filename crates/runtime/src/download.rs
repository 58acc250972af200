//! Drives the snapshot download and the backfill over the peers' service connections.

use std::{
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use pelham_snapshot::{Download, DownloadStatus, OutgoingRequest, POLL_INTERVAL_US};
use pelham_sync::ConnectionPool;
use tokio::runtime::Handle;

use crate::{RuntimeError, inbox::Inbox};

/// Verifies and writes on the calling thread, while the service threads receive.
pub(crate) struct DownloadDriver {
    pub client: Arc<ConnectionPool>,
    pub runtime: Handle,
    pub inbox: Arc<Inbox>,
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
        while !download.get_status().is_finished && !self.inbox.is_stop_requested() {
            for OutgoingRequest { id, peer, request } in download.poll_requests(read_clock_us()) {
                let (client, sender) = (self.client.clone(), sender.clone());
                self.runtime.spawn(async move {
                    let response = client.send_request(peer, &request).await;
                    sender.send((read_clock_us(), id, response)).ok();
                });
            }
            let timeout_us = if download.write_data()? { 0 } else { POLL_INTERVAL_US };
            publish_status(download.get_status());
            let first = responses.recv_timeout(Duration::from_micros(timeout_us));
            for (arrived_at_us, id, response) in first.into_iter().chain(responses.try_iter()) {
                download.handle_response(arrived_at_us, id, response);
            }
        }
        Ok(())
    }
}
