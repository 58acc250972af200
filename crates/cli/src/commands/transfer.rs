//! `pelham transfer`: pays another member and waits for the certified outcome.

use anyhow::ensure;
use pelham_types::OPERATOR;

use crate::{exit::Exit, payment::PaymentArguments};

#[derive(clap::Args)]
pub struct Arguments {
    /// The creditor: an index, a BIC or a clearing-system id.
    #[arg(long, value_name = "MEMBER")]
    to: String,
    #[command(flatten)]
    payment: PaymentArguments,
}

pub async fn run(Arguments { to, payment }: Arguments) -> anyhow::Result<Exit> {
    let session = payment.client.open_session()?;
    ensure!(
        session.member != OPERATOR,
        "--config names the operator, who has no account; use `pelham fund`, or a member's \
         client.toml"
    );
    let creditor = session.find_member(&to)?;
    ensure!(creditor != session.member, "--to {to} is the paying member; name another member");
    let transfer = payment.build_transfer(&session, creditor)?;
    payment.submit_transfer(&session, transfer).await
}
