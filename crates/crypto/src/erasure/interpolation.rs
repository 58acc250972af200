//! Recovers data shards by Lagrange interpolation.
//!
//! The library's decoder spends a transform of 65,536 elements on each set of shard indexes, which
//! dominates when the shards are short. This one needs only the pairs of the given indexes.
//!
//! A codeword of the library is the value of Z(x) * g(x) at each shard's point. The degree of g is
//! below the data shard count, and Z vanishes where the library pads the data with zero shards.

use std::ops::Range;

use reed_solomon_simd::engine::{DefaultEngine, Engine, GF_MODULUS, tables, utils};

use super::coding::Block;

/// The order of the field's multiplicative group. All weights are logarithms modulo this.
const GROUP_ORDER: u32 = GF_MODULUS as u32;

/// Interpolates from one set of shards.
pub(super) struct Interpolator {
    engine: DefaultEngine,
    first_data_point: usize,
    zero_points: Range<usize>,
    /// Each known shard's point, and the weight of that point.
    sources: Vec<(usize, u32)>,
}

impl Interpolator {
    /// `indexes` are distinct, and as many as the code has data shards.
    pub fn new(indexes: &[usize], parity_count: usize) -> Self {
        let data_count = indexes.len();
        let (data_span, parity_span) =
            (data_count.next_power_of_two(), parity_count.next_power_of_two());
        // The library's choice between its high-rate and its low-rate code.
        let is_high_rate =
            data_span > parity_span || (data_span == parity_span && data_count <= parity_count);
        let (first_data_point, first_parity_point, zero_end) = match is_high_rate {
            true => (parity_span, 0, (parity_span + data_count).next_power_of_two()),
            false => (0, data_span, data_span),
        };
        let get_point = |&index: &usize| match index.checked_sub(data_count) {
            None => first_data_point + index,
            Some(parity_index) => first_parity_point + parity_index,
        };
        let mut interpolator = Self {
            engine: DefaultEngine::new(),
            first_data_point,
            zero_points: first_data_point + data_count..zero_end,
            sources: indexes.iter().map(|index| (get_point(index), 0)).collect(),
        };
        let add_weight = |&(point, _): &_| (point, interpolator.compute_weight(point));
        interpolator.sources = interpolator.sources.iter().map(add_weight).collect();
        interpolator
    }

    /// Returns the argument of [`Self::recover_shard`] for the data shard `data_index`, which is not known.
    pub fn compute_factors(&self, data_index: usize) -> Vec<u16> {
        let point = self.first_data_point + data_index;
        let get_divisor = |&(source_point, weight): &(usize, u32)| {
            (weight + get_logarithm(point ^ source_point)) % GROUP_ORDER
        };
        let divisors = self.sources.iter().map(get_divisor);
        let next_divisors = divisors.clone().skip(1).chain([self.compute_weight(point)]);
        next_divisors
            .zip(divisors)
            .map(|(next, divisor)| subtract_logarithms(next, divisor))
            .collect()
    }

    /// Sets `sum` to the data shard that `factors` belong to, from the known `shards`.
    pub fn recover_shard(&self, factors: &[u16], shards: &[Vec<Block>], sum: &mut Vec<Block>) {
        sum.clear();
        sum.resize(shards[0].len(), [0; size_of::<Block>()]);
        // Horner's rule: `sum` is kept divided by the coefficient of the next shard.
        for (&factor, shard) in factors.iter().zip(shards) {
            utils::xor(sum, shard);
            self.engine.mul(sum, factor);
        }
    }

    /// Returns the logarithm of the product of `point`'s differences from the other known points.
    fn compute_weight(&self, point: usize) -> u32 {
        let points = self.sources.iter().map(|source| source.0).chain(self.zero_points.clone());
        let differences = points.filter(|&other| other != point).map(|other| other ^ point);
        differences.map(get_logarithm).sum::<u32>() % GROUP_ORDER
    }
}

fn get_logarithm(element: usize) -> u32 {
    tables::get_exp_log().log[element].into()
}

fn subtract_logarithms(minuend: u32, subtrahend: u32) -> u16 {
    ((minuend + GROUP_ORDER - subtrahend) % GROUP_ORDER) as u16
}
