//! Restarts a network in which too few disks survive for the others to recover.
//!
//! It runs on stopped validators, whose operators exchange files. Each validator:
//!
//! 1. *reports* its notarizations, and the blocks and batches that it holds. It is recovering from
//!    then on, so it signs nothing that its report lacks;
//! 2. derives a [`RestartPlan`] from the reports of all validators that its operator has not
//!    declared absent, and *approves* it: it votes for the plan's last block, and never signs in
//!    that round or an earlier one;
//! 3. combines q approvals into a notarization, and *applies* it to its log.
//!
//! The plan extends the highest recoverable notarized chain with empty blocks up to round H + 2,
//! where H is the highest reported notarization. If fewer than q validators are lost, absent or
//! Byzantine, every quorum includes an honest report. No block above H is then finalized, none
//! above H + 1 is notarized, and no lost validator has signed above H + 2. The result is an
//! ordinary notarization, so a validator that takes no part follows it like any other.
//! Every certified batch is recoverable if fewer than q - k are lost, absent or Byzantine.
//!
//! All of that holds within one epoch. The caller first adopts the highest committee proof that any
//! operator presents, and a report of an earlier epoch is written again.

mod error;
mod holdings;
mod plan;
mod report;

use std::{collections::BTreeMap, error::Error, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
pub use error::NetworkRestartError;
use pelham_consensus::ShareSet;
use pelham_crypto::{Digest, threshold::SignatureShare};
use pelham_execution::{LostHeights, Store};
use pelham_types::{BlockId, CertifiedHeader, MemberSet, Notarization, ValidatorIndex, wire};
pub use plan::RestartPlan;
pub(crate) use report::LogTail;
use report::{Report, Scope};

use crate::{
    RecoveryCause, ValidatorError, ValidatorSetup,
    log::{Record, ReportEvidence, Summary, VoteLog},
    mirror::MirrorCheck,
    replay::Replay,
    restart::RestartState,
    startup::{OpenDirectory, open_directory},
};

/// The version of new reports. An approval has the version of its validator's report.
const FORMAT_VERSION: u32 = 3;
/// The version of release 0.4.0, whose reports have no `lost_heights`. Version 1 is refused, because
/// its reports state neither their epoch nor their `missing_heights`.
const MIN_FORMAT_VERSION: u32 = 2;

/// The operator's choices, and what the key file shows.
#[derive(Clone, Debug, Default)]
pub struct NetworkRestartOptions {
    /// A name that all operators use for this restart, and for no other.
    pub incident: String,
    /// The validators that take no part. Their reports are ignored.
    pub absent: MemberSet,
    /// Whether every member and the settlement operator have presented their highest receipts, so that
    /// the restart may proceed although the surviving disks do not prove that they hold every certified block.
    pub are_receipts_complete: bool,
    /// Whether the restart may proceed although no reported disk holds some heights below a checkpoint.
    pub is_history_loss_accepted: bool,
    /// Whether the operator states that this data directory was never restored. Without that or a
    /// current mirror, the log may be a backup, and so does not count as intact.
    pub is_attested: bool,
    /// Whether the key file has held its share since the epoch began. It loses that share before its
    /// validator signs in a later epoch, so no lost log then has such a signature.
    pub is_key_file_current: bool,
}

/// The files that the operators exchange.
#[derive(Clone, Debug, Default)]
pub struct RestartFiles {
    /// Each validator's signed report.
    pub reports: BTreeMap<ValidatorIndex, Vec<u8>>,
    /// Each validator's approval.
    pub approvals: BTreeMap<ValidatorIndex, Vec<u8>>,
    /// The certificates of the receipts that members present. The caller has verified them.
    pub receipts: Vec<CertifiedHeader>,
}

/// How far a validator has come.
#[derive(Clone, Debug)]
pub enum RestartStep {
    /// It has reported, and needs the reports of these validators.
    AwaitingReports(MemberSet),
    /// It has approved the plan, and needs this many more approvals.
    AwaitingApprovals(RestartPlan, usize),
    /// It has applied the plan, and can be started.
    Applied(RestartPlan),
    /// It had applied the plan before.
    AlreadyApplied,
}

/// A vote for the last block of a plan.
#[derive(BorshSerialize, BorshDeserialize)]
struct Approval {
    scope: Scope,
    tip: BlockId,
    share: SignatureShare,
}

fn encode_file(version: u32, content: &impl BorshSerialize) -> Vec<u8> {
    wire::to_bytes(&(version, content))
}

fn decode_version(bytes: &[u8]) -> Option<u32> {
    bytes.first_chunk().copied().map(u32::from_le_bytes)
}

fn strip_version(bytes: &[u8]) -> Option<&[u8]> {
    let is_supported = (MIN_FORMAT_VERSION..=FORMAT_VERSION).contains(&decode_version(bytes)?);
    is_supported.then(|| &bytes[size_of::<u32>()..])
}

fn decode_file<T: BorshDeserialize>(bytes: &[u8]) -> Option<T> {
    borsh::from_slice(strip_version(bytes)?).ok()
}

/// Takes every step that `files` allows on a stopped validator's data directory, and adds that
/// validator's report and approval to `files`. It may be repeated.
///
/// `save_files` must make each addition durable. An applied plan cannot be approved again.
/// `find_lost_heights` provides that part of the report.
pub fn advance_network_restart(
    setup: &ValidatorSetup,
    options: &NetworkRestartOptions,
    files: &mut RestartFiles,
    save_files: impl Fn(&RestartFiles) -> Result<(), Box<dyn Error + Send + Sync>>,
    find_lost_heights: impl FnOnce(&Arc<Store>) -> LostHeights,
) -> Result<RestartStep, NetworkRestartError> {
    options.check_participants(setup)?;
    let OpenDirectory { replay, vote_log: log, executor, .. } = open_directory(setup, true)?;
    let executed = executor.get_checkpoint().block;
    // The epoch starts on its boundary block, so no plan may drop that.
    let proof = replay.proof.as_ref();
    files.receipts.extend(proof.and_then(|it| it.proof.follow_chain(&setup.network.id).ok()));
    let scope = Scope {
        incident: options.incident.clone(),
        epoch_number: setup.network.epoch.get_number(),
    };
    let mut participant = Participant { setup, options, scope, replay, log, executed };
    if !participant.has_report(setup.own_index, files)? {
        let lost_heights = find_lost_heights(&participant.replay.store);
        let report = participant.report_log(&files.receipts, lost_heights)?;
        files.reports.insert(setup.own_index, report);
        save_files(files).map_err(NetworkRestartError::FilesNotSaved)?;
    } else if participant.has_applied(files) {
        return Ok(RestartStep::AlreadyApplied);
    }
    let reports = participant.read_reports(files)?;
    let members = setup.network.epoch.validator_set.iter_validators().map(|(index, _)| index);
    let missing: MemberSet = members.filter(|index| !reports.contains_key(index)).collect();
    let missing = missing.subtract(&options.absent);
    if !missing.is_empty() {
        return Ok(RestartStep::AwaitingReports(missing));
    }
    let count_approvals = |tip| participant.collect_approvals(tip, files).get_signers().len();
    let plan =
        RestartPlan::from_reports(setup, &reports, &files.receipts, options, count_approvals)?;
    // Each release that can read this validator's report can then read its approval too.
    let version = decode_version(&files.reports[&setup.own_index]).unwrap_or(FORMAT_VERSION);
    let approval = participant.approve_plan(&plan)?;
    files.approvals.insert(setup.own_index, encode_file(version, &approval));
    save_files(files).map_err(NetworkRestartError::FilesNotSaved)?;
    match participant.combine_approvals(plan.get_tip(), files) {
        Ok(notarization) => participant.apply_plan(&plan, notarization, &reports)?,
        Err(missing_count) => return Ok(RestartStep::AwaitingApprovals(plan, missing_count)),
    }
    Ok(RestartStep::Applied(plan))
}

impl NetworkRestartOptions {
    fn check_participants(&self, setup: &ValidatorSetup) -> Result<(), NetworkRestartError> {
        let bounds = setup.network.bounds;
        let validators =
            setup.network.epoch.validator_set.iter_validators().map(|(index, _)| index);
        let participants = validators.collect::<MemberSet>().subtract(&self.absent);
        if !participants.contains(setup.own_index) {
            return Err(NetworkRestartError::OwnValidatorAbsent(setup.own_index));
        }
        if participants.len() < bounds.quorum {
            let (count, quorum) = (participants.len(), bounds.quorum);
            return Err(NetworkRestartError::TooFewParticipants { count, quorum });
        }
        Ok(())
    }
}

/// One validator's open data directory.
struct Participant<'a> {
    setup: &'a ValidatorSetup,
    options: &'a NetworkRestartOptions,
    scope: Scope,
    replay: Replay,
    log: VoteLog,
    executed: BlockId,
}

