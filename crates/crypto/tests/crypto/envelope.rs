//! Payload envelopes.

use pelham_crypto::envelope::{
    Context, Envelope, PairwiseKey, PayloadDigests, PayloadOpening, ReaderKey, SealRequest,
    hash_envelopes, open_envelopes, seal_payloads,
};
use pelham_crypto::signature::{PublicKey, SigningKey};
use pelham_crypto::{Digest, hash_bytes};

const NETWORK_ID: Digest = Digest([9; 32]);
const CONTEXT: Context = [7; 35];
const TRAILER: &[u8] = b"INV-1";
// The byte that fills each key's seed.
const DEBTOR: u8 = 1;
const CREDITOR: u8 = 2;
const SUPERVISOR: u8 = 3;
const OTHER_MEMBER: u8 = 4;

fn derive_key(own_seed: u8, peer_seed: u8) -> PairwiseKey {
    let [own_key, peer_key] = [own_seed, peer_seed].map(|seed| SigningKey::from_bytes(&[seed; 32]));
    PairwiseKey::derive(&NETWORK_ID, &own_key, &peer_key.get_public_key()).expect("a valid key")
}

fn seal_payload(plaintext: &[u8], has_supervisor: bool) -> (Vec<u8>, PayloadDigests) {
    let supervisor_key = derive_key(DEBTOR, SUPERVISOR);
    let request = SealRequest {
        plaintext,
        trailer: TRAILER,
        context: CONTEXT,
        debtor_key_index: 4,
        creditor: (5, &derive_key(DEBTOR, CREDITOR)),
        supervisor: has_supervisor.then_some(((8, 6), &supervisor_key)),
    };
    let mut envelope = Vec::new();
    let digests = seal_payloads(&[request], &mut envelope)[0];
    (envelope, digests)
}

fn open_envelope(
    envelope: &[u8],
    length: usize,
    context: Context,
    key: ReaderKey<'_>,
) -> Option<Vec<u8>> {
    Some(open_envelopes(&[(Envelope::parse(envelope, length)?, context, key)]).pop()??.plaintext)
}

#[test]
fn only_the_parties_and_the_supervisor_can_open_an_envelope() {
    for (length, has_supervisor) in [(1, true), (1, false), (2048, true), (65_536, false)] {
        let plaintext = vec![b'x'; length];
        let (envelope, _) = seal_payload(&plaintext, has_supervisor);
        assert_eq!(envelope.len() - length, TRAILER.len() + if has_supervisor { 74 } else { 38 });
        for reader in [DEBTOR, CREDITOR, SUPERVISOR, OTHER_MEMBER] {
            for peer in [DEBTOR, CREDITOR] {
                let key = derive_key(reader, peer);
                let is_party = [(DEBTOR, CREDITOR), (CREDITOR, DEBTOR)].contains(&(reader, peer));
                let is_supervisor = has_supervisor && (reader, peer) == (SUPERVISOR, DEBTOR);
                for (key, can_open) in [
                    (ReaderKey::Party(&key), is_party),
                    (ReaderKey::Supervisor(&key), is_supervisor),
                ] {
                    let expected = can_open.then(|| plaintext.clone());
                    assert_eq!(open_envelope(&envelope, length, CONTEXT, key), expected);
                    assert_eq!(open_envelope(&envelope, length, [8; 35], key), None);
                }
            }
        }
    }
}

#[test]
fn a_reused_context_repeats_the_keystream_only_for_the_same_plaintext() {
    let get_keystream = |plaintext: [u8; 64]| {
        let (envelope, _) = seal_payload(&plaintext, false);
        Vec::from_iter(envelope[38..].iter().zip(plaintext).map(|(left, right)| left ^ right))
    };
    let mut changed = [0; 64];
    changed[63] = 1;
    assert_eq!(get_keystream([0; 64]), get_keystream([0; 64]));
    assert_ne!(get_keystream([0; 64])[..16], get_keystream(changed)[..16]);
}

#[test]
fn no_modification_gives_a_reader_another_plaintext_or_keeps_the_hash() {
    let (envelope, _) = seal_payload(b"invoice 4711", true);
    let (party_key, supervisor_key) =
        (derive_key(CREDITOR, DEBTOR), derive_key(SUPERVISOR, DEBTOR));
    for index in 0..envelope.len() {
        let mut flipped = envelope.clone();
        flipped[index] ^= 1;
        for modified in [&flipped[..], &envelope[..index]] {
            assert_ne!(hash_envelopes(&[modified]), hash_envelopes(&[&envelope]));
            for key in [ReaderKey::Party(&party_key), ReaderKey::Supervisor(&supervisor_key)] {
                assert!(
                    open_envelope(modified, 12, CONTEXT, key).is_none_or(|x| x == b"invoice 4711")
                );
            }
        }
    }
}

#[test]
fn an_opening_ties_the_hash_to_one_plaintext() {
    let (envelope, PayloadDigests { envelope_hash, plaintext_hash, opening }) =
        seal_payload(b"yes", false);
    assert_eq!(hash_envelopes(&[&envelope]), [envelope_hash]);
    assert_eq!(plaintext_hash, hash_bytes(b"yes"));
    assert_eq!(PayloadOpening::new(&envelope, opening.salt), opening);
    assert_eq!(opening.compute_envelope_hash(&plaintext_hash), envelope_hash);
    assert_ne!(opening.compute_envelope_hash(&hash_bytes(b"no")), envelope_hash);
    let is_secret = |bytes: &[u8]| bytes == opening.salt.0 || bytes == plaintext_hash.0;
    assert!(!envelope.windows(32).any(is_secret));
}

#[test]
fn a_peer_key_of_small_order_is_refused() {
    let own_key = SigningKey::from_bytes(&[1; 32]);
    assert!(PairwiseKey::derive(&NETWORK_ID, &own_key, &PublicKey([0; 32])).is_err());
}

/// The expected bytes were computed from `docs/internals/cryptography.md` with libsodium, OpenSSL and `blake3`.
#[test]
fn the_stored_format_is_fixed() {
    let (envelope, _) = seal_payload(b"invoice 4711", true);
    assert_eq!(
        hex::encode(&envelope),
        "c0ca6132a460d5cec19beb89f70a5e68c41b38a3385a3ade826d972d47fec8f401040005000108000600\
         c5311824b3c6fe0c65676d2cc83775465c9cdfcd8117353ff801890ca1bed1687aa322c78d28c06db825\
         35571dd9a7de38"
    );
    assert_eq!(
        hash_envelopes(&[&envelope])[0].to_string(),
        "e7ec40bba5fc5f37a303f0b1375b06cb34c95ee2487816283b03e1bf21bde0c6"
    );
}
