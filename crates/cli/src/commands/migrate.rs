//! `pelham migrate`: uses up the references of the member's messages of releases 0.1.0 and 0.2.0.

use std::fmt;

use anyhow::anyhow;
use pelham_iso20022::format_ledger_reference;
use serde::Serialize;

use crate::{
    exit::Exit,
    output::start_spinner,
    session::{ClientArguments, explain_unknown_outcomes},
};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    client: ClientArguments,
}

#[derive(Serialize)]
struct Report {
    migrated: bool,
    /// The settled payments that may be messages, and that no key in the key file decrypts.
    unreadable_locations: Vec<String>,
}

pub async fn run(Arguments { client }: Arguments) -> anyhow::Result<Exit> {
    let session = client.open_member_session().await?;
    let spinner = start_spinner("reading the payments of earlier releases".to_owned());
    let result = session.create_settler()?.migrate_member().await;
    drop(spinner);
    let Ok(locations) = result else {
        explain_unknown_outcomes(&session.client);
        let error = anyhow!("no certified answer arrived; run the command again");
        return Err(Exit::Unknown.wrap_error(error));
    };
    let unreadable_locations = locations.into_iter().map(format_ledger_reference).collect();
    session.output.print_value(&Report { migrated: true, unreadable_locations })?;
    Ok(Exit::Success)
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("the member's payments of earlier releases are migrated")?;
        if !self.unreadable_locations.is_empty() {
            write!(
                formatter,
                ", except for those at the locations below, which no key decrypts. An altered copy of \
                 such a message can pay again; restore the key, and run this command again:\n{}",
                self.unreadable_locations.join("\n")
            )?;
        }
        Ok(())
    }
}
