//! What an audit has established so far, from which a later one continues.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_ledger::Ledger;
use pelham_storage::{EntrySetDigest, LogLocation, LogPosition, StorageError, state_file};
use pelham_types::{BatchId, Height};

use super::{
    AuditReport,
    height::{Holdings, VerifiedHeight},
    source::Source,
};
use crate::{history::MAX_CERTIFICATE_LAG_HEIGHTS, recent_batches::RecentBatches};

/// Version 2 has appended the incomplete batches, version 4 the [`RecordEvidence`], and version 5
/// the `possibly_erased_certificate_count`.
const FORMAT_VERSION: u32 = 5;
/// Bounds the state to about 25 MB. An audit that meets more cannot be resumed beyond them.
const MAX_INCOMPLETE_HEIGHTS: usize = 1_000_000;

/// The result of auditing all heights up to one. Whoever resumes from it trusts it.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub struct AuditState {
    pub(super) report: AuditReport,
    pub(super) ledger: Ledger,
    pub(super) recent_batches: RecentBatches,
    /// The logged batches, from the checkpoint's replay position on, that a block has included.
    pub(super) included_batches: BTreeSet<BatchId>,
    pub(super) id_digest: EntrySetDigest,
    /// The last batch of an audited height in the validator's log, by which a replaced log is noticed.
    pub(super) last_log_record: Option<LogLocation>,
    /// The heights that may still gain chunks or a certificate, which the next audit reads again.
    pub(super) incomplete_heights: BTreeMap<Height, Holdings>,
    /// `None` in a state of an earlier version.
    #[borsh(skip)]
    pub(super) evidence: Option<RecordEvidence>,
}

/// What the audited records say about the directory.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct RecordEvidence {
    /// The `writer_id` of the last record.
    pub writer_id: u64,
    /// The first executed height whose record has `has_certificate_slot`. The checkpoint counts the
    /// certificates of the executed heights before it.
    pub first_slot_height: Option<Height>,
    /// The certificates of the other heights.
    pub uncounted_certificate_count: u64,
    /// The restored heights without a certificate, whose lost originals may have had a counted one.
    pub uncertified_copy_count: u64,
    /// The last height whose certificate was fetched later, or 0.
    pub last_fetched_height: Height,
    /// The result of [`Source::get_copy_position`].
    pub restored_position: LogPosition,
}

impl RecordEvidence {
    /// Returns whether the checkpoint's `min_certificate_count` covers `height`.
    pub fn is_counted(&self, source: &Source, height: Height) -> bool {
        height > source.history.get_base_height()
            && self.first_slot_height.is_none_or(|first_height| height < first_height)
    }
}

impl AuditState {
    pub(super) fn new(source @ Source { network, index, .. }: &Source) -> Self {
        let totals = network.genesis.currencies.iter().map(|currency| (*currency, 0)).collect();
        Self {
            report: AuditReport { totals, ..AuditReport::default() },
            ledger: Ledger::new(network),
            recent_batches: RecentBatches::default(),
            included_batches: BTreeSet::new(),
            id_digest: EntrySetDigest::new(index, rand::random()),
            last_log_record: None,
            incomplete_heights: BTreeMap::new(),
            evidence: Some(RecordEvidence {
                restored_position: source.get_copy_position(),
                ..RecordEvidence::default()
            }),
        }
    }

    /// Returns the content of a state file.
    pub fn encode(&self) -> Vec<u8> {
        let count = self.report.possibly_erased_certificate_count;
        let bytes = pelham_types::wire::to_bytes(&(
            self,
            &self.recent_batches.incomplete,
            self.evidence,
            count,
        ));
        state_file::encode_contents(FORMAT_VERSION, &bytes)
    }

    /// Decodes the content of the state file `name`.
    pub fn decode(name: &str, contents: &[u8]) -> Result<Self, StorageError> {
        let (version, mut bytes) = match state_file::decode_contents(name, FORMAT_VERSION, contents)
        {
            Err(StorageError::UnsupportedVersion { found: found @ 1..FORMAT_VERSION, .. }) => {
                (found, state_file::decode_contents(name, found, contents)?)
            }
            result => (FORMAT_VERSION, result?),
        };
        let mut decode_state = || {
            let mut state = Self::deserialize(&mut bytes)?;
            if version >= 2 {
                state.recent_batches.incomplete = BorshDeserialize::deserialize(&mut bytes)?;
            }
            match version {
                // Only development builds wrote this version, with other evidence.
                3 => _ = Option::<[u64; 4]>::deserialize(&mut bytes)?,
                4.. => state.evidence = BorshDeserialize::deserialize(&mut bytes)?,
                _ => {}
            }
            let first_slot_height = state.evidence.and_then(|evidence| evidence.first_slot_height);
            state.report.possibly_erased_certificate_count = match (version, first_slot_height) {
                (5.., _) => u64::deserialize(&mut bytes)?,
                (_, Some(1)) => 0,
                // The earlier audit has not recorded which absences were marked.
                _ => state.report.executed_height.saturating_sub(state.report.certificate_count),
            };
            borsh::from_slice::<()>(bytes).map(|()| state)
        };
        let state =
            decode_state().map_err(|error| StorageError::damaged(name, error.to_string()))?;
        Ok(state)
    }

    /// Returns the last audited height with a stored or a fetched certificate.
    pub(super) fn get_proven_height(&self) -> Height {
        self.report.certified_height.max(self.evidence.unwrap_or_default().last_fetched_height)
    }

    pub(super) fn is_resumable(&self) -> bool {
        self.incomplete_heights.len() < MAX_INCOMPLETE_HEIGHTS
    }

    /// Counts the holdings of `height`, in place of those that an earlier audit found.
    pub(super) fn record_holdings(
        &mut self,
        source: &Source,
        height: Height,
        verified: &VerifiedHeight,
    ) {
        let (report, holdings) = (&mut self.report, verified.holdings);
        let earlier = self.incomplete_heights.remove(&height);
        if verified.is_absence_unmarked() {
            let count = &mut report.possibly_erased_certificate_count;
            *count += u64::from(!holdings.has_certificate);
            *count -= u64::from(earlier.is_some_and(|earlier| !earlier.has_certificate));
        }
        let earlier = earlier.unwrap_or_default();
        report.chunk_count = report.chunk_count + holdings.chunk_count - earlier.chunk_count;
        report.unrepaired_batch_count += holdings.unrepaired_batch_count;
        report.unrepaired_batch_count -= earlier.unrepaired_batch_count;
        if holdings.has_certificate && !earlier.has_certificate {
            report.certified_height = report.certified_height.max(height);
            report.certificate_count += 1;
            if let Some(evidence) = &mut self.evidence {
                evidence.uncounted_certificate_count +=
                    u64::from(!evidence.is_counted(source, height));
            }
        }
        let may_gain_certificate = !holdings.has_certificate
            && height + MAX_CERTIFICATE_LAG_HEIGHTS >= source.checkpoint.certified_height;
        if (may_gain_certificate || holdings.unrepaired_batch_count > 0) && self.is_resumable() {
            self.incomplete_heights.insert(height, holdings);
        }
    }
}
