//! CPU time per transfer of each step between a debtor and a creditor, at 120 validators.
//!
//! Bundles have 128 encrypted transfers of 2 KiB. Each step reads far more than the CPU's caches hold.

#![allow(clippy::unwrap_used, missing_docs, reason = "a benchmark")]

use std::{hint::black_box, sync::Arc, time::Duration};

use bytes::Bytes;
use pelham_crypto::envelope::{
    Envelope, PairwiseKey, ReaderKey, SealRequest, open_envelopes, seal_payloads,
};
use pelham_execution::{BatchWriter, LOG_NAME};
use pelham_faultfs::MemoryFileSystem;
use pelham_storage::Log;
use pelham_types::{
    AccountId, Batch, BatchName, Bundle, CurrencyCode, EncodedBundle, FaultBounds, Fingerprint,
    HashedBatch, Instruction, Network, TransferId, ValidatorIndex,
    client_protocol::{ClientRequest, ServerMessage},
    development::DevelopmentNetwork,
    frame::AvailabilityMessage,
    wire,
};
use rand::Rng;
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: pelham_allocator::CachingAllocator = pelham_allocator::CachingAllocator;

const BUNDLE_COUNT: usize = 256;
const BUNDLE_TRANSFERS: usize = 128;
const PAYLOAD_BYTES: usize = 2048;
const REPETITION_COUNT: usize = 7;
const HOLDER: u16 = 100;

/// Prints the least time of `step` for all `inputs`, and returns its last outputs.
fn measure_step<I, O>(name: &str, inputs: &[I], mut step: impl FnMut(&I) -> O) -> Vec<O> {
    let (mut least_time, mut outputs) = (Duration::MAX, Vec::new());
    for _ in 0..REPETITION_COUNT {
        outputs.clear();
        let start = clock_gettime(ClockId::ThreadCPUTime);
        outputs.extend(inputs.iter().map(|input| black_box(step(input))));
        let time = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime) - start).unwrap();
        least_time = least_time.min(time);
    }
    let time_ns = least_time.as_nanos() as usize / (BUNDLE_COUNT * BUNDLE_TRANSFERS);
    println!("{name:<34} {time_ns:>5} ns");
    outputs
}

fn generate_transfer() -> (Instruction, Vec<u8>) {
    let (mut rng, mut payload) = (rand::rng(), vec![0; PAYLOAD_BYTES]);
    rng.fill(&mut payload[..]);
    let (id, creditor) = (TransferId::from_u128(rng.random()), AccountId(rng.random_range(0..120)));
    let amount = rng.random_range(1..1_000_000);
    let fingerprint = Some(Fingerprint { key_index: 0, mac: rng.random() });
    let instruction = Instruction::new(id, creditor, CurrencyCode(*b"EUR"), amount, &payload);
    (Instruction { fingerprint, ..instruction }, payload)
}

