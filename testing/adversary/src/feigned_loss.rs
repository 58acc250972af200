//! Withholds the mesh's acknowledgements, to draw as many repeats as possible.

use pelham_types::ValidatorIndex;

/// Just short of the time after which an honest validator repeats less often.
const PERIOD_US: u64 = 1_800_000;
/// Covers the delay of an acknowledgement, so that at least one leaves in each period.
const HONEST_US: u64 = 100_000;
/// One member in this many always acknowledges, so that honest validators still fetch from it.
const HONEST_MEMBER_INTERVAL: u16 = 8;

/// Rewrites the `packet` that Byzantine validator `index` sends at `now_us`.
pub fn rewrite_packet(index: ValidatorIndex, now_us: u64, packet: &mut [u8]) {
    if !index.0.is_multiple_of(HONEST_MEMBER_INTERVAL) {
        pelham_mesh::feign_loss(packet, now_us % PERIOD_US < HONEST_US);
    }
}
