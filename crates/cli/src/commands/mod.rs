//! The commands, one per file.

mod approve;
mod audit;
mod balance;
mod block;
mod ceremony;
mod cluster;
mod committee;
mod configuration;
mod connector;
mod control;
mod demo;
mod evidence;
mod fund;
mod key;
mod lookup;
mod member;
mod migrate;
mod network;
mod network_restart;
mod observer;
pub mod open_payments;
mod register;
mod resolve;
mod rules;
mod scheme;
mod share_check;
mod statement;
mod submit;
mod transfer;
mod validator;
mod validator_keys;
mod verify;
mod watch;

use crate::exit::Exit;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Settle transfers on a temporary local cluster, and verify a receipt offline.
    Demo(demo::Arguments),
    /// Start, stop or inspect a local development cluster.
    Cluster(cluster::Arguments),
    /// Run a validator.
    #[command(subcommand)]
    Validator(validator::Action),
    /// Follow, verify and serve the whole ledger without voting.
    Observer(observer::Arguments),
    /// Pay another member, and wait for the certified outcome.
    Transfer(transfer::Arguments),
    /// Settle CSV files or ISO 20022 messages.
    Submit(submit::Arguments),
    /// Accept a reserved payment as its creditor, or a funding request as the operator.
    Accept(open_payments::AnswerArguments),
    /// Reject one, with a reason.
    Reject(open_payments::RejectArguments),
    /// Take one's payment out of the queue.
    Cancel(open_payments::CancelArguments),
    /// Pay one's legs of a link, which settle together with all others or not at all.
    Link(open_payments::LinkArguments),
    /// Show certified balances.
    Balance(balance::Arguments),
    /// Show an account's available and reserved amounts, limits and flags.
    Account(control::AccountArguments),
    /// Set or remove a limit or a flag of one's account, or freeze it.
    Control(control::ControlArguments),
    /// Show a transfer's certified outcome, and save its receipt or payload.
    Lookup(lookup::Arguments),
    /// Show or set the element that identifies one's ISO 20022 payments.
    Register(register::Arguments),
    /// Get the final outcome of a transfer id or a message without paying: it expires unless it has one.
    Resolve(resolve::Arguments),
    /// Record the references of one's payments and returns from before release 0.7.0, once after the upgrade.
    Migrate(migrate::Arguments),
    /// Show a certified block.
    Block(block::Arguments),
    /// Follow one's incoming and outgoing transfers.
    Watch(watch::Arguments),
    /// Write a statement with certified opening and closing balances.
    Statement(statement::Arguments),
    /// Serve the HTTP API for a bank's own systems.
    Connector(connector::Arguments),
    /// Check a receipt offline.
    Verify(verify::Arguments),
    /// Create a network's keys and genesis with the other members, without a trusted dealer.
    Ceremony(ceremony::Arguments),
    /// Add to a member's balance as the settlement operator, or ask for that as the member.
    Fund(fund::Arguments),
    /// Take from a member's balance as the settlement operator, or ask for that as the member.
    Defund(fund::Arguments),
    /// Show the certified members, currencies and keys.
    Configuration(configuration::Arguments),
    /// Rotate one's own key.
    #[command(subcommand)]
    Key(key::Action),
    /// Add, suspend, change or remove a bank.
    #[command(subcommand)]
    Member(member::Action),
    /// Create or set the keys that may loosen a member's limits.
    #[command(subcommand)]
    Administrator(control::AdministratorAction),
    /// Show or change the indirect participants.
    #[command(subcommand)]
    Directory(scheme::DirectoryAction),
    /// Set the end of the business day.
    #[command(subcommand)]
    Cutover(scheme::CutoverAction),
    /// Replace, add, remove or move validators.
    #[command(subcommand)]
    Committee(committee::Action),
    /// Add a currency.
    #[command(subcommand)]
    Currency(network::CurrencyAction),
    /// Change the operator's keys.
    #[command(subcommand)]
    Operator(network::OperatorAction),
    /// Change the pace of the protocol.
    #[command(subcommand)]
    Timing(network::TimingAction),
    /// Activate the ledger rules of a new release.
    #[command(subcommand)]
    Rules(rules::Action),
    /// Correct ledger time after wrong clocks have moved it.
    #[command(subcommand)]
    Time(network::TimeAction),
    /// Change the member that can read all payloads.
    #[command(subcommand)]
    Supervisor(network::SupervisorAction),
    /// Sign a proposal as an operator or administrator, and submit it once it has enough approvals.
    Approve(approve::Arguments),
    /// Replay a validator's data directory, and check every certificate and total.
    Audit(audit::Arguments),
    /// Check evidence of conflicting votes offline.
    Evidence(evidence::Arguments),
}

