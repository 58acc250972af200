//! Runs a search that is too large for the test suite.

use std::process::ExitCode;

use clap::Parser;
use pelham_model::{MAX_ROUND_COUNT, Rules, Scope, search_states};

/// Searches every state of the voting and recovery rules at n = 6 for a fork.
#[derive(Parser)]
struct Arguments {
    /// The number of rounds.
    #[arg(long, default_value_t = 2, value_parser = 1..=i64::from(MAX_ROUND_COUNT))]
    round_count: i64,
    /// Lets one validator lose its disk.
    #[arg(long)]
    disk_loss: bool,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let scope =
        Scope { round_count: arguments.round_count as u8, has_disk_loss: arguments.disk_loss };
    match search_states(Rules::PROTOCOL, scope) {
        Ok(state_count) => {
            println!("no fork in {state_count} states");
            ExitCode::SUCCESS
        }
        Err(state) => {
            println!("fork in {state:#?}");
            ExitCode::FAILURE
        }
    }
}
