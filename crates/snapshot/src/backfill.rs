//! Downloads the headers, certificates, blocks and batches of the heights that a store lacks,
//! because they precede its snapshot or are damaged.

use std::sync::Arc;

use pelham_execution::{HistoryFetcher, Store, StoreError};
use pelham_types::peer_protocol::PeerResponse;

use crate::{
    Download, DownloadSetup, DownloadStatus, OutgoingRequest, ResponseProgress, SpanQueue,
};

/// After this long without a block, the written ones become readable, and the own files are tried again.
const STALL_TIMEOUT_US: u64 = 2_000_000;
/// After this long without a useful response, later missing heights go first.
const SKIP_TIMEOUT_US: u64 = 30_000_000;

/// Fetches several spans at once, and gives their blocks to the store's fetcher in order.
pub struct Backfill {
    fetcher: HistoryFetcher,
    spans: SpanQueue,
    polled_at_us: u64,
    written_at_us: u64,
    progressed_at_us: u64,
}

impl Backfill {
    /// Returns `None` if `store` has no missing heights.
    pub fn start(setup: DownloadSetup, store: &Arc<Store>) -> Result<Option<Self>, StoreError> {
        let Some(fetcher) = HistoryFetcher::start(store)? else { return Ok(None) };
        tracing::info!("backfilling the history's missing or damaged heights");
        let spans = SpanQueue::new(setup, 0);
        let mut backfill =
            Self { fetcher, spans, polled_at_us: 0, written_at_us: 0, progressed_at_us: 0 };
        backfill.write_data().map(|_| Some(backfill))
    }

    fn restart_spans(&mut self) {
        self.spans.restart_at(self.fetcher.get_download_heights().start);
    }

    fn handle_stall(&mut self) -> Result<(), StoreError> {
        self.written_at_us = self.polled_at_us;
        self.fetcher.publish_copies()?;
        let is_skip_due = self.polled_at_us >= self.progressed_at_us + SKIP_TIMEOUT_US;
        // A lost object may have returned, whose heights no peer has.
        if self.fetcher.process_local_height()? || (is_skip_due && self.fetcher.skip_download()?) {
            self.restart_spans();
        }
        Ok(())
    }
}

impl Download for Backfill {
    fn handle_response(&mut self, now_us: u64, id: u64, response: PeerResponse) {
        if self.spans.handle_response(now_us, id, response) {
            self.progressed_at_us = now_us;
        }
    }

    fn record_progress(&mut self, now_us: u64, id: u64, progress: ResponseProgress) {
        self.spans.record_progress(now_us, id, progress);
    }

    fn poll_requests(&mut self, now_us: u64) -> Vec<OutgoingRequest> {
        self.polled_at_us = now_us;
        self.spans.poll_requests(now_us, self.fetcher.get_download_heights().end)
    }

    fn write_data(&mut self) -> Result<bool, StoreError> {
        if self.fetcher.is_finished() {
            return Ok(false);
        }
        if self.fetcher.get_download_heights().is_empty() {
            self.fetcher.process_local_height()?;
            self.restart_spans();
        } else if let Some(block) = self.spans.pop_block() {
            self.fetcher.append_block(block)?;
            if self.fetcher.get_download_heights().is_empty() {
                self.restart_spans();
            }
        } else if self.polled_at_us >= self.written_at_us + STALL_TIMEOUT_US {
            return self.handle_stall().map(|()| false);
        } else {
            return Ok(false);
        }
        (self.written_at_us, self.progressed_at_us) = (self.polled_at_us, self.polled_at_us);
        Ok(true)
    }

    fn get_status(&self) -> DownloadStatus {
        let heights = self.fetcher.get_download_heights();
        DownloadStatus {
            stored_count: self.fetcher.executed_count,
            total_count: Some(self.fetcher.executed_count + heights.end - heights.start),
            faulty_peers: self.spans.get_faulty_peers(),
            is_finished: self.fetcher.is_finished(),
        }
    }
}
