//! The Curve25519 kernels against `curve25519-dalek`.

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::{EdwardsPoint, RistrettoPoint, Scalar};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;

use super::{detect_or_report_skip, scale_case_count};
use crate::Term;

type OwnedTerm = (Vec<u8>, [u8; 32]);

/// Returns a scalar of random length, often with digits at the ends of the recoding range.
fn generate_scalar(rng: &mut ChaCha20Rng) -> (Vec<u8>, Scalar) {
    let length = 4 * rng.random_range(1..=8);
    let mut bytes: [u8; 32] = match rng.random_range(0..10) {
        index @ 0..5 => [[0, 0x77, 0x88, 0x78, 0xff][index]; 32],
        _ => rng.random(),
    };
    bytes[length - 1] &= 0x7f;
    bytes[length..].fill(0);
    (bytes[..length].to_vec(), Scalar::from_bytes_mod_order(bytes))
}

fn borrow_terms(terms: &[OwnedTerm]) -> Vec<Term<'_, [u8; 32]>> {
    terms.iter().map(|(scalar, point)| (&scalar[..], point)).collect()
}

/// Returns encodings near 0 and `p`, with runs of set or clear bits, and at random.
fn generate_encodings() -> Vec<[u8; 32]> {
    let mut rng = ChaCha20Rng::seed_from_u64(1);
    let mut encodings: Vec<[u8; 32]> = (0..scale_case_count(1000)).map(|_| rng.random()).collect();
    for fill in [0, 0xff] {
        for (offset, byte) in
            (0..=255).map(|byte| (0, byte)).chain((0..32).map(|offset| (offset, 8)))
        {
            let mut bytes = [fill; 32];
            bytes[offset] = byte;
            encodings.push(bytes);
            bytes[31] ^= 0x80;
            encodings.push(bytes);
        }
    }
    encodings.extend(EIGHT_TORSION.map(|point| point.compress().0));
    encodings
}

#[test]
fn ristretto_sums_match_library() {
    let Some(ifma) = detect_or_report_skip() else { return };
    let mut rng = ChaCha20Rng::seed_from_u64(1);
    for sum_count in (0..=8).cycle().take(scale_case_count(90)) {
        let (mut sums, mut expected) = (Vec::new(), Vec::new());
        for _ in 0..sum_count {
            let (mut terms, mut sum) = (Vec::new(), RistrettoPoint::default());
            for _ in 0..rng.random_range(0..20) {
                let (bytes, scalar) = generate_scalar(&mut rng);
                let point = RistrettoPoint::mul_base(&generate_scalar(&mut rng).1);
                terms.push((bytes, point.compress().0));
                sum += point * scalar;
            }
            sums.push(terms);
            expected.push(sum.compress().0);
        }
        let sums: Vec<_> = sums.iter().map(|terms| borrow_terms(terms)).collect();
        let sums: Vec<_> = sums.iter().map(Vec::as_slice).collect();
        assert_eq!(ifma.sum_ristretto_products(&sums), Some(expected));
    }
}

#[test]
fn ristretto_decoding_matches_library_in_every_lane() {
    let Some(ifma) = detect_or_report_skip() else { return };
    for (index, encoding) in generate_encodings().iter().enumerate() {
        let mut terms: [Term<[u8; 32]>; 8] = [(&[], &[0; 32]); 8];
        terms[index % 8] = (&[1, 0, 0, 0], encoding);
        let expected = CompressedRistretto(*encoding).decompress().map(|_| vec![*encoding]);
        assert_eq!(ifma.sum_ristretto_products(&[&terms]), expected, "{encoding:02x?}");
    }
}

#[test]
fn edwards_decompression_matches_library_in_every_lane() {
    let Some(ifma) = detect_or_report_skip() else { return };
    for (index, encoding) in generate_encodings().iter().enumerate() {
        let point = CompressedEdwardsY(*encoding).decompress();
        let mut terms: [Term<[u8; 32]>; 9] = [(&[], &[0; 32]); 9];
        terms[index % 8] = (&[0; 4], encoding);
        assert_eq!(ifma.is_small_order_sum(&terms), point.is_some(), "{encoding:02x?}");
        let Some(point) = point else { continue };
        terms[index % 8].0 = &[1, 0, 0, 0];
        assert_eq!(ifma.is_small_order_sum(&terms), point.is_small_order(), "{encoding:02x?}");
        let negation = (-point).compress().0;
        terms[8] = (&[1, 0, 0, 0], &negation);
        assert!(ifma.is_small_order_sum(&terms), "{encoding:02x?}");
    }
}

#[test]
fn edwards_sums_match_library() {
    let Some(ifma) = detect_or_report_skip() else { return };
    let mut rng = ChaCha20Rng::seed_from_u64(1);
    for term_count in (0..70).cycle().take(scale_case_count(70)) {
        let (mut terms, mut sum) = (Vec::new(), EdwardsPoint::default());
        for _ in 0..term_count {
            let (bytes, scalar) = generate_scalar(&mut rng);
            let torsion = EIGHT_TORSION[rng.random_range(0..8)];
            let point = EdwardsPoint::mul_base(&generate_scalar(&mut rng).1) + torsion;
            terms.push((bytes, point.compress().0));
            sum += point * scalar;
        }
        assert_eq!(ifma.is_small_order_sum(&borrow_terms(&terms)), sum.is_small_order());
        terms.push((vec![1, 0, 0, 0], (-sum).compress().0));
        assert!(ifma.is_small_order_sum(&borrow_terms(&terms)));
    }
}
