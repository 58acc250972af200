//! Byzantine answers to peers' and clients' requests.

use std::{
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use pelham_flow::config::ReadTiming;
use pelham_types::{Timing, client_protocol::ServerMessage, peer_protocol::PeerResponse};
use rand::Rng;

use crate::{Strategy, behaviors::TRUST_PERIOD_US};

/// Creates the function that returns the delay of each message to a client, or `None` to drop it.
/// A gateway that is not slow accepts subscriptions, and then pushes and announces nothing.
pub fn create_message_filter(
    strategy: Strategy,
    timing: Timing,
) -> impl Fn(&ServerMessage) -> Option<Duration> {
    let first_service_at = OnceLock::new();
    let delay = Duration::from_micros(ReadTiming::new(timing).payload_hedge_us * 9 / 10);
    move |message| match message {
        ServerMessage::PushedPayloads(_) | ServerMessage::Announcement { sequence: 1.., .. }
            if strategy != Strategy::SlowGateway =>
        {
            None
        }
        ServerMessage::Outcomes(_)
        | ServerMessage::BundleOutcomes(_)
        | ServerMessage::PushedPayloads(_)
        | ServerMessage::Announcement { sequence: 1.., .. }
        | ServerMessage::AccountEntries(_)
        | ServerMessage::Entries(_)
        | ServerMessage::EntriesAt(_)
        | ServerMessage::Lookup { .. }
        | ServerMessage::Payloads(_)
            if strategy == Strategy::SlowGateway =>
        {
            let elapsed = first_service_at.get_or_init(Instant::now).elapsed();
            // A read from slices has already used half of the time.
            let delay =
                if matches!(message, ServerMessage::Payloads(_)) { delay / 2 } else { delay };
            Some(delay * u32::from(elapsed > Duration::from_micros(TRUST_PERIOD_US)))
        }
        _ => Some(Duration::ZERO),
    }
}

/// Returns what a validator with `strategy` sends in place of `response`: nothing, or a plausible lie.
pub fn corrupt_response(
    strategy: Strategy,
    mut response: PeerResponse,
    rng: &mut impl Rng,
) -> Option<PeerResponse> {
    let is_lying = matches!(strategy, Strategy::Withhold | Strategy::Lie | Strategy::Mixed);
    if !is_lying || rng.random() {
        return None;
    }
    let flip_bits = |bytes: &[u8]| bytes.iter().map(|byte| !byte).collect::<Vec<_>>().into();
    match &mut response {
        PeerResponse::Certificate(certified) => certified.header.block_digest.0[0] ^= 1,
        PeerResponse::Blocks(blocks) => {
            for block in blocks.iter_mut().skip(rng.random_range(0..2)).map(Arc::make_mut) {
                if block.batches.pop().is_none() {
                    block.block.timestamp_ms += 1;
                }
            }
        }
        PeerResponse::Batches(batches) => {
            let bundles = batches
                .iter_mut()
                .skip(rng.random_range(0..2))
                .flat_map(|batch| &mut Arc::make_mut(batch).bundles);
            bundles.for_each(|bundle| bundle.instructions[0].amount ^= 1);
        }
        PeerResponse::Chunks(chunks) => {
            chunks.iter_mut().flatten().for_each(|chunk| chunk.data = flip_bits(&chunk.data))
        }
        PeerResponse::Slices(slices) => {
            slices.iter_mut().flatten().for_each(|slice| *slice = flip_bits(slice))
        }
        PeerResponse::SnapshotHead(Some(head)) => {
            let mut bytes = head.to_vec();
            bytes[rng.random_range(0..head.len())] ^= 1;
            *head = bytes.into();
        }
        PeerResponse::SnapshotParts(parts) => {
            parts.iter_mut().for_each(|part| *part = flip_bits(part))
        }
        PeerResponse::IdLinks(links) => *links = forge_id_links(links).into(),
        PeerResponse::Headers(headers) => {
            let index = rng.random_range(0..headers.len());
            match &mut headers[index] {
                (_, Some(certificate)) if rng.random() => certificate.0[9] ^= 1,
                (header, _) => header.time_ms += 1,
            }
        }
        PeerResponse::Bodies(bodies) => {
            let batches = bodies.iter_mut().flat_map(|(_, batches)| batches);
            let bundles = batches.flat_map(|batch| &mut Arc::make_mut(batch).bundles);
            bundles.last().into_iter().for_each(|bundle| bundle.instructions[0].amount ^= 1);
        }
        PeerResponse::SnapshotHead(None) | PeerResponse::Unavailable => {}
    }
    Some(response)
}

/// Changes the last ID. The links remain a valid chain, so only the next link shows the forgery.
fn forge_id_links(links: &[u8]) -> Vec<u8> {
    let mut links = links.to_vec();
    links.last_mut().into_iter().for_each(|byte| *byte ^= 1);
    links
}
