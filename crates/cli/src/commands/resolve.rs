//! `pelham resolve`: the final outcome of one's own transfer id or message, without paying.

use std::path::PathBuf;

use pelham_client::{ReadOptions, TransferResult};
use pelham_payments::{ResolveError, resolve_id};
use pelham_types::{TransferId, input::parse_transfer_id};

use crate::{
    exit::Exit, files, output::start_spinner, payment::Reporter, session::ClientArguments,
};

#[derive(clap::Args)]
pub struct Arguments {
    /// The transfer's UUID or reference. Without an outcome, it is certified as expired for ever.
    #[arg(value_parser = parse_transfer_id, required_unless_present = "message")]
    id: Option<TransferId>,
    /// State that ID is the payment's transfer id, and no other reference of an ISO 20022 message.
    #[arg(long)]
    transfer_id: bool,
    /// Resolve the transactions of this pacs.008, pacs.009 or pacs.004, and write NAME.pacs002.xml.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["id", "transfer_id", "receipt"])]
    message: Option<PathBuf>,
    #[command(flatten)]
    client: ClientArguments,
    /// Save the receipt in this file.
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
}

pub async fn run(
    Arguments { id, transfer_id, message, client, receipt }: Arguments,
) -> anyhow::Result<Exit> {
    let Some(id) = id else {
        let path = message.expect("clap requires an id or a message");
        return super::submit::resolve_message(&client.open_member_session().await?, &path).await;
    };
    let session = client.open_payment_session().await?;
    receipt.as_deref().map(files::check_writable).transpose()?;
    let spinner = start_spinner(format!("waiting for the outcome of {id}"));
    let result = resolve_id(&session.create_settler()?.begin_submission(), id, transfer_id).await;
    drop(spinner);
    let mut result = result.map_err(|error| match error {
        ResolveError::NeedsApprovals(_) => error.into(),
        _ => anyhow::anyhow!(
            "{error}; resolve a message with --message FILE, or a transfer id with --transfer-id"
        ),
    })?;
    if let (TransferResult::Certified(entry), Some(_)) = (&mut result, &receipt) {
        *entry = super::lookup::add_opening(&session, entry, ReadOptions::default()).await;
    }
    Reporter { session: &session, id, receipt_file: receipt.as_deref() }.report_result(&result)
}
