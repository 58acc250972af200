//! Submitting one transfer and reporting its result, for `transfer`, `fund` and `defund`.

use std::{fmt, path::PathBuf};

use anyhow::ensure;
use pelham_client::{Transfer, TransferResult};
use pelham_types::{CurrencyCode, MemberIndex, Outcome, TransferId};
use serde::Serialize;

use crate::{
    exit::Exit,
    files,
    output::start_spinner,
    session::{ClientArguments, Session},
    views::{TransferView, parse_transfer_id},
};

/// The options that describe a transfer, apart from its creditor.
#[derive(clap::Args)]
pub struct PaymentArguments {
    #[command(flatten)]
    pub client: ClientArguments,
    /// A decimal amount, such as 125.50.
    #[arg(long, allow_hyphen_values = true)]
    amount: String,
    /// A currency of the genesis, such as EUR.
    #[arg(long, value_name = "CODE")]
    currency: CurrencyCode,
    /// A UUID or any other unique reference. Repeating it is safe [default: a new UUID].
    #[arg(long, value_name = "UUID", value_parser = parse_transfer_id)]
    id: Option<TransferId>,
    /// Attach this file, of up to 64 KiB.
    #[arg(long, value_name = "FILE")]
    payload: Option<PathBuf>,
    /// Save the receipt in this file.
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
}

/// A result for which the submitted instruction has no entry.
#[derive(Serialize)]
#[serde(tag = "outcome", rename_all = "snake_case")]
enum Unsettled {
    Conflict { id: TransferId, original: Box<TransferView> },
    Unknown { id: TransferId },
}

impl PaymentArguments {
    /// Builds a transfer of a positive amount.
    pub fn build_transfer(
        &self,
        session: &Session,
        creditor: MemberIndex,
    ) -> anyhow::Result<Transfer> {
        let amount = session.find_currency(self.currency)?.parse_amount(&self.amount)?;
        ensure!(amount > 0, "--amount is {}; it must be above zero", self.amount);
        let mut transfer = Transfer::new(creditor, self.currency, amount);
        transfer.id = self.id.unwrap_or(transfer.id);
        if let Some(path) = &self.payload {
            transfer.payload = files::read_payload(path)?.into();
        }
        self.receipt.as_deref().map(files::check_writable).transpose()?;
        Ok(transfer)
    }

    /// Waits for the outcome and prints it. From here on, the exit code reflects only the outcome.
    pub async fn submit_transfer(
        &self,
        session: &Session,
        transfer: Transfer,
    ) -> anyhow::Result<Exit> {
        let id = transfer.id;
        let spinner = start_spinner(format!("waiting for the outcome of {id}"));
        let result = tokio::select! {
            result = session.client.transfer(transfer) => result?,
            () = crate::signals::wait_for_termination() => TransferResult::Unknown,
        };
        drop(spinner);
        let exit = match &result {
            TransferResult::Certified(entry) => {
                Exit::from_success(entry.get_outcome() == Outcome::Settled)
            }
            TransferResult::Conflict(_) => Exit::Rejected,
            TransferResult::Unknown => Exit::Unknown,
        };
        if let Err(error) = self.report_result(session, id, &result) {
            eprintln!("error: {error:#}; `pelham lookup {id}` gets the outcome and receipt again");
        }
        Ok(exit)
    }

    fn report_result(
        &self,
        session: &Session,
        id: TransferId,
        result: &TransferResult,
    ) -> anyhow::Result<()> {
        let (genesis, output) = (session.get_genesis(), session.output);
        match result {
            TransferResult::Certified(entry) => {
                let saved = self.receipt.as_ref().map(|path| files::write_receipt(path, entry));
                output.print_value(&TransferView::from_entry(genesis, entry))?;
                saved.unwrap_or(Ok(()))
            }
            TransferResult::Conflict(entry) => {
                let original = TransferView::from_entry(genesis, entry).into();
                output.print_value(&Unsettled::Conflict { id, original })
            }
            TransferResult::Unknown => output.print_value(&Unsettled::Unknown { id }),
        }
    }
}

impl fmt::Display for Unsettled {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Conflict { id, original } => write!(
                formatter,
                "conflict: id {id} belongs to another transfer, and nothing was changed; use a new \
                 id\nthe original is {original}"
            ),
            Self::Unknown { id } => write!(
                formatter,
                "unknown: no certified outcome has arrived, and the transfer may still settle\n\
                 check that a quorum of validators is reachable, and repeat the command with \
                 --id {id}"
            ),
        }
    }
}
