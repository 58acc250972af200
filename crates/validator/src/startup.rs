//! Creates a first log, and rebuilds a validator's state from its data directory.

use std::{collections::VecDeque, sync::Arc};

use pelham_availability::Availability;
use pelham_consensus::Consensus;
use pelham_crypto::signature::SigningKey;
use pelham_storage::{FileSystem, Log, LogLocation, LogPosition, StorageError};
use pelham_store::{
    Executor, LOG_NAME, Store, StoredBatch, decode_batch_record_id, discard_store,
    open_store_with_config,
};
use pelham_types::{
    BATCH_WINDOW_ROUNDS, Cryptography, Digest, Height, MemberIndex, Network, Notarization, Round,
};

use crate::{
    Settings, Validator, ValidatorError,
    log::{Record, Summary, ValidatorLog},
    restart::RestartState,
    statements::Statements,
};

/// The files of a damaged log are kept under this prefix, because they hold payload chunks.
const DAMAGED_PREFIX: &str = "damaged-";

/// Everything that a validator needs to start.
pub struct ValidatorSetup {
    /// The network.
    pub network: Arc<Network>,
    /// The validator's index.
    pub own_index: MemberIndex,
    /// The key that signs vote statements.
    pub identity: SigningKey,
    /// The threshold and ring operations.
    pub cryptography: Arc<dyn Cryptography>,
    /// The data directory.
    pub file_system: Arc<dyn FileSystem>,
    /// Whether the operator has declared that the disk was restored from a backup.
    pub is_recovery_requested: bool,
    /// Randomness that must differ at each start. It seeds the restart nonce.
    pub seed: [u8; 32],
    /// The timeouts.
    pub settings: Settings,
}

/// Creates the log of a validator whose keys have never signed anything.
///
/// Only key set-up may call this. A validator that starts without a log recovers instead.
pub fn create_first_log(file_system: Arc<dyn FileSystem>) -> Result<(), ValidatorError> {
    if !list_log_files(&*file_system)?.is_empty() {
        return Err(ValidatorError::LogExists);
    }
    let mut log = Log::create(file_system, LOG_NAME)?;
    // A notarization of round 0 is never applied, so its digest does not matter.
    let notarization = Notarization::from_network_id(Digest::ZERO);
    let restart = RestartState::FIRST;
    let summary = Summary { round: 0, notarization, restart, sequence: 0, statements: Vec::new() };
    Record::Summary(summary).append_to(&mut log);
    log.sync()?;
    Ok(())
}

/// The state that the log holds.
pub(crate) struct Replay {
    pub consensus: Consensus,
    pub availability: Availability,
    pub statements: Statements,
    pub restart: RestartState,
    pub store: Arc<Store>,
    pub executed_height: Height,
    summaries: VecDeque<(Round, LogPosition)>,
    has_unreadable_record: bool,
}

impl Replay {
    fn apply_record(&mut self, location: LogLocation, bytes: &[u8]) {
        if let Some((id, has_chunks)) = decode_batch_record_id(bytes) {
            if has_chunks {
                self.availability.restore_batch(id);
            }
            if id.name.round + BATCH_WINDOW_ROUNDS > self.executed_height {
                self.store.insert_batches([StoredBatch { id, location, has_chunks, cached: None }]);
            }
            return;
        }
        match Record::decode(bytes) {
            Some(Record::Consensus(record)) => {
                if let pelham_consensus::Record::Vote(_, block) = &record
                    && block.block.round > self.executed_height
                {
                    self.store.insert_block(block.block.compute_id(), block.clone());
                }
                self.consensus.restore_record(record);
            }
            Some(Record::Sequence(sequence)) => self.statements.restore_sequence(sequence),
            Some(Record::Statements(statements)) => self.statements.restore_statements(statements),
            Some(Record::Summary(summary)) => {
                self.summaries.push_back((summary.round, location.get_position()));
                self.consensus
                    .restore_record(pelham_consensus::Record::Notarization(summary.notarization));
                self.restart = summary.restart;
                self.statements.restore_sequence(summary.sequence);
                self.statements.restore_statements(summary.statements);
            }
            None => self.has_unreadable_record = true,
        }
    }
}

impl Validator {
    /// Opens the data directory. If the log is missing or damaged, the validator starts with a new
    /// one and recovers from its peers.
    pub fn open(setup: ValidatorSetup) -> Result<(Self, Arc<Store>, Executor), ValidatorError> {
        let (replay, log, executor) = match replay_log(&setup) {
            Err(ValidatorError::Storage(
                error @ (StorageError::Missing { .. } | StorageError::Damaged { .. }),
            )) => {
                tracing::warn!(%error, "the log is unusable; recovering from peers");
                replace_log(&setup.file_system)?;
                replay_log(&setup)?
            }
            result => result?,
        };
        let store = replay.store.clone();
        Ok((Self::new(setup, replay, log), store, executor))
    }
}

fn replay_log(setup: &ValidatorSetup) -> Result<(Replay, ValidatorLog, Executor), ValidatorError> {
    let ValidatorSetup { network, own_index, cryptography, file_system, settings, .. } = setup;
    let (store, executor) =
        open_store_with_config(file_system.clone(), network.clone(), *own_index, settings.store)?;
    let checkpoint = executor.get_checkpoint();
    let (executed, timeouts) = (checkpoint.block, settings.timeouts);
    let mut replay = Replay {
        consensus: Consensus::new(
            network.clone(),
            *own_index,
            cryptography.clone(),
            timeouts,
            executed,
        ),
        availability: Availability::new(network.clone(), *own_index),
        statements: Statements::new(network.clone(), setup.identity.clone()),
        // A log without a summary was created at start-up, not by key set-up.
        restart: RestartState::LOST,
        store: store.clone(),
        executed_height: executed.round,
        summaries: VecDeque::from([(0, checkpoint.replay_position)]),
        has_unreadable_record: false,
    };
    // ACKs for older rounds may lie before the replay position, so those rounds stay closed.
    replay.availability.advance_round(executed.round + 1);
    let visit = |location, bytes: &[u8]| replay.apply_record(location, bytes);
    let log = Log::open(file_system.clone(), LOG_NAME, checkpoint.replay_position, visit)?;
    if replay.has_unreadable_record {
        return Err(ValidatorError::UnreadableRecord);
    }
    store.attach_log(log.get_reader());
    let log = ValidatorLog::new(log, store, std::mem::take(&mut replay.summaries));
    Ok((replay, log, executor))
}

/// Replaces an unusable log with an empty one. After a crash here the log is still unusable.
fn replace_log(file_system: &Arc<dyn FileSystem>) -> Result<(), ValidatorError> {
    discard_store(file_system.clone())?;
    for file in list_log_files(&**file_system)? {
        let renamed = file_system.rename_file(&file, &format!("{DAMAGED_PREFIX}{file}"));
        renamed
            .and_then(|()| file_system.sync_directory())
            .map_err(|cause| StorageError::Io { file, cause })?;
    }
    Log::create(file_system.clone(), LOG_NAME)?;
    Ok(())
}

/// Returns the log's files, with the one whose absence makes the log missing first.
fn list_log_files(file_system: &dyn FileSystem) -> Result<Vec<String>, StorageError> {
    let mut files =
        file_system.list_files().map_err(|cause| StorageError::Io { file: ".".into(), cause })?;
    files.retain(|file| file.starts_with(LOG_NAME));
    files.sort_by_key(|file| !file.ends_with("format"));
    Ok(files)
}
