//! Digests and Ed25519 signatures through the public API.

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
    let hash = Sha512::digest([commitment, key, DIGEST.0].as_flattened());
    let response = Scalar::ONE + Scalar::from_bytes_mod_order_wide(&hash.into());
    let bytes = [commitment, response.to_bytes()].concat();
    (PublicKey(key), Signature(bytes.try_into().expect("64 bytes")))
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
fn small_order_keys_are_rejected() {
    for point in EIGHT_TORSION {
        assert!(VerifyingKey::new(&PublicKey(point.compress().0)).is_err());
    }
}
