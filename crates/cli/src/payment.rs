//! Submitting one transfer and reporting its result, for `transfer`, `fund` and `defund`.

use std::{
    fmt,
    path::{Path, PathBuf},
};

use anyhow::ensure;
use pelham_client::{Transfer, TransferResult};
use pelham_iso20022::pacs002::LOST_KEY_DETAIL;
use pelham_payments::{
    Priority, SettlementMode, Submission, Terms, compare_other_forms, find_earlier_result,
    settlement::{RECORD_CONFLICT, get_result_name, has_outcome, is_already_settled, is_delivered},
};
use pelham_types::{
    AccountId, CurrencyCode, Entry, Outcome, Role, TransferId,
    input::{Notation, parse_amount},
};
use serde::{Serialize, de::DeserializeOwned};

use crate::{
    exit::Exit,
    files,
    output::start_spinner,
    session::{ClientArguments, Session},
    views::TransferView,
};

/// The options that describe a transfer, apart from its id and creditor.
#[derive(clap::Args)]
pub struct PaymentArguments {
    #[command(flatten)]
    pub client: ClientArguments,
    /// A decimal amount, such as 125.50.
    #[arg(long, allow_hyphen_values = true)]
    amount: String,
    /// A currency of the configuration, such as EUR.
    #[arg(long, value_name = "CODE")]
    currency: CurrencyCode,
    /// Attach this file, of up to 64 KiB.
    #[arg(long, value_name = "FILE")]
    payload: Option<PathBuf>,
    /// Save the receipt in this file.
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
}

/// The options that reserve or queue a payment.
#[derive(clap::Args)]
pub struct TermsArguments {
    /// `immediate`, `two-phase` (the creditor must accept) or `queued` (it waits for funds) [default:
    /// what a message states, or immediate].
    #[arg(long, value_parser = parse_name::<SettlementMode>)]
    mode: Option<SettlementMode>,
    /// `urgent` or `normal`, for a queued payment.
    #[arg(long, value_parser = parse_name::<Priority>)]
    priority: Option<Priority>,
    /// Let a reserved or queued payment expire after this long [default: 20000 if two-phase; if queued,
    /// until its deadline, or else an hour].
    #[arg(long, value_name = "MS")]
    timeout_ms: Option<u32>,
    #[command(flatten)]
    wait: WaitArguments,
}

/// Whether a command waits for the final outcome of a reserved or queued payment.
#[derive(clap::Args)]
pub struct WaitArguments {
    /// Wait, up to --timeout, for the final outcome of a queued payment or a funding request too.
    #[arg(long)]
    wait: bool,
    /// Return once the payment is reserved.
    #[arg(long, conflicts_with = "wait")]
    no_wait: bool,
}

/// Where the result of a transfer id goes.
pub struct Reporter<'a> {
    pub session: &'a Session,
    pub id: TransferId,
    pub receipt_file: Option<&'a Path>,
}

/// A result for which the submitted instruction has an entry.
#[derive(Serialize)]
struct Certified {
    #[serde(flatten)]
    transfer: TransferView,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    already_settled: bool,
}

/// A result for which the submitted instruction has no entry.
#[derive(Serialize)]
#[serde(tag = "outcome", rename_all = "snake_case")]
enum Unsettled {
    Conflict {
        id: TransferId,
        original: Box<TransferView>,
    },
    Unverified {
        id: TransferId,
        original: Box<TransferView>,
    },
    #[serde(rename = "conflict")]
    RecordConflict {
        id: TransferId,
    },
    NoCreditorKey {
        id: TransferId,
        /// The `--id` of a payment that the command makes. Without it, the id may be another member's.
        #[serde(skip)]
        id_argument: Option<String>,
    },
    Unknown {
        id: TransferId,
        /// The `--id` of a payment that the command makes. Without it, the id may be another member's.
        #[serde(skip)]
        id_argument: Option<String>,
    },
}

impl TermsArguments {
    /// `may_be_message` tells whether the input can state the mode.
    pub fn to_terms(&self, may_be_message: bool) -> anyhow::Result<Terms> {
        let Self { mode, priority, timeout_ms, .. } = *self;
        let terms = Terms { mode, priority, timeout_ms, wait: self.wait.to_option() };
        terms.check_options(may_be_message).map_err(anyhow::Error::msg)
    }
}

