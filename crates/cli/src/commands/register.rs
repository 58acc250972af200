//! `pelham register`: shows or sets the element that identifies the member's ISO 20022 payments.

use std::{collections::BTreeMap, fmt};

use anyhow::anyhow;
use pelham_iso20022::{CREDIT_TRANSFER_TYPES, IdElement};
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

/// The element's name by message type.
#[derive(Serialize)]
struct Registrations(BTreeMap<&'static str, Option<&'static str>>);

pub async fn run(Arguments { element, message_type, client }: Arguments) -> anyhow::Result<Exit> {
    let session = client.open_member_session().await?;
    let (settler, mut names) = (session.create_settler()?, BTreeMap::new());
    let is_selected = |name: &&str| message_type.as_ref().is_none_or(|selected| selected == name);
    for type_name in CREDIT_TRANSFER_TYPES.into_iter().filter(is_selected) {
        let answer = match element {
            Some(element) => settler.register_element(type_name, element).await.map(Some),
            None => settler.fetch_element(type_name).await,
        };
        let registered = answer.ok_or_else(|| {
            Exit::Unknown.wrap_error(anyhow!("no certified answer arrived; run the command again"))
        })?;
        names.insert(type_name, registered.map(IdElement::get_name));
    }
    let is_success =
        element.is_none_or(|item| names.values().all(|name| *name == Some(item.get_name())));
    session.output.print_value(&Registrations(names))?;
    match is_success {
        true => Ok(Exit::Success),
        false => Err(Exit::Rejected.wrap_error(anyhow!("another element is registered, for ever"))),
    }
}

impl fmt::Display for Registrations {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|(type_name, name)| {
            writeln!(formatter, "{type_name}: {}", name.unwrap_or("not registered"))
        })
    }
}
