//! `pelham migrate`: writes the records that earlier releases omitted for the member's payments.

use std::fmt;

use anyhow::anyhow;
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
}

pub async fn run(Arguments { client }: Arguments) -> anyhow::Result<Exit> {
    let session = client.open_member_session().await?;
    let spinner = start_spinner("reading the payments of earlier releases".to_owned());
    let result = session.create_settler()?.migrate_member().await;
    drop(spinner);
    if result.is_none() {
        explain_unknown_outcomes(&session.client);
        let error = anyhow!("no certified answer arrived; run the command again to continue");
        return Err(Exit::Unknown.wrap_error(error));
    }
    session.output.print_value(&Report { migrated: true }).map(|()| Exit::Success)
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("the member's payments of earlier releases have their records")
    }
}
