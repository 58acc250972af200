//! `pelham observer`: follows, verifies and serves the ledger without voting.

use std::{net::SocketAddr, num::NonZeroU64, path::PathBuf};

use pelham_client::LedgerSource;
use pelham_config::{LogFormat, ValidatorConfig};
use pelham_runtime::{ObserverSetup, run_observer, start_logging};

use super::validator::select_exit;
use crate::{
    exit::Exit,
    session::{ClientArguments, ClientFiles},
};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    client: ClientArguments,
    /// The observer's data directory. An empty one is filled from the validators.
    #[arg(long, value_name = "DIR")]
    directory: PathBuf,
    /// The address for members' reads, which they set as observer_address in client.toml.
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7411")]
    listen: SocketAddr,
    /// The address of the unauthenticated health, metrics and status endpoints.
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7412")]
    status_address: SocketAddr,
    /// The file:// or s3:// URL to which old segments move. No two observers may share one.
    #[arg(long, value_name = "URL")]
    archive_url: Option<String>,
    /// The size of the data directory, without the ID index, that the archive keeps it under [default: 64 GiB].
    #[arg(long, value_name = "BYTES", requires = "archive_url")]
    max_hot_bytes: Option<NonZeroU64>,
    /// The memory of the ID index's filters [default: 384 MiB].
    #[arg(long, value_name = "BYTES")]
    max_id_filter_bytes: Option<NonZeroU64>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<Exit> {
    let log_format = if arguments.client.output.json { LogFormat::Json } else { LogFormat::Text };
    let log_writer = start_logging(log_format);
    let runtime = tokio::runtime::Runtime::new()?;
    let _context = runtime.enter();
    let ClientFiles { network, keys, genesis_file, key_file, options, .. } =
        runtime.block_on(arguments.client.load_files())?;
    let config = ValidatorConfig {
        archive_url: arguments.archive_url,
        max_hot_bytes: arguments.max_hot_bytes,
        max_id_filter_bytes: arguments.max_id_filter_bytes,
        status_address: arguments.status_address,
        ..ValidatorConfig::new(genesis_file, key_file, arguments.directory)
    };
    let source = LedgerSource::new(network.clone(), keys, options)?;
    let result =
        run_observer(ObserverSetup { network, source, config, listen_address: arguments.listen });
    match &result {
        Ok(()) => tracing::info!("stopped"),
        Err(error) => tracing::error!("stopped: {error}"),
    }
    drop(log_writer);
    pelham_runtime::exit_process(select_exit(result) as i32)
}
