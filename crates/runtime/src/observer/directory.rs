//! Opens an observer's data directory.
//!
//! It has a validator's store, and a log of batches without chunks. The log is never replayed: the
//! heights above the checkpoint are downloaded again.

use std::{sync::Arc, thread};

use pelham_execution::{
    Executor, LOG_NAME, Store, StoreConfig, StoreError, open_store_with_config, recover_log,
};
use pelham_snapshot::SnapshotDownload;
use pelham_storage::{FileSystem, Log, StorageError};
use pelham_types::{Network, client_protocol::OBSERVER};
use pelham_validator::{Ownership, check_directory_owner, claim_directory};

use super::{Observer, POLL_INTERVAL};
use crate::RuntimeError;

pub(super) struct ObserverDirectory {
    pub store: Arc<Store>,
    pub executor: Executor,
    pub log: Log,
}

/// Fails if the directory may be a validator's, whose votes and chunks nothing could replace.
pub(super) fn check_owner(
    file_system: &dyn FileSystem,
    network: &Network,
) -> Result<(), RuntimeError> {
    match check_directory_owner(file_system, network, OBSERVER) {
        Ok(Ownership::Unknown) | Err(StoreError::WrongValidator { .. }) => {
            Err(RuntimeError::NoObserverDirectory)
        }
        result => Ok(result.map(drop)?),
    }
}

impl Observer {
    /// Returns `None` if the observer has been stopped during the download of a snapshot.
    pub(super) fn open_directory(
        &self,
        file_system: Arc<dyn FileSystem>,
        config: StoreConfig,
    ) -> Result<Option<ObserverDirectory>, RuntimeError> {
        claim_directory(&*file_system, &self.network, OBSERVER)?;
        let directory = self.open_or_replace_files(&file_system, config)?;
        if directory.store.get_executed_height() > 0 {
            return Ok(Some(directory));
        }
        drop(directory);
        // The validators of the genesis may all have been replaced.
        while !self.status.has_polled() && !self.inbox.is_stop_requested() {
            thread::sleep(POLL_INTERVAL / 50);
        }
        let (driver, setup) = self.create_download();
        let download = &mut SnapshotDownload::start(setup, file_system.clone(), config)?;
        driver.run_download(download, |status| self.status.record_snapshot_download(status))?;
        if self.inbox.is_stop_requested() {
            return Ok(None);
        }
        self.open_or_replace_files(&file_system, config).map(Some)
    }

    /// Creates a missing log, and continues a damaged one.
    fn open_or_replace_files(
        &self,
        file_system: &Arc<dyn FileSystem>,
        config: StoreConfig,
    ) -> Result<ObserverDirectory, RuntimeError> {
        let error = match self.open_files(file_system, config) {
            Err(StoreError::Storage(error))
                if error.get_unreadable_file().is_some_and(|name| name.starts_with(LOG_NAME))
                    || error.is_damage()
                    || matches!(error, StorageError::Missing { .. }) =>
            {
                error
            }
            result => return Ok(result?),
        };
        if !Log::list_files(&**file_system, LOG_NAME)?.is_empty() {
            tracing::warn!(%error, "the log is unusable; downloading its heights again");
        }
        recover_log(file_system.clone(), self.network.clone(), OBSERVER, config, &error)?;
        Ok(self.open_files(file_system, config)?)
    }

    fn open_files(
        &self,
        file_system: &Arc<dyn FileSystem>,
        config: StoreConfig,
    ) -> Result<ObserverDirectory, StoreError> {
        let (store, executor) =
            open_store_with_config(file_system.clone(), self.network.clone(), OBSERVER, config)?;
        let position = executor.get_checkpoint().replay_position;
        let log = Log::open(file_system.clone(), LOG_NAME, position, |_, _| ())?;
        let log = log.resize_segments(config.segment_bytes)?;
        store.attach_log(log.get_reader());
        Ok(ObserverDirectory { store, executor, log })
    }
}
