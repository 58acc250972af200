//! Verifies the history of a *span* of consecutive heights.
//!
//! Trust flows from a certificate back along the headers, and from each header to its block and
//! that block's batches. So a span needs no other span.

use std::{collections::VecDeque, ops::Range, sync::Arc};

use pelham_crypto::threshold::Certificate;
use pelham_execution::{BackfillBlock, MAX_RESPONSE_BYTES};
use pelham_types::{
    Batch, FullBlock, HashedBatch, Header, Height, MemberSet, ValidatorIndex,
    peer_protocol::PeerRequest,
};

use crate::{DownloadSetup, requests::Verdict};

/// A peer that omits certificates lengthens receipts. Headers with fewer than one certificate in
/// this many are combined from f + 1 peers.
const MAX_HEADERS_PER_CERTIFICATE: usize = 4;
/// The largest factor by which a short response counts as slower.
const MAX_SHORTFALL_FACTOR: usize = 32;
/// The usual sizes of a header with its certificate, of an empty block, and of an entry's part of a batch.
const HEADER_BYTES: usize = 200;
const BLOCK_BYTES: usize = 512;
const ENTRY_BYTES: usize = 80;

/// The next missing data of a span. Requests for it may differ in how much more they name.
#[derive(Clone, Debug, PartialEq)]
pub enum Subject {
    Headers(Range<Height>),
    Bodies { height: Height, skipped_count: u16 },
}

/// The verified and unwritten part of a span.
#[derive(Default)]
pub struct Span {
    pub heights: Range<Height>,
    /// The peers whose headers had too few certificates.
    pub excluded_peers: MemberSet,
    /// The size of the batches in `blocks`.
    pub buffered_bytes: usize,
    has_headers: bool,
    /// The responses without useful data since the last one with any.
    refusal_count: usize,
    /// Whether its requests have kept failing. Then one peer's headers suffice, and each request for
    /// bodies names one height.
    is_stalled: bool,
    /// The headers of the heights after `blocks`.
    headers: VecDeque<(Header, Option<Certificate>)>,
    /// Only the last may lack batches.
    blocks: VecDeque<BackfillBlock>,
}

impl Span {
    pub fn new(heights: Range<Height>) -> Self {
        Self { heights, ..Self::default() }
    }

    /// Returns the next missing data, if there is any.
    pub fn get_subject(&self) -> Option<Subject> {
        if !self.has_headers {
            return Some(Subject::Headers(self.heights.clone()));
        }
        let (height, skipped_count) = match self.get_incomplete_block() {
            Some(block) => (block.header.height, block.batches.len() as u16),
            None => (self.headers.front()?.0.height, 0),
        };
        Some(Subject::Bodies { height, skipped_count })
    }

    fn get_incomplete_block(&self) -> Option<&BackfillBlock> {
        self.blocks.back().filter(|block| !is_complete(block))
    }

    /// Returns the request for `subject` and its response's expected size. That is at most `max_bytes`,
    /// or the size of one block.
    pub fn build_request(&self, subject: &Subject, max_bytes: usize) -> (PeerRequest, usize) {
        let (height, skipped_count) = match *subject {
            Subject::Headers(ref heights) => {
                let expected_bytes = (heights.end - heights.start) as usize * HEADER_BYTES;
                return (PeerRequest::Headers(heights.clone()), expected_bytes);
            }
            Subject::Bodies { height, skipped_count } => (height, skipped_count),
        };
        let first_header = self.get_incomplete_block().map(|block| &block.header);
        let (mut heights, mut expected_bytes) = (height..height, 0);
        for header in first_header.into_iter().chain(self.headers.iter().map(|x| &x.0)) {
            let block_bytes = BLOCK_BYTES + ENTRY_BYTES * header.entry_count as usize;
            if !heights.is_empty() && (self.is_stalled || expected_bytes + block_bytes > max_bytes)
            {
                break;
            }
            (heights.end, expected_bytes) = (header.height + 1, expected_bytes + block_bytes);
        }
        (PeerRequest::Bodies { heights, skipped_count }, expected_bytes.min(MAX_RESPONSE_BYTES))
    }

    /// Counts a response. After as many useless ones in a row as there are peers, a height may be lost,
    /// so later requests name fewer. Returns a span with the heights that this one no longer has.
    pub fn count_response(&mut self, setup: &DownloadSetup, is_useful: bool) -> Option<Self> {
        self.refusal_count = if is_useful { 0 } else { self.refusal_count + 1 };
        if self.refusal_count < setup.iter_peers().count() {
            return None;
        }
        (self.refusal_count, self.is_stalled) = (0, true);
        let Range { start, end } = self.heights;
        if self.has_headers || !self.headers.is_empty() {
            (self.has_headers, self.excluded_peers) = (true, MemberSet::default());
        } else if end - start > 1 {
            self.heights.end = start.midpoint(end);
            return Some(Self { is_stalled: true, ..Self::new(self.heights.end..end) });
        }
        None
    }

