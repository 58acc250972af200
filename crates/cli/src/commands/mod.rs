//! The commands, one per file.

mod cluster;
mod verify;

use crate::exit::Exit;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start, stop or inspect a local development cluster.
    Cluster(cluster::Arguments),
    /// Check a receipt offline.
    Verify(verify::Arguments),
}

impl Command {
    pub fn run(self) -> anyhow::Result<Exit> {
        match self {
            Self::Cluster(arguments) => block_on(cluster::run(arguments)),
            Self::Verify(arguments) => verify::run(&arguments),
        }
    }
}

/// Runs an asynchronous command on a new runtime.
fn block_on(command: impl Future<Output = anyhow::Result<Exit>>) -> anyhow::Result<Exit> {
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(command);
    runtime.shutdown_background();
    result
}
