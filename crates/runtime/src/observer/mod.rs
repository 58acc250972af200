//! The observer process: a validator's store, executor and read service, without a vote or chunks.
//!
//! | module | job |
//! | --- | --- |
//! | `directory` | opens the data directory, and loads a snapshot into an empty one |
//! | `follower` | verifies each certified block, logs its batches and hands it to the executor |
//! | `service` | answers members' reads |
//! | `status` | the lag, readiness and metrics |
//!
//! It downloads through a [`LedgerSource`], so the validators treat it as a member's client.

mod directory;
mod follower;
mod service;
mod status;

use std::{net::SocketAddr, sync::Arc, time::Duration};

use pelham_archive::ArchiveOwner;
use pelham_client::{LedgerSource, ReadError};
use pelham_config::ValidatorConfig;
use pelham_snapshot::DownloadSetup;
use pelham_types::{Network, client_protocol::OBSERVER};
use tokio::{
    runtime::Handle,
    time::{Instant, sleep, sleep_until},
};

use self::{directory::ObserverDirectory, follower::Follower, status::ObserverStatus};
use crate::{
    RuntimeError,
    archiving::{ArchiveLoop, attach_archive},
    download::{DownloadDriver, Transport},
    execution::Execution,
    inbox::Inbox,
    process,
    repair::{start_fetcher, start_scrubber},
    startup::{build_store_config, open_disk},
};

/// The time between the starts of two polls for the newest height. Between them, one validator's word
/// sets the pace, so this also bounds the delay that a lying one can add.
const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The arguments of [`run_observer`].
pub struct ObserverSetup {
    /// The network, in epoch 0.
    pub network: Arc<Network>,
    /// The connections to the validators.
    pub source: LedgerSource,
    /// The settings of the data directory, the archive and the status endpoints.
    pub config: ValidatorConfig,
    /// The address for members' reads.
    pub listen_address: SocketAddr,
}

/// What the observer's threads share.
#[derive(Clone)]
struct Observer {
    network: Arc<Network>,
    source: Arc<LedgerSource>,
    status: Arc<ObserverStatus>,
    inbox: Arc<Inbox>,
    runtime: Handle,
}

/// Runs an observer on the calling thread, until SIGTERM, SIGINT or a fatal error. After a signal it
/// writes a checkpoint. The caller must exit afterwards, because threads may remain.
///
/// # Panics
/// Unless the thread has entered a multi-threaded tokio runtime, and is none of its workers.
pub fn run_observer(setup: ObserverSetup) -> Result<(), RuntimeError> {
    let ObserverSetup { network, source, config, listen_address } = setup;
    crate::allocator::configure_allocator();
    process::abort_on_panic();
    process::raise_descriptor_limit();
    let source = Arc::new(source);
    let status = Arc::new(ObserverStatus::new(network.id, source.clone()));
    let observer =
        Observer { network, source, status, inbox: Arc::default(), runtime: Handle::current() };
    process::stop_on_signal(&observer.inbox)?;
    observer.run(&config, listen_address)
}

impl Observer {
    fn run(&self, config: &ValidatorConfig, address: SocketAddr) -> Result<(), RuntimeError> {
        let Self { network, inbox, status, runtime, .. } = self;
        let local = open_disk(&config.data_directory)?;
        directory::check_owner(&*local, network)?;
        let owner = ArchiveOwner { network_id: network.id, index: OBSERVER };
        let archived =
            attach_archive(local, config.archive_url.as_deref(), Some(&config.key_file), owner)?;
        let listener = runtime.block_on(service::bind_listener(address, network))?;
        crate::status::start_server(config.status_address, status.clone())?;
        tracing::info!(
            version = env!("CARGO_PKG_VERSION"),
            network_id = %network.id,
            listen_address = %listener.get_local_address(),
            status_url = %format_args!("http://{}/status", config.status_address),
            "starting the observer"
        );
        let mut archive_loop =
            ArchiveLoop::new(config, network, archived.clone(), status.storage.clone());
        archive_loop.free_space_for_start(network, OBSERVER);
        self.start_polls();
        let directory = self.open_directory(archived.clone(), build_store_config(config))?;
        let Some(ObserverDirectory { store, executor, log }) = directory else {
            return inbox.take_stop_result().unwrap_or(Ok(()));
        };
        if let Ok(Some(certified)) = store.get_certified_configuration()
            && let Err(error) = runtime.block_on(self.source.adopt_configuration(&certified))
        {
            tracing::warn!(%error, "the stored configuration is unusable; using that of the genesis");
        }
        status.attach_gateway(&store, service::start_service(listener, network, &store, status));
        start_scrubber(archived, store.clone(), status.storage.clone(), inbox)?;
        let observer = self.clone();
        start_fetcher(store.clone(), inbox, move || observer.create_download())?;
        archive_loop.start_threads(&store, inbox)?;

        let execution = Execution::start(executor, &store, inbox)?;
        Follower::new(self, store, log, &execution).follow_ledger()?;
        // After an error, the disk or the ledger is suspect, so no checkpoint may be written.
        inbox.take_stop_result().unwrap_or(Ok(()))?;
        execution.finish_tasks();
        inbox.take_stop_result().unwrap_or(Ok(()))
    }

    /// Starts the tasks that keep the source's known height and committee current.
    fn start_polls(&self) {
        let Self { source, status, inbox, .. } = self.clone();
        let poll_validators = async move {
            loop {
                let started_at = Instant::now();
                let result = tokio::select! {
                    result = source.poll_validators() => result,
                    () = source.wait_until_refused() => {
                        return inbox.request_stop(Err(ReadError::KeyRefused.into()));
                    }
                };
                status.record_poll(started_at.into_std(), result);
                sleep_until(started_at + POLL_INTERVAL).await;
            }
        };
        let source = self.source.clone();
        let follow_heights = async move {
            loop {
                if source.wait_for_next_height().await.is_err() {
                    sleep(POLL_INTERVAL).await;
                }
            }
        };
        tokio::spawn(poll_validators);
        tokio::spawn(follow_heights);
    }

    /// Prepares a download from the validators of the newest known epoch.
    fn create_download(&self) -> (DownloadDriver, DownloadSetup) {
        let network = self.network.with_epoch(self.source.get_epoch());
        let network = network.map_or_else(|_| self.network.clone(), Arc::new);
        let driver = DownloadDriver {
            transport: Transport::Client(self.source.clone()),
            runtime: self.runtime.clone(),
            inbox: self.inbox.clone(),
        };
        let seed = rand::random();
        (driver, DownloadSetup { network, own_index: OBSERVER, cryptography: None, seed })
    }
}
