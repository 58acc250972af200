//! The encoding and authentication of a step or response that an untrusted validator relays.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_crypto::{
    hash_value,
    signature::{PublicKey, Signature, SigningKey, VerifyingKey},
};
use pelham_signer::Signer;
use pelham_types::{CommitteeProof, Digest, Epoch, MemberSet, ValidatorIndex, wire};

use crate::Step;

/// A step of a resharing, whose proof omits the current epoch: 47 of 48 KB at n = 120.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct CompactStep {
    proof: CommitteeProof,
    /// The omitted validators of the plan.
    unchanged: MemberSet,
    step: Step,
}

impl CompactStep {
    pub fn new(mut proof: CommitteeProof, step: Step) -> Self {
        let (epoch, mut unchanged) =
            (Arc::make_mut(&mut proof.committee.epoch), MemberSet::default());
        let planned = proof
            .committee
            .plan
            .iter_mut()
            .flat_map(|it| &mut Arc::make_mut(it).validator_set.validators);
        for (index, validator_info) in ValidatorIndex::enumerate(planned) {
            if validator_info
                .take_if(|validator_info| {
                    epoch.validator_set.get_validator(index) == Some(validator_info)
                })
                .is_some()
            {
                unchanged.insert(index);
            }
        }
        (epoch.validator_set.validators, epoch.share_keys) = Default::default();
        Self { proof, unchanged, step }
    }

    /// Returns the step and its unverified proof, completed with `epoch`.
    pub fn expand_step(self, epoch: Arc<Epoch>) -> (Arc<CommitteeProof>, Step) {
        let Self { mut proof, unchanged, step } = self;
        let planned = proof
            .committee
            .plan
            .iter_mut()
            .flat_map(|it| &mut Arc::make_mut(it).validator_set.validators);
        for (index, validator_info) in
            ValidatorIndex::enumerate(planned).filter(|(index, _)| unchanged.contains(*index))
        {
            *validator_info = epoch.validator_set.get_validator(index).cloned();
        }
        proof.committee.epoch = epoch;
        (proof.into(), step)
    }
}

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

    /// Like [`Self::seal_envelope`]. Returns `None` if the token of `signer` fails.
    pub async fn seal_with_signer(
        &self,
        signer: &Signer,
        value: &impl BorshSerialize,
    ) -> Option<Vec<u8>> {
        let content = wire::to_bytes(value);
        let signature = signer.sign_digest(&self.hash_content(&content)).await.ok()?;
        Some(wire::to_bytes(&Envelope { signer: signer.get_public_key(), signature, content }))
    }

    /// Returns the signer and the value in `bytes`, if `is_expected` accepts that key.
    pub fn open_envelope<T: BorshDeserialize>(
        &self,
        bytes: &[u8],
        is_expected: impl Fn(PublicKey) -> bool,
    ) -> Option<(PublicKey, T)> {
        let Envelope { signer, signature, content } = borsh::from_slice(bytes).ok()?;
        let is_valid = is_expected(signer)
            && VerifyingKey::new(&signer).ok()?.verify(&self.hash_content(&content), &signature);
        is_valid.then(|| Some((signer, borsh::from_slice(&content).ok()?)))?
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
            recipient: Some(ValidatorIndex(1)),
        };
        let open_bytes = |context: &EnvelopeContext, bytes: &[u8]| {
            context.open_envelope::<u8>(bytes, |signer| signer == key.get_public_key())
        };
        let mut bytes = context.seal_envelope(&key, &7u8);
        assert_eq!(open_bytes(&context, &bytes), Some((key.get_public_key(), 7)));
        assert_eq!(open_bytes(&context, &context.seal_envelope(&other_key, &7u8)), None);
        assert_eq!(
            open_bytes(&EnvelopeContext { recipient: Some(ValidatorIndex(2)), ..context }, &bytes),
            None
        );
        assert_eq!(
            open_bytes(&EnvelopeContext { request_id: Digest([1; 32]), ..context }, &bytes),
            None
        );
        *bytes.last_mut().unwrap() = 8;
        assert_eq!(open_bytes(&context, &bytes), None);
    }
}
