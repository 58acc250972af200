//! `pelham`: the validator, the client commands and the local development cluster.

#![forbid(unsafe_code)]

mod audit_progress;
mod commands;
mod exit;
mod files;
mod output;
mod payment;
mod proposal;
mod session;
mod signals;
mod views;

use clap::Parser;

/// A Byzantine fault-tolerant settlement ledger.
#[derive(Parser)]
#[command(
    name = "pelham",
    version,
    after_help = "Exit codes: 0 settled or valid, 1 rejected or invalid, 2 usage error, \
                  3 outcome unknown, 4 certified but not paid, such as a reserved or queued payment."
)]
struct Arguments {
    #[command(subcommand)]
    command: commands::Command,
}

fn main() {
    signals::block_hangup();
    let exit = Arguments::parse().command.run().unwrap_or_else(|error| {
        output::print_note(format_args!("error: {error:#}"));
        exit::Exit::from_error(&error)
    });
    pelham_signer::finalize_libraries();
    // Each command flushes its own output. A flush here would wait for a writer that a full pipe blocks.
    // The exit handlers of a PKCS#11 library would free what its running calls still use.
    pelham_runtime::exit_process(exit as i32)
}
