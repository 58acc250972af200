//! The file in which an action collects approvals. It may come from anyone.

use std::{fmt, path::Path};

use anyhow::{Context, ensure};
use pelham_client::ReadOptions;
use pelham_config::{PUBLIC_MODE, write_atomically};
use pelham_crypto::signature::PublicKey;
use pelham_signer::Signer;
use pelham_types::{
    AccountId, Action, Approval, BlockId, CertifiedConfiguration, ClientKeys, Configuration,
    Digest, KeyRecord, Network, OPERATOR, Operation, Outcome, ProposedAction, TransferId, wire,
};
use serde::{Deserialize, Serialize};

use super::{MAX_VALID_HOURS, compute_operator_rule, describe_action, parts::PartApprovals};
use crate::{
    files,
    session::{Session, convert_read_error},
    views::format_time,
};

/// Versions 1 and 2 differ only in what the approvals sign, so theirs no longer count.
const FORMAT_VERSION: u32 = 3;
/// The first byte of `certified_configuration`.
const CONFIGURATION_VERSION: u8 = 1;
/// How far the proposer's clock may be ahead of the file's certified ledger time.
const MAX_CLOCK_SKEW_MS: u64 = 600_000;

/// A proposal whose configuration and approvals are verified.
pub struct ProposalFile {
    pub proposed: ProposedAction,
    /// Each part has the approvers of the whole.
    pub part_approvals: PartApprovals,
    network_id: Digest,
    /// Lets an offline approver check names and keys against the genesis.
    certified: CertifiedConfiguration,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Encoding {
    format_version: u32,
    network_id: Digest,
    proposal: ProposedAction,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    part_approvals: PartApprovals,
    #[serde(with = "hex")]
    certified_configuration: Vec<u8>,
}

/// Everything that an approval covers, and who has given one.
#[derive(Serialize)]
pub struct ProposalReport {
    outcome: &'static str,
    description: String,
    network: String,
    reference: String,
    id: TransferId,
    expires_at: String,
    digest: Digest,
    approved_by: Vec<PublicKey>,
    required_approvals: u8,
}

impl ProposalFile {
    pub fn new(
        network: &Network,
        proposed: ProposedAction,
        certified: CertifiedConfiguration,
    ) -> Self {
        let part_approvals = vec![Vec::new(); proposed.split_parts().len()];
        Self { proposed, part_approvals, network_id: network.id, certified }
    }

    pub fn load(path: &Path, network: &Network) -> anyhow::Result<Self> {
        let content = files::read_file(path, files::MAX_PROOF_BYTES)?;
        pelham_config::check_json_version_up_to(path, &content, FORMAT_VERSION)?;
        Self::decode(&content, network)
            .with_context(|| format!("{} is not a valid proposal", path.display()))
    }

    fn decode(content: &[u8], network: &Network) -> anyhow::Result<Self> {
        let Encoding {
            format_version,
            network_id,
            mut proposal,
            part_approvals,
            certified_configuration,
        } = serde_json::from_slice(content)?;
        if format_version < FORMAT_VERSION {
            crate::output::print_note(
                "note: a release before 0.7.0 wrote this proposal, so each operator must approve it again",
            );
            proposal.approvals.clear();
        }
        ensure!(network_id == network.id, "it is for network {network_id}, not {}", network.id);
        let certified: CertifiedConfiguration =
            wire::decode_versioned(CONFIGURATION_VERSION, &certified_configuration)?;
        certified.verify(network)?;
        let mut proposed = proposal.clone();
        proposed.retain_valid_approvals(&network.id, &certified.configuration);
        let parts = proposed.split_parts();
        let has_same_approvers = |(part, approvals): (&ProposedAction, &Vec<Approval>)| {
            let digest = part.compute_digest(&network.id, &certified.configuration);
            let has_signed = |key| approvals.iter().any(|x| x.key == key && x.is_valid(&digest));
            approvals.len() == proposed.approvals.len()
                && proposed.approvals.iter().all(|x| has_signed(x.key))
        };
        ensure!(
            proposed.approvals.len() == proposal.approvals.len()
                && parts.len() == part_approvals.len()
                && parts.iter().zip(&part_approvals).all(has_same_approvers),
            "an approval does not match the content, so the file was altered after it was signed"
        );
        Ok(Self { proposed, part_approvals, network_id, certified })
    }

    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        let content = serde_json::to_string_pretty(&Encoding {
            format_version: FORMAT_VERSION,
            network_id: self.network_id,
            proposal: self.proposed.clone(),
            part_approvals: self.part_approvals.clone(),
            certified_configuration: wire::to_bytes(&(CONFIGURATION_VERSION, &self.certified)),
        })?;
        Ok(write_atomically(path, (content + "\n").as_bytes(), PUBLIC_MODE)?)
    }

