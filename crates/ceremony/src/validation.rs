//! The checks of each step's messages. They use public data only, so members that read the same
//! files find the same faults.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::zip;

use pelham_crypto::Digest;
use pelham_crypto::threshold::{Certificate, Committee, SignatureShare};
use pelham_types::ValidatorIndex;

use crate::dkg::EVALUATION_BYTES;
use crate::message::{Answer, Commitment, Confirmation, Dealing, Messages, Seal, Verdict};
use crate::plan::{CheckedPlan, CommitteeKeys};
use crate::protocol::hash_seed_message;
use crate::{CeremonyError, Misbehavior};
use pelham_crypto::encryption::Ciphertext;

/// The members to exclude.
pub type Faults = BTreeMap<ValidatorIndex, Misbehavior>;

pub fn check_commitments(plan: &CheckedPlan, commitments: &Messages<Commitment>) -> Faults {
    let invalid = commitments.iter_bodies().filter(|(author, commitment)| {
        commitments.decode_package(*author, plan).is_none()
            || commitment.encryption_key.encrypt(&Digest::ZERO, &[]).is_none()
    });
    invalid.map(|(author, _)| (author, Misbehavior::InvalidCommitment)).collect()
}

/// Checks each dealing's form, and that its dealer received the same commitments as this member.
///
/// A member in `agreed_exclusions` may have replaced the file for which another dealer excluded it.
pub fn check_dealings(
    plan: &CheckedPlan,
    commitments: &Messages<Commitment>,
    dealings: &Messages<Dealing>,
    agreed_exclusions: &[ValidatorIndex],
) -> Faults {
    let seals: Vec<_> =
        commitments.0.iter().map(|message| Some(message.as_ref()?.compute_seal())).collect();
    let mut faults = Faults::new();
    for (dealer, Dealing { echoes, shares }) in dealings.iter_bodies() {
        let is_share =
            |share: &Ciphertext| share.0.len() == Ciphertext::OVERHEAD_BYTES + EVALUATION_BYTES;
        if echoes.len() != seals.len()
            || shares.len() != seals.len()
            || !shares.iter().flatten().all(is_share)
        {
            faults.insert(dealer, Misbehavior::MalformedDealing);
            continue;
        }
        for (author, (echo, seal)) in ValidatorIndex::enumerate(zip(echoes, &seals)) {
            if seal.is_none_or(|seal| seal.body_digest == echo.body_digest) {
                continue;
            }
            let (member, misbehavior) = match *echo == Seal::ABSENT {
                true if agreed_exclusions.contains(&author) => (author, Misbehavior::Absent),
                true => (dealer, Misbehavior::OmittedCommitment { author }),
                false if echo.is_signed_by::<Commitment>(plan, author) => {
                    (author, Misbehavior::ConflictingCommitments)
                }
                false => (dealer, Misbehavior::MalformedDealing),
            };
            faults.insert(member, misbehavior);
        }
    }
    faults
}

/// An honest member accuses between 1 and f distinct other members.
pub fn check_accusations(plan: &CheckedPlan, verdicts: &Messages<Verdict>) -> Faults {
    let invalid = verdicts.iter_bodies().filter(|(author, verdict)| match verdict {
        Verdict::Acceptance { .. } => false,
        Verdict::Accusation { dealers } => {
            !(1..=plan.bounds.byzantine_count).contains(&dealers.len())
                || !dealers.is_sorted_by(|left, right| left < right)
                || dealers.iter().any(|dealer| dealer == author || !plan.bounds.has_member(*dealer))
        }
    });
    invalid.map(|(author, _)| (author, Misbehavior::MalformedAccusation)).collect()
}

pub fn check_answers(
    plan: &CheckedPlan,
    commitments: &Messages<Commitment>,
    verdicts: &Messages<Verdict>,
    answers: &Messages<Answer>,
) -> Faults {
    let find_fault = |(dealer, answer): (ValidatorIndex, &Answer)| {
        let is_unanswered = |accuser: &ValidatorIndex| answer.find_evaluation(*accuser).is_none();
        if let Some(accuser) = verdicts.iter_accusers(dealer).find(is_unanswered) {
            return Some((dealer, Misbehavior::MissingAnswer { accuser }));
        }
        // A member uses any disclosure that names it, so unrequested ones are checked too.
        let recipients: BTreeSet<_> =
            answer.disclosures.iter().map(|item| item.recipient).collect();
        recipients.first()?;
        let package = commitments.decode_package(dealer, plan);
        let recipient = recipients.into_iter().find(|&recipient| {
            !plan.bounds.has_member(recipient)
                || (package.as_ref().zip(answer.find_evaluation(recipient))).is_none_or(
                    |(package, evaluation)| !package.verify_evaluation(recipient, evaluation),
                )
        })?;
        Some((dealer, Misbehavior::InvalidShare { recipient }))
    };
    answers.iter_bodies().filter_map(find_fault).collect()
}

pub fn check_confirmations(network_id: Digest, confirmations: &Messages<Confirmation>) -> Faults {
    let invalid = confirmations.iter_bodies().filter(|(_, body)| body.network_id != network_id);
    invalid.map(|(author, _)| (author, Misbehavior::WrongConfirmation)).collect()
}

/// The new committee, and the message whose signature is the election seed.
pub struct SeedVerifier {
    committee: Committee,
    message: Digest,
}

impl SeedVerifier {
    pub fn new(plan: &CheckedPlan, keys: &CommitteeKeys) -> Result<Self, CeremonyError> {
        let committee = Committee::new(&keys.committee_key, &keys.share_keys, plan.bounds.quorum)?;
        committee.check_share_keys()?;
        Ok(Self { committee, message: hash_seed_message(plan, keys) })
    }

    /// A valid share shows that its author can sign.
    pub fn check_shares(&self, shares: &[(ValidatorIndex, SignatureShare)]) -> Faults {
        let invalid = shares
            .iter()
            .filter(|(author, share)| !self.committee.verify_share(*author, &self.message, share));
        invalid.map(|(author, _)| (*author, Misbehavior::InvalidSeedShare)).collect()
    }

    pub fn combine_shares(
        &self,
        shares: &[(ValidatorIndex, SignatureShare)],
    ) -> Result<Certificate, CeremonyError> {
        let seed = self.committee.combine_shares(&self.message, shares);
        seed.ok_or_else(|| CeremonyError::KeyGeneration("the seed shares do not combine".into()))
    }
}
