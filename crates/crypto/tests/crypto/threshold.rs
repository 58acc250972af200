//! Shares, certificates and committee keys through the public API.

use blst::{BLST_ERROR, min_sig};
use pelham_crypto::{CryptoError, Digest};
use pelham_crypto::{
    ValidatorIndex,
    threshold::{
        CIPHERSUITE, Certificate, Committee, CommitteeKey, SecretShare, ShareKey, SignatureShare,
        deal_for_development,
    },
};
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha20Rng;

const DIGEST: Digest = Digest([1; 32]);
const OTHER_DIGEST: Digest = Digest([2; 32]);

struct Fixture {
    key: CommitteeKey,
    share_keys: Vec<ShareKey>,
    secrets: Vec<SecretShare>,
    committee: Committee,
    shares: Vec<(ValidatorIndex, SignatureShare)>,
}

fn create_fixture(count: usize, quorum: usize) -> Fixture {
    let (key, share_keys, secrets) =
        deal_for_development(&mut ChaCha20Rng::seed_from_u64(1), count, quorum);
    let committee = Committee::new(&key, &share_keys, quorum).expect("dealt keys are valid");
    let shares =
        ValidatorIndex::enumerate(secrets.iter().map(|secret| secret.sign(&DIGEST))).collect();
    Fixture { key, share_keys, secrets, committee, shares }
}

/// Returns the verdict of `blst`, and asserts that the kernels agree.
fn verify_on_both_paths(committee: &Committee, digest: &Digest, certificate: &Certificate) -> bool {
    let verdict = committee.verify_certificate(digest, certificate);
    assert_eq!(committee.verify_certificate_with_prepared_key(digest, certificate), verdict);
    verdict
}

/// Adds a point of order 3. The result satisfies the same pairing equation, but is outside G1.
#[allow(unsafe_code, reason = "foreign calls into blst, with pointers from references")]
fn add_torsion(signature: min_sig::Signature) -> min_sig::Signature {
    let mut torsion = blst::blst_p1_affine::default();
    unsafe { blst::blst_fp_from_uint64(&mut torsion.y, [2, 0, 0, 0, 0, 0].as_ptr()) };
    let sum = min_sig::AggregateSignature::aggregate(&[&signature, &torsion.into()], false);
    sum.expect("the list is not empty").to_signature()
}

/// Returns the encoding of the identity, whose first byte is `flags`.
fn encode_identity<const LENGTH: usize>(flags: u8) -> [u8; LENGTH] {
    std::array::from_fn(|offset| if offset == 0 { flags } else { 0 })
}

#[test]
fn every_quorum_yields_the_same_standard_signature() {
    let mut rng = ChaCha20Rng::seed_from_u64(2);
    for (count, quorum) in [(1, 1), (3, 1), (3, 3), (6, 4), (120, 77), (240, 154), (1024, 655)] {
        let Fixture { key, committee, mut shares, .. } = create_fixture(count, quorum);
        let certificate = committee.combine_shares(&DIGEST, &shares).unwrap();
        assert!(verify_on_both_paths(&committee, &DIGEST, &certificate));
        assert!(!verify_on_both_paths(&committee, &OTHER_DIGEST, &certificate));
        for _ in 0..(2000 / count).min(20) {
            shares.reverse();
            assert_eq!(committee.combine_shares(&DIGEST, &shares), Some(certificate));
            shares.shuffle(&mut rng);
        }
        let key = min_sig::PublicKey::uncompress(&key.0).unwrap();
        let signature = min_sig::Signature::uncompress(&certificate.0).unwrap();
        let verdict = signature.verify(true, &DIGEST.0, CIPHERSUITE.as_bytes(), &[], &key, true);
        assert_eq!(verdict, BLST_ERROR::BLST_SUCCESS);
    }
}

#[test]
fn seventy_six_shares_yield_no_certificate() {
    let Fixture { key, share_keys, committee, mut shares, .. } = create_fixture(120, 77);
    assert_eq!(committee.combine_shares(&DIGEST, &shares[..76]), None);
    // Interpolating anyway gives a point that the committee key rejects.
    let lower_quorum = Committee::new(&key, &share_keys, 76).unwrap();
    assert_eq!(lower_quorum.combine_shares(&DIGEST, &shares[..76]), None);
    shares[76] = shares[0];
    assert_eq!(committee.combine_shares(&DIGEST, &shares[..77]), None);
    shares[76].0 = ValidatorIndex(120);
    assert_eq!(committee.combine_shares(&DIGEST, &shares[..77]), None);
}

