//! `pelham validator`: runs one validator in the foreground.

use std::path::PathBuf;

use pelham_config::ValidatorConfig;
use pelham_runtime::{Hooks, RunOptions, RuntimeError, StartMode, run_validator};

use super::{network_restart, validator_keys};
use crate::exit::Exit;

#[derive(clap::Subcommand)]
pub enum Action {
    /// Run until SIGTERM or SIGINT. Exits with 2 on a configuration error and 1 on a failure.
    Run {
        /// The validator's validator.toml.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// Catch up before voting. Required once after restoring the data directory from a backup.
        #[arg(long)]
        recover: bool,
        /// State, for this start only, that the data directory was never restored. Withdraws
        /// --recover, and lets the validator count itself toward the quorum after a reboot.
        #[arg(long, conflicts_with = "recover")]
        attest_current: bool,
    },
    /// Restart a network that has lost too many disks to recover by itself. Each operator repeats
    /// it on a stopped validator. Exits with 0 when done, 3 while files are missing, 1 on a refusal.
    RestartNetwork(network_restart::Arguments),
    /// Create the files of a validator that is to join a running network.
    Keygen(validator_keys::KeygenArguments),
    /// Generate the keys that replace this validator's at the next committee change.
    RotateKeys(validator_keys::RotateArguments),
}

pub fn run(action: Action) -> anyhow::Result<Exit> {
    let (config, recover, attest_current) = match action {
        Action::Run { config, recover, attest_current } => (config, recover, attest_current),
        Action::Keygen(arguments) => return validator_keys::generate_keys(arguments),
        Action::RotateKeys(arguments) => return validator_keys::rotate_keys(arguments),
        Action::RestartNetwork(arguments) => return network_restart::run(arguments),
    };
    let start_mode = match (recover, attest_current) {
        (true, _) => StartMode::Recover,
        (_, true) => StartMode::AttestCurrent,
        _ => StartMode::Normal,
    };
    let options = RunOptions { start_mode };
    // The validator has logged its error, in the configured format.
    let result = run_validator(ValidatorConfig::load(&config)?, options, Hooks::default());
    pelham_runtime::exit_process(select_exit(result) as i32)
}

/// Returns the exit code of a validator or an observer.
pub fn select_exit(result: Result<(), RuntimeError>) -> Exit {
    match result {
        Ok(()) => Exit::Success,
        Err(
            RuntimeError::Config(_)
            | RuntimeError::InvalidArchive(_)
            | RuntimeError::Client(_)
            | RuntimeError::NoObserverDirectory
            | RuntimeError::VolatileStorage { .. },
        ) => Exit::Usage,
        Err(error) if error.is_unsupported_version() => Exit::Usage,
        Err(_) => Exit::Rejected,
    }
}
