//! A check of a validator's data directory by replay from the genesis, which is all that it trusts.
//!
//! It writes nothing, so the validator may be running. Its memory does not grow with the history.
//! Heights are read and verified in parallel, and then executed in order.

mod height;
mod index;
mod replay;
mod source;
mod state;
mod window;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_storage::{FileSystem, StorageError};
use pelham_types::{BATCH_WINDOW_ROUNDS, BatchId, Currency, Height, Network, ValidatorIndex};
use rayon::{ThreadPool, ThreadPoolBuildError, ThreadPoolBuilder};
use serde::Serialize;

pub use self::state::AuditState;
use self::{
    index::LaterIds,
    source::Source,
    window::{WINDOW_HEIGHTS, read_window},
};
use crate::{StoreError, recent_batches::is_includable_after};

/// More threads would wait for the sequential execution, or exceed the archive's limit on reads.
const MAX_THREAD_COUNT: usize = 8;
/// The most times that one audit opens the directory.
const MAX_VIEW_COUNT: usize = 5;

/// What a successful audit has verified.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, BorshSerialize, BorshDeserialize)]
pub struct AuditReport {
    /// The height up to which earlier audits did the work, or 0. The counts include those heights.
    pub resumed_height: Height,
    /// The last height that the validator executed.
    pub executed_height: Height,
    /// The last height that a verified certificate covers.
    pub certified_height: Height,
    /// The number of verified certificates.
    pub certificate_count: u64,
    /// The number of heights that have neither a certificate nor a mark of its absence, which
    /// releases up to 0.3.0 did not write. Each may have had a certificate that is now erased.
    #[borsh(skip)]
    pub possibly_erased_certificate_count: u64,
    /// The number of batches.
    pub batch_count: u64,
    /// The number of verified bundle signatures.
    pub bundle_count: u64,
    /// The number of bundles that got no entry, because their key or approvals had no authority.
    pub unauthorized_bundle_count: u64,
    /// The number of verified chunks in the validator's log and repair files.
    pub chunk_count: u64,
    /// The number of executed batches of which the validator has no chunks yet.
    pub unrepaired_batch_count: u64,
    /// The number of batches in the log that a block above `executed_height` may include.
    pub pending_batch_count: u64,
    /// The number of transfer IDs.
    pub entry_count: u64,
    /// The number of entries with the outcome `Settled`.
    pub settled_count: u64,
    /// For each currency, the sum of all balances in minor units, which equals the net funding.
    pub totals: Vec<(Currency, i128)>,
}

