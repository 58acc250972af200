//! The size of a batch's message, which holds one chunk of each bundle.

use pelham_mesh::MAX_MESSAGE_BYTES;
use pelham_types::Network;

/// The payload bytes of one unit of weight.
const PAYLOAD_BYTES_PER_WEIGHT: usize = 2048;

/// Returns the weight of the largest batch that a validator seals. It is below the genesis limit
/// only if one chunk holds a whole payload, so that a full batch would exceed a mesh message.
pub(crate) fn get_max_sealed_weight(network: &Network) -> u32 {
    let data_chunk_count = network.erasure_code.get_data_chunk_count();
    let max_weight = MAX_MESSAGE_BYTES / PAYLOAD_BYTES_PER_WEIGHT * data_chunk_count;
    network.genesis.max_batch_weight.min(max_weight as u32)
}

/// Returns a bound on the bytes of the chunks in such a batch's message.
pub(crate) fn get_max_batch_bytes(network: &Network) -> usize {
    get_max_sealed_weight(network) as usize * PAYLOAD_BYTES_PER_WEIGHT
        / network.erasure_code.get_data_chunk_count()
}

#[cfg(test)]
pub(crate) mod tests {
    use std::sync::Arc;

    use pelham_availability::Availability;
    use pelham_crypto::signature::SigningKey;
    use pelham_types::{
        AccountId, Bundle, ClockReading, CurrencyCode, EncodedBundle, FaultBounds, Instruction,
        MAX_PAYLOAD_BYTES, TransferId, ValidatorIndex, development::DevelopmentNetwork,
        frame::Message, wire,
    };

    use super::*;

    /// Returns a network, and the key of its member 0.
    pub fn create_network(
        validator_count: usize,
        max_batch_weight: u32,
    ) -> (Arc<Network>, SigningKey) {
        let bounds = FaultBounds::from_validator_count(validator_count).unwrap();
        let mut dealt = DevelopmentNetwork::generate(bounds, &mut rand::rng());
        dealt.genesis.max_batch_weight = max_batch_weight;
        (Arc::new(Network::new(dealt.genesis).unwrap()), dealt.client_keys.remove(0))
    }

    /// Returns the message of a full batch of round 1, whose bundles have the most bytes for their weight.
    pub fn build_largest_batch(network: &Arc<Network>, key: &SigningKey) -> Message {
        let payloads = vec![0; Bundle::MAX_TOTAL_PAYLOAD_BYTES];
        let instructions = (0..).zip(payloads.chunks(MAX_PAYLOAD_BYTES)).map(|(id, payload)| {
            let currency = CurrencyCode(*b"EUR");
            Instruction::new(TransferId::from_u128(id), AccountId(1), currency, 1, payload)
        });
        let bundle = Bundle::sign(network, AccountId(0), key, 0, instructions.collect(), &payloads);
        let bundle_count = get_max_sealed_weight(network) / bundle.get_weight();
        let encoded = Arc::new(EncodedBundle::new(network, bundle, &payloads).unwrap());
        let mut author = Availability::new(network.clone(), ValidatorIndex(0));
        author.start_signing(1);
        let clock = ClockReading { unix_ms: 0, reset_height: 0 };
        author.seal_batch(1, clock, vec![encoded; bundle_count as usize]);
        Message::Availability(author.build_batch_message(1, ValidatorIndex(1)).unwrap())
    }

    #[test]
    fn largest_batch_fits_in_a_mesh_message_under_every_genesis() {
        for validator_count in [3, 4, 13] {
            let (network, key) = create_network(validator_count, 8192);
            let size_bytes = wire::to_bytes(&build_largest_batch(&network, &key)).len();
            assert!(size_bytes < MAX_MESSAGE_BYTES - 65_536, "{validator_count}: {size_bytes}");
        }
    }
}