impl Participant<'_> {
    fn is_reported(&self) -> bool {
        matches!(self.replay.restart.recovery_cause, Some(RecoveryCause::NetworkRestart { .. }))
    }

    /// Returns whether `files` has an unverified report of `index`, other than of an earlier epoch.
    fn has_report(
        &self,
        index: ValidatorIndex,
        files: &RestartFiles,
    ) -> Result<bool, NetworkRestartError> {
        let Some(bytes) = files.reports.get(&index) else { return Ok(false) };
        if let Some(version @ 1..MIN_FORMAT_VERSION) = decode_version(bytes) {
            return Err(NetworkRestartError::EarlierReportVersion(index, version));
        }
        let Scope { incident, epoch_number } =
            Scope::from_file(bytes).ok_or(NetworkRestartError::InvalidReport(index))?;
        if incident != self.scope.incident {
            Err(NetworkRestartError::OtherIncident(index, incident))
        } else if epoch_number > self.scope.epoch_number {
            Err(NetworkRestartError::UnprovenEpoch(index, epoch_number))
        } else {
            Ok(epoch_number == self.scope.epoch_number)
        }
    }

    fn has_applied(&self, files: &RestartFiles) -> bool {
        let approval = files.approvals.get(&self.setup.own_index);
        approval.and_then(|bytes| decode_file::<Approval>(bytes)).is_some_and(|approval| {
            approval.scope == self.scope
                && self.replay.restart.recovery_cause.is_none()
                && self.replay.consensus.get_round() > approval.tip.round
        })
    }

    /// Stops this validator from signing, and returns its signed report.
    fn report_log(
        &mut self,
        receipts: &[CertifiedHeader],
        lost_heights: LostHeights,
    ) -> Result<Vec<u8>, ValidatorError> {
        let mirror_check = self.log.check_mirror();
        let is_log_intact = match self.replay.restart.recovery_cause {
            None => true,
            Some(RecoveryCause::NetworkRestart { is_log_intact }) => is_log_intact,
            Some(RecoveryCause::Requested | RecoveryCause::IncompleteLog) => false,
        } && mirror_check != MirrorCheck::LogIsOlder;
        let sequence = self.replay.statements.get_sequence();
        let evidence = ReportEvidence { incident: self.scope.incident.clone(), sequence };
        let has_evidence = self.options.is_attested
            || mirror_check == MirrorCheck::LogIsCurrent
            || (self.is_reported() && self.replay.report_evidence.as_ref() == Some(&evidence));
        if has_evidence {
            self.log.append_record(Record::ReportEvidence(evidence));
        }
        let state = &mut self.replay.restart;
        // An intact log has every signature, unless its recovery may have followed a handover.
        let has_safe_bound =
            state.is_epoch_confirmed || state.first_signing_round <= self.executed.round + 1;
        state.is_epoch_confirmed =
            self.options.is_key_file_current || (is_log_intact && has_evidence && has_safe_bound);
        state.recovery_cause = Some(RecoveryCause::NetworkRestart { is_log_intact });
        self.sync_summary()?;
        let report = Report {
            scope: self.scope.clone(),
            log_id: self.log.get_id(),
            is_log_intact: is_log_intact && has_evidence,
            sequence,
            closed_round: self.replay.restart.first_signing_round.saturating_sub(1),
            statements: self.replay.statements.list_all(),
            executed: self.executed,
            missing_heights: self.replay.store.get_missing_heights(),
            lost_heights,
            tail: self.replay.tail.take().unwrap_or_default(),
            receipt: (receipts.iter().copied().chain(self.read_highest_certificate()))
                .max_by_key(|receipt| receipt.header.height),
        };
        Ok(report.sign(self.setup))
    }

    /// A log may hold no notarization of its checkpoint, as after a catch-up from certificates.
    fn read_highest_certificate(&self) -> Option<CertifiedHeader> {
        let store = &self.replay.store;
        let proof = store.get_header_proof(store.get_certified_height()).ok()??;
        proof.follow_chain(&self.setup.network.id).ok()
    }

    /// Verifies the reports, and that the own one describes this log.
    fn read_reports(
        &self,
        files: &RestartFiles,
    ) -> Result<BTreeMap<ValidatorIndex, Report>, NetworkRestartError> {
        let mut reports = BTreeMap::new();
        for (&index, bytes) in &files.reports {
            if !self.options.absent.contains(index) && self.has_report(index, files)? {
                let report = Report::decode_verified(self.setup, index, bytes)
                    .ok_or(NetworkRestartError::InvalidReport(index))?;
                reports.insert(index, report);
            }
        }
        let own_report = &reports[&self.setup.own_index];
        let is_current = self.is_reported()
            && own_report.log_id == self.log.get_id()
            && own_report.sequence == self.replay.statements.get_sequence();
        is_current.then_some(reports).ok_or(NetworkRestartError::OutdatedOwnReport)
    }

    /// Closes the plan's rounds to this validator, and returns its approval.
    fn approve_plan(&mut self, plan: &RestartPlan) -> Result<Approval, NetworkRestartError> {
        let (tip, state) = (plan.get_tip(), &mut self.replay.restart);
        // The earlier approval stands, so this validator could not sign in the plan's first round.
        if state.first_signing_round > tip.round + 1 {
            return Err(NetworkRestartError::ApprovedLongerPlan);
        }
        state.first_signing_round = tip.round + 1;
        self.sync_summary()?;
        let share = self.setup.cryptography.sign_share(&self.get_vote_message(tip));
        Ok(Approval { scope: self.scope.clone(), tip, share })
    }

    fn get_vote_message(&self, tip: BlockId) -> Digest {
        tip.get_vote_message(&self.setup.network.epoch_id)
    }

    /// Returns the valid approvals of `tip`.
    fn collect_approvals(&self, tip: BlockId, files: &RestartFiles) -> ShareSet {
        let (cryptography, message) = (&*self.setup.cryptography, self.get_vote_message(tip));
        let mut shares = ShareSet::default();
        for (&index, bytes) in &files.approvals {
            if let Some(Approval { share, tip: approved_tip, .. }) = decode_file(bytes)
                && approved_tip == tip
                && cryptography.verify_share(index, &message, &share)
            {
                shares.insert(index, share);
            }
        }
        shares
    }

    /// Returns the notarization of `tip`, or the number of valid approvals that it lacks.
    fn combine_approvals(&self, tip: BlockId, files: &RestartFiles) -> Result<Notarization, usize> {
        let (cryptography, message) = (&*self.setup.cryptography, self.get_vote_message(tip));
        let mut shares = self.collect_approvals(tip, files);
        let quorum = self.setup.network.bounds.quorum;
        let certificate = shares.combine(cryptography, &message, quorum, &mut MemberSet::default());
        let missing_count = quorum.saturating_sub(shares.get_signers().len());
        certificate.map(|certificate| Notarization { block: tip, certificate }).ok_or(missing_count)
    }

    /// Makes the log current. Its sequence number passes every statement of a lost log.
    fn apply_plan(
        &mut self,
        plan: &RestartPlan,
        notarization: Notarization,
        reports: &BTreeMap<ValidatorIndex, Report>,
    ) -> Result<(), ValidatorError> {
        let statements = reports.values().flat_map(|report| &report.statements);
        for (signer, statement) in statements.filter(|(signer, _)| *signer == self.setup.own_index)
        {
            self.replay.statements.check_own_statement(*signer, statement);
        }
        let blocks = plan.recovered_blocks.iter().chain(&plan.blocks);
        for block in blocks.filter(|full| full.block.round > self.executed.round) {
            self.log.append_record(Record::Block(block.clone()));
        }
        self.replay.consensus.restore_record(pelham_consensus::Record::Notarization(notarization));
        self.replay.statements.advance_sequence(notarization.block.round + 1);
        self.replay.restart = RestartState { recovery_cause: None, ..self.replay.restart };
        self.log.start_mirroring();
        self.sync_summary()
    }

    fn sync_summary(&mut self) -> Result<(), ValidatorError> {
        let Replay { consensus, statements, restart, .. } = &self.replay;
        self.log.append_record(Record::from_summary(
            &self.setup.network,
            Summary {
                round: consensus.get_round().max(self.executed.round + 1),
                notarization: consensus.get_notarization(),
                restart: *restart,
                sequence: statements.get_sequence(),
                statements: statements.list_all(),
            },
        ));
        self.log.sync().map(drop)
    }
}
