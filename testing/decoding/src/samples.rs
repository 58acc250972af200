//! Finds an encoding for each variant and list of a type, by observing its decoder's reads.
//!
//! A field is identified by the call stack of its read. The search starts from the encoding that has
//! only zeros, and gives each field that it has not seen before every value that may select a
//! variant or add an item. Zeros complete each such prefix, so a decoder must accept them and leave
//! validation to its caller.

use std::{collections::HashSet, io};

use crate::MAX_INPUT_BYTES;

/// Ends the decoding of a prefix whose last value is a large count, not a marker.
const MAX_SAMPLE_BYTES: usize = 4096;

/// A valid encoding.
#[derive(Clone, Default)]
pub struct Sample {
    bytes: Vec<u8>,
    /// The nested lists that have one item each, outermost first.
    lists: Vec<List>,
}

#[derive(Clone, Copy)]
struct List {
    /// The offset and the width of the item count.
    offset: usize,
    width: usize,
    /// The number of bytes that follow the list.
    suffix_length: usize,
}

/// Yields `bytes` and then zeros, which it appends.
struct TracingReader {
    bytes: Vec<u8>,
    position: usize,
    /// The offset, width and call stack of each integer among the zeros.
    fields: Vec<(usize, usize, Vec<usize>)>,
}

impl io::Read for TracingReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let (offset, width) = (self.position, buffer.len());
        if offset >= self.bytes.len() && width <= size_of::<u32>() {
            let mut stack = Vec::new();
            backtrace::trace(|frame| {
                stack.push(frame.ip().addr());
                true
            });
            self.fields.push((offset, width, stack));
        }
        self.position += width;
        self.bytes.resize(self.bytes.len().max(self.position), 0);
        buffer.copy_from_slice(&self.bytes[offset..self.position]);
        Ok(width)
    }
}

/// Returns the enum tags, counts and markers that a field of `width` bytes may hold.
fn list_values(width: usize) -> Vec<u32> {
    match width {
        1 => (1..64).collect(),
        2 => [1].into_iter().chain(0xfff8..=0xffff).collect(),
        4 => vec![1],
        _ => Vec::new(),
    }
}

/// Returns the samples of the type that `decode` reads.
pub fn list_samples(decode: impl Fn(&mut dyn io::Read) -> bool) -> Vec<Sample> {
    let (mut samples, mut seen_fields, mut seen_shapes) =
        (Vec::new(), HashSet::new(), HashSet::new());
    // Each prefix comes with the index of its parent sample.
    let mut prefixes = vec![(Sample::default(), None)];
    while let Some((Sample { bytes, lists }, parent_index)) = prefixes.pop() {
        let prefix_length = bytes.len();
        let mut reader = TracingReader { bytes, position: 0, fields: Vec::new() };
        if !decode(&mut io::Read::take(&mut reader, MAX_SAMPLE_BYTES as u64)) {
            assert!(
                [prefix_length, MAX_SAMPLE_BYTES].contains(&reader.position),
                "the decoder rejects the zeros after {:?}, which hides its later fields; \
                 validate that value after decoding",
                &reader.bytes[..prefix_length]
            );
            continue;
        }
        let TracingReader { bytes, mut fields, .. } = reader;
        fields.retain(|(.., stack)| seen_fields.insert(stack.clone()));
        let has_new_length = parent_index
            .is_none_or(|index| Sample::get_length(&samples[index]) != bytes.len())
            && seen_shapes.insert((parent_index, prefix_length, bytes.len()));
        if fields.is_empty() && !has_new_length {
            continue;
        }
        for (offset, width, _) in fields {
            let list = List { offset, width, suffix_length: bytes.len() - offset - width };
            for value in list_values(width) {
                let bytes = [&bytes[..offset], &value.to_le_bytes()[..width]].concat();
                let new_list = (width > 1 && value == 1).then_some(list);
                let lists = lists.iter().copied().chain(new_list).collect();
                prefixes.push((Sample { bytes, lists }, Some(samples.len())));
            }
        }
        samples.push(Sample { bytes, lists });
    }
    samples
}

impl Sample {
    pub fn count_lists(&self) -> usize {
        self.lists.len()
    }

    fn get_length(&self) -> usize {
        self.bytes.len()
    }

    /// Repeats the item of the list at each depth up to `get_count(depth)` times, as far as the
    /// result `is_valid` and fits in [`MAX_INPUT_BYTES`].
    pub fn extend_lists(
        &self,
        get_count: impl Fn(usize) -> usize,
        is_valid: impl Fn(&[u8]) -> bool,
    ) -> Vec<u8> {
        let mut bytes = self.bytes.clone();
        for (depth, &List { offset, width, suffix_length }) in self.lists.iter().enumerate().rev() {
            let Some(item) = bytes.get(offset + width..bytes.len() - suffix_length) else {
                continue;
            };
            let suffix = &bytes[bytes.len() - suffix_length..];
            let max_count = get_count(depth).min(MAX_INPUT_BYTES / item.len().max(1)).max(1);
            let counts = (1..=max_count.ilog2()).rev().map(|exponent| 1usize << exponent);
            let mut inputs = counts.map(|count| {
                [&bytes[..offset], &count.to_le_bytes()[..width], &item.repeat(count), suffix]
                    .concat()
            });
            bytes = inputs.find(|input| is_valid(input)).unwrap_or_else(|| bytes.clone());
        }
        bytes
    }
}
