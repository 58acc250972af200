//! Fetches a certificate for each interval of old heights that has none.

use std::{collections::VecDeque, time::Duration};

use pelham_execution::StoreError;
use pelham_types::peer_protocol::{PeerRequest, PeerResponse};
use tokio::time::sleep;

use crate::{SyncService, blocking::run_blocking};

/// Limits the reads of the archive, which each start repeats for the whole history.
const STEP_INTERVAL: Duration = Duration::from_millis(50);
/// The wait after a failed step, and while no interval is due.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

impl SyncService {
    /// Runs for as long as the validator does. Returns only if a write fails.
    pub(crate) async fn fill_certificate_gaps(&self) -> StoreError {
        let (mut next_height, mut gaps, mut peer_position) = (1, VecDeque::new(), 0);
        loop {
            let mut has_progressed = false;
            if let Some(interval) = self.store.get_certificate_interval(next_height) {
                let (store, heights) = (self.store.clone(), interval.clone());
                // After an error, the interval awaits the archive, the backfill or a restoration.
                if let Ok(is_covered) =
                    run_blocking(move || store.has_certificate_in(heights)).await
                {
                    (next_height, has_progressed) = (interval.end, true);
                    gaps.extend((!is_covered).then_some(interval));
                }
            }
            if let Some(interval) = gaps.pop_front() {
                let epoch = self.pool.dialer.epoch.lock().clone();
                let mut peers = Vec::from_iter(epoch.validator_set.iter_validators().map(|x| x.0));
                peers.retain(|peer| *peer != self.own_index);
                let peer = peers[(usize::from(self.own_index) + peer_position) % peers.len()];
                let (request, meter) =
                    (PeerRequest::Certificate(interval.start), Default::default());
                let response = self.send_metered_request(peer, request, &meter);
                let response = self.pool.dialer.downlink.abort_if_trickling(&meter, response).await;
                let (store, heights) = (self.store.clone(), interval.clone());
                let add_certificate = move || match response {
                    PeerResponse::Certificate(x) => store.add_fetched_certificate(heights, &x),
                    _ => Ok(false),
                };
                match run_blocking(add_certificate).await {
                    Ok(true) => {
                        tracing::info!(heights = ?interval, "fetched a missing certificate");
                        has_progressed = true;
                    }
                    Ok(false) => {
                        // A gap is retried with the next peer, and yields after all of them.
                        peer_position += 1;
                        match peer_position % peers.len() {
                            0 => gaps.push_back(interval),
                            _ => gaps.push_front(interval),
                        }
                    }
                    Err(error) => return error,
                }
            }
            sleep(if has_progressed { STEP_INTERVAL } else { RETRY_INTERVAL }).await;
        }
    }
}
