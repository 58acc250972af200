//! Times each primitive on one core, with the parameters of a 120-validator network.
//!
//! Usage: `cargo run --release -p pelham-crypto --example benchmark [NAME_FILTER]`

use std::hint::black_box;
use std::time::Instant;

use pelham_crypto::erasure::ErasureCode;
use pelham_crypto::merkle::{MerkleTree, hash_leaf, hash_leaves};
use pelham_crypto::ring::{Ring, RingSecretKey};
use pelham_crypto::signature::{PublicKey, SigningKey, VerifyingKey, verify_batch};
use pelham_crypto::threshold::{Committee, deal_for_development};
use pelham_crypto::{CryptoError, Digest, hash_bytes, hash_each, hash_value};
use pelham_crypto::{
    ValidatorIndex,
    envelope::{
        Envelope, PairwiseKey, ReaderKey, SealRequest, hash_envelopes, open_envelopes,
        seal_payloads,
    },
};
use rand::seq::SliceRandom;

const MEMBER_COUNT: usize = 120;
const QUORUM: usize = 77;
const SAMPLE_COUNT: usize = 1000;

fn main() -> Result<(), CryptoError> {
    println!("{:<44}{:>12}{:>12}", "operation", "p10 us", "median us");
    time_tickets()?;
    time_certificates()?;
    time_signatures()?;
    time_commitments();
    time_payloads()
}

/// Calls `operation` with each sample index, and prints the distribution of its duration.
fn time_operation<Output>(name: &str, mut operation: impl FnMut(usize) -> Output) {
    if std::env::args().nth(1).is_some_and(|filter| !name.contains(&filter)) {
        return;
    }
    let time_sample = |index| {
        let start = Instant::now();
        black_box(operation(index));
        start.elapsed().as_secs_f64() * 1e6
    };
    let mut samples_us: Vec<_> = (0..SAMPLE_COUNT).map(time_sample).collect();
    samples_us.sort_by(f64::total_cmp);
    let (p10_us, median_us) = (samples_us[SAMPLE_COUNT / 10], samples_us[SAMPLE_COUNT / 2]);
    println!("{name:<44}{p10_us:>12.1}{median_us:>12.1}");
}

/// Returns a different digest for each sample, so that no cache answers.
fn get_digest(index: usize) -> Digest {
    hash_value("benchmark", &index)
}

fn time_tickets() -> Result<(), CryptoError> {
    let mut rng = rand::rng();
    let secrets: Vec<_> = (0..MEMBER_COUNT).map(|_| RingSecretKey::generate(&mut rng)).collect();
    let keys: Vec<_> = secrets.iter().map(RingSecretKey::get_public_key).collect();
    let (ring, key) = (Ring::new(&keys, &Digest::ZERO)?, PublicKey([1; 32]));
    let ticket = ring.prove_ticket(&secrets[0], 1, &key, &mut rng)?;
    time_operation("ticket: prove", |_| ring.prove_ticket(&secrets[0], 1, &key, &mut rng));
    time_operation("ticket: verify", |_| assert!(ring.verify_ticket(1, &key, &ticket)));
    Ok(())
}

fn time_certificates() -> Result<(), CryptoError> {
    let (key, share_keys, secrets) = deal_for_development(&mut rand::rng(), MEMBER_COUNT, QUORUM);
    let committee = Committee::new(&key, &share_keys, QUORUM)?;
    let digest = Digest::ZERO;
    let mut shares: Vec<_> =
        ValidatorIndex::enumerate(secrets.iter().map(|secret| secret.sign(&digest))).collect();
    let certificate = committee.combine_shares(&digest, &shares).expect("valid shares");
    time_operation("threshold: sign", |index| secrets[0].sign(&get_digest(index)));
    time_operation("threshold: verify certificate", |_| {
        assert!(committee.verify_certificate_with_prepared_key(&digest, &certificate));
    });
    time_operation("threshold: verify share", |_| {
        assert!(committee.verify_share(ValidatorIndex(0), &digest, &shares[0].1));
    });
    time_operation("threshold: combine first 77 and verify", |_| {
        assert!(committee.combine_shares(&digest, &shares).is_some());
    });
    for count in [QUORUM, 90, 105] {
        time_operation(&format!("threshold: combine random {count} and verify"), |_| {
            shares.shuffle(&mut rand::rng());
            assert!(committee.combine_shares(&digest, &shares[..count]).is_some());
        });
    }
    Ok(())
}

