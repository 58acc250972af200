//! Funding and changes: carried out at once, or saved as a proposal that other operators approve.

mod addresses;
mod description;
mod file;
mod parts;

use std::{fmt, num::NonZeroU64, path::PathBuf};

use anyhow::{anyhow, ensure};
use pelham_client::{CertifiedEntry, Lookup, ReadOptions, TransferResult, get_key_retirement_time};
use pelham_config::get_parent_directory;
use pelham_payments::{OperationResult, finish_approved_action, get_reported_id};
use pelham_types::{
    AccountStatus, Action, Approval, Digest, Height, Kind, OPERATOR, Operation, OperationContext,
    Outcome, ProposedAction, Receipt, TransferId, input::parse_transfer_id,
};
use serde::Serialize;

pub use self::{
    description::{compute_operator_rule, describe_action},
    file::ProposalFile,
};
use crate::{
    commands::open_payments::report_answer,
    exit::Exit,
    files,
    output::{print_note, start_spinner},
    payment::Reporter,
    session::{ClientArguments, Session, convert_read_error},
    signals::wait_for_termination,
};

/// The longest time for which a proposal is valid.
const MAX_VALID_HOURS: u64 = 720;

/// The options of every change to the configuration.
#[derive(clap::Args)]
pub struct OperatorArguments {
    #[command(flatten)]
    pub client: ClientArguments,
    /// The reference of the decision, or a UUID. Repeating it is safe [default: a new UUID].
    #[arg(long, value_name = "ID", value_parser = check_reference)]
    pub id: Option<String>,
    /// Save the receipt in this file.
    #[arg(long, value_name = "FILE")]
    pub receipt: Option<PathBuf>,
    #[command(flatten)]
    pub proposal: ProposalArguments,
}

/// The options that defer an action until other operators have approved it.
#[derive(clap::Args)]
pub struct ProposalArguments {
    /// Submit nothing, and write this new file for `pelham approve`, with your own approval as an operator.
    #[arg(long = "proposal", id = "proposal", value_name = "FILE", conflicts_with = "receipt")]
    pub file: Option<PathBuf>,
    /// The time after which the proposal expires.
    #[arg(long, value_name = "HOURS", default_value_t = 24, requires = "proposal", value_parser = clap::value_parser!(u64).range(1..=MAX_VALID_HOURS))]
    valid_hours: u64,
}

/// Identifies a command whose operation depends on the ledger's state, so that a repeat cannot rebuild
/// it. The operation's entry has this hash of the command's arguments as its nonce.
#[derive(Clone, Copy)]
pub struct CommandNonce(NonZeroU64);

impl CommandNonce {
    pub fn from_digest(Digest(bytes): Digest) -> Self {
        let prefix = u64::from_le_bytes(std::array::from_fn(|index| bytes[index]));
        Self(NonZeroU64::new(prefix).unwrap_or(NonZeroU64::MAX))
    }

    /// Returns whether a command with the same arguments has made `entry`.
    pub fn matches_entry(self, entry: &CertifiedEntry) -> bool {
        entry.get_entry().instruction.nonce == Some(self.0)
    }
}

/// The result of a change.
#[derive(Serialize)]
struct ChangeReport {
    outcome: &'static str,
    id: TransferId,
    #[serde(skip_serializing_if = "Option::is_none")]
    height: Option<Height>,
    /// The account that the change has opened.
    #[serde(skip_serializing_if = "Option::is_none")]
    member: Option<pelham_types::AccountId>,
    description: String,
}

#[derive(Serialize)]
struct InstalledKey {
    outcome: &'static str,
    height: Height,
}

/// Returns `text` if it is a valid transfer id. Approvers see it as it was written.
pub fn check_reference(text: &str) -> anyhow::Result<String> {
    Ok(parse_transfer_id(text).map(|_| text.into())?)
}

