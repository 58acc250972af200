//! Rebuilds a validator's state from the records of its logs.

use std::sync::Arc;

use pelham_availability::Availability;
use pelham_consensus::Consensus;
use pelham_execution::{Store, StoredBatch};
use pelham_types::{
    BATCH_WINDOW_ROUNDS, BlockId, CommitteeProof, Digest, FullBlock, Header, Height, Notarization,
};

use crate::{
    ValidatorError, ValidatorSetup,
    log::{Record, ReportEvidence, Summary},
    network_restart::LogTail,
    restart::RestartState,
    statements::Statements,
};

/// The state that the logs hold.
pub(crate) struct Replay {
    pub consensus: Consensus,
    pub availability: Availability,
    pub statements: Statements,
    pub restart: RestartState,
    pub store: Arc<Store>,
    pub executed_height: Height,
    /// The epoch of the vote log's last summary.
    pub logged_epoch_number: u32,
    /// The proof of the setup's epoch.
    pub proof: Option<Arc<CommitteeProof>>,
    /// The header of the last executed block.
    pub executed_header: Option<Header>,
    /// Collected only for a network restart.
    pub tail: Option<LogTail>,
    /// The evidence of the last report that had any.
    pub report_evidence: Option<ReportEvidence>,
    /// The last notarization in any record, which shows the network that wrote the log.
    last_notarization: Option<Notarization>,
}

impl Replay {
    /// Returns the state of empty logs, with `executed` as the last block of `store`.
    pub fn new(setup: &ValidatorSetup, store: Arc<Store>, executed: BlockId) -> Self {
        let ValidatorSetup { network, own_index, cryptography, settings, .. } = setup;
        Self {
            consensus: Consensus::new(
                network.clone(),
                *own_index,
                cryptography.clone(),
                settings.timing,
                executed,
            ),
            availability: create_availability(setup, executed.round),
            statements: Statements::new(network.clone(), setup.identity.clone()),
            // A log without a summary was created at start-up, not by key set-up.
            restart: RestartState::LOST,
            store,
            executed_height: executed.round,
            logged_epoch_number: 0,
            proof: None,
            executed_header: None,
            tail: None,
            report_evidence: None,
            last_notarization: None,
        }
    }

    pub fn add_batch(&mut self, batch: StoredBatch, has_current_code: bool) {
        if batch.has_chunks {
            self.availability.restore_batch(batch.id, has_current_code);
        }
        if batch.id.name.round + BATCH_WINDOW_ROUNDS > self.executed_height {
            self.tail.iter_mut().for_each(|tail| _ = tail.batches.insert(batch.id));
            self.store.pending.insert_batches([batch]);
        }
    }

    /// Forgets the ACKs so far. A new epoch reuses the names above its boundary.
    pub fn reset_availability(&mut self, setup: &ValidatorSetup) {
        self.availability = create_availability(setup, self.executed_height);
    }

    /// Forgets the votes, notarizations and statements so far, which belong to an earlier epoch.
    fn reset_consensus(&mut self, setup: &ValidatorSetup) {
        self.consensus.enter_epoch(0, setup.network.clone(), setup.cryptography.clone());
        self.statements.enter_epoch(setup.network.clone());
        self.tail.iter_mut().for_each(|tail| tail.notarizations.clear());
        self.add_notarization(setup.network.get_first_notarization());
    }

    /// Leaves the epoch in which the logs end, if the setup has a later one.
    pub fn leave_logged_epoch(&mut self, setup: &ValidatorSetup) -> Result<(), ValidatorError> {
        let epoch = &setup.network.epoch;
        if self.logged_epoch_number > epoch.get_number() {
            return Err(ValidatorError::LogOfLaterEpoch(self.logged_epoch_number));
        }
        if let Some(boundary) = epoch.boundaries.get(self.logged_epoch_number as usize) {
            self.reset_availability(setup);
            self.reset_consensus(setup);
            self.restart.leave_epoch(boundary.round);
            let has_skipped_epoch = epoch.get_number() > self.logged_epoch_number + 1;
            if self.statements.get_sequence() == 0 || has_skipped_epoch {
                // Another key may have held the index, whose chunks are repaired like those of a
                // lost disk.
                self.restart.first_signing_round = self.consensus.get_round();
            }
        }
        Ok(())
    }

