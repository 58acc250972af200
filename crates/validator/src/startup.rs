//! Opens a validator's data directory.

use std::sync::Arc;

use pelham_crypto::signature::SigningKey;
use pelham_execution::{
    Executor, LOG_NAME, Store, StoredBatch, decode_batch_record_id, has_signed_code,
    open_store_with_config,
};
use pelham_storage::{FileSystem, Log, LogLocation, LogPosition, StorageError};
use pelham_types::{Cryptography, FullBlock, Height, Network, ValidatorIndex};

use crate::{
    MirrorMemory, Settings, StartMode, VOTE_LOG_NAME, Validator, ValidatorError,
    directory::{has_unreadable_sector, recover_batch_log, replace_vote_log},
    log::{BatchLog, BatchPositions, Manifest, Record, ReplayPositions, VoteLog, migration},
    network_restart::LogTail,
    owner::{Owner, Ownership, claim_directory},
    read_committee_proof,
    replay::Replay,
};

/// Everything that a validator needs to start.
pub struct ValidatorSetup {
    /// The network, in the epoch of [`read_committee_proof`].
    pub network: Arc<Network>,
    /// The validator's index.
    pub own_index: ValidatorIndex,
    /// The key that signs vote statements.
    pub identity: SigningKey,
    /// The threshold and ring operations.
    pub cryptography: Arc<dyn Cryptography>,
    /// The data directory.
    pub file_system: Arc<dyn FileSystem>,
    /// The memory that holds the sequence mirror.
    pub mirror: Arc<dyn MirrorMemory>,
    /// The operator's statement about the data directory.
    pub start_mode: StartMode,
    /// Randomness that must differ at each start. It seeds the restart nonce.
    pub seed: [u8; 32],
    /// The timeouts.
    pub settings: Settings,
}

/// A data directory whose logs have been replayed.
pub(crate) struct OpenDirectory {
    pub replay: Replay,
    pub vote_log: VoteLog,
    pub batch_log: BatchLog,
    pub executor: Executor,
}

/// What a replay of the batch log has found.
struct ReplayedBatches {
    log: Log,
    positions: BatchPositions,
    /// The highest round of any block.
    block_height: Height,
    /// Whether it is the single log of release 0.1.0, and no vote log supersedes it.
    needs_migration: bool,
}

/// What a replay of the vote log has found.
struct ReplayedVotes {
    log: VoteLog,
    /// The executed blocks that a crash has kept from the batch log.
    unlogged_blocks: Vec<Arc<FullBlock>>,
}

impl Validator {
    /// Opens the data directory. If a log is missing or damaged, the validator starts with a new
    /// one and recovers from its peers.
    pub fn open(setup: ValidatorSetup) -> Result<(Self, Arc<Store>, Executor), ValidatorError> {
        let OpenDirectory { replay, vote_log, batch_log, executor } =
            open_directory(&setup, false)?;
        let store = replay.store.clone();
        let is_recovery_requested = setup.start_mode == StartMode::Recover;
        let mut validator = Self::new(setup, replay, vote_log, batch_log);
        if is_recovery_requested {
            validator.save_restart_state()?;
        }
        Ok((validator, store, executor))
    }
}

/// Checks the directory's owner and replays its logs. An unusable vote log is replaced, and so is the
/// vote log of a damaged batch log. Both keep the batches and the store.
pub(crate) fn open_directory(
    setup: &ValidatorSetup,
    is_tail_needed: bool,
) -> Result<OpenDirectory, ValidatorError> {
    for _ in [LOG_NAME, VOTE_LOG_NAME] {
        let result = replay_directory(setup, is_tail_needed);
        let Err(ValidatorError::Storage(error)) = &result else { return result };
        let file = match error {
            StorageError::Missing { file } => file,
            // Only a rebuilt store or an unfinished catch-up replays archived segments.
            StorageError::Archive(_) if error.is_damage() => LOG_NAME,
            error => error.get_unreadable_file().unwrap_or_default(),
        };
        if !file.starts_with(VOTE_LOG_NAME) && !file.starts_with(LOG_NAME) {
            return result;
        }
        if matches!(error, StorageError::Io { .. })
            && !has_unreadable_sector(&*setup.file_system, file)?
        {
            return result;
        }
        tracing::warn!(%error, "the log is unusable; recovering from peers");
        match file.starts_with(VOTE_LOG_NAME) {
            true => replace_vote_log(&setup.file_system)?,
            false => recover_batch_log(setup, error)?,
        }
    }
    replay_directory(setup, is_tail_needed)
}

