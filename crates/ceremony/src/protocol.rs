//! What a member sends in each step, and how it judges the others' messages. There is no I/O here.
//!
//! Every slice of messages has one entry for each member, whose signature has been verified.

use std::collections::BTreeMap;
use std::iter::zip;

use pelham_crypto::threshold::{Committee, SignatureShare};
use pelham_crypto::{Digest, hash_value};
use pelham_types::{Genesis, MemberIndex};
use zeroize::Zeroizing;

use crate::dkg::{Dealer, DkgError, Evaluation, Outcome, Recipient, verify_evaluation};
use crate::encryption::DecryptionKey;
use crate::message::{Commitment, Dealing, Signed, Verdict};
use crate::plan::{CheckedPlan, CommitteeKeys};
use crate::{CeremonyError, Misbehavior};

/// One member in one attempt.
pub struct Participant<'a> {
    pub plan: &'a CheckedPlan,
    pub index: MemberIndex,
    /// Determines the polynomial and the decryption key.
    pub seed: Zeroizing<[u8; 32]>,
}

impl Participant<'_> {
    pub fn create_commitment(&self) -> Commitment {
        let encryption_key = self.derive_decryption_key().get_encryption_key();
        Commitment { package: self.create_dealer().encode_package(), encryption_key }
    }

    pub fn create_dealing(
        &self,
        commitments: &[Signed<Commitment>],
    ) -> Result<Dealing, CeremonyError> {
        let mut shares = vec![None; commitments.len()];
        for (recipient, evaluation) in self.deal_shares(commitments)?.1 {
            let key = &commitments[usize::from(recipient)].body.encryption_key;
            let share =
                key.encrypt(&hash_share_context(self.plan, self.index, recipient), &evaluation);
            let fault = || self.plan.report_fault(recipient, Misbehavior::InvalidCommitment);
            shares[usize::from(recipient)] = Some(share.ok_or_else(fault)?);
        }
        Ok(Dealing { echoes: commitments.iter().map(Signed::compute_seal).collect(), shares })
    }

    /// Returns the verdict, and with an acceptance also the outcome.
    pub fn create_verdict(
        &self,
        commitments: &[Signed<Commitment>],
        dealings: &[Signed<Dealing>],
    ) -> Result<(Verdict, Option<Outcome>), CeremonyError> {
        check_echoes(self.plan, commitments, dealings)?;
        let (recipient, _) = self.deal_shares(commitments)?;
        let decryption_key = self.derive_decryption_key();
        let evaluations = zip(0.., dealings).filter(|(dealer, _)| *dealer != self.index).map(
            |(dealer, dealing)| {
                let evaluation =
                    decrypt_share(self.plan, dealer, &dealing.body, self.index, &decryption_key);
                evaluation
                    .map(|evaluation| (dealer, evaluation))
                    .ok_or(DkgError::InvalidInput(dealer))
            },
        );
        match evaluations.collect::<Result<_, _>>().and_then(|all| recipient.combine_shares(&all)) {
            Ok(outcome) => {
                let seed_share = outcome.share.sign(&hash_seed_message(self.plan, &outcome.keys));
                Ok((Verdict::Acceptance { seed_share }, Some(outcome)))
            }
            Err(DkgError::InvalidInput(dealer)) => {
                let dealing = Box::new(dealings[usize::from(dealer)].clone());
                Ok((Verdict::Complaint { dealer, dealing, decryption_key }, None))
            }
            Err(DkgError::Other(reason)) => Err(CeremonyError::KeyGeneration(reason)),
        }
    }

    pub fn derive_decryption_key(&self) -> DecryptionKey {
        DecryptionKey(blake3::derive_key("pelham/ceremony/decryption-key/v1", &*self.seed))
    }

    fn create_dealer(&self) -> Dealer {
        let seed = Zeroizing::new(blake3::derive_key("pelham/ceremony/polynomial/v1", &*self.seed));
        Dealer::new(self.index, self.plan.bounds, &seed)
    }

    fn deal_shares(
        &self,
        commitments: &[Signed<Commitment>],
    ) -> Result<(Recipient, BTreeMap<MemberIndex, Evaluation>), CeremonyError> {
        let packages: Vec<_> =
            commitments.iter().map(|message| &message.body.package[..]).collect();
        self.create_dealer().deal_shares(&packages).map_err(|error| match error {
            DkgError::InvalidInput(index) => {
                self.plan.report_fault(index, Misbehavior::InvalidCommitment)
            }
            DkgError::Other(reason) => CeremonyError::KeyGeneration(reason),
        })
    }
}

