//! Takes one member as far through one plan as the available messages allow.

use std::path::PathBuf;

use pelham_config::{load_secret, save_secret};
use pelham_crypto::threshold::{SecretShare, SignatureShare};
use pelham_types::{Genesis, ValidatorIndex, ValidatorKeys};
use rand::Rng;
use zeroize::Zeroizing;

use crate::directory::{MAX_SAVED_FILE_BYTES, MemberKeys, PrivateDirectory, load_or_create_secret};
use crate::dkg::Outcome;
use crate::exchange::{Exchange, Slot};
use crate::files::{allow_missing, load_json, save_json};
use crate::message::{
    Acceptance, Answer, Body, Commitment, Confirmation, Dealing, Messages, Signed, Verdict,
};
use crate::protocol::Participant;
use crate::validation::{
    Faults, SeedVerifier, check_accusations, check_answers, check_commitments, check_confirmations,
    check_dealings,
};
use crate::{CeremonyError, Misbehavior};

/// Why an attempt has no genesis yet.
pub enum Interruption {
    Waiting { step: &'static str, missing_members: Vec<ValidatorIndex> },
    Failed(CeremonyError),
}

impl<Error: Into<CeremonyError>> From<Error> for Interruption {
    fn from(error: Error) -> Self {
        Self::Failed(error.into())
    }
}

pub struct Attempt<'a> {
    directory: &'a PrivateDirectory,
    exchange: &'a Exchange,
    /// The members that the operator allows the attempt to exclude.
    agreed_exclusions: &'a [ValidatorIndex],
    /// The private directory of this attempt.
    path: PathBuf,
    /// A replay treats each excluded member as absent from the steps in which it was skipped. It
    /// publishes nothing, and neither reads nor writes the saved results of steps.
    is_replay: bool,
    pub keys: MemberKeys,
    pub participant: Participant<'a>,
}

impl<'a> Attempt<'a> {
    pub fn open(
        directory: &'a PrivateDirectory,
        exchange: &'a Exchange,
        agreed_exclusions: &'a [ValidatorIndex],
    ) -> Result<Self, CeremonyError> {
        let plan = &exchange.plan;
        let keys: MemberKeys = load_secret(&directory.get_member_keys_path())?;
        let (index, _) = ValidatorIndex::enumerate(&plan.content.members)
            .find(|(_, card)| card.identity.has_keys(&keys))
            .ok_or_else(|| CeremonyError::NotInPlan(directory.path.clone()))?;
        let path = directory.get_attempt_path(&plan.hash);
        let seed =
            load_or_create_secret(&path.join("seed.key"), || Zeroizing::new(rand::rng().random()))?;
        Ok(Self {
            directory,
            exchange,
            agreed_exclusions,
            path,
            is_replay: false,
            keys,
            participant: Participant { plan, index, seed },
        })
    }

    /// Returns the genesis and the validator's keys once all remaining members have confirmed it.
    pub fn advance_steps(mut self) -> Result<(Genesis, ValidatorKeys), Interruption> {
        let (genesis, share) = self.run_steps().or_else(|cause| self.replay_steps(cause))?;
        let MemberKeys { identity, ring } = self.keys;
        Ok((genesis, ValidatorKeys { index: self.participant.index, identity, ring, share }))
    }

    /// Finishes for an excluded member whose exchange has late messages in place of absence
    /// markers, so that its key includes a polynomial which the other members have omitted.
    /// Returns `cause` if that does not explain the interruption.
    fn replay_steps(
        &mut self,
        cause: Interruption,
    ) -> Result<(Genesis, SecretShare), Interruption> {
        let own_index = self.participant.index;
        if !self.agreed_exclusions.contains(&own_index) {
            return Err(cause);
        }
        self.is_replay = true;
        match self.run_steps() {
            Ok((genesis, share)) => {
                let network_id = genesis.compute_network_id();
                self.load_or_create_message(|| Ok(Confirmation { network_id }))?;
                Ok((genesis, share))
            }
            Err(Interruption::Waiting { step, missing_members })
                if !missing_members.contains(&own_index) =>
            {
                Err(Interruption::Waiting { step, missing_members })
            }
            Err(_) => Err(cause),
        }
    }