impl OperatorArguments {
    /// Fails if the options rule out any operation. Call it before a step that has an effect.
    pub fn check_options(&self, session: &Session) -> anyhow::Result<()> {
        self.proposal.check_options(session, false)?;
        self.receipt.as_deref().map_or(Ok(()), files::check_writable)
    }

    /// Submits `operation` and prints its outcome, or saves it as a proposal.
    pub async fn run_operation(
        &self,
        session: &Session,
        operation: Operation,
    ) -> anyhow::Result<Exit> {
        self.run_marked_operation(session, operation, None).await
    }

    /// Like [`Self::run_operation`], with `nonce` in place of a random one.
    pub async fn run_marked_operation(
        &self,
        session: &Session,
        operation: Operation,
        nonce: Option<CommandNonce>,
    ) -> anyhow::Result<Exit> {
        let reference = self.id.clone().unwrap_or_else(|| TransferId::now_v7().to_string());
        self.run_action(session, reference, Action::Change(operation), nonce).await
    }

    /// Submits `action` and prints its outcome, or saves it as a proposal.
    pub async fn run_action(
        &self,
        session: &Session,
        reference: String,
        action: Action,
        nonce: Option<CommandNonce>,
    ) -> anyhow::Result<Exit> {
        if self.proposal.save_if_requested(session, &reference, &action).await? {
            return Ok(Exit::Success);
        }
        let proposed = build_immediate_action(session, reference, action).await?;
        submit_action(session, (&proposed, &[]), nonce, self.receipt.as_deref()).await
    }

    /// Returns the entry of `--id`, if that has an outcome and no proposal is requested.
    pub async fn find_earlier_entry(
        &self,
        session: &Session,
    ) -> anyhow::Result<Option<CertifiedEntry>> {
        match self.id.as_deref().filter(|_| self.proposal.file.is_none()) {
            Some(reference) => find_entry(session, parse_transfer_id(reference)?).await,
            None => Ok(None),
        }
    }

    /// Returns whether `--id` has an outcome for exactly `operation`.
    pub async fn has_submitted(
        &self,
        session: &Session,
        operation: &Operation,
    ) -> anyhow::Result<bool> {
        let instruction =
            self.find_earlier_entry(session).await?.map(|it| it.get_entry().instruction);
        Ok(instruction.is_some_and(|it| operation.matches_instruction(&it)))
    }

    /// Prints the outcome of `entry`, whose operation has `description` but cannot be rebuilt, or a
    /// conflict unless `is_repeat`.
    pub fn report_earlier_entry(
        &self,
        session: &Session,
        entry: &CertifiedEntry,
        description: String,
        is_repeat: bool,
    ) -> anyhow::Result<Exit> {
        let outcome = if is_repeat { entry.get_outcome().get_name() } else { "conflict" };
        let (id, height) =
            (entry.get_entry().instruction.id, is_repeat.then(|| entry.get_header().height));
        if let Some(path) = self.receipt.as_deref().filter(|_| is_repeat) {
            files::write_receipt(path, &entry.to_receipt())?;
        }
        session.output.print_value(&ChangeReport {
            outcome,
            id,
            height,
            member: None,
            description,
        })?;
        Ok(Exit::from_success(is_repeat && entry.get_outcome() == Outcome::Applied))
    }

    /// Reports that an earlier rotation, whose id is unknown, has installed the requested key at `height`.
    pub async fn report_installed_key(
        &self,
        session: &Session,
        height: Height,
    ) -> anyhow::Result<Exit> {
        ensure!(
            self.receipt.is_none(),
            "the key is installed since height {height}; --receipt needs the --id of that rotation"
        );
        wait_for_key_leases(session).await;
        session.output.print_value(&InstalledKey { outcome: "applied", height })?;
        Ok(Exit::Success)
    }

