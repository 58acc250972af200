//! `pelham migrate`: uses up the references of the member's messages of earlier releases.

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
    /// Skip the history below this height, if it is lost for good. An altered copy of a message
    /// there can then pay again
    #[arg(long, value_name = "HEIGHT", value_parser = clap::value_parser!(u64).range(1..))]
    from_height: Option<u64>,
    #[command(flatten)]
    client: ClientArguments,
}

#[derive(Serialize)]
struct Report {
    migrated: bool,
    /// The settled payments that may be messages, and that no key in the key file decrypts.
    unreadable_locations: Vec<String>,
}

pub async fn run(Arguments { from_height, client }: Arguments) -> anyhow::Result<Exit> {
    let session = client.open_member_session().await?;
    let spinner = start_spinner("reading the payments of earlier releases".to_owned());
    let result = session.create_settler()?.migrate_member(from_height).await;
    drop(spinner);
    let Ok(locations) = result else {
        explain_unknown_outcomes(&session.client);
        let error = anyhow!(
            "no certified answer arrived; run the command again. It needs the archive; if the ledger \
             has lost heights for good, pass --from-height"
        );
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
                 such a message can pay again. Restore the key and run this command again, or \
                 else submit each such credit transfer again, unchanged:\n{}",
                self.unreadable_locations.join("\n")
            )?;
        }
        Ok(())
    }
}
