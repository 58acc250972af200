//! A cheap model of threshold signatures and tickets. It is forgeable, and nothing forges it.

use pelham_crypto::{
    hash_value,
    ring::{Tag, Ticket},
    signature::{PublicKey, SigningKey},
    threshold::{Certificate, SignatureShare},
};
use pelham_types::{Cryptography, Digest, MemberIndex, MemberSet, Round};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

/// The length of a real proof for 120 members.
const PROOF_BYTES: usize = 968;

/// One validator's model keys.
pub(crate) struct ModelCryptography {
    pub own_index: MemberIndex,
    pub quorum: usize,
    pub election_seed: u64,
}

impl ModelCryptography {
    fn compute_tag(&self, member: MemberIndex, round: Round) -> Tag {
        Tag(hash_value("model/tag", &(self.election_seed, member, round)).0)
    }

    fn build_ticket(&self, member: MemberIndex, round: Round, one_time_key: &PublicKey) -> Ticket {
        let mut proof = [&member.to_le_bytes()[..], &one_time_key.0].concat();
        proof.resize(PROOF_BYTES, 0);
        Ticket { tag: self.compute_tag(member, round), proof: proof.into() }
    }
}

fn build_share(signer: MemberIndex, message: &Digest) -> SignatureShare {
    let mut share = [0; 96];
    share[..32].copy_from_slice(&message.0);
    share[32..34].copy_from_slice(&signer.to_le_bytes());
    SignatureShare(share)
}

fn build_certificate(message: &Digest) -> Certificate {
    let mut certificate = [1; 48];
    certificate[..32].copy_from_slice(&message.0);
    Certificate(certificate)
}

impl Cryptography for ModelCryptography {
    fn sign_share(&self, message: &Digest) -> SignatureShare {
        build_share(self.own_index, message)
    }

    fn verify_share(&self, signer: MemberIndex, message: &Digest, share: &SignatureShare) -> bool {
        *share == build_share(signer, message)
    }

    fn combine_shares(
        &self,
        message: &Digest,
        shares: &[(MemberIndex, SignatureShare)],
    ) -> Option<Certificate> {
        let valid = shares
            .iter()
            .take(self.quorum)
            .filter(|(signer, share)| self.verify_share(*signer, message, share));
        let signers: MemberSet = valid.map(|(signer, _)| *signer).collect();
        (signers.len() == self.quorum).then(|| build_certificate(message))
    }

    fn verify_certificate(&self, message: &Digest, certificate: &Certificate) -> bool {
        *certificate == build_certificate(message)
    }

    fn create_ticket(&self, round: Round) -> (Ticket, SigningKey) {
        let seed = hash_value("model/one-time-key", &(self.own_index, round));
        let one_time_key = SigningKey::generate(&mut ChaCha8Rng::from_seed(seed.0));
        (self.build_ticket(self.own_index, round, &one_time_key.get_public_key()), one_time_key)
    }

    fn verify_ticket(&self, round: Round, one_time_key: &PublicKey, ticket: &Ticket) -> bool {
        let member = ticket.proof.first_chunk().copied().map(MemberIndex::from_le_bytes);
        member.is_some_and(|member| *ticket == self.build_ticket(member, round, one_time_key))
    }
}
