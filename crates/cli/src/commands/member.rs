//! `pelham member`: admits, changes and removes banks.

use std::{num::NonZeroU32, path::PathBuf};

use anyhow::Context;
use pelham_ceremony::{AccountCard, KeyArguments, Report};
use pelham_types::{
    AccountId, AccountStatus, IdElement, MemberIdentity, NewMember, Operation, PublicKeyPair,
};

use crate::{exit::Exit, output::Output, proposal::OperatorArguments};

#[derive(clap::Subcommand)]
pub enum Action {
    /// As a new bank: create the key, client.toml and the public card, account.json.
    #[command(mut_arg("name", |argument| argument.required(true)))]
    Keygen {
        /// The bank's private directory.
        #[arg(long)]
        directory: PathBuf,
        #[command(flatten)]
        names: NameArguments,
        #[command(flatten)]
        key: KeyArguments,
        #[command(flatten)]
        output: Output,
    },
    /// Open an account for a bank, or reopen its removed one.
    Add {
        /// The bank's card: account.json from `member keygen`, or member.json from `ceremony keygen`.
        /// With several cards, nothing is submitted unless all are valid, and no account is reopened.
        #[arg(long, value_name = "CARD", required_unless_present = "members", num_args = 1..)]
        member: Vec<PathBuf>,
        /// A JSON array of such cards.
        #[arg(long, value_name = "FILE", conflicts_with = "member")]
        members: Option<PathBuf>,
        /// UETR, TxId or EndToEndId: the element that identifies the new bank's pacs.008 and pacs.009
        /// payments, for ever [default: the bank runs `pelham register`].
        #[arg(long, value_name = "ELEMENT")]
        id_element: Option<IdElement>,
        #[command(flatten)]
        operator: OperatorArguments,
    },
    /// Close an account whose balances are zero, and revoke its key.
    Remove(Target),
    /// Reject a member's payments in both directions, or in one.
    Suspend {
        #[command(flatten)]
        target: Target,
        /// Suspend only its outgoing payments.
        #[arg(long)]
        debits: bool,
        /// Suspend only its incoming payments.
        #[arg(long)]
        credits: bool,
    },
    /// End a suspension.
    Resume(Target),
    /// Change a member's name, BIC or clearing id. The old identifiers still name it.
    Rename {
        #[command(flatten)]
        target: Target,
        #[command(flatten)]
        names: NameArguments,
    },
    /// Set or lift a member's rate limit.
    Limit {
        #[command(flatten)]
        target: Target,
        /// The sustained rate at all gateways together.
        #[arg(long, value_name = "RATE", required_unless_present = "lift")]
        transfers_per_second: Option<NonZeroU32>,
        /// Lift the limit.
        #[arg(long, conflicts_with = "transfers_per_second")]
        lift: bool,
    },
    /// Set the most reserved and queued payments that a member may have.
    OpenLimit {
        #[command(flatten)]
        target: Target,
        /// The number of payments [default: an equal share of the ledger's capacity].
        #[arg(long)]
        count: Option<u32>,
    },
    /// Revoke a member's key. It can still be paid.
    RevokeKey(Target),
    /// Replace a member's stolen, lost or revoked key.
    ReplaceKey {
        #[command(flatten)]
        target: Target,
        /// The output of the member's `pelham key generate`.
        #[arg(long, value_name = "KEY")]
        key: PublicKeyPair,
    },
}

#[derive(clap::Args)]
pub struct Target {
    /// The member: an index, a BIC or a clearing-system id.
    #[arg(long, value_name = "MEMBER")]
    member: String,
    #[command(flatten)]
    operator: OperatorArguments,
}

#[derive(clap::Args)]
#[group(required = true)]
pub struct NameArguments {
    /// The bank's display name.
    #[arg(long)]
    name: Option<String>,
    /// The bank's BIC, with 8 or 11 characters.
    #[arg(long)]
    bic: Option<String>,
    /// The bank's clearing-system member id.
    #[arg(long)]
    clearing_id: Option<String>,
}

pub async fn run(action: Action) -> anyhow::Result<Exit> {
    match action {
        Action::Keygen {
            directory,
            names: NameArguments { name, bic, clearing_id },
            key,
            output,
        } => {
            let identity = MemberIdentity { name: name.unwrap_or_default(), bic, clearing_id };
            let card_file = AccountCard::create(&directory, identity, &key)?;
            output.print_value(&Report::CardCreated { card_file }).map(|()| Exit::Success)
        }
        Action::Add { member, members, id_element, operator } => {
            let cards = match members {
                Some(path) => AccountCard::load_list(&path)
                    .context("--members must be a JSON array of cards")?,
                None => member
                    .iter()
                    .map(|path| AccountCard::load(path))
                    .collect::<Result<_, _>>()
                    .context(
                        "--member must be the card that the bank's `pelham member keygen` wrote",
                    )?,
            };
            let split_card = |AccountCard { identity, client_key: key, encryption_key }| {
                (NewMember { identity, key, id_element }, PublicKeyPair { key, encryption_key })
            };
            let (members, key_pairs): (Vec<_>, Vec<_>) = cards.into_iter().map(split_card).unzip();
            let session = operator.client.open_operator_session().await?;
            let operation = match (<[_; 1]>::try_from(members), id_element) {
                (Ok([NewMember { identity, key, .. }]), Some(id_element)) => {
                    Operation::AddRegisteredMember { identity, key, id_element }
                }
                (Ok([NewMember { identity, key, .. }]), None) => {
                    Operation::AddMember { identity, key }
                }
                (Err(members), _) => Operation::AddMembers(members),
            };
            let operation = operation.with_encryption_keys(key_pairs);
            operator.run_operation(&session, operation).await
        }
        Action::Remove(target) => target.set_status(AccountStatus::Removed).await,
        Action::Resume(target) => target.set_status(AccountStatus::Active).await,
        Action::Suspend { target, debits, credits } => {
            let status = match (debits, credits) {
                (true, false) => AccountStatus::DebitsSuspended,
                (false, true) => AccountStatus::CreditsSuspended,
                _ => AccountStatus::Suspended,
            };
            target.set_status(status).await
        }
        Action::Rename { target, names: NameArguments { name, bic, clearing_id } } => {
            target
                .change_account(|member| Operation::ChangeNames { member, name, bic, clearing_id })
                .await
        }
        Action::Limit { target, transfers_per_second, .. } => {
            let max_transfers_per_second = transfers_per_second.map(NonZeroU32::get);
            target
                .change_account(|member| Operation::SetRateLimit {
                    member,
                    max_transfers_per_second,
                })
                .await
        }
        Action::OpenLimit { target, count: limit } => {
            target.change_account(|member| Operation::SetOpenPaymentLimit { member, limit }).await
        }
        Action::RevokeKey(target) => {
            target.change_account(|member| Operation::ReplaceKey { member, key: None }).await
        }
        Action::ReplaceKey { target, key } => {
            target
                .change_account(|member| {
                    Operation::ReplaceKey { member, key: Some(key.key) }.with_encryption_keys([key])
                })
                .await
        }
    }
}

impl Target {
    async fn set_status(&self, status: AccountStatus) -> anyhow::Result<Exit> {
        self.change_account(|member| Operation::SetStatus { member, status }).await
    }

    async fn change_account(
        &self,
        build_operation: impl FnOnce(AccountId) -> Operation,
    ) -> anyhow::Result<Exit> {
        let session = self.operator.client.open_operator_session().await?;
        let member = session.find_member(&self.member)?;
        self.operator.run_operation(&session, build_operation(member)).await
    }
}
