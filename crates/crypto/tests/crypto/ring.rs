//! Tickets, tags and proofs of possession through the public API.

use std::collections::BTreeSet;

use pelham_crypto::ring::{Ring, RingPublicKey, RingSecretKey, Tag, Ticket};
use pelham_crypto::signature::PublicKey;
use pelham_crypto::{CryptoError, Digest};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

const ONE_TIME_KEY: PublicKey = PublicKey([1; 32]);
const SEED: Digest = Digest([2; 32]);

fn create_rng() -> ChaCha20Rng {
    ChaCha20Rng::seed_from_u64(1)
}

fn generate_keys(count: usize) -> (Vec<RingSecretKey>, Vec<RingPublicKey>) {
    let mut rng = create_rng();
    let secrets: Vec<_> = (0..count).map(|_| RingSecretKey::generate(&mut rng)).collect();
    let keys = secrets.iter().map(RingSecretKey::get_public_key).collect();
    (secrets, keys)
}

fn create_ring(keys: &[RingPublicKey]) -> Ring {
    Ring::new(keys, &SEED).expect("distinct valid keys")
}

fn prove_ticket(ring: &Ring, secret: &RingSecretKey, round: u64) -> Ticket {
    ring.prove_ticket(secret, round, &ONE_TIME_KEY, &mut create_rng()).expect("a ring member")
}

#[test]
fn members_prove_their_tags_at_every_ring_shape() {
    for size in [2, 3, 4, 5, 6, 13, 120, 121, 122, 1024] {
        let (secrets, keys) = generate_keys(size);
        let ring = create_ring(&keys);
        for index in (0..size).step_by(1 + size / 14).chain([size - 1]) {
            let ticket = prove_ticket(&ring, &secrets[index], 9);
            assert_eq!(ticket.tag, ring.compute_tag(&secrets[index], 9));
            assert_eq!(ticket.proof.len(), ring.get_proof_length());
            assert!(ring.verify_ticket(9, &ONE_TIME_KEY, &ticket), "member {index} of {size}");
        }
    }
}

#[test]
fn tags_differ_by_member_round_and_seed() {
    let (secrets, keys) = generate_keys(6);
    let mut ranks = BTreeSet::new();
    for ring in [create_ring(&keys), Ring::new(&keys, &Digest::ZERO).unwrap()] {
        for round in 0..5 {
            ranks.extend(secrets.iter().map(|secret| ring.compute_tag(secret, round).get_rank()));
        }
    }
    assert_eq!(ranks.len(), 2 * 5 * 6);
}

#[test]
fn ticket_is_bound_to_round_key_seed_ring_and_tag() {
    let (secrets, keys) = generate_keys(8);
    let ring = create_ring(&keys);
    let ticket = prove_ticket(&ring, &secrets[3], 9);
    assert!(!ring.verify_ticket(10, &ONE_TIME_KEY, &ticket));
    assert!(!ring.verify_ticket(9, &PublicKey([3; 32]), &ticket));
    assert!(!Ring::new(&keys, &Digest::ZERO).unwrap().verify_ticket(9, &ONE_TIME_KEY, &ticket));
    assert!(!create_ring(&keys[..7]).verify_ticket(9, &ONE_TIME_KEY, &ticket));
    for tag in [ring.compute_tag(&secrets[4], 9), Tag([0; 32]), Tag([0xff; 32])] {
        assert!(!ring.verify_ticket(9, &ONE_TIME_KEY, &Ticket { tag, ..ticket.clone() }));
    }
}

#[test]
fn key_outside_ring_gets_no_valid_ticket() {
    let (secrets, keys) = generate_keys(7);
    let ring = create_ring(&keys[..6]);
    let result = ring.prove_ticket(&secrets[6], 9, &ONE_TIME_KEY, &mut create_rng());
    assert_eq!(result, Err(CryptoError::NotRingMember));
    let ticket = prove_ticket(&create_ring(&keys[1..]), &secrets[6], 9);
    assert!(!ring.verify_ticket(9, &ONE_TIME_KEY, &ticket));
}

#[test]
fn changed_truncated_or_extended_proof_is_rejected() {
    let (secrets, keys) = generate_keys(6);
    let ring = create_ring(&keys);
    let Ticket { tag, proof } = prove_ticket(&ring, &secrets[0], 9);
    let mut changed_proofs = vec![vec![], proof[32..].to_vec(), [&proof[..], &[0; 32]].concat()];
    for offset in 0..proof.len() {
        let mut changed_proof = proof.to_vec();
        changed_proof[offset] ^= 0x80;
        changed_proofs.push(changed_proof);
    }
    for proof in changed_proofs {
        assert!(!ring.verify_ticket(9, &ONE_TIME_KEY, &Ticket { tag, proof: proof.into() }));
    }
}

#[test]
fn repeated_rng_output_does_not_link_tickets() {
    let (secrets, keys) = generate_keys(6);
    let ring = create_ring(&keys);
    let proofs = [9, 10].map(|round| prove_ticket(&ring, &secrets[0], round).proof);
    let elements: BTreeSet<_> = proofs.iter().flat_map(|proof| proof.chunks(32)).collect();
    assert_eq!(elements.len() * 32, 2 * ring.get_proof_length());
}

#[test]
fn invalid_rings_are_rejected() {
    let (_, keys) = generate_keys(2);
    let get_error = |keys: &[RingPublicKey]| Ring::new(keys, &SEED).unwrap_err();
    assert_eq!(get_error(&keys[..1]), CryptoError::InvalidRingSize { size: 1 });
    assert_eq!(get_error(&[keys[0]; 1025]), CryptoError::InvalidRingSize { size: 1025 });
    assert_eq!(get_error(&[keys[0], keys[1], keys[0]]), CryptoError::DuplicateRingKey { index: 2 });
    for key in [RingPublicKey([0; 32]), RingPublicKey([0xff; 32])] {
        assert_eq!(get_error(&[keys[0], key]), CryptoError::InvalidRingKey { index: 1 });
    }
}

#[test]
fn possession_proof_is_bound_to_key_and_context() {
    let (secrets, keys) = generate_keys(2);
    let proof = secrets[0].prove_possession(&SEED, &mut create_rng());
    assert!(keys[0].verify_possession(&SEED, &proof));
    assert!(!keys[0].verify_possession(&Digest::ZERO, &proof));
    assert!(!keys[1].verify_possession(&SEED, &proof));
}
