//! A configuration in parts, so that a client downloads only those that it lacks.
//!
//! The parts are content-defined chunks of the encoding. So a change of any field alters only the
//! parts around it, and a validator needs no earlier configuration. Nothing trusts a part: the
//! whole is verified against its certified digest. See `journal/configuration-parts.md`.

use std::{collections::HashMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use fastcdc::v2020::FastCDC;
use pelham_crypto::hash_bytes;

use super::{CertifiedConfiguration, Configuration};
use crate::{HeaderProof, StateProof, client_protocol::MAX_MESSAGE_BYTES, wire};

const MIN_PART_BYTES: usize = 4 << 10;
const AVERAGE_PART_BYTES: usize = 8 << 10;
const MAX_PART_BYTES: usize = 32 << 10;
/// The most parts of a configuration that fits in a message.
pub const MAX_CONFIGURATION_PARTS: usize = MAX_MESSAGE_BYTES / MIN_PART_BYTES;

/// The first half of a part's hash. A member chooses some of the bytes, and must find no collision.
pub type PartHash = [u8; 16];

/// The encoding of a configuration. The default has no part.
#[derive(Clone, Debug, Default)]
pub struct ConfigurationParts {
    parts: Arc<[Bytes]>,
}

/// A [`CertifiedConfiguration`] without the parts that its recipient has.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ConfigurationDelta {
    #[borsh(deserialize_with = "wire::read_list::<MAX_CONFIGURATION_PARTS, _>")]
    parts: Vec<DeltaPart>,
    /// The state that holds the configuration's digest.
    pub state_proof: StateProof,
    /// The block's header and its certificate.
    pub proof: HeaderProof,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum DeltaPart {
    /// The index among the recipient's parts.
    Known(u16),
    New(Bytes),
}

impl Configuration {
    /// Returns the parts of the encoding.
    pub fn get_parts(&self) -> &ConfigurationParts {
        &self.split_encoding().0
    }

    /// Returns the hash of each of [`Self::get_parts`].
    pub fn get_part_hashes(&self) -> &[PartHash] {
        &self.split_encoding().1
    }

    fn split_encoding(&self) -> &(ConfigurationParts, Vec<PartHash>) {
        self.caches.parts.get_or_init(|| {
            let bytes = Bytes::from(wire::to_bytes(self));
            let chunks = FastCDC::new(&bytes, MIN_PART_BYTES, AVERAGE_PART_BYTES, MAX_PART_BYTES);
            let parts: Arc<[_]> =
                chunks.map(|x| bytes.slice(x.offset..x.offset + x.length)).collect();
            let hash_part =
                |part: &Bytes| *hash_bytes(part).0.first_chunk().expect("a digest is longer");
            let hashes = parts.iter().map(hash_part).collect();
            (ConfigurationParts { parts }, hashes)
        })
    }
}

impl CertifiedConfiguration {
    /// Returns the message for a recipient whose parts have `known_hashes`.
    pub fn build_delta(&self, known_hashes: &[PartHash]) -> ConfigurationDelta {
        let indexes: HashMap<_, _> = known_hashes.iter().zip(0..=u16::MAX).collect();
        let (ConfigurationParts { parts }, hashes) = self.configuration.split_encoding();
        let select_part = |(hash, part): (_, &Bytes)| match indexes.get(hash) {
            Some(index) => DeltaPart::Known(*index),
            None => DeltaPart::New(part.clone()),
        };
        ConfigurationDelta {
            parts: hashes.iter().zip(parts.iter()).map(select_part).collect(),
            state_proof: self.state_proof.clone(),
            proof: self.proof.clone(),
        }
    }
}

impl ConfigurationParts {
    /// Completes `delta`, which was built for these parts. Returns `None` if it names another part,
    /// or the result would not fit in a message.
    pub fn apply_delta(&self, delta: &ConfigurationDelta) -> Option<Self> {
        let find_part = |part: &DeltaPart| match part {
            DeltaPart::Known(index) => self.parts.get(usize::from(*index)).cloned(),
            DeltaPart::New(bytes) => Some(bytes.clone()),
        };
        let parts: Arc<[_]> = delta.parts.iter().map(find_part).collect::<Option<_>>()?;
        (parts.iter().map(Bytes::len).sum::<usize>() <= MAX_MESSAGE_BYTES).then_some(Self { parts })
    }

    /// Returns the unverified configuration, or `None` if the parts encode none.
    pub fn decode_configuration(&self) -> Option<Configuration> {
        borsh::from_slice(&self.parts.concat()).ok()
    }
}
