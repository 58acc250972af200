//! `pelham configuration`: the certified members, currencies and keys.

use std::fmt;

use pelham_types::{Configuration, Height};
use serde::Serialize;

use crate::{
    exit::Exit,
    session::{ClientArguments, ReadArguments, convert_read_error},
    views::format_member,
};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    client: ClientArguments,
    #[command(flatten)]
    read: ReadArguments,
}

#[derive(Serialize)]
struct Report<'a> {
    certified_height: Height,
    #[serde(flatten)]
    configuration: &'a Configuration,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<Exit> {
    let session = arguments.client.open_read_session(&arguments.read).await?;
    let certified = session.client.fetch_configuration(arguments.read.to_options()).await;
    let certified = certified.map_err(convert_read_error)?;
    let (certified_height, configuration) =
        (certified.proof.header.height, &certified.configuration);
    session.output.print_value(&Report { certified_height, configuration })?;
    Ok(Exit::Success)
}

impl fmt::Display for Report<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { certified_height, configuration } = self;
        let Configuration { network_name, height, operator_threshold, .. } = configuration;
        writeln!(
            formatter,
            "{network_name} at height {certified_height}, last changed at height {height}"
        )?;
        let codes = Vec::from_iter(configuration.currencies.iter().map(|x| x.code.to_string()));
        writeln!(formatter, "currencies: {}", codes.join(" "))?;
        writeln!(formatter, "rule version: {}", configuration.rule_version)?;
        if let Some(timing) = configuration.timing {
            writeln!(
                formatter,
                "timing: round trip {} ms, tick {} ms",
                timing.round_trip_ms, timing.tick_ms
            )?;
        }
        if let Some(member) = configuration.supervisor {
            writeln!(formatter, "supervisor: member {member}")?;
        }
        writeln!(formatter, "operator keys, of which {operator_threshold} must approve:")?;
        configuration
            .operator_keys
            .iter_current()
            .try_for_each(|key| writeln!(formatter, "  {key}"))?;
        writeln!(formatter, "members:")?;
        for (member, account) in configuration.iter_accounts() {
            let mut details =
                Vec::from_iter(account.bic.iter().chain(&account.clearing_id).cloned());
            details.push(account.status.get_name().into());
            details.extend(
                account.max_transfers_per_second.map(|rate| format!("at most {rate} transfers/s")),
            );
            details
                .extend((!account.id_elements.is_empty()).then(|| account.id_elements.to_string()));
            details.push(account.keys.iter_current().next().map_or("no key".into(), |key| {
                format!("key {}", configuration.get_public_pair(key))
            }));
            writeln!(
                formatter,
                "  {}: {}",
                format_member(configuration, member),
                details.join(", ")
            )?;
        }
        Ok(())
    }
}
