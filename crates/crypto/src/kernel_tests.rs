//! Each scheme gives the same results with and without the AVX-512 kernels, on valid and on altered
//! input. `PELHAM_KERNEL_TEST_FACTOR` multiplies the number of random cases.

use std::cell::Cell;
use std::fmt::Debug;

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;

use crate::ring::{Ring, RingSecretKey};
use crate::signature::{PublicKey, SigningKey, VerifyingKey, verify_batch};
use crate::threshold::{Committee, deal_for_development};
use crate::{Digest, ValidatorIndex};

thread_local! {
    pub static ARE_KERNELS_DISABLED: Cell<bool> = const { Cell::new(false) };
}

/// Returns the result of `operation`, and asserts that the libraries alone give the same one.
fn compare_backends<Output: PartialEq + Debug>(operation: impl Fn() -> Output) -> Output {
    let kernel_output = operation();
    ARE_KERNELS_DISABLED.set(true);
    let library_output = operation();
    ARE_KERNELS_DISABLED.set(false);
    assert_eq!(kernel_output, library_output);
    kernel_output
}

/// Iterates over one generator for each case, seeded with the case's index.
fn iter_cases(case_count: u64) -> impl Iterator<Item = ChaCha20Rng> {
    let factor = std::env::var("PELHAM_KERNEL_TEST_FACTOR").unwrap_or("1".into());
    let factor: u64 = factor.parse().expect("PELHAM_KERNEL_TEST_FACTOR must be an integer");
    (0..case_count * factor).map(ChaCha20Rng::seed_from_u64)
}

fn flip_random_bit(bytes: &mut [u8], rng: &mut ChaCha20Rng) {
    bytes[rng.random_range(0..bytes.len())] ^= 1 << rng.random_range(0..8);
}

#[test]
fn tickets_are_equal_in_both_backends() {
    for mut rng in iter_cases(20) {
        let member_count = rng.random_range(2..=130);
        let secrets = Vec::from_iter((0..member_count).map(|_| RingSecretKey::generate(&mut rng)));
        let keys = Vec::from_iter(secrets.iter().map(RingSecretKey::get_public_key));
        let ring = Ring::new(&keys, &Digest(rng.random())).unwrap();
        let secret = &secrets[rng.random_range(0..member_count)];
        let (round, key) = (rng.random(), PublicKey(rng.random()));
        let ticket =
            compare_backends(|| ring.prove_ticket(secret, round, &key, &mut rng.clone()).unwrap());
        assert!(compare_backends(|| ring.verify_ticket(round, &key, &ticket)));
        for _ in 0..4 {
            let (mut altered, mut proof) = (ticket.clone(), ticket.proof.to_vec());
            flip_random_bit(&mut proof, &mut rng);
            altered.proof = proof.into();
            assert!(!compare_backends(|| ring.verify_ticket(round, &key, &altered)));
        }
    }
}

#[test]
fn signature_batches_have_one_verdict_in_both_backends() {
    for mut rng in iter_cases(20) {
        let secrets = [(); 9].map(|()| SigningKey::generate(&mut rng));
        let keys = secrets.each_ref().map(|x| VerifyingKey::new(&x.get_public_key()).unwrap());
        let items = Vec::from_iter((0..rng.random_range(4..100)).map(|_| {
            let (index, digest) = (rng.random_range(0..keys.len()), Digest(rng.random()));
            (&keys[index], digest, secrets[index].sign(&digest))
        }));
        assert!(compare_backends(|| verify_batch(&items)));
        for _ in 0..4 {
            let mut altered = items.clone();
            flip_random_bit(&mut altered[rng.random_range(0..items.len())].2.0, &mut rng);
            assert!(!compare_backends(|| verify_batch(&altered)));
        }
    }
}

#[test]
fn certificates_are_equal_in_both_backends() {
    for mut rng in iter_cases(10) {
        let member_count = rng.random_range(2..=130);
        let quorum = rng.random_range(2..=member_count);
        let (key, share_keys, secrets) = deal_for_development(&mut rng, member_count, quorum);
        let committee = Committee::new(&key, &share_keys, quorum).unwrap();
        let [digest, other_digest] = [(); 2].map(|()| Digest(rng.random()));
        let mut shares =
            Vec::from_iter(ValidatorIndex::enumerate(secrets.iter().map(|x| x.sign(&digest))));
        shares.shuffle(&mut rng);
        shares.truncate(quorum);
        let certificate = compare_backends(|| committee.combine_shares(&digest, &shares)).unwrap();
        assert!(committee.verify_certificate(&digest, &certificate));

        let mut altered = certificate;
        flip_random_bit(&mut altered.0, &mut rng);
        for (digest, certificate, expected) in [
            (digest, certificate, true),
            (other_digest, certificate, false),
            (digest, altered, false),
        ] {
            let verify = || committee.verify_certificate_with_prepared_key(&digest, &certificate);
            assert_eq!(compare_backends(verify), expected);
        }
        shares[0].1 = secrets[usize::from(shares[0].0)].sign(&other_digest);
        assert_eq!(compare_backends(|| committee.combine_shares(&digest, &shares)), None);
    }
}