    pub fn add_headers(
        &mut self,
        setup: &DownloadSetup,
        peer: ValidatorIndex,
        mut headers: Vec<(Header, Option<Certificate>)>,
    ) -> Verdict {
        let header_count = (self.heights.end - self.heights.start) as usize;
        let is_valid = headers.len() >= header_count
            && headers[0].0.height == self.heights.start
            && (headers[header_count - 1..]
                .iter()
                .position(|(_, certificate)| certificate.is_some()))
                == Some(headers.len() - header_count)
            && verify_headers(setup, &headers);
        if !is_valid {
            return Verdict::False;
        }
        headers.truncate(header_count);
        for ((_, certificate), (_, known)) in headers.iter_mut().zip(&self.headers) {
            *certificate = certificate.or(*known);
        }
        let certificate_count = headers.iter().filter_map(|(_, certificate)| *certificate).count();
        self.headers = headers.into();
        self.excluded_peers.insert(peer);
        if self.is_stalled
            || certificate_count * MAX_HEADERS_PER_CERTIFICATE >= header_count
            || self.excluded_peers.len() >= setup.network.bounds.get_weak_quorum()
        {
            (self.has_headers, self.excluded_peers) = (true, MemberSet::default());
        }
        Verdict::Useful(1)
    }

    /// Adds the response to [`Self::build_request`], which had `expected_bytes`, up to its first false item.
    pub fn add_bodies(
        &mut self,
        setup: &DownloadSetup,
        bodies: Vec<(Arc<FullBlock>, Vec<Arc<Batch>>)>,
        expected_bytes: usize,
    ) -> Verdict {
        let (subject, initial_bytes, block_count) =
            (self.get_subject(), self.buffered_bytes, bodies.len());
        let mut bodies = bodies.into_iter();
        if bodies.try_for_each(|(block, batches)| self.add_body(setup, block, batches)).is_none() {
            return Verdict::False;
        }
        let received_bytes = self.buffered_bytes - initial_bytes + BLOCK_BYTES * block_count;
        let shortfall_factor = expected_bytes / (received_bytes + 1);
        match self.get_subject() {
            None => Verdict::Useful(1),
            next_subject if next_subject == subject => Verdict::Empty,
            _ => Verdict::Useful(shortfall_factor.clamp(1, MAX_SHORTFALL_FACTOR) as u64),
        }
    }

    fn add_body(
        &mut self,
        setup: &DownloadSetup,
        block: Arc<FullBlock>,
        batches: Vec<Arc<Batch>>,
    ) -> Option<()> {
        if self.blocks.back().is_none_or(is_complete) {
            let (header, certificate) = self.headers.pop_front_if(|(header, _)| {
                header.get_block_id() == block.block.compute_id() && block.is_consistent()
            })?;
            self.blocks.push_back(BackfillBlock {
                header,
                certificate,
                block,
                batches: Vec::new(),
            });
        }
        let last = self.blocks.back_mut()?;
        for batch in batches {
            let batch = HashedBatch::new(&setup.network.id, batch);
            last.block.batches.get(last.batches.len()).filter(|id| **id == batch.id)?;
            self.buffered_bytes += count_bytes(&batch);
            last.batches.push(Arc::new(batch));
        }
        Some(())
    }

    /// Removes the first block if it has all of its batches.
    pub fn pop_block(&mut self) -> Option<BackfillBlock> {
        let block = self.blocks.pop_front_if(|block| is_complete(block))?;
        self.buffered_bytes -= block.batches.iter().map(|batch| count_bytes(batch)).sum::<usize>();
        Some(block)
    }
}

fn is_complete(block: &BackfillBlock) -> bool {
    block.batches.len() == block.block.batches.len()
}

fn count_bytes(batch: &HashedBatch) -> usize {
    let bundles = batch.batch.bundles.iter();
    bundles.map(|bundle| size_of_val(bundle) + size_of_val(&bundle.instructions[..])).sum()
}

/// Verifies that `headers` are a chain, and each certificate among them.
fn verify_headers(setup: &DownloadSetup, headers: &[(Header, Option<Certificate>)]) -> bool {
    let mut pairs = headers.iter().zip(&headers[1..]);
    pairs.all(|((header, _), (next, _))| {
        next.previous_header == header.compute_digest(&setup.network.id)
    }) && headers.iter().all(|(header, certificate)| {
        certificate.is_none_or(|certificate| setup.verify_certificate(header, &certificate))
    })
}
