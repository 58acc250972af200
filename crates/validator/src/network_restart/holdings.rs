//! The blocks that the reported disks can execute together.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter::successors,
    sync::Arc,
};

use pelham_execution::LostHeights;
use pelham_types::{BatchId, BatchName, Block, BlockId, Digest, FullBlock, Height, ValidatorIndex};

use super::{NetworkRestartError, report::Report};

/// Bounds the search for the batch digests of a block that has no selector.
const MAX_DIGEST_COMBINATIONS: usize = 4096;

type BatchDigests = BTreeMap<BatchName, Vec<Digest>>;

pub(super) struct Holdings {
    /// The parent of each reported block.
    parents: BTreeMap<BlockId, BlockId>,
    /// The blocks that are held with all of their ancestors and batches.
    recoverable: BTreeSet<BlockId>,
    /// Those of them that are in a log's tail.
    full_blocks: BTreeMap<BlockId, Arc<FullBlock>>,
}

impl Holdings {
    /// A checkpoint counts only up to `held_height`.
    pub fn new(
        reports: &BTreeMap<ValidatorIndex, Report>,
        genesis: BlockId,
        held_height: Height,
    ) -> Self {
        let tails = || reports.values().map(|report| &report.tail);
        let batches: BTreeSet<_> = tails().flat_map(|tail| &tail.batches).collect();
        let mut digests = BatchDigests::new();
        batches.iter().for_each(|id| digests.entry(id.name).or_default().push(id.digest));
        // A full block replaces a partial one.
        let partial = tails().flat_map(|tail| &tail.partial_blocks).map(|block| (block, None));
        let full = tails().flat_map(|tail| &tail.blocks).map(|full| (&full.block, Some(full)));
        let blocks: BTreeMap<_, _> =
            partial.chain(full).map(|entry| (entry.0.compute_id(), entry)).collect();
        let checkpoints = reports.values().map(|report| report.executed);
        let mut holdings = Self {
            parents: blocks.iter().map(|(id, (block, _))| (*id, block.get_parent_id())).collect(),
            recoverable: checkpoints
                .filter(|block| block.round <= held_height)
                .chain([genesis])
                .collect(),
            full_blocks: BTreeMap::new(),
        };
        for (id, (block, full)) in blocks {
            if !holdings.recoverable.contains(&block.get_parent_id()) {
                continue;
            }
            let has_batches =
                |full: &&Arc<FullBlock>| full.batches.iter().all(|batch| batches.contains(batch));
            let full = full.filter(has_batches).cloned();
            if let Some(full) = full.or_else(|| rebuild_block(block, &digests).map(Arc::new)) {
                holdings.recoverable.insert(id);
                holdings.full_blocks.insert(id, full);
            }
        }
        holdings
    }

    /// Returns `tip` and its ancestors, as far as the logs' tails hold them, oldest first.
    pub fn list_chain(&self, tip: BlockId) -> Vec<Arc<FullBlock>> {
        let get_parent = |full: &&Arc<FullBlock>| {
            self.full_blocks.get(&full.block.get_parent_id()).filter(|_| full.block.round > 1)
        };
        let mut chain = Vec::from_iter(successors(self.full_blocks.get(&tip), get_parent).cloned());
        chain.reverse();
        chain
    }

    /// Returns the highest recoverable block among `notarized` and their ancestors. A reported
    /// checkpoint is only a claim, so it is no candidate by itself.
    pub fn find_base(&self, mut notarized: BTreeSet<BlockId>) -> Option<BlockId> {
        while let Some(id) = notarized.pop_last() {
            if self.recoverable.contains(&id) {
                return Some(id);
            }
            notarized.extend(self.parents.get(&id).filter(|parent| parent.round < id.round));
        }
        None
    }
}

