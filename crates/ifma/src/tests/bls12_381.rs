//! The BLS12-381 kernels against `blst`.

use blst::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;

use super::{detect_or_report_skip, scale_case_count};
use crate::PairingLines;

fn multiply_point(point: &blst_p1, scalar: &[u8]) -> blst_p1 {
    let mut product = blst_p1::default();
    // Double and add, because `blst_p1_mult` assumes that the point is in G1.
    for index in (0..8 * scalar.len()).rev() {
        unsafe { blst_p1_double(&mut product, &product) };
        if scalar[index / 8] >> (index % 8) & 1 == 1 {
            unsafe { blst_p1_add_or_double(&mut product, &product, point) };
        }
    }
    product
}

fn convert_to_affine(point: &blst_p1) -> blst_p1_affine {
    let mut affine = blst_p1_affine::default();
    unsafe { blst_p1_to_affine(&mut affine, point) };
    affine
}

/// Returns the identity, the generator, a point of order 3, or a random curve point outside G1.
fn generate_point(rng: &mut ChaCha20Rng) -> blst_p1 {
    let generator = unsafe { *blst_p1_generator() };
    match rng.random_range(0..8) {
        0 => return blst_p1::default(),
        1 => return generator,
        2 => {
            let mut y = blst_fp::default();
            unsafe { blst_fp_from_uint64(&mut y, [2, 0, 0, 0, 0, 0].as_ptr()) };
            return blst_p1 { x: blst_fp::default(), y, z: generator.z };
        }
        _ => {}
    }
    loop {
        let mut bytes: [u8; 48] = rng.random();
        bytes[0] = bytes[0] & 0x3f | 0x80;
        if let Ok(point) = min_sig::Signature::uncompress(&bytes) {
            let blst_p1_affine { x, y } = point.into();
            return blst_p1 { x, y, z: generator.z };
        }
    }
}

fn compute_lines(point: &blst_p2_affine) -> PairingLines {
    let mut lines = [blst_fp6::default(); 68];
    unsafe { blst_precompute_lines(lines.as_mut_ptr(), point) };
    lines
}

#[test]
fn g1_sums_match_library() {
    let Some(ifma) = detect_or_report_skip() else { return };
    let mut rng = ChaCha20Rng::seed_from_u64(1);
    for term_count in (0..20).cycle().take(scale_case_count(100)).chain([77]) {
        let (mut terms, mut expected) = (Vec::new(), blst_p1::default());
        for _ in 0..term_count {
            let length = 4 * rng.random_range(1..=8);
            let mut scalar: Vec<u8> = (0..length).map(|_| rng.random()).collect();
            scalar[length - 1] &= 0x7f;
            let point = generate_point(&mut rng);
            unsafe {
                blst_p1_add_or_double(&mut expected, &expected, &multiply_point(&point, &scalar))
            };
            terms.push((scalar, convert_to_affine(&point)));
        }
        let terms: Vec<_> = terms.iter().map(|(scalar, point)| (&scalar[..], point)).collect();
        assert_eq!(convert_to_affine(&ifma.sum_g1_products(&terms)), convert_to_affine(&expected));
    }
}

#[test]
fn g1_sums_of_equal_and_opposite_points_match_library() {
    let Some(ifma) = detect_or_report_skip() else { return };
    let mut rng = ChaCha20Rng::seed_from_u64(1);
    for fill in [0, 0x11, 0x77, 0x78, 0x88, 0xff].into_iter().cycle().take(scale_case_count(60)) {
        let mut scalar = [fill; 32];
        scalar[31] &= 0x7f;
        let point = generate_point(&mut rng);
        let affine = convert_to_affine(&point);
        let mut negated = affine;
        unsafe { blst_fp_cneg(&mut negated.y, &affine.y, true) };
        let doubled = multiply_point(&multiply_point(&point, &scalar), &[2]);
        for (other, expected) in [(affine, doubled), (negated, blst_p1::default())] {
            let sum = ifma.sum_g1_products(&[(&scalar, &affine), (&scalar, &other)]);
            assert_eq!(convert_to_affine(&sum), convert_to_affine(&expected));
        }
    }
}

#[test]
fn pairing_check_matches_library() {
    let Some(ifma) = detect_or_report_skip() else { return };
    let mut rng = ChaCha20Rng::seed_from_u64(1);
    let negated_generator = unsafe { BLS12_381_NEG_G2 };
    let generator_lines = compute_lines(&negated_generator);
    for _ in 0..scale_case_count(100) {
        let secret = min_sig::SecretKey::key_gen(&rng.random::<[u8; 32]>(), &[]).unwrap();
        let key: blst_p2_affine = secret.sk_to_pk().into();
        let message = multiply_point(unsafe { &*blst_p1_generator() }, &rng.random::<[u8; 31]>());
        let mut scalar = secret.to_bytes();
        scalar.reverse();
        let valid = convert_to_affine(&multiply_point(&message, &scalar));
        let mut negated = valid;
        unsafe { blst_fp_cneg(&mut negated.y, &valid.y, true) };
        let message = convert_to_affine(&message);
        for (signature, expected) in [(valid, true), (negated, false), (message, false)] {
            let product =
                blst_fp12::miller_loop_n(&[negated_generator, key], &[signature, message]);
            assert_eq!(unsafe { blst_fp12_is_one(&product.final_exp()) }, expected);
            let pairs = [(&signature, &generator_lines), (&message, &compute_lines(&key))];
            assert_eq!(ifma.is_pairing_product_one(pairs), expected);
        }
    }
}
