use pelham_flow::SaturationDetector;
use pelham_types::Timing;
use rand::SeedableRng;

use super::*;

const BATCH_COUNT: u64 = 100;
const BATCH_BYTES: u64 = 260_000;

fn create_fetcher() -> Fetcher {
    let timing = TimingPolicy::new(Timing::from_round_trip(30));
    let bounds = FaultBounds::from_validator_count(6).unwrap();
    let mut fetcher = Fetcher::new(timing, bounds, rand_chacha::ChaCha8Rng::seed_from_u64(0));
    for round in 1..=BATCH_COUNT {
        let name = BatchName { round, author: ValidatorIndex(0) };
        let id = BatchId { name, digest: Digest::ZERO };
        fetcher.add_missing_batch(0, id, Some(round), MemberSet::default());
    }
    fetcher
}

fn create_context(now_us: u64) -> FetchContext<'static> {
    FetchContext {
        now_us,
        links: ValidatorIndex::iter_first(5).collect(),
        current_round: BATCH_COUNT,
        delivered_round: BATCH_COUNT,
        is_catching_up: true,
        is_batch_received: &|_| false,
    }
}

/// The oldest `connections_per_peer` responses of each peer share 10 Mbit/s equally. One request
/// for each peer times out after 30 s, and the others after 2.4 s, unless the detector extends that.
fn check_catch_up(connections_per_peer: usize) {
    const STEP_US: u64 = 10_000;
    const STEP_BYTES: u64 = 12_500;
    struct Download {
        id: RequestId,
        peer: ValidatorIndex,
        batch_id: BatchId,
        received_bytes: u64,
        is_long: bool,
        deadline_us: u64,
    }
    let (mut fetcher, mut downloads) = (create_fetcher(), Vec::<Download>::new());
    let mut detector = SaturationDetector::new(3, 2_400_000);
    let get_connection_id =
        |x: &Download| if connections_per_peer == 1 { x.peer.0.into() } else { x.id };
    for now_us in (0..2 * BATCH_COUNT * BATCH_BYTES / STEP_BYTES).map(|step| step * STEP_US) {
        for (id, peer, request) in fetcher.poll_requests(&create_context(now_us)) {
            let PeerRequest::Batches { ids, .. } = request else { unreachable!() };
            let is_long = !downloads.iter().any(|x| x.peer == peer && x.is_long);
            let deadline_us = now_us + if is_long { 30_000_000 } else { 2_400_000 };
            let batch_id = ids[0];
            downloads.push(Download {
                id,
                peer,
                batch_id,
                received_bytes: 0,
                is_long,
                deadline_us,
            });
        }
        let mut response_counts = [0; 5];
        let active = Vec::from_iter(downloads.iter_mut().filter(|x| {
            response_counts[usize::from(x.peer)] += 1;
            response_counts[usize::from(x.peer)] <= connections_per_peer
        }));
        let share_bytes = STEP_BYTES / active.len().max(1) as u64;
        for download in active {
            download.received_bytes += share_bytes;
            let (key, is_partial) = (
                (get_connection_id(download), download.peer),
                download.received_bytes < BATCH_BYTES,
            );
            detector.record_bytes(now_us, key, share_bytes as usize, is_partial);
        }
        for download in &mut downloads {
            let progress = detector.get_connection_progress(get_connection_id(download));
            download.deadline_us = download.deadline_us.max(progress.extended_until_us + 2_400_000);
            if progress.is_extended(now_us) {
                fetcher.extend_timeout(now_us, download.id);
            }
        }
        for download in downloads.extract_if(.., |x| x.received_bytes >= BATCH_BYTES) {
            let is_useful = fetcher.remove_batch(&download.batch_id);
            fetcher.finish_request(now_us, download.id, is_useful);
        }
        for download in downloads.extract_if(.., |x| x.deadline_us <= now_us) {
            fetcher.finish_request(now_us, download.id, false);
        }
    }
    assert_eq!(fetcher.batches.len(), 0, "batches are still missing");
}

#[test]
fn catch_up_over_a_slow_link_downloads_under_twice_its_data() {
    check_catch_up(1);
}

/// Repeated requests would keep every response from completing within 30 s.
#[test]
fn catch_up_detects_congestion_before_any_response_completes() {
    check_catch_up(usize::MAX);
}

#[test]
fn silence_of_all_peers_changes_neither_the_request_limit_nor_the_timeout() {
    let mut fetcher = create_fetcher();
    let timeout_us = CATCH_UP_TIMEOUT_FACTOR * fetcher.timing.fetch_timeout_us;
    for now_us in (1..10).map(|index| index * timeout_us) {
        assert_eq!(fetcher.poll_requests(&create_context(now_us)).len(), MAX_REQUESTS_IN_FLIGHT);
    }
}

/// Every response arrives after its request has timed out, whatever the number of requests.
#[test]
fn catch_up_with_high_latency_keeps_its_requests_concurrent() {
    const ROUND_TRIP_US: u64 = 800_000;
    let (mut fetcher, mut responses) = (create_fetcher(), Vec::new());
    assert!(ROUND_TRIP_US > CATCH_UP_TIMEOUT_FACTOR * fetcher.timing.fetch_timeout_us);
    for now_us in (0..5 * ROUND_TRIP_US).step_by(10_000) {
        for (id, _, request) in fetcher.poll_requests(&create_context(now_us)) {
            let PeerRequest::Batches { ids, .. } = request else { unreachable!() };
            responses.push((now_us + ROUND_TRIP_US, id, ids[0]));
        }
        let arrived = responses.extract_if(.., |(arrival_us, ..)| *arrival_us <= now_us);
        for (_, id, batch_id) in arrived {
            let is_useful = fetcher.remove_batch(&batch_id);
            fetcher.finish_request(now_us, id, is_useful);
        }
    }
    assert_eq!(fetcher.batches.len(), 0, "batches are still missing after 5 round trips");
}
