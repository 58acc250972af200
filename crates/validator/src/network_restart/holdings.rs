//! The blocks that the reported disks can execute together.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter::successors,
    sync::Arc,
};

use pelham_types::{BatchId, BatchName, Block, BlockId, Digest, FullBlock, Height, ValidatorIndex};

use super::report::Report;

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
    /// A checkpoint counts only if its validator lacks no height above `held_height`.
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
        let mut holdings = Self {
            parents: blocks.iter().map(|(id, (block, _))| (*id, block.get_parent_id())).collect(),
            recoverable: iter_checkpoints(reports, held_height).chain([genesis]).collect(),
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

/// Returns the checkpoints of the validators that lack no height above `held_height`.
fn iter_checkpoints(
    reports: &BTreeMap<ValidatorIndex, Report>,
    held_height: Height,
) -> impl Iterator<Item = BlockId> {
    let is_complete = move |report: &&Report| {
        report.missing_heights.clone().next_back().is_none_or(|height| height <= held_height)
    };
    reports.values().filter(is_complete).map(|report| report.executed)
}

/// Returns the first height that no reported disk holds, and a validator whose snapshot covers it.
pub(super) fn find_missing_height(
    reports: &BTreeMap<ValidatorIndex, Report>,
    genesis: BlockId,
    notarized: &BTreeSet<BlockId>,
) -> Option<(Height, ValidatorIndex)> {
    let first_missing_heights = reports.values().map(|report| report.missing_heights.start);
    let mut held_height = first_missing_heights.max()?.saturating_sub(1);
    loop {
        let base = Holdings::new(reports, genesis, held_height).find_base(notarized.clone());
        match iter_checkpoints(reports, held_height).chain(base).map(|block| block.round).max() {
            Some(height) if height > held_height => held_height = height,
            _ => break,
        }
    }
    let height = held_height.checked_add(1)?;
    let (index, _) = reports.iter().find(|(_, report)| report.missing_heights.contains(&height))?;
    Some((height, *index))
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
