//! `pelham approve`: signs a proposal, and submits it once it has all of its approvals.

use std::{
    io::{self, IsTerminal},
    path::PathBuf,
};

use anyhow::ensure;
use pelham_config::{ClientConfig, load_network, load_secret};
use pelham_types::{Action, Operation};

use super::share_check::ShareArguments;
use crate::{
    exit::Exit,
    output::print_note,
    proposal::{ProposalFile, find_entry, submit_action},
    session::ClientArguments,
};

#[derive(clap::Args)]
pub struct Arguments {
    /// The proposal. Your signature is added to this file.
    file: PathBuf,
    #[command(flatten)]
    client: ClientArguments,
    /// For a member's control: sign with this key from `pelham administrator keygen`. --config is then
    /// the member's.
    #[arg(long, value_name = "FILE")]
    administrator_key: Option<PathBuf>,
    /// Only show the proposal.
    #[arg(long, conflicts_with_all = ["offline", "yes", "receipt"])]
    show: bool,
    /// Only sign. Any operator that has approved can submit the file by approving it again.
    #[arg(long, conflicts_with = "receipt")]
    offline: bool,
    /// Do not ask for confirmation on a terminal.
    #[arg(long)]
    yes: bool,
    /// Refuse the proposal unless it has this digest, which `--show` prints.
    #[arg(long, value_name = "HEX")]
    digest: Option<pelham_types::Digest>,
    /// Save the receipt in this file.
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
    #[command(flatten)]
    shares: ShareArguments,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<Exit> {
    let config = ClientConfig::load(&arguments.client.config)?;
    let network = load_network(&config.genesis_file)?;
    let mut file = ProposalFile::load(&arguments.file, &network)?;
    let (report, digest) = (file.build_report()?, file.compute_digest());
    ensure!(
        arguments.digest.is_none_or(|expected| expected == digest),
        "the proposal's digest is {digest}, which differs from --digest; nothing was signed"
    );
    if !arguments.show {
        file.check_expiry()?;
        if !arguments.yes && io::stdin().is_terminal() {
            print_note(format_args!("{report}\nType \"approve\" to sign:"));
            let answer = io::stdin().lines().next().transpose()?;
            ensure!(answer.is_some_and(|line| line.trim() == "approve"), "nothing was signed");
        }
        let key_file = arguments.administrator_key.as_ref().unwrap_or(&config.key_file);
        file.add_approval(&load_secret(key_file)?).await?;
        file.save(&arguments.file)?;
    }
    if arguments.show || arguments.offline || !file.has_all_approvals() {
        arguments.client.output.print_value(&file.build_report()?)?;
        return Ok(Exit::Success);
    }
    let session = match file.proposed.action {
        Action::Control { member, .. } => {
            let session = arguments.client.open_session().await?;
            ensure!(
                session.member == member,
                "the proposal is signed, but only member {member} can submit it"
            );
            session
        }
        _ => arguments.client.open_operator_session().await?,
    };
    let configuration = session.get_configuration();
    file.proposed.retain_valid_approvals(&network.id, configuration);
    if find_entry(&session, file.proposed.to_instruction().id).await?.is_none() {
        file.check_time_reset(&session).await?;
        let (count, threshold) =
            (file.proposed.approvals.len(), file.proposed.action.list_approvers(configuration).1);
        ensure!(
            count >= threshold.into(),
            "the approvers' keys have changed: {count} of the approvals still count, and {threshold} are needed"
        );
        file.check_spare_key(configuration)?;
        file.check_moved_validators(configuration)?;
        file.check_reopened_account(configuration)?;
        file.check_revoked_key(&session).await?;
        if let Action::Change(Operation::ActivateCommittee(activation)) = &file.proposed.action {
            arguments.shares.check_shares(&session, activation).await?;
        }
    }
    submit_action(
        &session,
        (&file.proposed, &file.part_approvals),
        None,
        arguments.receipt.as_deref(),
    )
    .await
}
