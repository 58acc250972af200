//! Downloads the headers, certificates, blocks and batches of old heights, oldest first.

use std::{collections::VecDeque, sync::Arc};

use pelham_execution::{BackfillWriter, BlockSink, Store, StoreError};
use pelham_types::peer_protocol::{PeerRequest, PeerResponse};

use crate::{
    Download, DownloadSetup, DownloadStatus, OutgoingRequest,
    requests::{Requests, Verdict},
    span::Span,
};

const SPAN_HEIGHT_COUNT: u64 = 16;
/// The most spans that are fetched at a time.
const MAX_SPAN_COUNT: usize = 32;
/// While the spans hold this much, only the first gets requests.
const MAX_BUFFERED_BYTES: usize = 64 << 20;
/// After this long without a block, the written ones become readable.
const STALL_TIMEOUT_US: u64 = 2_000_000;

/// Fetches several spans at once, and writes their blocks in order.
pub struct Backfill<Sink = BackfillWriter> {
    setup: DownloadSetup,
    writer: Sink,
    spans: VecDeque<Span>,
    requests: Requests<PeerRequest>,
    polled_at_us: u64,
    written_at_us: u64,
}

impl Backfill {
    /// Returns `None` if `store` has no missing heights.
    pub fn start(setup: DownloadSetup, store: &Arc<Store>) -> Result<Option<Self>, StoreError> {
        Ok(store.take_backfill_writer()?.map(|writer| {
            tracing::info!(heights = ?writer.get_remaining_heights(), "backfilling the history");
            Self::new(setup, writer)
        }))
    }
}

impl<Sink: BlockSink> Backfill<Sink> {
    /// Starts a download of the remaining heights of `writer`.
    pub fn new(setup: DownloadSetup, writer: Sink) -> Self {
        let requests = Requests::new(&setup);
        Self { setup, writer, spans: VecDeque::new(), requests, polled_at_us: 0, written_at_us: 0 }
    }

    /// Ends the download.
    pub fn into_writer(self) -> Sink {
        self.writer
    }

    fn add_spans(&mut self) {
        let remaining = self.writer.get_remaining_heights();
        let mut start = self.spans.back().map_or(remaining.start, |span| span.heights.end);
        while self.spans.len() < MAX_SPAN_COUNT && start < remaining.end {
            let end = remaining.end.min(start + SPAN_HEIGHT_COUNT);
            self.spans.push_back(Span::new(start..end));
            start = end;
        }
    }
}

impl<Sink: BlockSink> Download for Backfill<Sink> {
    fn handle_response(&mut self, now_us: u64, id: u64, response: PeerResponse) {
        let Some(request) = self.requests.take_request(id) else { return };
        let is_waiting = |span: &&mut Span| span.build_request().as_ref() == Some(&request.subject);
        let Some(span) = self.spans.iter_mut().find(is_waiting) else { return };
        let verdict = match (&request.subject, response) {
            (PeerRequest::Headers(_), PeerResponse::Headers(headers)) => {
                span.add_headers(&self.setup, request.peer, headers)
            }
            (PeerRequest::Bodies { .. }, PeerResponse::Bodies(bodies)) => {
                span.add_bodies(&self.setup, bodies)
            }
            _ => Verdict::Empty,
        };
        self.requests.record_verdict(now_us, &request, verdict);
    }

    fn extend_timeout(&mut self, now_us: u64, id: u64) {
        self.requests.extend_timeout(now_us, id);
    }

    fn poll_requests(&mut self, now_us: u64) -> Vec<OutgoingRequest> {
        self.polled_at_us = now_us;
        self.requests.expire_requests(now_us);
        self.add_spans();
        let buffered_bytes: usize = self.spans.iter().map(|span| span.buffered_bytes).sum();
        let span_count = if buffered_bytes < MAX_BUFFERED_BYTES { MAX_SPAN_COUNT } else { 1 };
        for span in self.spans.iter().take(span_count) {
            if let Some(request) = span.build_request() {
                self.requests.start_request(now_us, request.clone(), span.excluded_peers, request);
            }
        }
        std::mem::take(&mut self.requests.outgoing)
    }

    fn write_data(&mut self) -> Result<bool, StoreError> {
        let Some(block) = self.spans.front_mut().and_then(Span::pop_block) else {
            if self.polled_at_us >= self.written_at_us + STALL_TIMEOUT_US {
                self.writer.publish_blocks()?;
            }
            return Ok(false);
        };
        self.written_at_us = self.polled_at_us;
        let height = block.header.height;
        self.spans.pop_front_if(|span| span.heights.end == height + 1);
        self.writer.append_block(block)?;
        if self.get_status().is_finished {
            tracing::info!(height, "backfilled the history");
        }
        Ok(true)
    }

    fn get_status(&self) -> DownloadStatus {
        let remaining = self.writer.get_remaining_heights();
        DownloadStatus {
            stored_count: remaining.start - 1,
            total_count: Some(remaining.end - 1),
            faulty_peers: self.requests.faulty_peers,
            is_finished: remaining.is_empty(),
        }
    }
}