/// A data directory that cannot be read, or that is not a correct ledger.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum AuditError {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(
        "the data directory holds no executed block; run the validator until it is ready, and repeat the audit"
    )]
    NoLedger,
    #[error(
        "the data directory has neither store.ids.manifest nor a readable store.checkpoint: they are \
         lost, or a release up to 0.4.0 stopped before its first checkpoint; run the validator \
         until it is ready, and repeat the audit"
    )]
    NoCheckpoint,
    #[error(
        "heights {} to {} are not yet backfilled; run the validator until it is ready, and repeat the audit",
        .0.start, .0.end - 1
    )]
    Incomplete(std::ops::Range<Height>),
    #[error(
        "heights {} to {} have no certificate, so the first of them have no receipts; restart the \
         validator, which fetches certificates from its peers, and repeat the audit",
        .0.start, .0.end - 1
    )]
    CertificateGap(std::ops::Range<Height>),
    #[error(
        "height {height}, which is above the last checkpoint, is unreadable: {cause}. After a power \
         loss, start the validator, stop it normally and repeat the audit"
    )]
    UnreadableTail { height: Height, cause: StoreError },
    #[error(
        "certificates that the checkpoint counts are missing, at height {first_height} or later; \
         restart the validator, which restores them from its peers"
    )]
    MissingCertificates { first_height: Height },
    #[error("{cause}; height {height} is unreadable")]
    UnreadableHeight { height: Height, cause: StorageError },
    #[error("the validator keeps rewriting the data directory; stop it, and repeat the audit")]
    Unstable,
    #[error("cannot start the audit's threads: {0}")]
    Threads(#[from] ThreadPoolBuildError),
    #[error("the audit failed at height {height}: {reason}")]
    Violation { height: Height, reason: &'static str },
}

impl From<StorageError> for AuditError {
    fn from(error: StorageError) -> Self {
        Self::Store(error.into())
    }
}

/// One audit of the heights that a data directory had when it was opened.
///
/// It checks the ID index, and every bundle signature, batch
/// digest, chunk, block link, outcome, root, certificate and per-currency total.
pub struct Audit {
    file_system: Arc<dyn FileSystem>,
    source: Arc<Source>,
    state: AuditState,
    later_ids: LaterIds,
    threads: Arc<ThreadPool>,
}

impl Audit {
    /// Opens the data directory of validator `own_index`.
    pub fn open(
        file_system: Arc<dyn FileSystem>,
        network: Arc<Network>,
        own_index: ValidatorIndex,
    ) -> Result<Self, AuditError> {
        let source = retry_read(|| Source::open(file_system.clone(), network.clone(), own_index))?;
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let threads =
            ThreadPoolBuilder::new().num_threads(core_count.min(MAX_THREAD_COUNT)).build()?;
        Ok(Self {
            state: AuditState::new(&source),
            file_system,
            source: source.into(),
            later_ids: LaterIds::new(),
            threads: threads.into(),
        })
    }

    /// Continues from the `state` of an earlier audit. Returns false, and changes nothing, if the
    /// directory is another one, or has since been rebuilt, restored heights or written that one again, or
    /// if the state lacks a batch that a later block may skip, or ends in a certificate gap that is now filled.
    pub fn resume(&mut self, state: AuditState) -> Result<bool, AuditError> {
        let (source, height) = (&self.source, state.report.executed_height);
        if state.ledger.get_network_id() != source.network.id
            || height > source.checkpoint.get_executed_height()
            || state.evidence.unwrap_or_default().restored_position != source.get_copy_position()
            || (source.history.fetched_certificates)
                .has_certificate_in(state.get_proven_height() + 1..height + 1)
        {
            return Ok(false);
        }
        if height > 0 {
            let summary = source.history.read_summary(height)?;
            let is_same = summary.header.get_block_id() == state.ledger.get_last_block();
            require(
                is_same,
                height,
                "the block differs from the one that the last audit verified",
            )?;
            let writer_id = source.history.read_record(&summary)?.writer_id;
            if writer_id != state.evidence.unwrap_or_default().writer_id
                || (state.evidence.is_none() && source.history.get_base_height() > 0)
            {
                return Ok(false);
            }
        }
        if !state.id_digest.belongs_to(&source.index) || !self.has_recent_batches(&state)? {
            return Ok(false);
        }
        match state.last_log_record.map(|location| source.log.read(location)) {
            Some(Err(error @ StorageError::Archive(_))) if !error.is_damage() => {
                return Err(error.into());
            }
            Some(Err(_)) => return Ok(false),
            _ => self.state = state,
        }
        self.state.report.resumed_height = height;
        self.state.included_batches.retain(|id| source.logged_batches.contains(id));
        Ok(true)
    }

    /// Returns whether `state` has every batch up to its height that a later block may repeat. One
    /// of version 1 lacks the incomplete ones, and only a replay can tell when those may be skipped.
    fn has_recent_batches(&self, state: &AuditState) -> Result<bool, AuditError> {
        let (history, last_height) = (&self.source.history, state.report.executed_height);
        for height in last_height.saturating_sub(BATCH_WINDOW_ROUNDS) + 1..=last_height {
            let batches = history.read_record(&history.read_summary(height)?)?.batches;
            let is_missing =
                |id| is_includable_after(id, last_height) && !state.recent_batches.contains(id);
            if batches.iter().any(|batch| is_missing(&batch.id)) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns the height at which the audit ends.
    pub fn get_last_height(&self) -> Height {
        self.source.last_height
    }

    /// Runs the audit, and calls `on_progress` after every few heights. Up to the validator's last
    /// checkpoint it also passes a state from which a later audit can resume.
    ///
    /// A validator that restarts meanwhile writes the heights above its checkpoint again. So a
    /// failure there counts only if it recurs in a new view of the directory.
    pub fn run(
        mut self,
        mut on_progress: impl FnMut(&AuditReport, Option<&AuditState>),
    ) -> Result<AuditReport, AuditError> {
        let (resumed_height, mut last_failure) = (self.state.report.resumed_height, None);
        for _ in 0..MAX_VIEW_COUNT {
            self.check_durable_heights(&mut on_progress)?;
            let state = self.state.is_resumable().then(|| self.state.encode());
            let error = match self.check_remaining_files(&mut on_progress) {
                Ok(report) => return Ok(AuditReport { resumed_height, ..report }),
                Err(error) => error,
            };
            // A violation of the whole view names its last height, which grows.
            let failure = match &error {
                AuditError::Violation { reason, .. } => (*reason).to_owned(),
                error => error.to_string(),
            };
            if last_failure.replace(failure) == last_failure {
                return Err(error);
            }
            let Source { network, checkpoint, .. } = &*self.source;
            self = Self::open(self.file_system.clone(), network.clone(), checkpoint.own_index)?;
            if let Some(bytes) = state {
                self.resume(AuditState::decode("the audit's state", &bytes)?)?;
            }
        }
        Err(AuditError::Unstable)
    }

    /// Checks the heights up to the checkpoint, and the checkpoint.
    fn check_durable_heights(
        &mut self,
        mut on_progress: impl FnMut(&AuditReport, Option<&AuditState>),
    ) -> Result<(), AuditError> {
        let incomplete_heights = Vec::from_iter(self.state.incomplete_heights.keys().copied());
        for heights in incomplete_heights.chunks(WINDOW_HEIGHTS) {
            let window =
                self.threads.install(|| read_window(&self.source, heights.iter().copied()));
            for (height, verified) in window {
                let verified = verified.map_err(|error| self.describe_error(height, error))?;
                self.state.record_holdings(&self.source, height, &verified);
            }
        }
        self.check_heights(self.get_checkpoint_height(), |state| {
            on_progress(&state.report, state.is_resumable().then_some(state));
        })?;
        self.check_checkpoint()
    }

    /// Returns the height of the last state that [`Self::run`] passes on.
    pub fn get_checkpoint_height(&self) -> Height {
        self.source.checkpoint.get_executed_height()
    }

    /// Checks the heights up to `last_height`. Each window is replayed while the next one is read.
    fn check_heights(
        &mut self,
        last_height: Height,
        mut on_progress: impl FnMut(&AuditState),
    ) -> Result<(), AuditError> {
        let (source, threads) = (self.source.clone(), self.threads.clone());
        let read_after = |height: Height| read_window(&source, height + 1..=last_height);
        on_progress(&self.state);
        let mut height = self.state.report.executed_height;
        let mut next = threads.install(|| read_after(height));
        while height < last_height {
            let window = next;
            height += window.len() as u64;
            let replay_window = || {
                window.into_iter().try_for_each(|(height, verified)| {
                    let result = verified.and_then(|verified| self.replay_height(&verified));
                    result.map_err(|error| self.describe_error(height, error))
                })
            };
            let result;
            (result, next) = threads.join(replay_window, || read_after(height));
            result?;
            on_progress(&self.state);
        }
        Ok(())
    }

    fn describe_error(&self, height: Height, error: AuditError) -> AuditError {
        match error {
            AuditError::Store(StoreError::Storage(cause))
                if cause.get_unreadable_file().is_some()
                    && height <= self.get_checkpoint_height() =>
            {
                AuditError::UnreadableHeight { height, cause }
            }
            AuditError::Store(StoreError::Storage(
                StorageError::Archive(_) | StorageError::Io { .. },
            )) => error,
            AuditError::Store(cause) if height > self.get_checkpoint_height() => {
                AuditError::UnreadableTail { height, cause }
            }
            error => error,
        }
    }

    /// Checks the heights above the checkpoint, and the whole ID index.
    fn check_remaining_files(
        &mut self,
        mut on_progress: impl FnMut(&AuditReport, Option<&AuditState>),
    ) -> Result<AuditReport, AuditError> {
        self.check_heights(self.get_last_height(), |state| on_progress(&state.report, None))?;
        let Self { source, state, later_ids, .. } = self;
        let later_ids = Vec::from_iter(later_ids.keys().copied());
        let is_exact = state.id_digest.verify_index(&source.index, &later_ids)?;
        let reason = "the ID index differs from the entries, or a transfer ID has two entries";
        require(is_exact, source.last_height, reason)?;
        let is_includable = |id: &&BatchId| is_includable_after(id, source.last_height);
        let pending =
            source.logged_batches.difference(&state.included_batches).filter(is_includable);
        Ok(AuditReport { pending_batch_count: pending.count() as u64, ..state.report.clone() })
    }
}

fn require(condition: bool, height: Height, reason: &'static str) -> Result<(), AuditError> {
    condition.then_some(()).ok_or(AuditError::Violation { height, reason })
}

/// Repeats a `read` that has found damage, twice at most. A running validator may have been writing
/// that slot or replacing that file. Real damage persists.
fn retry_read<T>(read: impl Fn() -> Result<T, AuditError>) -> Result<T, AuditError> {
    let repeat_read = |error| match error {
        AuditError::Store(StoreError::Storage(StorageError::Damaged { .. })) => read(),
        error => Err(error),
    };
    read().or_else(repeat_read).or_else(repeat_read)
}
