//! Constant-time multiscalar multiplication, with the lanes used in three ways.
//!
//! 1. Lanes are terms: decode eight points, and compute the multiples 1 to 8 of each.
//! 2. Lanes are windows: after a transposition, one vector holds the eight multiples of one point.
//!    A register permutation looks up eight signed 4-bit digits at once, and one addition adds the
//!    results to the totals of eight windows. No address depends on a digit.
//! 3. Lanes are sums: after another transposition, one pass of Horner's rule over the window totals
//!    finishes up to eight independent sums.

use std::arch::x86_64::*;

use crate::limbs::{Limbs, load_vector, transpose_lanes};
use crate::{LANE_COUNT, Term};

const WINDOW_BITS: usize = 4;
/// The bytes of a scalar whose digits fill one vector.
const WORD_BYTES: usize = LANE_COUNT * WINDOW_BITS / 8;
const MAX_WORD_COUNT: usize = 32 / WORD_BYTES;

/// Eight points, each of `COORDINATES` field elements.
pub type Points<const LIMBS: usize, const COORDINATES: usize> = [Limbs<LIMBS>; COORDINATES];

/// A group with complete formulas. An addend is a point in the form that `add` takes on the right.
pub trait Curve<const L: usize, const C: usize>: Copy {
    const IDENTITY: Points<L, C>;

    fn prepare_addend(self, point: &Points<L, C>) -> Points<L, C>;
    fn negate_addend(self, addend: &Points<L, C>) -> Points<L, C>;
    fn add(self, point: &Points<L, C>, addend: &Points<L, C>) -> Points<L, C>;
    fn double(self, point: &Points<L, C>) -> Points<L, C>;
}

/// Returns the value of `sums[i]` in lane `i`, or `None` if `decode` fails.
#[target_feature(enable = "avx512ifma")]
pub fn sum_products<const L: usize, const C: usize, Group: Curve<L, C>, Encoding>(
    curve: Group,
    sums: &[&[Term<Encoding>]],
    decode: impl Fn([&Encoding; LANE_COUNT]) -> Option<Points<L, C>>,
) -> Option<Points<L, C>> {
    assert!(sums.len() <= LANE_COUNT, "got {} sums, expected at most {LANE_COUNT}", sums.len());
    let terms: Vec<_> = (sums.iter().enumerate())
        .flat_map(|(sum_index, terms)| terms.iter().map(move |&term| (sum_index, term)))
        .collect();
    let word_count = terms.iter().map(|(_, (scalar, _))| scalar.len() / WORD_BYTES).max();
    let mut totals = vec![[Group::IDENTITY; LANE_COUNT]; word_count.unwrap_or(0)];
    let identity = curve.prepare_addend(&Group::IDENTITY);
    for group in terms.chunks(LANE_COUNT) {
        let encodings = std::array::from_fn(|lane| group[lane.min(group.len() - 1)].1.1);
        let tables = build_tables(curve, &decode(encodings)?);
        for (&(sum_index, (scalar, _)), table) in group.iter().zip(&tables) {
            let negated_table = curve.negate_addend(table);
            let digits = recode_scalar(scalar);
            for (word_totals, digits) in totals.iter_mut().zip(&digits[..scalar.len() / WORD_BYTES])
            {
                let addend = select_multiples(digits, table, &negated_table, &identity);
                word_totals[sum_index] = curve.add(&word_totals[sum_index], &addend);
            }
        }
    }
    Some(combine_windows(curve, &mut totals))
}

/// Returns, for each of eight points, the addend that holds `(i + 1) * point` in lane `i`.
#[target_feature(enable = "avx512ifma")]
fn build_tables<const L: usize, const C: usize>(
    curve: impl Curve<L, C>,
    points: &Points<L, C>,
) -> [Points<L, C>; LANE_COUNT] {
    let mut tables = [curve.prepare_addend(points); LANE_COUNT];
    let mut multiple = *points;
    for index in 1..LANE_COUNT {
        multiple = curve.add(&multiple, &tables[0]);
        tables[index] = curve.prepare_addend(&multiple);
    }
    transpose_lanes(&mut tables);
    tables
}

/// Returns the radix-16 digits of `scalar`, each from -8 to 8.
fn recode_scalar(scalar: &[u8]) -> [[i64; LANE_COUNT]; MAX_WORD_COUNT] {
    assert!(
        scalar.len().is_multiple_of(WORD_BYTES) && scalar.last().is_none_or(|byte| byte >> 7 == 0),
        "a scalar must consist of whole 32-bit words and have its highest bit clear"
    );
    let mut words = [[0; LANE_COUNT]; MAX_WORD_COUNT];
    let digits = &mut words.as_flattened_mut()[..2 * scalar.len()];
    let mut carry = 0;
    for (index, digit) in digits.iter_mut().enumerate() {
        let value = i64::from(scalar[index / 2] >> (index % 2 * WINDOW_BITS) & 15) + carry;
        carry = (value + 8) >> WINDOW_BITS;
        *digit = value - (carry << WINDOW_BITS);
    }
    if let Some(highest_digit) = digits.last_mut() {
        *highest_digit += carry << WINDOW_BITS;
    }
    words
}

/// Returns the addend `digits[i] * point` in lane `i`.
#[inline]
#[target_feature(enable = "avx512ifma")]
fn select_multiples<const L: usize, const C: usize>(
    digits: &[i64; LANE_COUNT],
    table: &Points<L, C>,
    negated_table: &Points<L, C>,
    identity: &Points<L, C>,
) -> Points<L, C> {
    let digits = load_vector(digits.map(i64::cast_unsigned));
    let magnitudes = _mm512_sub_epi64(_mm512_abs_epi64(digits), _mm512_set1_epi64(1));
    let signs = _mm512_slli_epi64::<3>(_mm512_srli_epi64::<63>(digits));
    let sources = _mm512_or_si512(magnitudes, signs);
    let is_zero = _mm512_testn_epi64_mask(digits, digits);
    let mut addend = *identity;
    for (index, coordinate) in addend.iter_mut().enumerate() {
        *coordinate =
            table[index].permute(sources, &negated_table[index]).blend(is_zero, coordinate);
    }
    addend
}

/// Lane `i` of `totals[word][sum]` has the weight `16^(8 * word + i)` in lane `sum` of the result.
#[target_feature(enable = "avx512ifma")]
fn combine_windows<const L: usize, const C: usize, Group: Curve<L, C>>(
    curve: Group,
    totals: &mut [[Points<L, C>; LANE_COUNT]],
) -> Points<L, C> {
    let mut result = Group::IDENTITY;
    for word_totals in totals.iter_mut().rev() {
        transpose_lanes(word_totals);
        for window_total in word_totals.iter().rev() {
            for _ in 0..WINDOW_BITS {
                result = curve.double(&result);
            }
            result = curve.add(&result, &curve.prepare_addend(window_total));
        }
    }
    result
}
