//! `pelham balance`: certified balances.

use std::{collections::BTreeMap, fmt};

use pelham_types::{AccountId, CertifiedBalances, Configuration, CurrencyCode, Height, OPERATOR};
use serde::Serialize;

use crate::{
    exit::Exit,
    session::{ClientArguments, ReadArguments, convert_read_error},
    views::{format_member, format_time},
};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    client: ClientArguments,
    #[command(flatten)]
    read: ReadArguments,
    /// Show this member's balances [default: one's own; for the operator, all].
    #[arg(long, value_name = "MEMBER")]
    member: Option<String>,
    /// Show every member's balances.
    #[arg(long, conflicts_with = "member")]
    all: bool,
    /// Show the balances after this block [default: the latest certified one].
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    height: Option<Height>,
}

#[derive(Serialize)]
struct BalanceReport {
    height: Height,
    time: String,
    #[serde(flatten)]
    accounts: Accounts,
}

#[derive(Serialize)]
#[serde(untagged)]
enum Accounts {
    One(Account),
    All { members: Vec<Account> },
}

#[derive(Serialize)]
struct Account {
    member: AccountId,
    balances: BTreeMap<CurrencyCode, String>,
    #[serde(skip)]
    label: String,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<Exit> {
    let session = arguments.client.open_read_session(&arguments.read).await?;
    let member = match &arguments.member {
        Some(text) => Some(session.find_member(text)?),
        None => Some(session.member).filter(|member| !arguments.all && *member != OPERATOR),
    };
    session.check_height(arguments.height, &arguments.read).await?;
    let balances = session.client.get_balances(arguments.height, arguments.read.to_options()).await;
    let balances = balances.map_err(convert_read_error)?;
    // The read has adopted any member or currency that was added since the session began.
    let report = BalanceReport::new(&session.client.get_configuration(), &balances, member);
    session.output.print_value(&report)?;
    Ok(Exit::Success)
}

impl BalanceReport {
    /// Describes the balances of `member`, or of all members.
    fn new(
        configuration: &Configuration,
        certified: &CertifiedBalances,
        member: Option<AccountId>,
    ) -> Self {
        let build_account = |member: AccountId| Account {
            member,
            balances: (configuration
                .currencies
                .iter()
                .zip(certified.list_balances(configuration, member)))
            .map(|(currency, balance)| (currency.code, currency.format_amount(balance)))
            .collect(),
            label: format_member(configuration, member),
        };
        let indexes = AccountId::iter_first(certified.balances.len());
        let accounts = match member {
            Some(member) => Accounts::One(build_account(member)),
            None => Accounts::All { members: indexes.map(build_account).collect() },
        };
        let header = certified.proof.header;
        Self { height: header.height, time: format_time(header.time_ms), accounts }
    }
}

impl fmt::Display for BalanceReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "certified at height {}, {}", self.height, self.time)?;
        let accounts = match &self.accounts {
            Accounts::One(account) => std::slice::from_ref(account),
            Accounts::All { members } => members,
        };
        for account in accounts {
            writeln!(formatter, "{}", account.label)?;
            for (currency, balance) in &account.balances {
                writeln!(formatter, "  {currency} {balance:>22}")?;
            }
        }
        Ok(())
    }
}
