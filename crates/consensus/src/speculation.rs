//! Decides which proposals are speculative, so that every round has one that is valid for all.

use pelham_types::{Digest, FaultBounds};

/// The chance that all q timely validators speculate in one round is below two to the minus this.
const SECURITY_BITS: f64 = 40.0;
/// A validator that has opened more rounds than this without a new certificate does not speculate.
/// So failed speculation prolongs a run of unfinalized rounds by at most that many.
pub(crate) const MAX_STALLED_ROUNDS: u64 = 4;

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
