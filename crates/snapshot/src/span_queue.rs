//! Fetches the verified blocks of consecutive heights, several spans at a time.

use std::collections::VecDeque;

use pelham_execution::BackfillBlock;
use pelham_types::{Height, MemberSet, peer_protocol::PeerResponse};

use crate::{
    DownloadSetup, OutgoingRequest, ResponseProgress,
    requests::{Requests, Verdict},
    span::{Span, Subject},
};

const SPAN_HEIGHT_COUNT: u64 = 16;
/// The most spans that are fetched at a time.
const MAX_SPAN_COUNT: usize = 32;
/// While the spans hold this much, only the first gets requests.
const MAX_BUFFERED_BYTES: usize = 64 << 20;

/// The network half of a [`Download`](crate::Download) of blocks.
pub struct SpanQueue {
    setup: DownloadSetup,
    spans: VecDeque<Span>,
    /// The height after the last span.
    next_height: Height,
    requests: Requests<Subject>,
}

impl SpanQueue {
    /// Creates a queue whose first block is that of `first_height`.
    pub fn new(setup: DownloadSetup, first_height: Height) -> Self {
        let requests = Requests::new(&setup);
        Self { setup, spans: VecDeque::new(), next_height: first_height, requests }
    }

    /// Drops all spans, and makes the block of `first_height` the next.
    pub fn restart_at(&mut self, first_height: Height) {
        self.spans.clear();
        self.next_height = first_height;
    }

    /// Returns the peers that have sent false data.
    pub fn get_faulty_peers(&self) -> MemberSet {
        self.requests.faulty_peers
    }

    /// See [`Download::handle_response`](crate::Download::handle_response). Returns whether
    /// `response` was useful.
    pub fn handle_response(&mut self, now_us: u64, id: u64, response: PeerResponse) -> bool {
        let Some(request) = self.requests.take_request(id) else { return false };
        let is_waiting = |span: &Span| span.get_subject().as_ref() == Some(&request.subject);
        let Some(index) = self.spans.iter().position(is_waiting) else { return false };
        let span = &mut self.spans[index];
        let verdict = match (&request.subject, response) {
            (Subject::Headers(_), PeerResponse::Headers(headers)) => {
                span.add_headers(&self.setup, request.peer, headers)
            }
            (Subject::Bodies { .. }, PeerResponse::Bodies(bodies)) => {
                span.add_bodies(&self.setup, bodies, request.expected_bytes)
            }
            _ => Verdict::Empty,
        };
        let is_useful = matches!(verdict, Verdict::Useful(_));
        // Only the first span blocks the others, so an outage splits no more than that.
        if index == 0
            && let Some(later_span) = span.count_response(&self.setup, is_useful)
        {
            self.spans.insert(1, later_span);
        }
        self.requests.record_verdict(now_us, &request, verdict);
        is_useful
    }

    /// See [`Download::record_progress`](crate::Download::record_progress).
    pub fn record_progress(&mut self, now_us: u64, id: u64, progress: ResponseProgress) {
        self.requests.record_progress(now_us, id, progress);
    }

    /// Returns the requests that are due for the heights below `end_height`, which are certified.
    pub fn poll_requests(&mut self, now_us: u64, end_height: Height) -> Vec<OutgoingRequest> {
        self.requests.expire_requests(now_us);
        while self.spans.len() < MAX_SPAN_COUNT && self.next_height < end_height {
            let start = self.next_height;
            self.next_height = end_height.min(start + SPAN_HEIGHT_COUNT);
            self.spans.push_back(Span::new(start..self.next_height));
        }
        let buffered_bytes: usize = self.spans.iter().map(|span| span.buffered_bytes).sum();
        let span_count = if buffered_bytes < MAX_BUFFERED_BYTES { MAX_SPAN_COUNT } else { 1 };
        let max_bytes = self.requests.get_max_response_bytes();
        for span in self.spans.iter().take(span_count) {
            if let Some(subject) = span.get_subject() {
                let (request, expected_bytes) = span.build_request(&subject, max_bytes);
                self.requests.start_request(
                    now_us,
                    subject,
                    span.excluded_peers,
                    request,
                    expected_bytes,
                );
            }
        }
        std::mem::take(&mut self.requests.outgoing)
    }

    /// Removes the next block, once it has all of its batches.
    pub fn pop_block(&mut self) -> Option<BackfillBlock> {
        let block = self.spans.front_mut()?.pop_block()?;
        self.spans.pop_front_if(|span| span.heights.end == block.header.height + 1);
        Some(block)
    }
}