fn time_signatures() -> Result<(), CryptoError> {
    let secrets: Vec<_> =
        (0..MEMBER_COUNT).map(|_| SigningKey::generate(&mut rand::rng())).collect();
    let keys = secrets.iter().map(|secret| VerifyingKey::new(&secret.get_public_key()));
    let keys = keys.collect::<Result<Vec<_>, _>>()?;
    let create_item = |index| {
        let (member, digest) = (index % MEMBER_COUNT, get_digest(index));
        (&keys[member], digest, secrets[member].sign(&digest))
    };
    let items: Vec<_> = (0..SAMPLE_COUNT).map(create_item).collect();
    time_operation("ed25519: sign", |_| secrets[0].sign(&Digest::ZERO));
    for count in [1, 4, 8, 32, 90, 200] {
        time_operation(&format!("ed25519: verify batch of {count}"), |_| {
            assert!(verify_batch(&items[..count]));
        });
    }
    Ok(())
}

fn time_commitments() {
    let data = vec![7; 50_000];
    let leaves = data.repeat(3);
    time_operation("merkle: 2,000 leaves of 75 B, one by one", |_| {
        leaves.chunks(75).map(hash_leaf).collect::<Vec<_>>()
    });
    time_operation("merkle: 2,000 leaves of 75 B, batched", |_| hash_leaves(&leaves, 75));
    let digests = hash_leaves(&leaves, 75);
    time_operation("merkle: nodes over 2,000 leaves", |_| MerkleTree::new(digests.clone()));
    let code = ErasureCode::new(24, MEMBER_COUNT);
    for length in [2_048, 25_000, data.len()] {
        time_operation(&format!("erasure: encode {length} B"), |_| code.encode(&data[..length]));
    }
    let (encoded, length) = (code.encode(&data), data.len());
    let root = encoded.get_root();
    let chunks: Vec<_> = (60..94).map(|index| (index, encoded.get_chunk(index))).collect();
    time_operation("erasure: verify chunk of 50000 B", |_| {
        assert!(code.verify_chunk(&root, 60, length, &chunks[0].1));
    });
    time_operation("erasure: reconstruct 50000 B", |_| code.reconstruct(&root, length, &chunks));
}

fn time_payloads() -> Result<(), CryptoError> {
    const PAYLOAD_BYTES: usize = 2048;
    let data = vec![7; 100 * PAYLOAD_BYTES];
    let payloads = Vec::from_iter(data.chunks(PAYLOAD_BYTES));
    let secret = SigningKey::generate(&mut rand::rng());
    let key = PairwiseKey::derive(&Digest::ZERO, &secret, &secret.get_public_key())?;
    let requests = Vec::from_iter(payloads.iter().map(|plaintext| SealRequest {
        plaintext,
        trailer: &[],
        context: [0; _],
        debtor_key_index: 0,
        creditor: (0, &key),
        supervisor: None,
    }));
    let mut sealed = Vec::new();
    seal_payloads(&requests, &mut sealed);
    let envelopes = Vec::from_iter(sealed.chunks(sealed.len() / payloads.len()));
    let parsed = envelopes.iter().filter_map(|bytes| Envelope::parse(bytes, PAYLOAD_BYTES));
    let parsed = Vec::from_iter(parsed.map(|envelope| (envelope, [0; _], ReaderKey::Party(&key))));
    time_operation("100 payloads: hash, one by one", |_| {
        Vec::from_iter(payloads.iter().map(|payload| hash_bytes(payload)))
    });
    time_operation("100 payloads: hash, batched", |_| hash_each(&payloads));
    time_operation("100 payloads: encrypt and hash", |_| seal_payloads(&requests, &mut Vec::new()));
    time_operation("100 payloads: hash and decrypt", |_| {
        (hash_envelopes(&envelopes), open_envelopes(&parsed))
    });
    let code = ErasureCode::new(24, MEMBER_COUNT);
    time_operation("100 payloads: chunk root", |_| code.compute_root(&sealed));
    time_operation("100 payloads: erasure-code", |_| code.encode(&sealed));
    Ok(())
}
