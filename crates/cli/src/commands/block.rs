//! `pelham block`: a certified block's header and transfers.

use std::fmt;

use pelham_types::{Digest, Header, Height};
use serde::Serialize;

use crate::{
    exit::Exit,
    session::{ClientArguments, ReadArguments, convert_read_error},
    views::{TransferView, format_time},
};

#[derive(clap::Args)]
pub struct Arguments {
    /// The height, from 1 [default: the latest certified one].
    #[arg(value_parser = clap::value_parser!(u64).range(1..))]
    height: Option<Height>,
    #[command(flatten)]
    client: ClientArguments,
    #[command(flatten)]
    read: ReadArguments,
}

#[derive(Serialize)]
struct BlockReport {
    #[serde(flatten)]
    header: Header,
    header_digest: Digest,
    transfers: Vec<TransferView>,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<Exit> {
    let session = arguments.client.open_read_session(&arguments.read).await?;
    let (client, options) = (&session.client, arguments.read.to_options());
    session.check_height(arguments.height, &arguments.read).await?;
    let height = match arguments.height {
        Some(height) => height,
        None => client.get_header(None, options).await.map_err(convert_read_error)?.header.height,
    };
    let block = client.get_block(height, options).await.map_err(convert_read_error)?;
    let configuration =
        client.prove_configuration(height, options).await.map_err(convert_read_error)?;
    let describe_entry = |entry| TransferView::from_entry(&configuration, entry);
    session.output.print_value(&BlockReport {
        header: block.proof.header,
        header_digest: block.proof.header.compute_digest(&session.network.id),
        transfers: block.entries.iter().map(describe_entry).collect(),
    })?;
    Ok(Exit::Success)
}

impl fmt::Display for BlockReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let header = &self.header;
        writeln!(formatter, "height           {}", header.height)?;
        writeln!(formatter, "time             {}", format_time(header.time_ms))?;
        writeln!(formatter, "header digest    {}", self.header_digest)?;
        writeln!(formatter, "previous header  {}", header.previous_header)?;
        writeln!(formatter, "block digest     {}", header.block_digest)?;
        writeln!(formatter, "outcomes root    {}", header.outcomes_root)?;
        writeln!(formatter, "balances root    {}", header.balances_root)?;
        writeln!(formatter, "transfers        {}", header.entry_count)?;
        self.transfers.iter().try_for_each(|transfer| writeln!(formatter, "{transfer}"))
    }
}
