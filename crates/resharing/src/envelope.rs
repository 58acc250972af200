//! The authentication of a request or response that an untrusted validator relays.

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_crypto::{
    hash_value,
    signature::{PublicKey, Signature, SigningKey, VerifyingKey},
};
use pelham_types::{Digest, ValidatorIndex, wire};

#[derive(BorshSerialize, BorshDeserialize)]
struct Envelope {
    signer: PublicKey,
    signature: Signature,
    content: Vec<u8>,
}

/// What an envelope's signature covers beside its content.
#[derive(BorshSerialize)]
pub(crate) struct EnvelopeContext {
    pub network_id: Digest,
    pub request_id: Digest,
    /// The validator that is to take the step, or `None` in its response.
    pub recipient: Option<ValidatorIndex>,
}

impl EnvelopeContext {
    pub fn seal_envelope(&self, key: &SigningKey, value: &impl BorshSerialize) -> Vec<u8> {
        let content = wire::to_bytes(value);
        let signature = key.sign(&self.hash_content(&content));
        wire::to_bytes(&Envelope { signer: key.get_public_key(), signature, content })
    }

    /// Returns the value in `bytes`, if a key that `is_expected` accepts has signed it.
    pub fn open_envelope<T: BorshDeserialize>(
        &self,
        bytes: &[u8],
        is_expected: impl Fn(PublicKey) -> bool,
    ) -> Option<T> {
        let Envelope { signer, signature, content } = borsh::from_slice(bytes).ok()?;
        let is_valid = is_expected(signer)
            && VerifyingKey::new(&signer).ok()?.verify(&self.hash_content(&content), &signature);
        is_valid.then(|| borsh::from_slice(&content).ok())?
    }

    fn hash_content(&self, content: &[u8]) -> Digest {
        hash_value("pelham/resharing/envelope", &(self, content))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn relay_cannot_change_the_content_the_signer_the_recipient_or_the_request() {
        let [key, other_key] = [(); 2].map(|()| SigningKey::generate(&mut rand::rng()));
        let context = EnvelopeContext {
            network_id: Digest::ZERO,
            request_id: Digest::ZERO,
            recipient: Some(1),
        };
        let open_bytes = |context: &EnvelopeContext, bytes: &[u8]| {
            context.open_envelope::<u8>(bytes, |signer| signer == key.get_public_key())
        };
        let mut bytes = context.seal_envelope(&key, &7u8);
        assert_eq!(open_bytes(&context, &bytes), Some(7));
        assert_eq!(open_bytes(&context, &context.seal_envelope(&other_key, &7u8)), None);
        assert_eq!(open_bytes(&EnvelopeContext { recipient: Some(2), ..context }, &bytes), None);
        assert_eq!(
            open_bytes(&EnvelopeContext { request_id: Digest([1; 32]), ..context }, &bytes),
            None
        );
        *bytes.last_mut().unwrap() = 8;
        assert_eq!(open_bytes(&context, &bytes), None);
    }
}