/// Checks that every dealer received the same commitments as this member.
fn check_echoes(
    plan: &CheckedPlan,
    commitments: &[Signed<Commitment>],
    dealings: &[Signed<Dealing>],
) -> Result<(), CeremonyError> {
    let seals: Vec<_> = commitments.iter().map(Signed::compute_seal).collect();
    for (dealer, Signed { body: dealing, .. }) in zip(0.., dealings) {
        if dealing.echoes.len() != seals.len() || dealing.shares.len() != seals.len() {
            return Err(plan.report_fault(dealer, Misbehavior::MalformedDealing));
        }
        let mut pairs = zip(0.., zip(&dealing.echoes, &seals));
        if let Some((author, (echo, _))) =
            pairs.find(|(_, (echo, seal))| echo.body_digest != seal.body_digest)
        {
            return Err(match echo.is_signed_by::<Commitment>(plan, author) {
                true => plan.report_fault(author, Misbehavior::ConflictingCommitments),
                false => plan.report_fault(dealer, Misbehavior::MalformedDealing),
            });
        }
    }
    Ok(())
}

/// Returns the seed share of an acceptance. A complaint is a fault of its dealer or of its author.
pub fn judge_verdict(
    plan: &CheckedPlan,
    commitments: &[Signed<Commitment>],
    author: MemberIndex,
    verdict: &Verdict,
) -> Result<SignatureShare, CeremonyError> {
    let (dealer, dealing, key) = match verdict {
        Verdict::Acceptance { seed_share } => return Ok(*seed_share),
        Verdict::Complaint { dealer, dealing, decryption_key } => {
            (*dealer, dealing, decryption_key)
        }
    };
    let is_founded = dealer != author
        && dealing.is_signed_by(plan, dealer)
        && key.get_encryption_key() == commitments[usize::from(author)].body.encryption_key
        && !decrypt_share(plan, dealer, &dealing.body, author, key).is_some_and(|evaluation| {
            verify_evaluation(
                &commitments[usize::from(dealer)].body.package,
                plan.bounds,
                author,
                &evaluation,
            )
        });
    Err(match is_founded {
        true => plan.report_fault(dealer, Misbehavior::InvalidShare { recipient: author }),
        false => plan.report_fault(author, Misbehavior::FalseComplaint),
    })
}

/// Checks every member's share of the election seed, and so that every member can sign.
pub fn assemble_genesis(
    plan: &CheckedPlan,
    keys: &CommitteeKeys,
    seed_shares: &[(MemberIndex, SignatureShare)],
) -> Result<Genesis, CeremonyError> {
    let committee = Committee::new(&keys.committee_key, &keys.share_keys, plan.bounds.quorum)?;
    committee.check_share_keys()?;
    let message = hash_seed_message(plan, keys);
    for (index, share) in seed_shares {
        if !committee.verify_share(*index, &message, share) {
            return Err(plan.report_fault(*index, Misbehavior::InvalidSeedShare));
        }
    }
    let seed =
        committee.combine_shares(&message, seed_shares).expect("all shares and keys are valid");
    Ok(plan.content.build_genesis(keys, seed))
}

fn decrypt_share(
    plan: &CheckedPlan,
    dealer: MemberIndex,
    dealing: &Dealing,
    recipient: MemberIndex,
    key: &DecryptionKey,
) -> Option<Evaluation> {
    let ciphertext = dealing.shares.get(usize::from(recipient))?.as_ref()?;
    key.decrypt(&hash_share_context(plan, dealer, recipient), ciphertext)
}

pub fn hash_share_context(
    plan: &CheckedPlan,
    dealer: MemberIndex,
    recipient: MemberIndex,
) -> Digest {
    hash_value("pelham/ceremony/share/v1", &(plan.hash, dealer, recipient))
}

fn hash_seed_message(plan: &CheckedPlan, keys: &CommitteeKeys) -> Digest {
    Genesis::hash_members(&plan.content.build_members(&keys.share_keys))
}
