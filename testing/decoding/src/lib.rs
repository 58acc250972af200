//! Checks that each decoder of untrusted input costs a small multiple of that input.
//!
//! The inputs are derived from the decoders themselves, so a new variant, field or list of a type in
//! [`DECODERS`] is covered without a change here. This crate installs a counting global allocator.

#![forbid(unsafe_code)]

mod cost;
mod samples;
mod text;

use std::{any::type_name, io, sync::LazyLock};

use borsh::{BorshDeserialize, BorshSerialize};
pub use cost::{ExcessiveCost, check_cost};
use pelham_types::{client_protocol, frame, peer_protocol, wire};
use samples::{Sample, list_samples};
pub use text::{TEXT_PARSERS, TextParser, fuzz_text_parsers};

/// The outermost type of each message that a validator or a client decodes from a connection.
pub static DECODERS: LazyLock<Vec<Decoder>> = LazyLock::new(|| {
    vec![
        Decoder::new::<frame::Message>(),
        Decoder::new::<peer_protocol::PeerRequest>(),
        Decoder::new::<peer_protocol::PeerResponse>(),
        Decoder::new::<client_protocol::ClientRequest>(),
        Decoder::new::<client_protocol::ServerMessage>(),
        Decoder::new::<pelham_resharing::Request>(),
        Decoder::new::<pelham_resharing::Response>(),
        Decoder::new::<pelham_execution::SnapshotOffer>(),
    ]
});

/// The length to which lists are extended.
const MAX_INPUT_BYTES: usize = 128 << 10;

/// The decoder of one type.
pub struct Decoder {
    /// The type's name.
    pub name: &'static str,
    /// Returns whether the input is valid.
    decode: fn(&[u8]) -> bool,
    /// Decodes a valid input, and encodes it again.
    reencode: fn(&[u8]) -> Option<Vec<u8>>,
    samples: Vec<Sample>,
}

impl Decoder {
    /// Finds an encoding for each variant and list of `T`.
    pub fn new<T: BorshSerialize + BorshDeserialize>() -> Self {
        Self {
            name: type_name::<T>(),
            decode: |input| std::hint::black_box(borsh::from_slice::<T>(input)).is_ok(),
            reencode: |input| {
                borsh::from_slice::<T>(input).ok().map(|value| wire::to_bytes(&value))
            },
            samples: list_samples(|mut reader: &mut dyn io::Read| {
                T::deserialize_reader(&mut reader).is_ok()
            }),
        }
    }

    /// Checks the cost of each sample, with each subset of its nested lists at their longest.
    pub fn check_longest_lists(&self) -> Vec<ExcessiveCost> {
        let check_sample = |sample: &Sample| {
            (0..1u32 << sample.count_lists()).find_map(|mask| {
                let get_count = |depth| if mask >> depth & 1 == 1 { usize::MAX } else { 1 };
                self.check_input(&sample.extend_lists(get_count, self.decode)).err()
            })
        };
        self.samples.iter().filter_map(check_sample).collect()
    }

    fn check_input(&self, input: &[u8]) -> Result<(), ExcessiveCost> {
        check_cost(input, self.decode)
    }
}

/// Reads `bytes` as a decoder, one of its samples, the lengths of its lists, and edits.
///
/// # Panics
/// If decoding panics, exceeds the limits of [`check_cost`], or accepts a second encoding of a value.
pub fn fuzz_decoders(bytes: &[u8]) {
    let Some((&[decoder, low, high, counts @ ..], edits)) = bytes.split_first_chunk::<7>() else {
        return;
    };
    let decoder = &DECODERS[usize::from(decoder) % DECODERS.len()];
    let sample =
        &decoder.samples[usize::from(u16::from_le_bytes([low, high])) % decoder.samples.len()];
    let get_count = |depth: usize| 1 << (counts[depth % counts.len()] % 18);
    let mut edited = sample.extend_lists(get_count, decoder.decode);
    for &[low, high, value] in edits.as_chunks().0 {
        let index = usize::from(u16::from_le_bytes([low, high])) % edited.len();
        edited[index] = value;
    }
    for input in [&edited, edits] {
        decoder.check_input(input).unwrap_or_else(|cost| panic!("{}: {cost:?}", decoder.name));
        let is_canonical = (decoder.reencode)(input).is_none_or(|encoded| encoded == input);
        assert!(is_canonical, "{} accepts a second encoding of a value", decoder.name);
    }
}
