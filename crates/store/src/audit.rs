//! An offline check of a stopped validator's data directory, by replay from the genesis.
//!
//! The audit trusts only the genesis file. It uses the stored ID index to tell new IDs from
//! repeats, so its memory does not grow with the history. A wrong index cannot pass: it would
//! change the entries, and thereby the headers that the certificates sign.

use std::sync::Arc;

use pelham_crypto::signature::verify_batch;
use pelham_ledger::{Execution, Ledger, TransferIndex};
use pelham_storage::{FileSystem, IdIndex, Log, LogReader, StorageError};
use pelham_types::{
    CertifiedHeader, CurrencyCode, Entry, HashedBatch, Height, MemberIndex, Network, OPERATOR,
    Outcome, TransferId,
};
use serde::Serialize;

use crate::{
    LOG_NAME, ResponseBudget, StoreError, StoredBatch,
    batch_record::{RecordedBatch, read_batches},
    checkpoint::{INDEX_NAME, SavedState},
    executed_block::iter_bundles,
    history::{BlockRecord, History},
    recent_batches::RecentBatches,
};

/// What a successful audit has verified.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct AuditReport {
    /// The last replayed height, which is that of the validator's last checkpoint.
    pub executed_height: Height,
    /// The last height that a verified certificate covers.
    pub certified_height: Height,
    /// The number of verified certificates.
    pub certificate_count: u64,
    /// The number of batches.
    pub batch_count: u64,
    /// The number of verified bundle signatures.
    pub bundle_count: u64,
    /// The number of verified chunks in the validator's log.
    pub chunk_count: u64,
    /// The number of transfer IDs.
    pub entry_count: u64,
    /// The number of entries with the outcome `Settled`.
    pub settled_count: u64,
    /// For each currency, the sum of all balances in minor units, which equals the net funding.
    pub totals: Vec<(CurrencyCode, i128)>,
}

/// A data directory that cannot be read, or that is not a correct ledger.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum AuditError {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("the data directory has no checkpoint; run the validator and stop it normally first")]
    NoCheckpoint,
    #[error("the audit failed at height {height}: {reason}")]
    Violation { height: Height, reason: &'static str },
}

impl From<StorageError> for AuditError {
    fn from(error: StorageError) -> Self {
        Self::Store(error.into())
    }
}

/// Replays the data directory of validator `own_index` up to its last checkpoint, and calls
/// `on_progress` with each finished height and the last height.
///
/// Checks every bundle signature, batch digest, chunk, block link, outcome, root, certificate and
/// per-currency total. Like a restart, it removes unsynced data from the end of the log.
pub fn audit_directory(
    file_system: Arc<dyn FileSystem>,
    network: Arc<Network>,
    own_index: MemberIndex,
    mut on_progress: impl FnMut(Height, Height),
) -> Result<AuditReport, AuditError> {
    let (index, saved) = IdIndex::open(file_system.clone(), INDEX_NAME)?;
    let state = SavedState::decode(&network, own_index, &saved.ok_or(AuditError::NoCheckpoint)?)?;
    let log = Log::open(file_system.clone(), LOG_NAME, state.replay_position, |_, _| ())?;
    let totals = network.genesis.currencies.iter().map(|currency| (currency.code, 0)).collect();
    let mut auditor = Auditor {
        network: &network,
        own_index,
        history: History::open(&*file_system)?,
        log: log.get_reader(),
        index: RecordedIndex(index),
        recent_batches: RecentBatches::default(),
        ledger: Ledger::new(&network),
        report: AuditReport { totals, ..AuditReport::default() },
    };
    for height in 1..=state.get_executed_height() {
        auditor.report.executed_height = height;
        auditor.check_height(height)?;
        on_progress(height, state.get_executed_height());
    }
    auditor.require(auditor.ledger == state.ledger, "the checkpoint differs from the replay")?;
    let has_certificate = auditor.report.certified_height >= state.certified_height;
    auditor.require(has_certificate, "the checkpoint's certified height has no certificate")?;
    let indexed_count = auditor.index.0.get_statistics().entry_count;
    auditor.require(indexed_count == auditor.report.entry_count, "the ID index has excess IDs")?;
    Ok(auditor.report)
}

struct Auditor<'a> {
    network: &'a Network,
    own_index: MemberIndex,
    history: History,
    log: LogReader,
    index: RecordedIndex,
    ledger: Ledger,
    recent_batches: RecentBatches,
    report: AuditReport,
}

/// A finished index, in which an ID is new at exactly the sequence number that it maps to.
struct RecordedIndex(IdIndex);

impl TransferIndex for RecordedIndex {
    type Error = StorageError;

    fn insert_if_absent(
        &mut self,
        debtor: MemberIndex,
        id: TransferId,
        sequence: u64,
    ) -> Result<bool, StorageError> {
        match self.0.get(debtor, id.as_u128())? {
            Some(recorded) if recorded <= sequence => Ok(recorded == sequence),
            _ => {
                let reason = format!("transfer {id} of debtor {debtor} is absent or misplaced");
                Err(StorageError::damaged(INDEX_NAME, reason))
            }
        }
    }
}

