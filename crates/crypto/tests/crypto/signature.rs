//! Digests and Ed25519 signatures through the public API.

use std::collections::BTreeSet;

use curve25519_dalek::constants::{ED25519_BASEPOINT_POINT, EIGHT_TORSION};
use curve25519_dalek::{EdwardsPoint, Scalar};
use pelham_crypto::signature::{PublicKey, Signature, SigningKey, VerifyingKey, verify_batch};
use pelham_crypto::{Digest, hash_bytes, hash_value};
use sha2::{Digest as _, Sha512};

const DIGEST: Digest = Digest([1; 32]);

/// Signs with the secret 1 and the nonce 1, and adds torsion to the key and to the commitment.
fn sign_with_torsion(key_torsion: EdwardsPoint, torsion: EdwardsPoint) -> (PublicKey, Signature) {
    let key = (ED25519_BASEPOINT_POINT + key_torsion).compress().0;
    let commitment = (ED25519_BASEPOINT_POINT + torsion).compress().0;
    let response = Scalar::ONE + compute_challenge(commitment, key);
    (PublicKey(key), encode_signature(commitment, response.to_bytes()))
}

fn compute_challenge(commitment: [u8; 32], key: [u8; 32]) -> Scalar {
    let hash = Sha512::digest([commitment, key, DIGEST.0].as_flattened());
    Scalar::from_bytes_mod_order_wide(&hash.into())
}

fn encode_signature(commitment: [u8; 32], response: [u8; 32]) -> Signature {
    Signature([commitment, response].concat().try_into().expect("64 bytes"))
}

/// Returns the verdict of `ed25519-zebra` under the secret 1, and asserts that a batch agrees.
fn verify_singly_and_in_batch(commitment: [u8; 32], response: [u8; 32]) -> bool {
    let (public_key, valid_signature) = sign_with_torsion(EIGHT_TORSION[0], EIGHT_TORSION[0]);
    let key = VerifyingKey::new(&public_key).expect("the basepoint is a valid key");
    let signature = encode_signature(commitment, response);
    let mut items = [(&key, DIGEST, valid_signature); 9];
    items[usize::from(commitment[0]) % 9].2 = signature;
    let verdict = key.verify(&DIGEST, &signature);
    assert_eq!(verify_batch(&items), verdict, "{signature}");
    verdict
}

#[test]
fn hash_value_hashes_borsh_domain_and_value() {
    assert_eq!(hash_value("ab", &(7u16, "c")), hash_bytes(b"\x02\0\0\0ab\x07\0\x01\0\0\0c"));
    assert_eq!(hash_value("", &[5u8][..]), hash_bytes(b"\0\0\0\0\x01\0\0\0\x05"));
}

#[test]
fn public_values_round_trip_as_hexadecimal() {
    let json = serde_json::to_string(&DIGEST).unwrap();
    assert_eq!(json, format!("\"{}\"", "01".repeat(32)));
    assert_eq!(serde_json::from_str::<Digest>(&json).unwrap(), DIGEST);
    let error = "01".parse::<Digest>().unwrap_err();
    assert_eq!(error.to_string(), "invalid Digest: expected 64 hexadecimal digits");
}

#[test]
fn batch_fails_if_any_signature_fails() {
    let secrets: Vec<_> = (0..5).map(|seed| SigningKey::from_bytes(&[seed; 32])).collect();
    let keys: Vec<_> =
        secrets.iter().map(|secret| VerifyingKey::new(&secret.get_public_key()).unwrap()).collect();
    assert!(verify_batch(&[]));
    for count in [1, 3, 4, 7, 250] {
        let create_item = |index: usize| {
            let digest = hash_value("test", &index);
            (&keys[index % 5], digest, secrets[index % 5].sign(&digest))
        };
        let items: Vec<_> = (0..count).map(create_item).collect();
        assert!(verify_batch(&items));
        let (key, digest, signature) = items[count - 1];
        let mut invalid_items =
            vec![(key, DIGEST, signature), (&keys[count % 5], digest, signature)];
        for offset in [0, 1, 2, 31, 32, 63] {
            let mut signature = signature;
            signature.0[offset] ^= 0x40;
            invalid_items.push((key, digest, signature));
        }
        for (key, digest, signature) in invalid_items {
            assert!(!key.verify(&digest, &signature));
            assert!(!verify_batch(&[&items[..count - 1], &[(key, digest, signature)]].concat()));
        }
    }
}

#[test]
fn single_and_batch_verification_agree_on_torsion_components() {
    for key_torsion in EIGHT_TORSION {
        for torsion in EIGHT_TORSION {
            let (public_key, signature) = sign_with_torsion(key_torsion, torsion);
            let key = VerifyingKey::new(&public_key).unwrap();
            assert!(key.verify(&DIGEST, &signature));
            assert!(verify_batch(&[(&key, DIGEST, signature); 8]));
        }
    }
}

#[test]
fn single_and_batch_verification_accept_every_small_order_commitment() {
    let mut encodings: BTreeSet<_> = EIGHT_TORSION.iter().map(|point| point.compress().0).collect();
    // The values of `y` from 0 to 255 and from `2^255 - 256` upward, with both signs.
    for (fill, highest_byte) in [(0, 0), (0, 0x80), (0xff, 0x7f), (0xff, 0xff)] {
        encodings.extend((0..=255).map(|lowest_byte| {
            let mut bytes = [fill; 32];
            (bytes[0], bytes[31]) = (lowest_byte, highest_byte);
            bytes
        }));
    }
    let is_accepted = |commitment: &&[u8; 32]| {
        let response = compute_challenge(**commitment, ED25519_BASEPOINT_POINT.compress().0);
        verify_singly_and_in_batch(**commitment, response.to_bytes())
    };
    // The 8 points of small order have 8 canonical and 6 non-canonical encodings.
    assert_eq!(encodings.iter().filter(is_accepted).count(), 14);
}

#[test]
fn single_and_batch_verification_reject_non_canonical_response() {
    let basepoint = ED25519_BASEPOINT_POINT.compress().0;
    let response = (Scalar::ONE + compute_challenge(basepoint, basepoint)).to_bytes();
    assert!(verify_singly_and_in_batch(basepoint, response));
    assert!(!verify_singly_and_in_batch(basepoint, crate::support::add_group_order(&response)));
}

#[test]
fn opposite_errors_in_one_batch_do_not_cancel() {
    let basepoint = ED25519_BASEPOINT_POINT.compress().0;
    let key = VerifyingKey::new(&PublicKey(basepoint)).unwrap();
    let response = Scalar::ONE + compute_challenge(basepoint, basepoint);
    let items = [Scalar::ONE, -Scalar::ONE, Scalar::ZERO, Scalar::ZERO]
        .map(|error| (&key, DIGEST, encode_signature(basepoint, (response + error).to_bytes())));
    assert!(!verify_batch(&items));
}

#[test]
fn small_order_keys_are_rejected() {
    for point in EIGHT_TORSION {
        assert!(VerifyingKey::new(&PublicKey(point.compress().0)).is_err());
    }
}