    /// Applies a record of the vote log.
    pub fn apply_record(&mut self, setup: &ValidatorSetup, record: Record) {
        match record {
            Record::Consensus(record) => {
                match &record {
                    pelham_consensus::Record::Notarization(notarization) => {
                        self.add_notarization(*notarization);
                    }
                    pelham_consensus::Record::Vote(proposal, block) => {
                        self.add_notarization(proposal.get_parent_notarization());
                        self.add_block(block);
                    }
                    pelham_consensus::Record::VoteWithoutDigests(proposal) => {
                        self.add_notarization(proposal.get_parent_notarization());
                        if let Some(tail) = &mut self.tail {
                            tail.partial_blocks.push(proposal.block.clone());
                        }
                    }
                }
                self.consensus.restore_record(record);
            }
            Record::Block(block) => self.add_block(&block),
            Record::Frame(frame) => {
                self.statements.restore_sequence(frame.sequence);
                self.availability.restore_sealed_round(frame.sealed_round);
            }
            Record::Sequence(sequence) => self.statements.restore_sequence(sequence),
            Record::Statements(statements) => self.statements.restore_statements(statements),
            Record::SummaryV1(summary) => self.apply_summary(summary.upgrade_format()),
            Record::Summary(summary) => self.apply_summary(summary),
            Record::EpochSummary(number, summary) => {
                if std::mem::replace(&mut self.logged_epoch_number, number) != number {
                    self.reset_consensus(setup);
                }
                self.apply_summary(summary);
            }
            Record::ReportEvidence(evidence) => self.report_evidence = Some(evidence),
            Record::VotesMoved | Record::EpochStart(_) => {}
        }
    }

    fn add_notarization(&mut self, notarization: Notarization) {
        self.last_notarization = Some(notarization);
        if let Some(tail) = &mut self.tail {
            tail.notarizations.insert(notarization.block, notarization);
        }
    }

    pub fn add_block(&mut self, block: &Arc<FullBlock>) {
        if block.block.round > self.executed_height {
            self.store.pending.insert_block(block.block.compute_id(), block.clone());
            self.tail.iter_mut().for_each(|tail| tail.blocks.push(block.clone()));
        }
    }

    fn apply_summary(&mut self, summary: Summary) {
        let Summary { notarization, restart, sequence, statements, .. } = summary;
        // An earlier release wrote a first log without the network id.
        if notarization.block.digest != Digest::ZERO {
            self.add_notarization(notarization);
        }
        self.consensus.restore_record(pelham_consensus::Record::Notarization(notarization));
        self.restart = restart;
        self.statements.restore_sequence(sequence);
        self.statements.restore_statements(statements);
    }

    /// Checks the content of a log whose directory does not name its owner.
    pub fn check_owner(&self, setup: &ValidatorSetup) -> Result<(), ValidatorError> {
        let is_valid =
            |notarization: Notarization| notarization.verify(&setup.network, &*setup.cryptography);
        if !self.last_notarization.is_none_or(is_valid) {
            return Err(ValidatorError::ForeignNetworkLog);
        }
        // A log holds only peers' statements.
        match self.statements.get_latest(setup.own_index) {
            Some(_) => Err(ValidatorError::ForeignValidatorLog),
            None => Ok(()),
        }
    }
}

fn create_availability(setup: &ValidatorSetup, executed_height: Height) -> Availability {
    let mut availability = Availability::new(setup.network.clone(), setup.own_index);
    // ACKs for older rounds may lie before the replay position, so those rounds stay closed.
    availability.advance_round(executed_height + 1);
    availability
}