fn main() {
    let bounds = FaultBounds::from_validator_count(120).unwrap();
    let keys = DevelopmentNetwork::generate(bounds, &mut rand::rng());
    let (network, debtor) = (&Network::new(keys.genesis).unwrap(), AccountId(0));
    let (code, key) = (network.erasure_code, &keys.client_keys[0]);
    let pairwise_key = &PairwiseKey::derive(&network.id, key, &key.get_public_key()).unwrap();
    let generate_bundle = |_| Vec::from_iter((0..BUNDLE_TRANSFERS).map(|_| generate_transfer()));
    let transfers = Vec::from_iter((0..BUNDLE_COUNT).map(generate_bundle));

    let sealed = measure_step("debtor: encrypt", &transfers, |transfers| {
        let requests =
            Vec::from_iter(transfers.iter().map(|(instruction, plaintext)| SealRequest {
                plaintext,
                trailer: &[],
                context: instruction.encode_context(debtor),
                debtor_key_index: 0,
                creditor: (0, pairwise_key),
                supervisor: None,
            }));
        let mut payloads = Vec::new();
        let digests = seal_payloads(&requests, &mut payloads);
        let instructions = (transfers.iter().zip(digests))
            .map(|((x, _), digests)| Instruction { payload_hash: digests.envelope_hash, ..*x });
        let lengths = vec![requests[0].count_overhead_bytes() as u8; transfers.len()];
        (Vec::from_iter(instructions), lengths, Bytes::from(payloads))
    });
    let signed = measure_step("debtor: chunk root and signature", &sealed, |sealed| {
        let (instructions, lengths, payloads) = sealed.clone();
        let envelopes = (lengths, None);
        let bundle = Bundle::sign_encrypted(
            network,
            debtor,
            key,
            (0, 0),
            instructions,
            envelopes,
            &payloads,
        );
        ClientRequest::Submit { bundle, payloads }
    });
    let requests = measure_step("debtor: encode", &signed, wire::encode_message);

    let submissions =
        measure_step("gateway: decode", &requests, |bytes| {
            match wire::decode_message(bytes).unwrap() {
                ClientRequest::Submit { bundle, payloads } => (bundle, payloads),
                _ => unreachable!("only submissions were encoded"),
            }
        });
    let encoded = measure_step("gateway: verify and code", &submissions, |(bundle, payloads)| {
        EncodedBundle::new(network, bundle.clone(), payloads).unwrap()
    });
    let pushes = measure_step("gateway: encode a push", &submissions, |(bundle, payloads)| {
        let payloads = bundle.iter_payload_ranges().map(|range| payloads.slice(range));
        let pairs = bundle.instructions.iter().copied().zip(payloads).collect();
        wire::encode_message(&ServerMessage::PushedPayloads(pairs))
    });

    let build_message = |encoded: &EncodedBundle| {
        let name = BatchName { round: 1, author: ValidatorIndex(0) };
        let batch = Batch { name, clock: None, bundles: vec![encoded.bundle.clone()] };
        let chunks = vec![encoded.chunks.get_chunk(HOLDER)];
        wire::to_bytes(&AvailabilityMessage::Batch(batch.into(), chunks))
    };
    let messages = Vec::from_iter(encoded.iter().map(build_message));
    println!("{:<34} {:>5} bytes", "validator: receive", messages[0].len() / BUNDLE_TRANSFERS);
    let batches = measure_step("validator: decode", &messages, |bytes| {
        match borsh::from_slice(bytes).unwrap() {
            AvailabilityMessage::Batch(batch, chunks) => (batch, chunks),
            _ => unreachable!("only batches were encoded"),
        }
    });
    measure_step("validator: check the limits", &batches, |(batch, _)| {
        (batch.bundles[0].check_structure().unwrap(), batch.get_weight())
    });
    let groups = Vec::from_iter(batches.chunks(32));
    let hashed = measure_step("validator: hash, verify chunks", &groups, |group| {
        let chunks = group.iter().map(|(batch, chunks)| {
            (&batch.bundles[0].chunk_root, batch.bundles[0].get_payload_length(), &chunks[0])
        });
        assert!(!code.verify_chunks(HOLDER, &Vec::from_iter(chunks)).contains(&false));
        let batches = Vec::from_iter(group.iter().map(|(batch, _)| batch.clone()));
        Vec::from_iter(HashedBatch::hash_batches(&network.id, &batches).into_iter().map(Arc::new))
    });
    let mut log = Log::create(MemoryFileSystem::new(0), LOG_NAME).unwrap();
    let accepted = Vec::from_iter(hashed.iter().flatten().zip(&batches));
    measure_step("validator: append to the log", &accepted, |(hashed, (_, chunks))| {
        BatchWriter::default().append_batch(&mut log, Arc::clone(hashed), chunks)
    });

    measure_step("read replica: decode slices", &encoded, |encoded| {
        let holders = (0..code.get_data_chunk_count() as u16).map(|index| 5 * index);
        let chunks = Vec::from_iter(holders.map(|x| (x, encoded.chunks.get_chunk(x).data)));
        code.decode_slices(&Vec::from_iter(chunks.iter().map(|(x, y)| (*x, &y[..y.len() - 1]))))
    });
    let pushed = measure_step("creditor: decode and verify a push", &pushes, |bytes| {
        let Ok(ServerMessage::PushedPayloads(pushed)) = wire::decode_message(bytes) else {
            unreachable!("only pushes were encoded")
        };
        let pairs = Vec::from_iter(pushed.iter().map(|(x, payload)| (x, &payload[..])));
        assert!(!Instruction::check_payloads(&pairs).contains(&false));
        pushed
    });
    measure_step("creditor: decrypt", &pushed, |pushed| {
        let requests = pushed.iter().map(|(instruction, payload)| {
            let envelope = Envelope::parse(payload, PAYLOAD_BYTES).unwrap();
            (envelope, instruction.encode_context(debtor), ReaderKey::Party(pairwise_key))
        });
        open_envelopes(&Vec::from_iter(requests))
            .into_iter()
            .map(Option::unwrap)
            .collect::<Vec<_>>()
    });
}
