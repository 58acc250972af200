//! The vote log: all that a validator has signed since shortly before its last checkpoint.

use std::{collections::BTreeSet, sync::Arc};

use pelham_crypto::hash_value;
use pelham_execution::Store;
use pelham_storage::{FileSystem, Log, Synced};
use pelham_types::{BlockId, Digest, FullBlock, Round};

use super::{FrameState, LogJob, Manifest, Record, ReplayPositions, Work};
use crate::{
    ValidatorError, ValidatorSetup,
    mirror::{MirrorCheck, SequenceMirror},
};

/// Beyond this count, a block may be logged a second time when it is finalized.
const MAX_VOTED_BLOCKS: usize = 1024;
/// An older finalized block belongs to a catch-up, and goes only to the batch log.
const MAX_BLOCK_AGE_ROUNDS: u64 = 1024;

/// Every step waits for this log's sync, which takes under half as long on a journaling file system
/// if it does not extend the file. See `journal/zero-filled-vote-log.md`.
const ZERO_FILL_BYTES: usize = 1 << 20;

/// Proof that the vote log is durable and mirrored. A sync of another log cannot create it.
pub(crate) struct VotesSynced {
    _synced: Synced,
}

/// What a sync does to the mirror.
enum MirrorUpdate {
    /// The restart check is pending, so the mirror stays as the previous process left it.
    Keep,
    Clear,
    WriteSequence,
}

/// The vote log's writer. It hands the blocks of votes to the store once they are durable.
pub(crate) struct VoteLog {
    log: Log,
    manifest: Manifest,
    /// The positions of the summaries.
    positions: ReplayPositions,
    file_system: Arc<dyn FileSystem>,
    mirror: SequenceMirror,
    mirror_update: MirrorUpdate,
    /// The last appended sequence number.
    sequence: u64,
    store: Arc<Store>,
    unsynced_blocks: Vec<Arc<FullBlock>>,
    /// The most recent blocks that this process has logged with a vote.
    voted_blocks: BTreeSet<BlockId>,
}

impl VoteLog {
    pub fn new(
        setup: &ValidatorSetup,
        mut log: Log,
        manifest: Manifest,
        positions: ReplayPositions,
        sequence: u64,
        store: Arc<Store>,
    ) -> Self {
        log.set_zero_fill_bytes(ZERO_FILL_BYTES);
        let log_id = hash_value("pelham/log", &manifest.origin_salt);
        Self {
            log,
            manifest,
            positions,
            file_system: setup.file_system.clone(),
            mirror: SequenceMirror::new(setup, log_id),
            mirror_update: MirrorUpdate::Keep,
            sequence,
            store,
            unsynced_blocks: Vec::new(),
            voted_blocks: BTreeSet::new(),
        }
    }

    /// Returns the value that identifies this log and all copies of it.
    pub fn get_id(&self) -> Digest {
        self.mirror.log_id
    }

    /// Compares the log with the mirror that the previous process left.
    pub fn check_mirror(&self) -> MirrorCheck {
        self.mirror.check_sequence(self.sequence)
    }

    /// Makes each later sync write the mirror. Call it only once the log is known to be current.
    pub fn start_mirroring(&mut self) {
        self.mirror_update = MirrorUpdate::WriteSequence;
    }

    pub fn append_record(&mut self, record: Record) {
        let position = record.append_to(&mut self.log);
        match record {
            Record::Consensus(pelham_consensus::Record::Vote(_, block)) => {
                self.voted_blocks.insert(block.block.compute_id());
                if self.voted_blocks.len() > MAX_VOTED_BLOCKS {
                    self.voted_blocks.pop_first();
                }
                self.unsynced_blocks.push(block);
            }
            Record::Frame(FrameState { sequence, .. }) => self.sequence = sequence,
            Record::Summary(summary) | Record::EpochSummary(_, summary) => {
                self.positions.push_position(summary.round, position);
                self.sequence = summary.sequence;
                let is_exposed = self.check_mirror() == MirrorCheck::LogIsOlder;
                if summary.restart.recovery_cause.is_some() && !is_exposed {
                    // The machine may have been rolled back together with its mirror.
                    self.mirror_update = MirrorUpdate::Clear;
                }
            }
            _ => {}
        }
    }

    /// Appends a block that is about to be executed, unless a vote holds it. The history is durable
    /// only up to a checkpoint, and this disk may be the only one that survives.
    pub fn append_finalized_block(&mut self, block: &Arc<FullBlock>, current_round: Round) {
        if !self.voted_blocks.remove(&block.block.compute_id())
            && block.block.round + MAX_BLOCK_AGE_ROUNDS >= current_round
        {
            self.append_record(Record::Block(block.clone()));
        }
    }

    pub fn has_unsynced_records(&self) -> bool {
        self.log.get_unsynced_bytes() > 0
    }

    /// Makes the records durable, and then updates the mirror.
    pub fn sync(&mut self) -> Result<VotesSynced, ValidatorError> {
        let synced = self.log.sync()?;
        match self.mirror_update {
            MirrorUpdate::Keep => {}
            MirrorUpdate::Clear => self.mirror.write_sequence(None)?,
            MirrorUpdate::WriteSequence => self.mirror.write_sequence(Some(self.sequence))?,
        }
        for block in self.unsynced_blocks.drain(..) {
            self.store.pending.insert_block(block.block.compute_id(), block);
        }
        Ok(VotesSynced { _synced: synced })
    }

    pub fn is_summary_due(&self, round: Round) -> bool {
        self.positions.is_due(round)
    }

    /// Returns the job that removes the segments behind the durable checkpoint, if there are any.
    pub fn start_truncation(&mut self) -> Option<LogJob> {
        let height = self.store.get_checkpoint_height();
        let start = self.positions.advance_position(height, self.log.get_synced_position());
        (start.get_segment_index() > self.manifest.start.get_segment_index()).then(|| {
            self.manifest.start = start;
            LogJob(Work::TruncateVotes(self.file_system.clone(), self.manifest))
        })
    }
}