impl WaitArguments {
    pub fn to_option(&self) -> Option<bool> {
        (self.wait || self.no_wait).then_some(self.wait)
    }
}

/// Parses a name as JSON has it, or with hyphens for its underscores.
pub fn parse_name<T: DeserializeOwned>(text: &str) -> Result<T, String> {
    let result = serde_json::from_value(text.replace('-', "_").into());
    result.map_err(|error| error.to_string().replace('_', "-"))
}

impl PaymentArguments {
    /// Builds a transfer of a positive amount.
    pub fn build_transfer(
        &self,
        session: &Session,
        id: TransferId,
        creditor: AccountId,
    ) -> anyhow::Result<Transfer> {
        let amount =
            parse_amount(&self.amount, session.find_currency(self.currency)?, Notation::Plain)?;
        ensure!(amount > 0, "--amount is {}; it must be above zero", self.amount);
        let mut transfer = Transfer::new(creditor, self.currency, amount).with_id(id);
        if let Some(path) = &self.payload {
            transfer.payload = files::read_payload(path)?.into();
        }
        self.receipt.as_deref().map(files::check_writable).transpose()?;
        Ok(transfer)
    }

    /// Waits for the outcome and prints it.
    pub async fn submit_transfer(
        &self,
        session: &Session,
        transfer: Transfer,
        terms: Terms,
        list_forms: impl FnOnce() -> Vec<Transfer>,
    ) -> anyhow::Result<Exit> {
        let reporter = self.create_reporter(session, transfer.id);
        let reference = transfer.get_reference().map(str::to_owned);
        let submission = session.create_settler()?.begin_submission().with_terms(terms);
        let result = settle_transfer(&submission, transfer).await;
        let result = compare_other_forms(&submission, result, list_forms).await;
        reporter.report_payment(&result, reference.as_deref())
    }

    /// Prints the outcome of the transfer with `forms`, which the checks refuse, if an earlier command has sent it.
    pub async fn report_retry(
        &self,
        session: &Session,
        forms: &[Transfer],
        terms: Terms,
    ) -> anyhow::Result<Option<Exit>> {
        let Some(transfer) = forms.first().filter(|_| session.require_configuration().is_ok())
        else {
            return Ok(None);
        };
        let submission = session.create_settler()?.begin_submission().with_terms(terms);
        let result = find_earlier_result(&submission, forms).await;
        let reporter = self.create_reporter(session, transfer.id);
        result.map(|x| reporter.report_payment(&x, transfer.get_reference())).transpose()
    }

    /// Returns the reporter for `id`, which saves the receipt in the `--receipt` file.
    pub fn create_reporter<'a>(&'a self, session: &'a Session, id: TransferId) -> Reporter<'a> {
        Reporter { session, id, receipt_file: self.receipt.as_deref() }
    }
}

/// Submits `transfer`, and shows a spinner until its result arrives.
pub async fn settle_transfer(submission: &Submission, transfer: Transfer) -> TransferResult {
    let _spinner = start_spinner(format!("waiting for the outcome of {}", transfer.id));
    submission.settle_transfers(vec![transfer]).await.remove(0)
}

