//! Copies outgoing frames into retained buffers, once for all peers where their bytes are equal.

use std::sync::Arc;

/// The size of the little-endian length that precedes each frame in a stream.
pub(super) const LENGTH_BYTES: usize = size_of::<u32>();
/// Shorter parts cost less to copy than to share.
const MIN_SHARED_BYTES: usize = 1024;

/// Remembers the large parts of the previous frame, because a broadcast repeats them.
#[derive(Default)]
pub(super) struct FrameEncoder {
    /// By index in `parts`.
    large_parts: Vec<Option<Arc<[u8]>>>,
    small_parts: Vec<u8>,
}

impl FrameEncoder {
    /// Passes `push_piece` the non-empty pieces that make up the length prefix and `parts`.
    pub(super) fn encode_frame(&mut self, parts: &[&[u8]], mut push_piece: impl FnMut(Arc<[u8]>)) {
        let frame_bytes: usize = parts.iter().map(|part| part.len()).sum();
        self.large_parts.resize(parts.len(), None);
        self.small_parts.clear();
        self.small_parts.extend_from_slice(&(frame_bytes as u32).to_le_bytes());
        for (&part, previous) in parts.iter().zip(&mut self.large_parts) {
            if part.len() < MIN_SHARED_BYTES {
                self.small_parts.extend_from_slice(part);
                continue;
            }
            if !self.small_parts.is_empty() {
                push_piece(self.small_parts[..].into());
                self.small_parts.clear();
            }
            previous.take_if(|previous| **previous != *part);
            push_piece(previous.get_or_insert_with(|| part.into()).clone());
        }
        if !self.small_parts.is_empty() {
            push_piece(self.small_parts[..].into());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shares_only_equal_large_parts() {
        let mut encoder = FrameEncoder::default();
        let [first, second, third] = [1, 1, 2].map(|byte| {
            let mut pieces = Vec::new();
            encoder.encode_frame(&[b"a", &[byte; 2000], b"", b"z"], |piece| pieces.push(piece));
            assert_eq!(
                pieces.concat(),
                [&2002_u32.to_le_bytes()[..], b"a", &[byte; 2000], b"z"].concat()
            );
            pieces
        });
        assert!(Arc::ptr_eq(&first[1], &second[1]));
        assert!(!Arc::ptr_eq(&second[1], &third[1]));
    }
}