fn replay_directory(
    setup: &ValidatorSetup,
    is_tail_needed: bool,
) -> Result<OpenDirectory, ValidatorError> {
    let ValidatorSetup { network, own_index, file_system, settings, .. } = setup;
    let ownership = claim_directory(&**file_system, network, *own_index)?;
    let (store, executor) =
        open_store_with_config(file_system.clone(), network.clone(), *own_index, settings.store)?;
    let checkpoint = executor.get_checkpoint();
    let mut replay = Replay::new(setup, store.clone(), checkpoint.block);
    replay.tail = is_tail_needed.then(LogTail::default);
    let mut batches = replay_batches(setup, &mut replay, checkpoint.replay_position)?;
    store.check_unexecutable_batches(&batches.log.get_reader())?;
    if batches.needs_migration {
        migration::copy_votes(file_system, &batches.log, checkpoint.replay_position)?;
    }
    let votes = replay_votes(setup, &mut replay, &batches)?;
    replay.leave_logged_epoch(setup)?;
    // An earlier release may have stored another network's proof before it refused the directory.
    replay.proof = read_committee_proof(&**file_system)?
        .filter(|proof| proof.committee.epoch.boundaries == network.epoch.boundaries);
    replay.executed_header = executor.get_last_header();
    replay.tail.iter_mut().for_each(LogTail::remove_duplicate_blocks);
    if ownership == Ownership::Unknown {
        replay.check_owner(setup)?;
        Owner { network_id: network.id, index: *own_index }.write_file(&**file_system)?;
    }
    if batches.needs_migration {
        migration::commit_migration(&mut batches.log)?;
    }
    let log = batches.log.resize_segments(settings.store.segment_bytes)?;
    store.attach_log(log.get_reader());
    let mut batch_log = BatchLog::new(log, batches.positions, store);
    votes.unlogged_blocks.iter().for_each(|block| batch_log.append_block(block));
    Ok(OpenDirectory { replay, vote_log: votes.log, batch_log, executor })
}

/// Opens the log `name`. `visit` returns `None` for a record that it cannot decode.
fn open_log(
    setup: &ValidatorSetup,
    name: &str,
    start: LogPosition,
    mut visit: impl FnMut(LogLocation, &[u8]) -> Option<()>,
) -> Result<Log, ValidatorError> {
    let mut is_readable = true;
    let log = Log::open(setup.file_system.clone(), name, start, |location, bytes| {
        is_readable &= visit(location, bytes).is_some();
    })?;
    is_readable.then_some(log).ok_or(ValidatorError::UnreadableRecord)
}

fn replay_batches(
    setup: &ValidatorSetup,
    replay: &mut Replay,
    start: LogPosition,
) -> Result<ReplayedBatches, ValidatorError> {
    let (mut positions, mut block_height, mut needs_migration) =
        (BatchPositions::new(start), 0, false);
    let log = open_log(setup, LOG_NAME, start, |location, bytes| {
        if let Some((id, has_chunks)) = decode_batch_record_id(bytes) {
            positions.add_record(id.name.round, location.get_position());
            let batch = StoredBatch { id, location, has_chunks, cached: None };
            replay.add_batch(batch, has_signed_code(bytes));
            return Some(());
        }
        let record = Record::decode(bytes)?;
        if let Some(block) = record.get_block() {
            positions.add_record(block.block.round, location.get_position());
            block_height = block.block.round.max(block_height);
            replay.add_block(block);
        }
        if let Record::EpochStart(_) = record {
            replay.reset_availability(setup);
        }
        needs_migration |= record.get_summary_round().is_some();
        needs_migration &= !matches!(record, Record::VotesMoved);
        Some(())
    })?;
    Ok(ReplayedBatches { log, positions, block_height, needs_migration })
}

fn replay_votes(
    setup: &ValidatorSetup,
    replay: &mut Replay,
    batches: &ReplayedBatches,
) -> Result<ReplayedVotes, ValidatorError> {
    let manifest = Manifest::read_file(&*setup.file_system, &batches.log)?;
    let mut positions = ReplayPositions::new(manifest.start);
    let (mut batch_log_end, mut unlogged_blocks) = (LogPosition::START, Vec::new());
    let unlogged_heights = batches.block_height + 1..=replay.executed_height;
    let log = open_log(setup, VOTE_LOG_NAME, manifest.start, |location, bytes| {
        let record = Record::decode(bytes)?;
        if let Some(round) = record.get_summary_round() {
            positions.push_position(round, location.get_position());
        } else if let Record::Frame(frame) = &record {
            batch_log_end = frame.batch_log_end;
        }
        let block = record.get_block().filter(|full| unlogged_heights.contains(&full.block.round));
        unlogged_blocks.extend(block.cloned());
        replay.apply_record(setup, record);
        Some(())
    })?;
    if batches.log.get_synced_position() < batch_log_end {
        let reason = "it ends before the position that the vote log records";
        return Err(StorageError::damaged(LOG_NAME, reason).into());
    }
    let Settings { vote_segment_bytes, store, .. } = setup.settings;
    let segment_bytes = vote_segment_bytes.min(store.segment_bytes.unwrap_or(u32::MAX));
    let (log, sequence) =
        (log.resize_segments(Some(segment_bytes))?, replay.statements.get_sequence());
    let log = VoteLog::new(setup, log, manifest, positions, sequence, replay.store.clone());
    Ok(ReplayedVotes { log, unlogged_blocks })
}