impl Reporter<'_> {
    /// Prints `result` and saves its receipt. If either fails, the exit code is [`Exit::Unknown`].
    /// The only remedy that it names is to run the same command again.
    pub fn report_result(&self, result: &TransferResult) -> anyhow::Result<Exit> {
        self.report_with_remedy(result, None)
    }

    /// Like [`Self::report_result`] for a payment that the command makes under its `--id`. A retry with the
    /// UUID would not send `reference`, so hints name that.
    pub fn report_payment(
        &self,
        result: &TransferResult,
        reference: Option<&str>,
    ) -> anyhow::Result<Exit> {
        let id_argument = reference.and_then(quote_argument).unwrap_or_else(|| self.id.to_string());
        self.report_with_remedy(result, Some(id_argument))
    }

    fn report_with_remedy(
        &self,
        result: &TransferResult,
        id_argument: Option<String>,
    ) -> anyhow::Result<Exit> {
        let command = match id_argument {
            Some(_) => format!("`pelham lookup {}`", self.id),
            None => "the same command".into(),
        };
        self.write_result(result, id_argument).map_err(|error| {
            let (id, outcome) = (self.id, get_result_name(result));
            let context = format!(
                "cannot report the outcome of {id}, which is {outcome}; {command} gets it again"
            );
            Exit::Unknown.wrap_error(error.context(context))
        })
    }

    fn write_result(
        &self,
        result: &TransferResult,
        id_argument: Option<String>,
    ) -> anyhow::Result<Exit> {
        let (configuration, output, id) =
            (&*self.session.client.get_configuration(), self.session.output, self.id);
        match result {
            TransferResult::Certified(entry) | TransferResult::Open(entry) => {
                let saved =
                    self.receipt_file.map(|path| files::write_receipt(path, &entry.to_receipt()));
                let transfer = TransferView::from_entry(configuration, entry);
                let already_settled = is_already_settled(result);
                output.print_value(&Certified { transfer, already_settled })?;
                saved.transpose()?;
                Ok(select_exit(entry.get_entry()))
            }
            TransferResult::Conflict(entry) if !has_outcome(entry) => {
                output.print_value(&Unsettled::RecordConflict { id }).map(|()| Exit::Rejected)
            }
            TransferResult::Conflict(entry) => {
                let original = TransferView::from_entry(configuration, entry).into();
                output.print_value(&Unsettled::Conflict { id, original }).map(|()| Exit::Rejected)
            }
            TransferResult::Unverified(entry) => {
                let original = TransferView::from_entry(configuration, entry).into();
                output.print_value(&Unsettled::Unverified { id, original }).map(|()| Exit::Unknown)
            }
            TransferResult::NoCreditorKey => output
                .print_value(&Unsettled::NoCreditorKey { id, id_argument })
                .map(|()| Exit::Rejected),
            TransferResult::Unknown => {
                crate::session::explain_unknown_outcomes(&self.session.client);
                output.print_value(&Unsettled::Unknown { id, id_argument }).map(|()| Exit::Unknown)
            }
        }
    }
}

/// Returns the exit code for the outcome of `entry`.
pub fn select_exit(entry: &Entry) -> Exit {
    match (entry.outcome, entry.get_role()) {
        (Outcome::Reserved | Outcome::Queued, _) => Exit::NoPayment,
        (Outcome::Settled | Outcome::Applied, _)
        | (Outcome::Recorded, Role::Answer | Role::Control) => Exit::Success,
        _ => Exit::from_success(is_delivered(entry)),
    }
}

/// Returns `text` as one word of a shell, unless it would be read as an option or has a quote.
fn quote_argument(text: &str) -> Option<String> {
    let is_plain = text.chars().all(|item| item.is_alphanumeric() || "-_./:".contains(item));
    (!text.starts_with('-') && !text.contains('\''))
        .then(|| if is_plain { text.to_owned() } else { format!("'{text}'") })
}

impl fmt::Display for Certified {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { transfer, already_settled } = self;
        if *already_settled {
            write!(
                formatter,
                "already {transfer}, at {}; this command moved no money",
                transfer.time
            )
        } else {
            transfer.fmt(formatter)
        }
    }
}

impl fmt::Display for Unsettled {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Conflict { id, original } => write!(
                formatter,
                "conflict: id {id} belongs to another transfer, and nothing was changed; use a new \
                 id only if the original is not this payment\nthe original is {original}"
            ),
            Self::Unverified { original, .. } => {
                write!(formatter, "unverified: {LOST_KEY_DETAIL}\nthe original is {original}")
            }
            Self::RecordConflict { id } => {
                write!(formatter, "conflict for id {id}: {RECORD_CONFLICT}")
            }
            Self::NoCreditorKey { id_argument: None, .. } => write!(
                formatter,
                "no_creditor_key: a creditor's key is revoked, and nothing was paid; run the same \
                 command again once the key is replaced"
            ),
            Self::Unknown { id, id_argument: None } => write!(
                formatter,
                "unknown: no certified outcome of {id} has arrived, and the command may still take effect\n\
                 check that a quorum of validators is reachable, and run the same command again"
            ),
            Self::NoCreditorKey { id_argument: Some(id), .. } => write!(
                formatter,
                "no_creditor_key: the creditor's key is revoked, and nothing was paid; repeat the \
                 payment with --id {id} once the key is replaced"
            ),
            Self::Unknown { id_argument: Some(id), .. } => write!(
                formatter,
                "unknown: no certified outcome has arrived, and the transfer may still settle\n\
                 check that a quorum of validators is reachable, and repeat the payment with \
                 --id {id}, or get a final answer without paying from `pelham resolve {id} --transfer-id`"
            ),
        }
    }
}
