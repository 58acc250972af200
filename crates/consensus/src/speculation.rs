//! Decides which proposals are speculative, so that every round has one that is valid for all.

use pelham_types::{Digest, FaultBounds};

/// The chance that all q timely validators speculate in one round is below two to the minus this.
const SECURITY_BITS: f64 = 40.0;
/// A validator that has opened more rounds than this without a new certificate does not speculate.
/// So failed speculation prolongs a run of unfinalized rounds by at most that many.
const MAX_STALLED_ROUNDS: u64 = 4;
/// Nor does one speculate while more than this share of recent rounds brought none. Byzantine proposers
/// alone cause a third. Beyond that many packets are being lost, and with them the ACKs of voters.
const MAX_UNCERTIFIED_SHARE: f64 = 0.45;
/// That share is a moving average over about this many rounds.
const AVERAGED_ROUND_COUNT: f64 = 32.0;

/// Follows how often rounds bring a certificate.
#[derive(Default)]
pub(crate) struct CertificateRate {
    uncertified_share: f64,
    stalled_round_count: u64,
}

impl CertificateRate {
    /// Records a new round, which is number `stalled_round_count` since the latest certificate.
    pub fn record_round(&mut self, stalled_round_count: u64) {
        let sample = f64::from(stalled_round_count > 1);
        self.uncertified_share += (sample - self.uncertified_share) / AVERAGED_ROUND_COUNT;
        self.stalled_round_count = stalled_round_count;
    }

    pub fn allows_speculation(&self) -> bool {
        self.stalled_round_count <= MAX_STALLED_ROUNDS
            && self.uncertified_share <= MAX_UNCERTIFIED_SHARE
    }
}

/// Returns whether the proposal whose tag has `rank` is speculative. The lowest ranks are: 70% of
/// them at 120 validators, 18% at 24, and almost none at 4.
pub(crate) fn is_speculative_rank(bounds: FaultBounds, rank: &Digest) -> bool {
    let [first, second, ..] = rank.0;
    let end_fraction = (f64::from(u16::from_be_bytes([first, second])) + 1.0) / 65_536.0;
    end_fraction <= (-SECURITY_BITS / bounds.quorum as f64).exp2()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn speculation_stops_in_a_stall_and_while_half_of_the_rounds_fail() {
        let is_allowed_after = |cycle: &[u64]| {
            let mut rate = CertificateRate::default();
            cycle.repeat(50).into_iter().for_each(|count| rate.record_round(count));
            rate.allows_speculation()
        };
        assert!(is_allowed_after(&[1, 1, 2]));
        assert!(!is_allowed_after(&[1, 2]));
        assert!(is_allowed_after(&[1, 1, 1, 1, 1, 1, 1, 1, 1, 2, 3, 4]));
        assert!(!is_allowed_after(&[1, 1, 1, 1, 1, 1, 1, 1, 1, 2, 3, 4, 5]));
    }

    #[test]
    fn all_timely_validators_speculate_with_negligible_probability() {
        for (validator_count, expected_percent) in [(4, 0), (13, 4), (24, 17), (120, 69)] {
            let bounds = FaultBounds::from_validator_count(validator_count).unwrap();
            let is_speculative = |prefix: &u16| {
                let mut rank = Digest([0xff; 32]);
                rank.0[..2].copy_from_slice(&prefix.to_be_bytes());
                is_speculative_rank(bounds, &rank)
            };
            let fraction = (0..=u16::MAX).filter(is_speculative).count() as f64 / 65_536.0;
            assert_eq!((100.0 * fraction) as u32, expected_percent);
            assert!(fraction.powi(bounds.quorum as i32) <= (-SECURITY_BITS).exp2());
        }
    }
}