#[test]
fn invalid_share_fails_combination_and_is_identified() {
    let Fixture { committee, secrets, shares, .. } = create_fixture(6, 4);
    // (0, 2) is on the curve but has order 3, so it is outside G1.
    let mut small_order_point = [0; 96];
    small_order_point[95] = 2;
    let invalid_shares = [
        secrets[2].sign(&OTHER_DIGEST),
        shares[5].1,
        SignatureShare([0x11; 96]),
        SignatureShare(encode_identity(0x40)),
        SignatureShare(small_order_point),
    ];
    for invalid_share in invalid_shares {
        let mut shares = shares.clone();
        shares[2].1 = invalid_share;
        assert_eq!(committee.combine_shares(&DIGEST, &shares), None);
        for (index, share) in &shares {
            assert_eq!(committee.verify_share(*index, &DIGEST, share), *index != ValidatorIndex(2));
        }
    }
    assert!(!committee.verify_share(ValidatorIndex(6), &DIGEST, &shares[0].1));
}

#[test]
fn torsion_component_yields_no_second_certificate() {
    let Fixture { committee, shares, .. } = create_fixture(6, 4);
    let certificate = committee.combine_shares(&DIGEST, &shares).unwrap();
    let signature = add_torsion(min_sig::Signature::uncompress(&certificate.0).unwrap());
    assert!(!verify_on_both_paths(&committee, &DIGEST, &Certificate(signature.compress())));
    for index in 0..4 {
        let mut shares = shares.clone();
        let (signer, share) = &mut shares[index];
        share.0 = add_torsion(min_sig::Signature::deserialize(&share.0).unwrap()).serialize();
        assert!(!committee.verify_share(*signer, &DIGEST, share));
        // A weight that is a multiple of 3 removes the torsion.
        let combined = committee.combine_shares(&DIGEST, &shares);
        assert!(combined.is_none_or(|combined| combined == certificate), "share {index}");
    }
}

#[test]
fn malformed_certificates_are_rejected() {
    let committee = create_fixture(6, 4).committee;
    for bytes in [[0; 48], [0xff; 48], encode_identity(0xc0), encode_identity(0x80)] {
        assert!(!verify_on_both_paths(&committee, &DIGEST, &Certificate(bytes)));
    }
}

#[test]
fn share_keys_must_lie_on_one_polynomial_of_exact_degree() {
    let Fixture { key, mut share_keys, .. } = create_fixture(13, 9);
    let check_keys = |key, share_keys: &[ShareKey], quorum| {
        Committee::new(&key, share_keys, quorum)?.check_share_keys()
    };
    let inconsistent = Err(CryptoError::InconsistentShareKeys);
    assert_eq!(check_keys(key, &share_keys, 9), Ok(()));
    assert_eq!(check_keys(key, &share_keys[..9], 9), Ok(()));
    assert_eq!(check_keys(key, &share_keys, 8), inconsistent);
    assert_eq!(check_keys(key, &share_keys, 10), inconsistent);
    assert_eq!(check_keys(CommitteeKey(share_keys[0].0), &share_keys, 9), inconsistent);
    let identity_key = CommitteeKey(encode_identity(0xc0));
    assert_eq!(check_keys(identity_key, &share_keys, 9), Err(CryptoError::InvalidCommitteeKey));
    let invalid_quorum = CryptoError::InvalidQuorum { quorum: 14, member_count: 13 };
    assert_eq!(check_keys(key, &share_keys, 14), Err(invalid_quorum));
    share_keys.swap(11, 12);
    assert_eq!(check_keys(key, &share_keys, 9), inconsistent);
    share_keys[3] = ShareKey([0; 96]);
    assert_eq!(check_keys(key, &share_keys, 9), Err(CryptoError::InvalidShareKey { index: 3 }));
}