    /// Applies `operation` without a report, for a command that goes on to a second operation.
    /// Returns its height.
    pub async fn apply_first_operation(
        &self,
        session: &Session,
        operation: Operation,
    ) -> anyhow::Result<Height> {
        self.check_options(session)?;
        let reference = TransferId::now_v7().to_string();
        let proposed =
            build_immediate_action(session, reference, Action::Change(operation)).await?;
        check_action(session, &proposed).await?;
        match session.client.submit_action(&proposed).await {
            TransferResult::Certified(entry) if entry.get_outcome() == Outcome::Applied => {
                Ok(entry.get_header().height)
            }
            _ => Err(Exit::Unknown.wrap_error(anyhow!(
                "the first operation, {}, is not known to be applied; run the command again",
                proposed.reference
            ))),
        }
    }
}

/// Returns the entry of the session's own action with `id`, if that has an outcome.
pub async fn find_entry(
    session: &Session,
    id: TransferId,
) -> anyhow::Result<Option<CertifiedEntry>> {
    let lookup = session.client.lookup_transfer(session.member, id, ReadOptions::default());
    Ok(match lookup.await.map_err(convert_read_error)? {
        Lookup::Found(entry) => Some(entry),
        Lookup::Absent { .. } => None,
    })
}

/// Returns `action` without approvals, for a session whose own signature suffices.
async fn build_immediate_action(
    session: &Session,
    reference: String,
    action: Action,
) -> anyhow::Result<ProposedAction> {
    let expires_at_ms = get_time_ms(session).await? + session.options.expiry.as_millis() as u64;
    Ok(ProposedAction { reference, expires_at_ms, action, approvals: Vec::new() })
}

impl ProposalArguments {
    /// Fails unless the session's signature suffices, or the proposal's file can be created.
    fn check_options(&self, session: &Session, is_control: bool) -> anyhow::Result<()> {
        let Some(path) = &self.file else {
            let threshold = session.get_configuration().operator_threshold;
            ensure!(
                threshold == 1 || session.member != OPERATOR,
                "{threshold} operator keys must approve; add --proposal FILE, and pass that file \
                 to the other operators for `pelham approve`"
            );
            return Ok(());
        };
        if is_control {
            let account = session.get_configuration().get_account(session.member);
            ensure!(
                account.is_some_and(|account| account.administrators.is_some()),
                "the member has no administrators; the operator sets them with `pelham administrator set`"
            );
        } else {
            ensure!(session.member == OPERATOR, "only operators use --proposal");
        }
        ensure!(
            !path.exists(),
            "{} exists and may hold approvals; name a new file",
            path.display()
        );
        files::create_output_directory(get_parent_directory(path))?;
        files::check_writable(path)
    }

    /// Writes the proposal of an action that is not sent. Fails without `--proposal`.
    pub async fn save_proposal(
        &self,
        session: &Session,
        reference: &str,
        action: &Action,
    ) -> anyhow::Result<Exit> {
        let is_saved = self.save_if_requested(session, reference, action).await?;
        ensure!(is_saved, "the operators' threshold has changed; run the command again");
        Ok(Exit::Success)
    }

    /// Writes the proposal and returns true, or returns false if the caller may act at once.
    pub async fn save_if_requested(
        &self,
        session: &Session,
        reference: &str,
        action: &Action,
    ) -> anyhow::Result<bool> {
        let is_control = matches!(action, Action::Control { .. });
        self.check_options(session, is_control)?;
        let Some(path) = &self.file else { return Ok(false) };
        // Read before the time, so that `approve` detects each reset that follows that time.
        let certified = session.client.fetch_configuration(ReadOptions::default()).await;
        let certified = certified.map_err(convert_read_error)?;
        let proposed = ProposedAction {
            reference: reference.into(),
            expires_at_ms: get_time_ms(session).await? + self.valid_hours * 3_600_000,
            action: action.clone(),
            approvals: Vec::new(),
        };
        check_action(session, &proposed).await?;
        let mut file = ProposalFile::new(&session.network, proposed, certified);
        file.check_expiry()?;
        if !is_control {
            file.add_approval(&session.keys).await?;
        }
        file.save(path)?;
        session.output.print_value(&file.build_report()?)?;
        Ok(true)
    }
}

