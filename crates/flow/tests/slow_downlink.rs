//! A fetch and the detection of saturation, combined as in a chunk repair, on a link that all responses share.

use pelham_flow::{
    HedgedFetch, PeerRanking, Redundancy, SaturationDetector, Verdict, config::ReadTiming,
};
use pelham_types::{FaultBounds, Timing, ValidatorIndex};

const STEP_US: u64 = 1000;
const CHUNK_BYTES: usize = 500_000;

/// Returns the number of requests for one bundle's chunks among 10 validators, and the number that it needs.
fn count_requests(link_mbps: usize) -> (usize, usize) {
    let bounds = FaultBounds::from_validator_count(10).expect("valid bounds");
    let hedge_delay_us = ReadTiming::new(Timing::from_round_trip(30)).query_hedge_us;
    let ranking = PeerRanking::new(ValidatorIndex::iter_first(9).collect(), hedge_delay_us);
    let mut fetch = HedgedFetch::new(ranking.rank_peers(0), Redundancy::Exact);
    let mut detector = SaturationDetector::new(bounds.get_unimpaired_quorum(), 2_400_000);
    let (required_count, mut received_bytes) = (bounds.get_data_chunk_count(), [0; 9]);
    let (mut now_us, mut missing_count, mut request_count) = (0, required_count, 0);
    while missing_count > 0 {
        fetch.extend_timeouts(now_us, |x| {
            detector.get_connection_progress(x.0.into()).is_extended(now_us)
        });
        let is_useful = |peer| received_bytes[usize::from(peer)] < CHUNK_BYTES;
        request_count += fetch.poll_requests(now_us, &ranking, missing_count, is_useful).len();
        now_us += STEP_US;
        let peers = Vec::from_iter(fetch.iter_pending_peers());
        let byte_count = link_mbps * STEP_US as usize / 8 / peers.len();
        for peer in peers {
            received_bytes[usize::from(peer)] += byte_count;
            let is_partial = received_bytes[usize::from(peer)] < CHUNK_BYTES;
            detector.record_bytes(now_us, (peer.0.into(), peer), byte_count, is_partial);
            if !is_partial {
                fetch.handle_response(now_us, &ranking, peer, Verdict::Complete);
                missing_count = missing_count.saturating_sub(1);
            }
        }
    }
    (request_count, required_count)
}

/// See `journal/bug-chunk-repair-fetches-twice.md`.
#[test]
#[should_panic(expected = "a slow link draws further chunks")]
fn known_issue_requests_become_overdue_before_saturation_is_measured() {
    let (request_count, required_count) = count_requests(2000);
    assert_eq!(request_count, required_count);
    assert_eq!(count_requests(10).0, required_count, "a slow link draws further chunks");
}