    /// Signs with the one of `keys` that may approve the action.
    pub async fn add_approval(&mut self, keys: &ClientKeys) -> anyhow::Result<()> {
        let (approvers, _) = self.proposed.action.list_approvers(&self.certified.configuration);
        let key = keys.iter().find(|key| approvers.contains(&key.get_public_key()));
        let key = key.context(match self.proposed.action {
            Action::Control { .. } => {
                "--administrator-key names no key that was the member's administrator's when the proposal was made"
            }
            _ => "--config names no key that was an operator's when the proposal was made",
        })?;
        let signer = Signer::new(key);
        let approve = async |proposed: &mut ProposedAction| {
            let digest = proposed.compute_digest(&self.network_id, &self.certified.configuration);
            let signature = signer.sign_digest(&digest).await?;
            proposed.insert_approval(Approval { key: key.get_public_key(), signature });
            anyhow::Ok(())
        };
        approve(&mut self.proposed).await?;
        for (part, approvals) in
            self.proposed.split_parts().into_iter().zip(&mut self.part_approvals)
        {
            let mut part = ProposedAction { approvals: std::mem::take(approvals), ..part };
            approve(&mut part).await?;
            *approvals = part.approvals;
        }
        Ok(())
    }

    /// Fails if the proposal stays valid for more than [`MAX_VALID_HOURS`] after its certified
    /// ledger time, which is in the past. The local clock may be fast, so it does not count.
    pub fn check_expiry(&self) -> anyhow::Result<()> {
        let ledger_time_ms = self.certified.proof.header.time_ms;
        ensure!(
            self.proposed.expires_at_ms
                <= ledger_time_ms + MAX_VALID_HOURS * 3_600_000 + MAX_CLOCK_SKEW_MS,
            "the proposal expires at {}, more than {MAX_VALID_HOURS} hours after its ledger time \
             {}; nothing was signed; check the proposer's clock, or lower --valid-hours",
            format_time(self.proposed.expires_at_ms),
            format_time(ledger_time_ms)
        );
        Ok(())
    }

    /// Fails if ledger time was reset since the proposal, whose expiry time counts from the
    /// discarded time, and so is later than `--valid-hours` allowed.
    pub async fn check_time_reset(&self, session: &Session) -> anyhow::Result<()> {
        let proposal_height = self.certified.proof.header.height;
        let options = ReadOptions { validator: None, min_height: proposal_height };
        let current = session.client.fetch_configuration(options).await;
        let current = current.map_err(convert_read_error)?;
        let rules = current.state_proof.state.rules;
        let decrease_height = rules.and_then(|it| it.time_decrease_heights.last().copied());
        ensure!(
            decrease_height.max(current.configuration.time_reset_height) <= Some(proposal_height),
            "ledger time was reset after this proposal, so its expiry time {} may count from a wrong \
             time; nothing was submitted; propose the action again",
            format_time(self.proposed.expires_at_ms)
        );
        Ok(())
    }

    /// Fails if the action leaves no spare operator key under the ledger's `configuration`, although
    /// the file's older one, from which the approvers' display comes, does not show that.
    pub fn check_spare_key(&self, configuration: &Configuration) -> anyhow::Result<()> {
        let Some(Operation::ChangeOperators { added, revoked, threshold }) =
            self.get_base_operation()
        else {
            return Ok(());
        };
        let [displayed, next] = [&self.certified.configuration, configuration]
            .map(|it| compute_operator_rule(it, added, revoked, *threshold));
        let current = compute_operator_rule(configuration, &[], &[], None);
        ensure!(
            next.0 != usize::from(next.1) || next == displayed || next == current,
            "the operator keys have changed since this proposal: it would now require {} of {} \
             operator keys, so that none is spare; nothing was submitted; propose the change again",
            next.1,
            next.0
        );
        Ok(())
    }

    /// Fails if, under `configuration`, the action reopens an account that its display did not name.
    pub fn check_reopened_account(&self, configuration: &Configuration) -> anyhow::Result<()> {
        let Some(Operation::AddMember { identity, .. }) = self.get_base_operation() else {
            return Ok(());
        };
        let displayed = self.certified.configuration.find_reopened_account(identity);
        match configuration.find_reopened_account(identity) {
            Some(member) if displayed != Some(member) => anyhow::bail!(
                "this would now reopen the removed account of member {member}, which the approvers \
                 did not see; nothing was submitted; propose the change again"
            ),
            _ => Ok(()),
        }
    }