impl Auditor<'_> {
    fn require(&self, condition: bool, reason: &'static str) -> Result<(), AuditError> {
        let height = self.report.executed_height;
        condition.then_some(()).ok_or(AuditError::Violation { height, reason })
    }

    fn check_height(&mut self, height: Height) -> Result<(), AuditError> {
        let summary = self.history.read_summary(height)?;
        let record = self.history.read_record(&summary)?;
        let is_linked = record.block.get_parent_id() == self.ledger.get_last_block();
        self.require(is_linked, "the block's parent is not the previous block")?;
        for batch in &record.batches {
            let is_repeat = self.recent_batches.contains(&batch.id);
            self.require(is_repeat || !batch.is_skipped, "a new batch was skipped")?;
        }
        let batches = self.check_batches(&record.list_executed_batches())?;
        self.check_signatures(&batches)?;
        let bundles = iter_bundles(&batches);
        self.recent_batches.record_block(height, record.batches.iter().map(|batch| batch.id));
        let execution = self.ledger.execute_block(&record.block, bundles, &mut self.index)?;
        self.require(execution.header == summary.header, "the header differs from the replay")?;
        self.check_totals(&execution.entries)?;
        self.check_record(record, &execution)?;
        if let Some(certificate) = self.history.certificates.read_slot(height)? {
            let certified = CertifiedHeader { header: execution.header, certificate };
            self.require(certified.verify(self.network).is_ok(), "the certificate is invalid")?;
            self.report.certified_height = height;
            self.report.certificate_count += 1;
        }
        Ok(())
    }

    fn check_batches(
        &mut self,
        stored: &[StoredBatch],
    ) -> Result<Vec<Arc<HashedBatch>>, AuditError> {
        let budget = &mut ResponseBudget::new(usize::MAX);
        let records = read_batches(&self.log, &Vec::from_iter(stored), budget)?;
        let mut batches = Vec::with_capacity(stored.len());
        for (stored, RecordedBatch { batch: recorded, chunks }) in stored.iter().zip(records) {
            let batch = HashedBatch::new(&self.network.id, recorded.batch);
            let is_matching =
                batch.id == stored.id && batch.bundle_digests == recorded.bundle_digests;
            self.require(is_matching, "a batch does not match its digest")?;
            for (bundle, chunk) in batch.batch.bundles.iter().zip(chunks) {
                let (code, length) = (&self.network.erasure_code, bundle.get_payload_length());
                let is_valid =
                    code.verify_chunk(&bundle.chunk_root, self.own_index, length, &chunk);
                self.require(is_valid, "a chunk does not match its bundle's chunk_root")?;
                self.report.chunk_count += 1;
            }
            batches.push(Arc::new(batch));
        }
        self.report.batch_count += batches.len() as u64;
        Ok(batches)
    }

    fn check_signatures(&mut self, batches: &[Arc<HashedBatch>]) -> Result<(), AuditError> {
        let digests = batches.iter().flat_map(|batch| &batch.bundle_digests);
        let items: Option<Vec<_>> = (iter_bundles(batches).zip(digests))
            .map(|(bundle, digest)| {
                Some((self.network.get_debtor_key(bundle.debtor)?, *digest, bundle.signature))
            })
            .collect();
        self.report.bundle_count += iter_bundles(batches).count() as u64;
        let is_valid = items.is_some_and(|items| verify_batch(&items));
        self.require(is_valid, "a bundle's signature is not its debtor's")
    }

    fn check_record(&self, record: BlockRecord, execution: &Execution) -> Result<(), AuditError> {
        let has_same_outcomes = record.iter_outcomes().eq(execution.outcomes.iter().copied());
        self.require(has_same_outcomes, "the stored outcomes differ from the replay")?;
        let balances = &**self.ledger.get_balances();
        let has_same_balances = record.balances.as_ref().is_none_or(|stored| stored == balances);
        self.require(has_same_balances, "the stored balances differ from the replay")?;
        self.require(record.into_full_block().is_consistent(), "the block lists other batches")
    }

    fn check_totals(&mut self, entries: &[Entry]) -> Result<(), AuditError> {
        self.report.entry_count += entries.len() as u64;
        for entry in entries.iter().filter(|entry| entry.outcome == Outcome::Settled) {
            self.report.settled_count += 1;
            if entry.debtor == OPERATOR
                && let Some((index, _)) =
                    self.network.genesis.find_currency(entry.instruction.currency)
            {
                self.report.totals[index].1 += i128::from(entry.instruction.amount);
            }
        }
        let balances = self.ledger.get_balances();
        let is_conserved = self.report.totals.iter().enumerate().all(|(index, (_, funding))| {
            balances.iter_members().map(|row| i128::from(row[index])).sum::<i128>() == *funding
        });
        self.require(is_conserved, "a currency's balances do not sum to its net funding")
    }
}
