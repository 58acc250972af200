//! Versioned Borsh encoding of network messages.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

/// The first byte of a client's requests and their responses, and part of the streams' ALPN name.
pub const WIRE_VERSION: u8 = 5;
/// The first byte of a validator's requests and their responses. It can change without clients.
pub const PEER_WIRE_VERSION: u8 = 6;

/// Bytes that are not a message.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum WireError {
    #[error("the message has wire version {found:?}, but this program uses version {expected}")]
    UnsupportedVersion { found: Option<u8>, expected: u8 },
    #[error("the message is malformed: {0}")]
    Malformed(#[from] io::Error),
}

/// Appends the Borsh encoding of `value` to `buffer`.
pub fn append_value(buffer: &mut Vec<u8>, value: &(impl BorshSerialize + ?Sized)) {
    value.serialize(buffer).expect("writing to a Vec cannot fail");
}

/// Returns the Borsh encoding of `value`, without a version.
pub fn to_bytes(value: &(impl BorshSerialize + ?Sized)) -> Vec<u8> {
    let mut buffer = Vec::new();
    append_value(&mut buffer, value);
    buffer
}

/// Returns the wire version followed by the Borsh encoding of `message`.
pub fn encode_message(message: &impl BorshSerialize) -> Vec<u8> {
    // A buffer that grows copies the payloads of a large message twice more.
    let mut buffer = Vec::with_capacity(1 + borsh::object_length(message).unwrap_or(0));
    append_value(&mut buffer, &(WIRE_VERSION, message));
    buffer
}

/// Decodes the result of [`encode_message`].
pub fn decode_message<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, WireError> {
    decode_versioned(WIRE_VERSION, bytes)
}

/// Encodes a request to a peer, or its response, with `request_id`.
pub fn encode_peer_message(request_id: u64, message: &impl BorshSerialize) -> Vec<u8> {
    to_bytes(&(PEER_WIRE_VERSION, request_id, message))
}

/// Decodes the result of [`encode_peer_message`].
pub fn decode_peer_message<T: BorshDeserialize>(bytes: &[u8]) -> Result<(u64, T), WireError> {
    decode_versioned(PEER_WIRE_VERSION, bytes)
}

/// Decodes the version byte `expected`, followed by a value.
pub fn decode_versioned<T: BorshDeserialize>(expected: u8, bytes: &[u8]) -> Result<T, WireError> {
    match bytes {
        [version, body @ ..] if *version == expected => Ok(borsh::from_slice(body)?),
        _ => Err(WireError::UnsupportedVersion { found: bytes.first().copied(), expected }),
    }
}

/// Reads a list of at most `MAX_COUNT` items, for `#[borsh(deserialize_with)]`.
///
/// A list needs it if an item takes far more memory than its shortest encoding, as an `Option` does.
/// The tests of `pelham-decoding` find every such list in a message.
pub fn read_list<const MAX_COUNT: usize, T: BorshDeserialize>(
    reader: &mut impl io::Read,
) -> io::Result<Vec<T>> {
    let count = u32::deserialize_reader(reader)? as usize;
    if count > MAX_COUNT {
        let message = format!("a list has {count} items; the limit is {MAX_COUNT}");
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    (0..count).map(|_| T::deserialize_reader(reader)).collect()
}
