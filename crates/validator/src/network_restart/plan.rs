//! Chooses the block from which a network restarts. The choice depends only on the exchanged files,
//! so all validators approve the same plan.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use pelham_crypto::ring::Tag;
use pelham_types::{
    BlockId, BlockVersion, CertifiedHeader, FullBlock, Height, MemberSet, Network, Round,
    ValidatorIndex,
};

use super::{
    NetworkRestartError, NetworkRestartOptions,
    holdings::{Holdings, check_history, find_unconfirmed_height},
    report::Report,
};
use crate::{ValidatorSetup, restart::BOUND_MARGIN_ROUNDS};

/// Bounds the empty blocks that a report can add to a plan.
const MAX_CLOSED_ROUNDS: Round = 1 << 16;
/// The block version in the plans of releases 0.4.0 to 0.6.0. A report does not name its release.
const EARLIER_BLOCK_VERSION: BlockVersion = BlockVersion::V3;

type Reports = BTreeMap<ValidatorIndex, Report>;

/// The chain from which a network continues.
#[derive(Clone, Debug)]
pub struct RestartPlan {
    /// The highest block of a notarized chain whose blocks and batches are all on reported disks.
    pub base: BlockId,
    /// The validators whose logs are confirmed to be current, and not refuted.
    pub intact_logs: MemberSet,
    /// The validators that have not probed their whole archive.
    pub unconfirmed_archives: MemberSet,
    /// The first required height that only those validators hold.
    pub first_unconfirmed_height: Option<Height>,
    /// The empty blocks that follow `base`. Never empty.
    pub blocks: Vec<Arc<FullBlock>>,
    /// `base` and its ancestors above the checkpoints. A lagging survivor may lack some, so every
    /// validator logs them all.
    pub(super) recovered_blocks: Vec<Arc<FullBlock>>,
}

impl RestartPlan {
    /// `count_approvals` returns the number of valid approvals of a tip.
    pub(super) fn from_reports(
        setup: &ValidatorSetup,
        reports: &Reports,
        receipts: &[CertifiedHeader],
        options: &NetworkRestartOptions,
        count_approvals: impl Fn(BlockId) -> usize,
    ) -> Result<Self, NetworkRestartError> {
        let network = &*setup.network;
        let reported_receipts = reports.values().filter_map(|report| report.receipt.as_ref());
        let certified: BTreeSet<_> = reported_receipts
            .chain(receipts)
            .map(|receipt| receipt.header.get_block_id())
            .collect();
        let genesis = BlockId { round: 0, digest: network.id };
        let notarized = &collect_notarized(setup, reports)? | &certified;
        let highest = notarized.last().map_or(0, |block| block.round);
        if !options.is_history_loss_accepted {
            check_history(reports, genesis, &notarized, network.bounds.quorum)?;
        }
        let first_unconfirmed_height =
            find_unconfirmed_height(reports, genesis, &notarized, network.bounds.quorum);
        let holdings = Holdings::new(reports, genesis, Height::MAX);
        let base = holdings.find_base(notarized).unwrap_or(genesis);
        let boundary = network.get_first_notarization().block.round;
        if boundary > base.round {
            return Err(NetworkRestartError::BoundaryAboveBase { boundary });
        }
        if let Some(receipt) = certified.last().filter(|receipt| receipt.round > base.round) {
            let (receipt, base) = (receipt.round, base.round);
            return Err(NetworkRestartError::ReceiptAboveBase { receipt, base });
        }
        // That validator cannot undo its blocks, so all others must refuse the plan too.
        if let Some((&validator, report)) =
            reports.iter().find(|(_, report)| report.executed.round > base.round)
        {
            let (executed, base) = (report.executed.round, base.round);
            return Err(NetworkRestartError::ExecutedAboveBase { validator, executed, base });
        }
        // Every quorum includes one of any n - q + 1 validators.
        let required_count =
            network.epoch.validator_set.iter_validators().count() - network.bounds.quorum + 1;
        let intact_logs = find_intact_logs(network, reports);
        let intact_count = intact_logs.len();
        if (intact_count < required_count || base.round < highest) && !options.are_receipts_complete
        {
            let base = base.round;
            return Err(NetworkRestartError::UnprovenBase {
                base,
                highest,
                intact_count,
                required_count,
            });
        }
        let last_round = find_last_round(reports, highest)?;
        let [current, earlier] = [BlockVersion::CURRENT, EARLIER_BLOCK_VERSION]
            .map(|version| build_empty_blocks(network, version, base, last_round));
        // A validator that has applied a plan approves no other, so the plan with more approvals stands.
        let [current_count, earlier_count] =
            [&current, &earlier].map(|x| count_approvals(get_tip(x)));
        let blocks = if earlier_count >= current_count.max(1) { earlier } else { current };
        let unconfirmed = reports.iter().filter(|(_, x)| x.lost_heights.is_archive_unconfirmed);
        let unconfirmed_archives = unconfirmed.map(|(index, _)| *index).collect();
        Ok(Self {
            base,
            intact_logs,
            unconfirmed_archives,
            first_unconfirmed_height,
            blocks,
            recovered_blocks: holdings.list_chain(base),
        })
    }

    /// Returns the block that the approvals notarize. Validators sign again in the next round.
    pub fn get_tip(&self) -> BlockId {
        get_tip(&self.blocks)
    }
}

fn get_tip(blocks: &[Arc<FullBlock>]) -> BlockId {
    blocks.last().expect("the margin is not zero").block.compute_id()
}

/// Returns the notarized blocks. Each is verified once, however many validators report it.
fn collect_notarized(
    setup: &ValidatorSetup,
    reports: &Reports,
) -> Result<BTreeSet<BlockId>, NetworkRestartError> {
    let mut notarized = BTreeSet::new();
    for (&index, report) in reports {
        for notarization in report.tail.notarizations.values() {
            if notarized.insert(notarization.block)
                && !notarization.verify(&setup.network, &*setup.cryptography)
            {
                return Err(NetworkRestartError::InvalidReport(index));
            }
        }
    }
    Ok(notarized)
}

/// Returns the last round in which a validator may have signed, or has promised not to.
fn find_last_round(reports: &Reports, highest: Round) -> Result<Round, NetworkRestartError> {
    reports.iter().try_fold(highest + BOUND_MARGIN_ROUNDS, |last_round, (&index, report)| {
        if report.closed_round > highest + MAX_CLOSED_ROUNDS {
            return Err(NetworkRestartError::InvalidReport(index));
        }
        Ok(last_round.max(report.closed_round))
    })
}

fn find_intact_logs(network: &Network, reports: &Reports) -> MemberSet {
    let mut intact = BTreeMap::from_iter(reports.iter().filter(|(_, report)| report.is_log_intact));
    for (signer, statement) in reports.values().flat_map(|report| &report.statements) {
        if intact.get(signer).is_some_and(|report| statement.sequence > report.sequence)
            && statement.verify(network, *signer)
        {
            intact.remove(signer);
        }
    }
    intact.into_keys().copied().collect()
}

fn build_empty_blocks(
    network: &Network,
    version: BlockVersion,
    base: BlockId,
    last_round: Round,
) -> Vec<Arc<FullBlock>> {
    let (member_count, mut parent) = (network.bounds.validator_count, base);
    let build_block = |_| {
        let mut block = FullBlock::new(member_count, parent, Tag([0; 32]), Vec::new());
        block.block.batches_digest = version.hash_batches(&[]);
        parent = block.block.compute_id();
        Arc::new(block)
    };
    (base.round..last_round).map(build_block).collect()
}