impl Command {
    pub fn run(self) -> anyhow::Result<Exit> {
        match self {
            Self::Ceremony(arguments) => ceremony::run(arguments),
            Self::Cluster(arguments) => block_on(cluster::run(arguments)),
            Self::Demo(arguments) => block_on(demo::run(arguments)),
            Self::Validator(action) => validator::run(action),
            Self::Observer(arguments) => observer::run(arguments),
            Self::Transfer(arguments) => block_on(transfer::run(arguments)),
            Self::Submit(arguments) => block_on(submit::run(arguments)),
            Self::Accept(arguments) => block_on(open_payments::answer_reservation(arguments, None)),
            Self::Reject(open_payments::RejectArguments { answer, reason }) => {
                block_on(open_payments::answer_reservation(answer, Some(reason)))
            }
            Self::Cancel(arguments) => block_on(open_payments::cancel_transfer(arguments)),
            Self::Link(arguments) => block_on(open_payments::submit_link(arguments)),
            Self::Account(arguments) => block_on(control::show_account(arguments)),
            Self::Control(arguments) => block_on(control::set_control(arguments)),
            Self::Administrator(action) => block_on(control::run_administrator_action(action)),
            Self::Directory(action) => block_on(scheme::run_directory_action(action)),
            Self::Cutover(action) => block_on(scheme::set_cutover(action)),
            Self::Balance(arguments) => block_on(balance::run(arguments)),
            Self::Lookup(arguments) => block_on(lookup::run(arguments)),
            Self::Register(arguments) => block_on(register::run(arguments)),
            Self::Resolve(arguments) => block_on(resolve::run(arguments)),
            Self::Migrate(arguments) => block_on(migrate::run(arguments)),
            Self::Block(arguments) => block_on(block::run(arguments)),
            Self::Watch(arguments) => block_on(watch::run(arguments)),
            Self::Statement(arguments) => block_on(statement::run(arguments)),
            Self::Connector(arguments) => block_on(connector::run(arguments)),
            Self::Verify(arguments) => verify::run(&arguments),
            Self::Fund(arguments) => block_on(fund::run(arguments, fund::Direction::Fund)),
            Self::Defund(arguments) => block_on(fund::run(arguments, fund::Direction::Defund)),
            Self::Configuration(arguments) => block_on(configuration::run(arguments)),
            Self::Key(action) => block_on(key::run(action)),
            Self::Member(action) => block_on(member::run(action)),
            Self::Committee(action) => block_on(committee::run(action)),
            Self::Currency(action) => block_on(network::add_currency(action)),
            Self::Operator(action) => block_on(network::change_operators(action)),
            Self::Timing(action) => block_on(network::set_timing(action)),
            Self::Rules(action) => block_on(rules::run(action)),
            Self::Time(action) => block_on(network::reset_time(action)),
            Self::Supervisor(action) => block_on(network::set_supervisor(action)),
            Self::Approve(arguments) => block_on(approve::run(arguments)),
            Self::Audit(arguments) => audit::run(arguments),
            Self::Evidence(arguments) => evidence::run(&arguments),
        }
    }
}

/// Runs an asynchronous command on a new runtime.
fn block_on(command: impl Future<Output = anyhow::Result<Exit>>) -> anyhow::Result<Exit> {
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(command);
    // A thread that still runs while the process's exit handlers do can abort it, which would
    // replace the exit code. The timeout covers blocking work, such as a DNS lookup.
    runtime.shutdown_timeout(std::time::Duration::from_millis(500));
    result
}