    /// Fails if the action plans addresses from which a validator has moved since the proposal.
    pub fn check_moved_validators(&self, configuration: &Configuration) -> anyhow::Result<()> {
        let Action::Change(Operation::PlanCommittee(change)) = &self.proposed.action else {
            return Ok(());
        };
        for (index, planned) in &change.validators {
            let [earlier, current] = [&self.certified.configuration, configuration].map(|it| {
                it.committee.epoch.validator_set.get_validator(*index).map(|it| &it.addresses)
            });
            ensure!(
                earlier == current
                    || earlier.is_none()
                    || planned.as_ref().map(|it| &it.addresses) != earlier,
                "validator {index} has moved since this proposal, which would move it back; nothing \
                 was submitted; propose the change again"
            );
        }
        Ok(())
    }

    /// Fails if the action revokes the key of a member to which the operators have given a new one
    /// since the proposal. A rotation does not count, because a thief can rotate a stolen key.
    pub async fn check_revoked_key(&self, session: &Session) -> anyhow::Result<()> {
        let Action::Change(Operation::ReplaceKey { member, key: None }) = self.proposed.action
        else {
            return Ok(());
        };
        let account = session.get_configuration().get_account(member);
        for [previous, record] in
            account.iter().flat_map(|it| it.keys.get_records().array_windows())
        {
            if record.added_height > self.certified.configuration.height {
                ensure!(
                    previous.revoked_height == Some(record.added_height)
                        && !has_replacement_entry(session, member, record).await?,
                    "the operators have given member {member} a new key since this proposal, at \
                     height {}; nothing was submitted; to revoke its current key, propose that again",
                    record.added_height
                );
            }
        }
        Ok(())
    }

    fn get_base_operation(&self) -> Option<&Operation> {
        let Action::Change(operation) = &self.proposed.action else { return None };
        Some(operation.get_base())
    }

    /// Returns the message that the approvers sign.
    pub fn compute_digest(&self) -> Digest {
        self.proposed.compute_digest(&self.network_id, &self.certified.configuration)
    }

    pub fn has_all_approvals(&self) -> bool {
        self.proposed.approvals.len()
            >= self.proposed.action.list_approvers(&self.certified.configuration).1.into()
    }

    pub fn build_report(&self) -> anyhow::Result<ProposalReport> {
        let (proposed, configuration) = (&self.proposed, &self.certified.configuration);
        // The proposer chooses the configuration, whose plan determines the validators that the
        // description lists as having no share.
        if let Action::Change(Operation::ActivateCommittee(activation)) = &proposed.action {
            let boundary = BlockId { round: configuration.height + 1, digest: Digest::ZERO };
            (configuration.committee.activate_plan(&self.network_id, activation, boundary))
                .context("the activation does not match the plan in the proposal")?;
        }
        Ok(ProposalReport {
            outcome: "proposed",
            description: describe_action(&proposed.action, configuration)?,
            network: configuration.network_name.clone(),
            reference: proposed.reference.clone(),
            id: proposed.to_instruction().id,
            expires_at: format_time(proposed.expires_at_ms),
            digest: self.compute_digest(),
            approved_by: proposed.approvals.iter().map(|approval| approval.key).collect(),
            required_approvals: proposed.action.list_approvers(configuration).1,
        })
    }
}

/// Returns whether the block that added `record` has applied the operators' `ReplaceKey` for it.
async fn has_replacement_entry(
    session: &Session,
    member: AccountId,
    record: &KeyRecord,
) -> anyhow::Result<bool> {
    let operation = Operation::ReplaceKey { member, key: Some(record.key) }
        .with_encryption_keys([session.get_configuration().get_public_pair(record.key)]);
    let block = session.client.get_block(record.added_height, ReadOptions::default()).await;
    Ok(block.map_err(convert_read_error)?.entries.iter().map(|it| it.get_entry()).any(|entry| {
        (entry.debtor, entry.outcome) == (OPERATOR, Outcome::Applied)
            && operation.matches_instruction(&entry.instruction)
    }))
}

impl fmt::Display for ProposalReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "proposed: {}", self.description)?;
        writeln!(formatter, "  network    {}", self.network)?;
        writeln!(formatter, "  reference  {:?}", self.reference)?;
        writeln!(formatter, "  expires    {}", self.expires_at)?;
        writeln!(formatter, "  digest     {}", self.digest)?;
        write!(
            formatter,
            "  approvals  {} of {}",
            self.approved_by.len(),
            self.required_approvals
        )?;
        self.approved_by.iter().try_for_each(|key| write!(formatter, "\n             {key}"))
    }
}
