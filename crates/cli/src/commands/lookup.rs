//! `pelham lookup`: the certified outcome of a transfer ID, with its receipt and payload.

use std::{fmt, path::PathBuf, slice};

use pelham_client::{CertifiedEntry, Lookup, ReadOptions};
use pelham_iso20022::derive_return_id;
use pelham_payments::{
    PayloadError, UNSEARCHABLE_REFERENCES, check_content, lookup_reference,
    settlement::describe_record,
};
use pelham_types::{Height, OPERATOR, Role, TransferId, input::parse_transfer_id};
use serde::Serialize;

use crate::{
    exit::Exit,
    files,
    output::print_note,
    payment::select_exit,
    session::{ClientArguments, ReadArguments, Session, convert_read_error},
    views::TransferView,
};

pub(super) const UNREAD_REGISTRATION: &str = "the debtor's registered id element cannot be read";

#[derive(clap::Args)]
pub struct Arguments {
    /// The transfer's UUID or reference, or the UETR or TxId of a settled message.
    #[arg(value_parser = parse_transfer_id, required_unless_present = "return_id")]
    id: Option<TransferId>,
    /// Look up the return with this RtrId.
    #[arg(long, value_name = "TEXT", conflicts_with = "id")]
    return_id: Option<String>,
    #[command(flatten)]
    client: ClientArguments,
    #[command(flatten)]
    read: ReadArguments,
    /// The member who sent the transfer, or `operator` [default: oneself].
    #[arg(long, value_name = "MEMBER")]
    debtor: Option<String>,
    /// Select the `reserved` or `queued` entry of a payment that has ended. Its receipt proves the payload.
    #[arg(long)]
    first_entry: bool,
    /// Save the receipt in this file.
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
    /// Save the payload in this file. Only the parties and the supervisor may read it.
    #[arg(long, value_name = "FILE")]
    payload: Option<PathBuf>,
    /// Save even a payload that contradicts its entry, as evidence. Never book from it.
    #[arg(long, requires = "payload")]
    unchecked: bool,
}

#[derive(Serialize)]
#[serde(tag = "outcome", rename = "unknown")]
struct Absent {
    id: TransferId,
    certified_height: Height,
    message: &'static str,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<Exit> {
    let id = arguments.id.or(arguments.return_id.as_deref().map(derive_return_id));
    let id = id.expect("clap requires an id or a RtrId");
    let session = arguments.client.open_read_session(&arguments.read).await?;
    let debtor = match arguments.debtor.as_deref() {
        None => session.member,
        Some("operator") => OPERATOR,
        Some(text) => session.find_member(text)?,
    };
    let options = arguments.read.to_options();
    let lookup = lookup_reference(&session.client, debtor, id, options).await;
    let entry = match lookup.map_err(convert_read_error)? {
        Lookup::Found(entry)
            if matches!(entry.get_entry().get_role(), Role::Key | Role::Marker) =>
        {
            return Err(Exit::Unknown.wrap_error(anyhow::Error::msg(describe_record(id))));
        }
        Lookup::Found(entry) if arguments.first_entry => entry.get_first_entry().clone(),
        Lookup::Found(entry) => entry,
        Lookup::Absent { height } => {
            session.output.print_value(&Absent {
                id,
                certified_height: height,
                message: UNSEARCHABLE_REFERENCES,
            })?;
            return Ok(Exit::Unknown);
        }
    };
    if let Some(path) = &arguments.receipt {
        files::write_receipt(path, &add_opening(&session, &entry, options).await.to_receipt())?;
    }
    if let Some(path) = &arguments.payload {
        let result = session.client.get_contents(slice::from_ref(&entry), options).await;
        let content = result.map_err(convert_read_error)?.swap_remove(0);
        let payload = match arguments.unchecked {
            true => content.payload.into_result().map_err(PayloadError::from),
            false => {
                let submission =
                    session.build_settler(session.options.read_timeout).begin_submission();
                let check = check_content(&submission, &entry, &content).await;
                check
                    .map_err(|_| Exit::Unknown.wrap_error(anyhow::Error::msg(UNREAD_REGISTRATION)))?
                    .payload
            }
        };
        files::write_file(path, &payload.map_err(|error| Exit::Unknown.wrap_error(error))?)?;
    }
    let proof = session.client.prove_configuration(entry.get_header().height, options);
    let configuration = proof.await.map_err(convert_read_error)?;
    session.output.print_value(&TransferView::from_entry(&configuration, &entry))?;
    Ok(select_exit(entry.get_entry()))
}

/// Returns `entry` with the opening of its payload, or without it after a warning.
pub(super) async fn add_opening(
    session: &Session,
    entry: &CertifiedEntry,
    options: ReadOptions,
) -> CertifiedEntry {
    session.client.add_opening(entry, options).await.unwrap_or_else(|error| {
        print_note(format_args!("warning: the receipt has no payload_opening: {error}"));
        entry.clone()
    })
}

impl fmt::Display for Absent {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { id, certified_height, message } = self;
        write!(
            formatter,
            "unknown: id {id} has no outcome up to height {certified_height}, but it may still \
             settle, even after its expiry time\nthe debtor gets a final answer from `pelham resolve \
             {id} --transfer-id`, or for a message from `pelham resolve --message FILE`; for an incoming \
             transfer, name its sender with --debtor\n{message}; for a RtrId, use --return-id"
        )
    }
}