/// Submits an action that has all of its approvals, and those of its parts, and prints its outcome.
pub async fn submit_action(
    session: &Session,
    (whole, part_approvals): (&ProposedAction, &[Vec<Approval>]),
    nonce: Option<CommandNonce>,
    receipt_file: Option<&std::path::Path>,
) -> anyhow::Result<Exit> {
    receipt_file.map(files::check_writable).transpose()?;
    let proposed = &parts::apply_leading_parts(session, whole, part_approvals).await?;
    check_action(session, proposed).await?;
    let description = describe_action(&whole.action, session.get_configuration())?;
    let id = proposed.to_instruction().id;
    let spinner = start_spinner(format!("waiting for the outcome of {id}"));
    let result = tokio::select! {
        result = submit_with_nonce(session, proposed, nonce) => result,
        () = wait_for_termination() => TransferResult::Unknown,
    };
    drop(spinner);
    let Action::Change(operation) = &proposed.action else {
        return report_instruction(session, proposed, result, receipt_file).await;
    };
    let mut report =
        ChangeReport { outcome: "unknown", id, height: None, member: None, description };
    let (mut exit, mut saved) = (Exit::Unknown, None);
    match &result {
        TransferResult::Certified(entry) => {
            (report.outcome, report.height) =
                (entry.get_outcome().get_name(), Some(entry.get_header().height));
            exit = Exit::from_success(entry.get_outcome() == Outcome::Applied);
            let is_committed = operation.matches_instruction(&entry.get_entry().instruction);
            let operation = is_committed.then(|| operation.clone().into());
            let receipt = Receipt { operation, ..entry.to_receipt() };
            saved = receipt_file.map(|path| files::write_receipt(path, &receipt));
        }
        TransferResult::Conflict(_) | TransferResult::Unverified(_) => {
            (report.outcome, exit) = ("conflict", Exit::Rejected)
        }
        TransferResult::Open(_) | TransferResult::NoCreditorKey | TransferResult::Unknown => {}
    }
    if let (Some((_, key)), Exit::Success, Some(min_height)) =
        (operation.get_added_member(), exit, report.height)
        && let Ok(certified) =
            session.client.fetch_configuration(ReadOptions { validator: None, min_height }).await
    {
        report.member = certified.configuration.find_key(key).map(|(member, _)| member);
    }
    if exit == Exit::Success && retires_encryption_key(operation) {
        wait_for_key_leases(session).await;
    }
    let printed = session.output.print_value(&report);
    printed.and(saved.transpose()).map_err(|error| Exit::Unknown.wrap_error(error))?;
    Ok(exit)
}

async fn submit_with_nonce(
    session: &Session,
    proposed: &ProposedAction,
    nonce: Option<CommandNonce>,
) -> TransferResult {
    let nonce = nonce.map_or_else(rand::random, |nonce| nonce.0);
    match session.client.submit_action_with_nonce(proposed, nonce).await {
        // An earlier run of this command had its operation in flight.
        TransferResult::Conflict(entry) if entry.is_own() => TransferResult::Certified(entry),
        result => result,
    }
}

/// Prints the outcome of a funding or a control, or that of the request which `proposed` answers.
async fn report_instruction(
    session: &Session,
    proposed: &ProposedAction,
    result: TransferResult,
    receipt_file: Option<&std::path::Path>,
) -> anyhow::Result<Exit> {
    let submission = session.create_settler()?.begin_submission();
    let result = match finish_approved_action(&submission, proposed, result).await {
        OperationResult::Outcome(result) => result,
        OperationResult::Refusal(cause) => return Err(Exit::Rejected.wrap_error(anyhow!(cause))),
        _ => TransferResult::Unknown,
    };
    let reporter = Reporter { session, id: get_reported_id(proposed), receipt_file };
    match proposed.action {
        Action::Answer(answer) => {
            report_answer(reporter, &result, matches!(answer.kind, Kind::Reject { .. }))
        }
        _ => reporter.report_result(&result),
    }
}