#[test]
fn secret_share_round_trips_and_is_redacted() {
    let Fixture { secrets, share_keys, .. } = create_fixture(6, 4);
    let json = serde_json::to_string(&secrets[0]).unwrap();
    assert_eq!(serde_json::from_str::<SecretShare>(&json).unwrap().get_share_key(), share_keys[0]);
    assert_eq!(format!("{:?}", secrets[0]), "SecretShare(<redacted>)");
    assert!(SecretShare::from_bytes(&[0; 32]).is_err());
    assert!(SecretShare::from_bytes(&[0xff; 32]).is_err());
}

#[test]
fn share_sum_proves_exactly_its_signers_and_digest() {
    let Fixture { committee, mut shares, secrets, .. } = create_fixture(10, 7);
    let sum = committee.sum_shares(&DIGEST, &shares[2..6]).expect("the shares are valid");
    assert!(committee.verify_share_sum(&[2, 3, 4, 5].map(ValidatorIndex), &DIGEST, &sum));
    assert!(!committee.verify_share_sum(&[2, 3, 4, 5].map(ValidatorIndex), &OTHER_DIGEST, &sum));
    for indexes in [&[2, 3, 4][..], &[2, 3, 4, 6], &[2, 3, 4, 5, 6], &[2, 3, 4, 10], &[]] {
        let indexes: Vec<_> = indexes.iter().copied().map(ValidatorIndex).collect();
        assert!(!committee.verify_share_sum(&indexes, &DIGEST, &sum), "{indexes:?}");
    }
    shares[3].1 = secrets[3].sign(&OTHER_DIGEST);
    assert_eq!(committee.sum_shares(&DIGEST, &shares[2..6]), None);
    assert_eq!(committee.sum_shares(&DIGEST, &[]), None);
}

#[test]
fn batch_verification_rejects_exactly_the_invalid_certificates() {
    let Fixture { committee, secrets, .. } = create_fixture(1, 1);
    let certify = |byte| {
        let digest = Digest([byte; 32]);
        (
            digest,
            committee
                .combine_shares(&digest, &[(ValidatorIndex(0), secrets[0].sign(&digest))])
                .unwrap(),
        )
    };
    for pair_count in [2, 40] {
        let valid = Vec::from_iter((0..pair_count).map(certify));
        let signature = min_sig::Signature::uncompress(&valid[0].1.0).unwrap();
        let outside_subgroup = vec![Certificate(add_torsion(signature).compress())];
        // Swapped certificates have the right sum, so only distinct weights expose them.
        let swapped = vec![valid[1].1, valid[0].1];
        let [identity, malformed] =
            [0xc0, 0].map(|flags| vec![Certificate(encode_identity(flags))]);
        for invalid in [Vec::new(), swapped, outside_subgroup, identity, malformed] {
            let mut pairs = valid.clone();
            pairs.iter_mut().zip(&invalid).for_each(|(pair, certificate)| pair.1 = *certificate);
            let expected = Vec::from_iter((0..pairs.len()).map(|index| index >= invalid.len()));
            assert_eq!(committee.verify_certificates(&pairs), expected);
        }
    }
}

/// At n = 10 and q = 6, 5 (s2 + s4 + s5 + s7) = s1 + s8 + 9 (s3 + s6) for the shares at these
/// evaluation points. See `journal/forgeable-partial-certificates.md`.
#[test]
#[should_panic(expected = "other validators have forged the sum")]
fn known_issue_some_share_sums_follow_from_other_shares() {
    /// The inverse of 5 modulo the group order, big-endian.
    const ONE_FIFTH: &str = "458e97984c2b4b2b51ef819e6c2de803323e959b66656a65cccccccc33333334";
    let Fixture { committee, shares, .. } = create_fixture(10, 6);
    let known_points = [1, 8].into_iter().chain([3, 6].repeat(9));
    let known = Vec::from_iter(
        known_points.map(|point| min_sig::Signature::from_bytes(&shares[point - 1].1.0).unwrap()),
    );
    let mut scalar = hex::decode(ONE_FIFTH).unwrap();
    scalar.reverse();
    let forged = blst::MultiPoint::mult(&known[..], &scalar.repeat(known.len()), 255);
    let forged = SignatureShare(forged.to_signature().serialize());
    let claimed = [2, 4, 5, 7].map(|point| ValidatorIndex(point - 1));
    assert!(
        !committee.verify_share_sum(&claimed, &DIGEST, &forged),
        "other validators have forged the sum"
    );
}
