//! Lagrange interpolation at small integer points.
//!
//! A barycentric weight is the inverse of a product of differences between points. Multiplied by the
//! least common multiple of those products, all weights become integers that are much shorter than
//! the group order, which shortens the multiscalar multiplication in proportion.

use std::iter::zip;
use std::sync::LazyLock;

use super::MAX_MEMBER_COUNT;
use super::curve::Scalar;

/// The primes up to the largest evaluation point, and the factors of each integer in that range.
struct FactorTable {
    primes: Vec<u64>,
    /// Indices into `primes`, repeated according to multiplicity. Empty for 0 and 1.
    factors: Vec<Vec<usize>>,
}

static FACTOR_TABLE: LazyLock<FactorTable> = LazyLock::new(|| {
    let mut table = FactorTable { primes: Vec::new(), factors: vec![Vec::new(); 2] };
    for integer in 2..=MAX_MEMBER_COUNT as u64 {
        let divisor = table.primes.iter().position(|prime| integer % prime == 0);
        let index = divisor.unwrap_or_else(|| {
            table.primes.push(integer);
            table.primes.len() - 1
        });
        let cofactor = (integer / table.primes[index]) as usize;
        table.factors.push([&table.factors[cofactor][..], &[index]].concat());
    }
    table
});

/// A signed scalar, whose magnitude is short unless it exceeds the group order.
#[derive(Clone, Copy)]
pub struct Weight {
    pub magnitude: Scalar,
    pub is_negative: bool,
}

impl Weight {
    pub fn to_scalar(self) -> Scalar {
        if self.is_negative { Scalar::default() - self.magnitude } else { self.magnitude }
    }
}

/// Returns the value at `point` of the polynomial with `coefficients`, constant term first.
pub fn evaluate_polynomial(coefficients: &[Scalar], point: usize) -> Scalar {
    let point = Scalar::from(point as u64);
    coefficients.iter().rev().fold(Scalar::default(), |sum, &coefficient| sum * point + coefficient)
}

/// Returns the smallest integers `w` with `sum(w[i] * p(points[i])) = 0` for every polynomial `p` of
/// degree below `points.len() - 1`. The points must be distinct and at most `MAX_MEMBER_COUNT`.
pub fn compute_barycentric_weights(points: &[usize]) -> Vec<Weight> {
    let FactorTable { primes, factors } = &*FACTOR_TABLE;
    let largest_point = points.iter().copied().max().unwrap_or(0);
    let prime_count = primes.partition_point(|&prime| prime <= largest_point as u64);
    let factor_differences = |&point: &usize| {
        let mut exponents = vec![0u32; prime_count];
        for other in points {
            factors[other.abs_diff(point)].iter().for_each(|&index| exponents[index] += 1);
        }
        exponents
    };
    let denominators: Vec<_> = points.iter().map(factor_differences).collect();
    let mut common_multiple = vec![0; prime_count];
    for exponents in &denominators {
        zip(&mut common_multiple, exponents).for_each(|(max, &exponent)| *max = exponent.max(*max));
    }
    let compute_weight = |(point, exponents): (&usize, &Vec<u32>)| {
        let quotient = zip(&common_multiple, exponents).map(|(max, exponent)| max - exponent);
        let is_negative = points.iter().filter(|&other| other < point).count() % 2 == 1;
        Weight { magnitude: multiply_powers(zip(primes.iter().copied(), quotient)), is_negative }
    };
    zip(points, &denominators).map(compute_weight).collect()
}

/// Returns the product of each `base^exponent`, multiplying in 64 bits for as long as that fits.
fn multiply_powers(powers: impl Iterator<Item = (u64, u32)>) -> Scalar {
    let (mut product, mut pending) = (Scalar::from(1), 1u64);
    for base in powers.flat_map(|(base, exponent)| (0..exponent).map(move |_| base)) {
        pending = pending.checked_mul(base).unwrap_or_else(|| {
            product = product * pending.into();
            base
        });
    }
    product * pending.into()
}
