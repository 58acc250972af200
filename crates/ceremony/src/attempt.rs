//! Takes one member as far through one plan as the available messages allow.

use std::iter::zip;
use std::path::PathBuf;

use pelham_config::{load_secret, save_secret};
use pelham_types::{Genesis, MemberIndex, ValidatorKeys};
use rand::Rng;
use zeroize::Zeroizing;

use crate::directory::{MemberKeys, PrivateDirectory, load_or_create_secret};
use crate::dkg::Outcome;
use crate::exchange::Exchange;
use crate::files::{allow_missing, load_json, save_json};
use crate::message::{Body, Confirmation, Signed};
use crate::protocol::{Participant, assemble_genesis, judge_verdict};
use crate::{CeremonyError, Misbehavior};

/// The member's own saved files are as large as the plan makes them.
const MAX_SAVED_FILE_BYTES: u64 = u64::MAX;

/// Why an attempt has no genesis yet.
pub enum Interruption {
    Waiting { step: &'static str, missing_members: Vec<MemberIndex> },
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
    /// The private directory of this attempt.
    path: PathBuf,
    pub keys: MemberKeys,
    pub participant: Participant<'a>,
}

impl<'a> Attempt<'a> {
    pub fn open(
        directory: &'a PrivateDirectory,
        exchange: &'a Exchange,
    ) -> Result<Self, CeremonyError> {
        let plan = &exchange.plan;
        let keys: MemberKeys = load_secret(&directory.get_member_keys_path())?;
        let (index, _) = zip(0.., &plan.content.members)
            .find(|(_, card)| card.identity.has_keys(&keys))
            .ok_or_else(|| CeremonyError::NotInPlan(directory.path.clone()))?;
        let path = directory.get_attempt_path(&plan.hash);
        let seed =
            load_or_create_secret(&path.join("seed.key"), || Zeroizing::new(rand::rng().random()))?;
        Ok(Self { directory, exchange, path, keys, participant: Participant { plan, index, seed } })
    }

    /// Returns the genesis and the validator's keys once every member has confirmed the genesis.
    pub fn advance_steps(self) -> Result<(Genesis, ValidatorKeys), Interruption> {
        let (participant, plan) = (&self.participant, &self.exchange.plan);
        let outcome_path = self.path.join("outcome.key");

        let commitments = self.run_step(|| Ok(participant.create_commitment()), |_, _| Ok(()))?;
        let dealings = self.run_step(|| participant.create_dealing(&commitments), |_, _| Ok(()))?;
        let create_verdict = || {
            let (verdict, outcome) = participant.create_verdict(&commitments, &dealings)?;
            outcome.map_or(Ok(()), |outcome| save_secret(&outcome_path, &outcome))?;
            Ok(verdict)
        };
        let get_seed_share =
            |author, verdict: &_| judge_verdict(plan, &commitments, author, verdict);
        let verdicts = self.run_step(create_verdict, |author, verdict| {
            get_seed_share(author, verdict).map(drop)
        })?;

        let Outcome { share, keys } = load_secret(&outcome_path)?;
        let seed_shares: Vec<_> = zip(0.., &verdicts)
            .map(|(author, verdict)| {
                get_seed_share(author, &verdict.body).map(|share| (author, share))
            })
            .collect::<Result<_, _>>()?;
        let genesis = assemble_genesis(plan, &keys, &seed_shares)?;
        let network_id = genesis.compute_network_id();
        let check_confirmation = |author, confirmation: &Confirmation| {
            let is_equal = confirmation.network_id == network_id;
            is_equal
                .then_some(())
                .ok_or_else(|| plan.report_fault(author, Misbehavior::WrongConfirmation))
        };
        self.run_step(|| Ok(Confirmation { network_id }), check_confirmation)?;

        let MemberKeys { identity, ring } = self.keys;
        Ok((genesis, ValidatorKeys { index: self.participant.index, identity, ring, share }))
    }

    /// Publishes this member's message, and returns those of all members once they have arrived.
    ///
    /// `create_body` runs at most once in the attempt. `check_body` sees each message even while
    /// others are missing. Once complete, the result is saved, and the exchange cannot change it.
    fn run_step<B: Body>(
        &self,
        create_body: impl FnOnce() -> Result<B, CeremonyError>,
        check_body: impl Fn(MemberIndex, &B) -> Result<(), CeremonyError>,
    ) -> Result<Vec<Signed<B>>, Interruption> {
        let Participant { plan, index: own_index, .. } = self.participant;
        let own_message = self.load_or_create_message(create_body)?;
        self.exchange.publish_message(own_index, &own_message)?;

        let saved_path = self.path.join(format!("{}.json", B::STEP));
        if let Some(messages) = allow_missing(load_json(&saved_path, MAX_SAVED_FILE_BYTES))? {
            return Ok(messages);
        }
        let (mut messages, mut missing_members) = (Vec::new(), Vec::new());
        for author in plan.bounds.iter_members() {
            let message = if author == own_index {
                Some(own_message.clone())
            } else {
                self.exchange.load_message(author)?
            };
            match message {
                Some(message) => {
                    check_body(author, &message.body).map(|()| messages.push(message))?
                }
                None => missing_members.push(author),
            }
        }
        if !missing_members.is_empty() {
            return Err(Interruption::Waiting { step: B::STEP, missing_members });
        }
        save_json(&saved_path, &messages)?;
        Ok(messages)
    }

    fn load_or_create_message<B: Body>(
        &self,
        create_body: impl FnOnce() -> Result<B, CeremonyError>,
    ) -> Result<Signed<B>, CeremonyError> {
        let path = self.directory.get_sent_path::<B>(&self.exchange.plan.hash);
        if let Some(message) = allow_missing(load_json(&path, MAX_SAVED_FILE_BYTES))? {
            return Ok(message);
        }
        let Participant { plan, index, .. } = self.participant;
        let message = Signed::new(create_body()?, plan, index, &self.keys.identity);
        save_json(&path, &message)?;
        Ok(message)
    }
}