    fn run_steps(&self) -> Result<(Genesis, SecretShare), Interruption> {
        let (participant, plan) = (&self.participant, &self.exchange.plan);
        let commitments = self.run_step(
            Vec::from_iter(plan.bounds.iter_members()),
            || Ok(participant.create_commitment()),
            |commitments| Ok(check_commitments(plan, commitments)),
        )?;
        let dealings = self.run_step(
            commitments.list_authors(),
            || Ok(participant.create_dealing(&commitments)),
            |dealings| Ok(check_dealings(plan, &commitments, dealings, self.agreed_exclusions)),
        )?;
        let verdicts = self.exchange_verdicts(&commitments, &dealings)?;
        let (Outcome { share, keys }, seed_shares) = match verdicts.list_seed_shares(&[]) {
            Some(seed_shares) => {
                (self.require_outcome(&commitments, &dealings, None)?, seed_shares)
            }
            None => self.resolve_accusations(&commitments, &dealings, &verdicts)?,
        };
        let seed = SeedVerifier::new(plan, &keys)?.combine_shares(&seed_shares)?;
        let genesis = plan.content.build_genesis(&keys, seed);
        let network_id = genesis.compute_network_id();
        self.run_step(
            seed_shares.iter().map(|(author, _)| *author).collect(),
            || Ok(Confirmation { network_id }),
            |confirmations| Ok(check_confirmations(network_id, confirmations)),
        )?;
        Ok((genesis, share))
    }

    fn exchange_verdicts(
        &self,
        commitments: &Messages<Commitment>,
        dealings: &Messages<Dealing>,
    ) -> Result<Messages<Verdict>, Interruption> {
        let plan = &self.exchange.plan;
        let create_verdict = || match self.load_outcome(commitments, dealings, None)? {
            Ok(outcome) => {
                Ok(Verdict::Acceptance { seed_share: self.participant.sign_seed(&outcome) })
            }
            Err(dealers) if dealers.len() <= plan.bounds.byzantine_count => {
                Ok(Verdict::Accusation { dealers })
            }
            // The fault is this member's, and the answers would disclose too much of its share.
            Err(dealers) => Err(CeremonyError::MissingShares(dealers)),
        };
        self.run_step(dealings.list_authors(), create_verdict, |verdicts| {
            let mut faults = check_accusations(plan, verdicts);
            if let Some(shares) = verdicts.list_seed_shares(&Vec::from_iter(faults.keys().copied()))
            {
                let outcome = self.require_outcome(commitments, dealings, None)?;
                faults.extend(SeedVerifier::new(plan, &outcome.keys)?.check_shares(&shares));
            }
            Ok(faults)
        })
    }

    /// Returns the outcome and the seed shares under the dealers that answer correctly.
    fn resolve_accusations(
        &self,
        commitments: &Messages<Commitment>,
        dealings: &Messages<Dealing>,
        verdicts: &Messages<Verdict>,
    ) -> Result<(Outcome, Vec<(ValidatorIndex, SignatureShare)>), Interruption> {
        let (participant, plan) = (&self.participant, &self.exchange.plan);
        let answers = self.run_step(
            verdicts.list_authors(),
            || Ok(participant.create_answer(verdicts)),
            |answers| Ok(check_answers(plan, commitments, verdicts, answers)),
        )?;
        let outcome = self.require_outcome(commitments, dealings, Some(&answers))?;
        let acceptances = self.run_step(
            answers.list_authors(),
            || Ok(Acceptance { seed_share: participant.sign_seed(&outcome) }),
            |all| Ok(SeedVerifier::new(plan, &outcome.keys)?.check_shares(&all.list_seed_shares())),
        )?;
        Ok((outcome, acceptances.list_seed_shares()))
    }