/// Returns whether `operation` can end the use of a key to which clients encrypt payloads.
fn retires_encryption_key(operation: &Operation) -> bool {
    matches!(
        operation.get_base(),
        Operation::RotateKey { .. }
            | Operation::ReplaceKey { .. }
            | Operation::SetSupervisor { .. }
            | Operation::SetStatus { status: AccountStatus::Removed, .. }
    )
}

/// Outlasts the lease of any client from which its gateways hide the change.
async fn wait_for_key_leases(session: &Session) {
    let retirement_time = get_key_retirement_time(&session.network.genesis);
    let _spinner = start_spinner("waiting until no client encrypts to the old key".into());
    if tokio::time::timeout(retirement_time, wait_for_termination()).await.is_ok() {
        print_note(format_args!(
            "warning: clients may encrypt to the old key for up to {retirement_time:?}"
        ));
    }
}

/// Returns the time from which an action's validity counts. The local clock may be wrong.
async fn get_time_ms(session: &Session) -> anyhow::Result<u64> {
    session.client.read_network_time_ms().await.map_err(convert_read_error)
}

/// Fails with the reason for which the ledger would reject the change, unless its id has an outcome.
async fn check_action(session: &Session, proposed: &ProposedAction) -> anyhow::Result<()> {
    let (client, options) = (&session.client, ReadOptions::default());
    let configuration = session.get_configuration();
    describe_action(&proposed.action, configuration)?;
    if find_entry(session, proposed.to_instruction().id).await?.is_some() {
        return Ok(());
    }
    let Action::Change(operation) = &proposed.action else { return Ok(()) };
    let size_bytes = pelham_types::wire::to_bytes(operation).len();
    ensure!(
        size_bytes <= Operation::MAX_BYTES || !proposed.split_parts().is_empty(),
        "the change has {size_bytes} bytes, and the limit is {}; split it into several changes",
        Operation::MAX_BYTES
    );
    addresses::check_addresses(session, operation)?;
    let balances = client.get_balances(None, options).await.map_err(convert_read_error)?;
    let mut has_open_payments = false;
    if let Operation::SetStatus { member, status: AccountStatus::Removed } = *operation
        && configuration.get_account(member).is_some()
    {
        let account = client.get_account(member, options).await.map_err(convert_read_error)?;
        has_open_payments = account.state.open_payment_count > 0;
    }
    let context = OperationContext {
        block_digest: Digest::ZERO,
        block_version: pelham_types::BlockVersion::CURRENT,
        network_id: session.network.id,
        height: balances.proof.header.height + 1,
        time_ms: balances.proof.header.time_ms,
        debtor: session.member,
        has_balance: &|member| {
            has_open_payments
                || balances.list_balances(configuration, member).iter().any(|x| *x != 0)
        },
    };
    let next = (configuration.apply_operation(operation, &context))
        .map_err(|error| anyhow!("the ledger would reject this change: {error}"))?;
    ensure!(
        !next.lacks_supervisor_key() || configuration.lacks_supervisor_key(),
        "the supervisor would have no key, which stops all payments with a payload or a reference; \
         use `member replace-key`, which also revokes the old key, or first `supervisor clear`"
    );
    Ok(())
}

impl fmt::Display for InstalledKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}: the key is installed since height {}", self.outcome, self.height)
    }
}

impl fmt::Display for ChangeReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { outcome, id, height, member, description } = self;
        write!(formatter, "{outcome}: {description}\nid {id}")?;
        height.iter().try_for_each(|height| write!(formatter, ", height {height}"))?;
        member.iter().try_for_each(|member| write!(formatter, ", member index {member}"))?;
        match *outcome {
            "conflict" => write!(formatter, " belongs to another action, and nothing was changed"),
            "unknown" => write!(
                formatter,
                " has no certified outcome yet, and may still be applied; check with `pelham lookup {id}`"
            ),
            _ => Ok(()),
        }
    }
}