/// Returns the height up to which the logs' tails and the histories of the reports that satisfy
/// `is_counted` hold each height that fewer than `quorum` validators have executed.
fn find_held_height(
    reports: &BTreeMap<ValidatorIndex, Report>,
    genesis: BlockId,
    notarized: &BTreeSet<BlockId>,
    quorum: usize,
    is_counted: impl Fn(&Report) -> bool,
) -> Height {
    let mut executed_heights = Vec::from_iter(reports.values().map(|report| report.executed.round));
    executed_heights.sort_unstable();
    let mut held_height = executed_heights.into_iter().nth_back(quorum - 1).unwrap_or(0);
    loop {
        let find_last_held_height = |report: &Report| {
            let gaps = report.iter_gaps().filter(|gap| gap.end - 1 > held_height);
            gaps.map(|gap| gap.start.saturating_sub(1)).fold(report.executed.round, Height::min)
        };
        let find_tail_height = || {
            let base = Holdings::new(reports, genesis, held_height).find_base(notarized.clone());
            base.map(|block| block.round).filter(|height| *height > held_height)
        };
        let height =
            reports.values().filter(|report| is_counted(report)).map(find_last_held_height).max();
        match height.filter(|height| *height > held_height).or_else(find_tail_height) {
            Some(height) => held_height = height,
            None => return held_height,
        }
    }
}

/// Returns the first height that only validators with an unconfirmed archive hold.
pub(super) fn find_unconfirmed_height(
    reports: &BTreeMap<ValidatorIndex, Report>,
    genesis: BlockId,
    notarized: &BTreeSet<BlockId>,
    quorum: usize,
) -> Option<Height> {
    let is_confirmed = |report: &Report| !report.lost_heights.is_archive_unconfirmed;
    let height = find_held_height(reports, genesis, notarized, quorum, is_confirmed);
    (height < find_held_height(reports, genesis, notarized, quorum, |_| true)).then(|| height + 1)
}

/// Fails if no reported disk holds a height below a checkpoint. Heights that `quorum` validators
/// have executed are exempt, because those continue without them.
pub(super) fn check_history(
    reports: &BTreeMap<ValidatorIndex, Report>,
    genesis: BlockId,
    notarized: &BTreeSet<BlockId>,
    quorum: usize,
) -> Result<(), NetworkRestartError> {
    let height = find_held_height(reports, genesis, notarized, quorum, |_| true).saturating_add(1);
    // An unchecked height may be intact, so that error takes precedence.
    for (&validator, Report { lost_heights, .. }) in reports {
        if lost_heights.unchecked_heights.contains(&height) {
            let last_height = lost_heights.unchecked_heights.end - 1;
            return Err(NetworkRestartError::UncheckedHistory { height, last_height, validator });
        }
    }
    for (&validator, Report { missing_heights, lost_heights: LostHeights { ranges, .. }, .. }) in
        reports
    {
        if missing_heights.contains(&height) {
            return Err(NetworkRestartError::MissingHistory { height, validator });
        }
        if ranges.iter().any(|range| range.contains(&height)) {
            let last_height = ranges.iter().map(|range| range.end).fold(height, Height::max) - 1;
            return Err(NetworkRestartError::LostHistory { height, last_height, validator });
        }
    }
    Ok(())
}

/// Returns `block` with the combination of `digests` that it commits to.
fn rebuild_block(block: &Block, digests: &BatchDigests) -> Option<FullBlock> {
    if block.selector.is_some() {
        let list_digests = |name| digests.get(&name).into_iter().flatten().copied();
        return Some(FullBlock {
            block: block.clone(),
            batches: block.resolve_batches(list_digests)?,
        });
    }
    let choices: Vec<_> =
        block.iter_batch_names().map(|name| digests.get_key_value(&name)).collect::<Option<_>>()?;
    let counts = choices.iter().map(|(_, digests)| digests.len());
    let combination_count = counts.fold(1, usize::saturating_mul).min(MAX_DIGEST_COMBINATIONS);
    let build_combination = |mut number: usize| -> Vec<_> {
        let choose_digest = |(name, digests): &(&BatchName, &Vec<Digest>)| {
            let digest = digests[number % digests.len()];
            number /= digests.len();
            BatchId { name: **name, digest }
        };
        choices.iter().map(choose_digest).collect()
    };
    let mut combinations = (0..combination_count).map(build_combination);
    let batches = combinations.find(|batches| block.find_version(batches).is_some())?;
    Some(FullBlock { block: block.clone(), batches })
}
