//! `pelham register`: shows or sets the element that identifies the member's ISO 20022 payments.

use std::{collections::BTreeMap, fmt};

use anyhow::anyhow;
use pelham_types::{CREDIT_TRANSFER_TYPES, IdElement, IdElements};
use serde::Serialize;

use crate::{exit::Exit, session::ClientArguments};

#[derive(clap::Args)]
pub struct Arguments {
    /// UETR, TxId or EndToEndId. It cannot be changed later [default: only show the registrations].
    element: Option<IdElement>,
    /// The message type [default: both].
    #[arg(long, value_name = "TYPE", value_parser = CREDIT_TRANSFER_TYPES)]
    message_type: Option<String>,
    #[command(flatten)]
    client: ClientArguments,
}

/// The element by message type.
#[derive(Serialize)]
struct Registrations(BTreeMap<&'static str, Option<IdElement>>);

pub async fn run(Arguments { element, message_type, client }: Arguments) -> anyhow::Result<Exit> {
    let session = client.open_member_session().await?;
    let is_selected = |name: &str| message_type.as_ref().is_none_or(|selected| selected == name);
    let requested = IdElements::from_fn(|name| element.filter(|_| is_selected(name)));
    let registered =
        session.create_settler()?.register_elements(requested).await.map_err(|_| {
            Exit::Unknown.wrap_error(anyhow!("no certified answer arrived; run the command again"))
        })?;
    let selected = registered.iter().filter(|item| is_selected(item.0));
    session.output.print_value(&Registrations(selected.collect()))?;
    match requested.merge_missing(registered) == registered {
        true => Ok(Exit::Success),
        false => Err(Exit::Rejected.wrap_error(anyhow!(
            "another element is registered, for ever; name a type that has none with --message-type"
        ))),
    }
}

impl fmt::Display for Registrations {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|(type_name, element)| {
            let name = element.map_or("not registered", IdElement::get_name);
            writeln!(formatter, "{type_name}: {name}")
        })
    }
}
