//! The creation and replacement of a data directory's logs, and its committee proof.

use std::sync::Arc;

use pelham_execution::{LOG_NAME, recover_log};
use pelham_storage::{
    Access, FileSystem, IoContext, Log, LogPosition, StorageError, set_aside_files, state_file,
};
use pelham_types::{CommitteeProof, Digest, Notarization, ValidatorIndex};

use crate::{
    VOTE_LOG_NAME, ValidatorError, ValidatorSetup,
    log::{MANIFEST_NAME, Manifest, Record, Summary},
    owner::Owner,
    restart::RestartState,
};

const EPOCH_FILE_NAME: &str = "epoch";
const EPOCH_FORMAT_VERSION: u32 = 1;
/// A temporary file whose sync shows that the disk works.
const PROBE_FILE_NAME: &str = "disk_probe";
const PROBE_READ_BYTES: usize = 1 << 20;

/// Creates the logs of validator `index`, whose keys have never signed anything.
///
/// Only key set-up may call this. A validator that starts without a log recovers instead.
pub fn create_first_log(
    file_system: Arc<dyn FileSystem>,
    network_id: Digest,
    index: ValidatorIndex,
) -> Result<(), ValidatorError> {
    for name in [LOG_NAME, VOTE_LOG_NAME] {
        if !Log::list_files(&*file_system, name)?.is_empty() {
            return Err(ValidatorError::LogExists);
        }
    }
    Owner { network_id, index }.write_file(&*file_system)?;
    Log::create(file_system.clone(), LOG_NAME)?;
    let (notarization, restart) = (Notarization::from_network_id(network_id), RestartState::FIRST);
    let summary = Summary { round: 0, notarization, restart, sequence: 0, statements: Vec::new() };
    Ok(create_vote_log(&file_system, Some(summary))?)
}

/// Creates the vote log of the existing batch log. Without a `summary`, its validator recovers.
fn create_vote_log(
    file_system: &Arc<dyn FileSystem>,
    summary: Option<Summary>,
) -> Result<(), StorageError> {
    let mut log = Log::create(file_system.clone(), VOTE_LOG_NAME)?;
    if let Some(summary) = summary {
        Record::Summary(summary).append_to(&mut log);
        log.sync()?;
    }
    let batch_log_salt = Log::read_salt(&**file_system, LOG_NAME)?;
    Manifest { origin_salt: log.get_salt(), batch_log_salt, start: LogPosition::START }
        .write_file(&**file_system)
}

/// Returns whether a read of the file `name` fails although the disk works, and an error if that cannot write.
/// An I/O error alone may be from a write or from the whole disk, and a replaced log counts as a lost disk.
pub(crate) fn has_unreadable_sector(
    file_system: &dyn FileSystem,
    name: &str,
) -> Result<bool, StorageError> {
    state_file::write_contents(file_system, PROBE_FILE_NAME, name.as_bytes())?;
    file_system.remove_file(PROBE_FILE_NAME).for_file(PROBE_FILE_NAME)?;
    let read_file = || {
        let file = file_system.open_file(name, Access::Direct)?;
        let (length, mut buffer) = (file.get_length()?, vec![0; PROBE_READ_BYTES]);
        (0..length).step_by(PROBE_READ_BYTES).try_for_each(|offset| {
            let byte_count = (length - offset).min(PROBE_READ_BYTES as u64) as usize;
            file.read_exact_at(&mut buffer[..byte_count], offset)
        })
    };
    let result = read_file().for_file(name);
    Ok(result.is_err_and(|error| error.is_data_loss() && !error.is_damage()))
}

/// Makes a batch log usable whose replay has failed with `cause`, and replaces the vote log, whose
/// ACKs depend on it. After a crash here, at least one log is still unusable.
pub(crate) fn recover_batch_log(
    setup: &ValidatorSetup,
    cause: &StorageError,
) -> Result<(), ValidatorError> {
    let ValidatorSetup { network, own_index, file_system, settings, .. } = setup;
    remove_manifest(&**file_system)?;
    recover_log(file_system.clone(), network.clone(), *own_index, settings.store, cause)?;
    replace_vote_log(file_system)
}

fn remove_manifest(file_system: &dyn FileSystem) -> Result<(), StorageError> {
    let removal = file_system.remove_file(MANIFEST_NAME);
    removal.and_then(|()| file_system.sync_directory()).for_file(MANIFEST_NAME)
}

/// Replaces an unusable vote log with an empty one. After a crash here it is still unusable.
pub(crate) fn replace_vote_log(file_system: &Arc<dyn FileSystem>) -> Result<(), ValidatorError> {
    remove_manifest(&**file_system)?;
    let names = Log::list_files(&**file_system, VOTE_LOG_NAME)?;
    set_aside_files(&**file_system, VOTE_LOG_NAME, &names)?;
    Ok(create_vote_log(file_system, None)?)
}

/// Returns the proof of the newest epoch that the directory knows. Epoch 0 has none, and peers
/// replace a damaged one.
pub fn read_committee_proof(
    file_system: &dyn FileSystem,
) -> Result<Option<Arc<CommitteeProof>>, StorageError> {
    match state_file::read_value(file_system, EPOCH_FILE_NAME, EPOCH_FORMAT_VERSION) {
        Err(error) if error.is_data_loss() => Ok(None),
        result => result,
    }
}

/// Stores a verified `proof`. Call it before a validator starts in its epoch or enters it.
pub fn save_committee_proof(
    file_system: &dyn FileSystem,
    proof: &CommitteeProof,
) -> Result<(), StorageError> {
    state_file::write_value(file_system, EPOCH_FILE_NAME, EPOCH_FORMAT_VERSION, proof)
}
