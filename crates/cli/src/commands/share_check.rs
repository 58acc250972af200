//! Refuses an activation whose new shares too few validators hold. The handover erases the old
//! shares, so fewer than q honest holders would be the end of the committee's key.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, anyhow};
use pelham_client::ReadOptions;
use pelham_resharing::CommitteeClient;
use pelham_signer::Signer;
use pelham_types::{Activation, BlockId, CommitteeProof, Digest, Height, MemberSet};

use crate::{
    exit::Exit,
    output::{print_note, start_spinner},
    session::{Session, convert_read_error},
};

/// The options of the commands that can submit an activation.
#[derive(clap::Args)]
pub struct ShareArguments {
    /// A step of a resharing goes on without the remaining validators once none has replied for this long.
    #[arg(long, value_name = "SECONDS", default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..=3600))]
    step_timeout: u64,
    /// Activate a committee although fewer than q + f of its validators hold their new shares. If
    /// fewer than q of the holders are honest and keep their key files, the network is lost.
    #[arg(long)]
    allow_missing_shares: bool,
}

/// Returns the proof of the ledger's committee, from no lower than `min_height`.
pub async fn fetch_committee(
    session: &Session,
    min_height: Height,
) -> anyhow::Result<Arc<CommitteeProof>> {
    let certified = session.client.fetch_configuration(ReadOptions { validator: None, min_height });
    Ok(CommitteeProof::from_configuration(certified.await.map_err(convert_read_error)?))
}

/// Returns a coordinator with the key of the operator's file that the ledger lists as current.
pub fn create_committee_client(session: &Session) -> anyhow::Result<CommitteeClient> {
    let operator_keys = &session.get_configuration().operator_keys;
    let key = (session.keys.iter().find(|key| operator_keys.is_current(&key.get_public_key())))
        .context("--config names no current operator key")?;
    Ok(CommitteeClient::new(session.network.clone(), Signer::new(key)))
}

impl ShareArguments {
    pub fn get_step_timeout(&self) -> Duration {
        Duration::from_secs(self.step_timeout)
    }

    /// Asks the planned validators whether they hold their shares of `activation`.
    pub async fn check_shares(
        &self,
        session: &Session,
        activation: &Activation,
    ) -> anyhow::Result<()> {
        let proof = fetch_committee(session, session.get_configuration().height).await?;
        let boundary = BlockId { round: proof.proof.header.height + 1, digest: Digest::ZERO };
        let next = (proof.committee.activate_plan(&session.network.id, activation, boundary))
            .map_err(|error| anyhow!("the ledger would reject this change: {error}"))?;
        let (client, validator_set) =
            (create_committee_client(session)?, &next.epoch.validator_set);
        let spinner = start_spinner("checking the new shares".into());
        let holders = client.find_share_holders(proof, activation, self.get_step_timeout()).await;
        drop(spinner);

        let planned: MemberSet = validator_set.iter_validators().map(|(index, _)| index).collect();
        let missing = Vec::from_iter(planned.subtract(&holders).iter());
        let (holder_count, bounds) = (holders.len(), validator_set.get_bounds());
        let (quorum, safe_count) = (bounds.quorum, bounds.quorum + bounds.byzantine_count);
        let finding = format!(
            "{holder_count} validators hold their new shares, and {missing:?} do not or did not answer"
        );
        let remedy = "start those validators, and run `pelham committee activate` again";
        let reason = if holder_count < quorum {
            format!("the new committee needs q = {quorum}; {remedy}")
        } else if holder_count < safe_count && !self.allow_missing_shares {
            format!(
                "with fewer than q + f = {safe_count}, f faulty holders could destroy the key; \
                 {remedy}, or accept that risk with --allow-missing-shares"
            )
        } else {
            if !missing.is_empty() {
                print_note(format_args!("warning: {finding}"));
            }
            return Ok(());
        };
        Err(Exit::Rejected.wrap_error(anyhow!("the committee is unchanged: {finding}; {reason}")))
    }
}