    /// Calls [`Participant::compute_outcome`], which takes seconds, unless its result is saved.
    fn load_outcome(
        &self,
        commitments: &Messages<Commitment>,
        dealings: &Messages<Dealing>,
        answers: Option<&Messages<Answer>>,
    ) -> Result<Result<Outcome, Vec<ValidatorIndex>>, CeremonyError> {
        if self.is_replay {
            return self.participant.compute_outcome(commitments, dealings, answers);
        }
        let path = self.path.join(answers.map_or("outcome.key", |_| "answered-outcome.key"));
        if let Some(outcome) = allow_missing(load_secret(&path))? {
            return Ok(Ok(outcome));
        }
        let result = self.participant.compute_outcome(commitments, dealings, answers)?;
        result.as_ref().map_or(Ok(()), |outcome| save_secret(&path, outcome))?;
        Ok(result)
    }

    fn require_outcome(
        &self,
        commitments: &Messages<Commitment>,
        dealings: &Messages<Dealing>,
        answers: Option<&Messages<Answer>>,
    ) -> Result<Outcome, CeremonyError> {
        self.load_outcome(commitments, dealings, answers)?.map_err(CeremonyError::MissingShares)
    }

    /// Publishes this member's message, and returns the valid messages of `authors` once each of
    /// them has one or is marked absent.
    ///
    /// `create_body` runs at most once in the attempt. Once complete, the result is saved, and the
    /// exchange cannot change it.
    fn run_step<B: Body>(
        &self,
        authors: Vec<ValidatorIndex>,
        create_body: impl FnOnce() -> Result<B, CeremonyError>,
        find_faults: impl FnOnce(&Messages<B>) -> Result<Faults, CeremonyError>,
    ) -> Result<Messages<B>, Interruption> {
        if self.is_replay {
            return self.collect_messages(authors, find_faults);
        }
        let message = self.load_or_create_message(create_body)?;
        self.exchange.publish_message(self.participant.index, &message)?;

        let saved_path = self.path.join(format!("{}.json", B::STEP));
        if let Some(messages) = allow_missing(load_json(&saved_path, MAX_SAVED_FILE_BYTES))? {
            return Ok(messages);
        }
        let messages = self.collect_messages(authors, find_faults)?;
        save_json(&saved_path, &messages)?;
        Ok(messages)
    }

    /// Reads the messages of `authors`, and removes those of the faulty ones if that is agreed.
    fn collect_messages<B: Body>(
        &self,
        authors: Vec<ValidatorIndex>,
        find_faults: impl FnOnce(&Messages<B>) -> Result<Faults, CeremonyError>,
    ) -> Result<Messages<B>, Interruption> {
        let plan = self.participant.plan;
        let mut messages = Messages(vec![None; plan.bounds.validator_count]);
        let (mut faults, mut missing_members) = (Faults::new(), Vec::new());
        for author in authors {
            let is_skipped = self.is_replay
                && self.agreed_exclusions.contains(&author)
                && self.exchange.has_marker_copy::<B>(author);
            match if is_skipped { Slot::Absent } else { self.exchange.load_slot(author)? } {
                Slot::Message(message) => messages.0[usize::from(author)] = Some(message),
                Slot::Absent => drop(faults.insert(author, Misbehavior::Absent)),
                Slot::Empty => missing_members.push(author),
            }
        }
        if !missing_members.is_empty() {
            return Err(Interruption::Waiting { step: B::STEP, missing_members });
        }
        faults.extend(find_faults(&messages)?);
        faults.keys().for_each(|author| messages.0[usize::from(*author)] = None);
        plan.check_excluded_count(plan.bounds.validator_count - messages.iter_bodies().count())?;
        faults.retain(|author, _| !self.agreed_exclusions.contains(author));
        if !faults.is_empty() {
            return Err(plan.report_faults(faults, self.agreed_exclusions).into());
        }
        Ok(messages)
    }

    fn load_or_create_message<B: Body>(
        &self,
        create_body: impl FnOnce() -> Result<B, CeremonyError>,
    ) -> Result<Signed<B>, CeremonyError> {
        let Participant { plan, index, .. } = self.participant;
        if let Some(message) = self.directory.load_sent_message(&plan.hash)? {
            return Ok(message);
        }
        let message = Signed::new(create_body()?, plan, index, &self.keys.identity);
        save_json(&self.directory.get_sent_path::<B>(&plan.hash), &message)?;
        Ok(message)
    }
}
