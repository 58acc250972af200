//! Orders finalized blocks, and says which ones must be fetched.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    sync::Arc,
};

use pelham_types::{BATCH_WINDOW_ROUNDS, BatchId, Block, BlockId, Digest, FullBlock, Round};

use crate::BatchView;

/// A validator that is far behind keeps the blocks of this many rounds after the delivered block,
/// and of as many before its current round. It fetches those in the *gap* when it gets there.
const RETAINED_ROUNDS: u64 = 512;
/// The number of finalized digests that are kept for each doubling of the distance into the gap.
const DIGESTS_PER_DOUBLING: u64 = 64;
/// The gap is pruned after this many blocks or digests have been added.
const PRUNE_INTERVAL: usize = 256;

/// A block that has been voted for by an honest validator.
enum Body {
    /// Its batch digests are not known yet.
    Partial(Box<Block>),
    Full(Arc<FullBlock>),
}

impl Body {
    fn get_block(&self) -> &Block {
        match self {
            Self::Partial(block) => block,
            Self::Full(full) => &full.block,
        }
    }
}

/// The blocks above the last one that was delivered for execution.
pub struct Chain {
    /// The last block that was executed before the start.
    initial: BlockId,
    delivered: BlockId,
    highest_finalized: BlockId,
    current_round: Round,
    /// The number of additions since the gap was last pruned.
    addition_count: usize,
    /// The known finalized blocks. Outside the gap, the parent of each known body is listed too.
    finalized: BTreeMap<Round, Digest>,
    bodies: BTreeMap<BlockId, Body>,
}

impl Chain {
    pub(crate) fn new(delivered: BlockId) -> Self {
        let (finalized, bodies) = Default::default();
        Self {
            initial: delivered,
            delivered,
            highest_finalized: delivered,
            current_round: 0,
            addition_count: 0,
            finalized,
            bodies,
        }
    }

    /// Returns the round of the last block that [`Chain::pop_finalized`] returned.
    pub fn get_delivered_round(&self) -> Round {
        self.delivered.round
    }

    /// Returns the highest round that is known to be finalized.
    pub fn get_finalized_round(&self) -> Round {
        self.highest_finalized.round
    }

    /// Returns the highest block that is known to be finalized.
    pub fn get_highest_finalized(&self) -> BlockId {
        self.highest_finalized
    }

    /// Records that `id`, and therefore each of its ancestors, is finalized.
    ///
    /// The first block of a round stays. A second one is a later epoch's, if the first is void.
    /// Otherwise it takes more than f Byzantine validators, and the executor stops at the mismatch.
    pub fn add_finalized(&mut self, id: BlockId) {
        self.mark_finalized(id);
        self.count_addition();
    }

    fn mark_finalized(&mut self, mut id: BlockId) {
        self.highest_finalized = self.highest_finalized.max(id);
        while id.round > self.delivered.round {
            let Entry::Vacant(entry) = self.finalized.entry(id.round) else { return };
            entry.insert(id.digest);
            let Some(body) = self.bodies.get(&id) else { return };
            id = body.get_block().get_parent_id();
        }
    }

    /// Forgets the finalizations above `boundary`, the last block of the epoch that has ended.
    pub fn drop_void_blocks(&mut self, boundary: BlockId) {
        let last = boundary.max(self.initial);
        self.finalized.retain(|round, _| *round <= last.round);
        (self.delivered, self.highest_finalized) = (self.delivered.min(last), last);
        self.add_finalized(last);
    }

    /// Adds a block whose batches are known to be available.
    pub(crate) fn add_full_block(&mut self, id: BlockId, block: Arc<FullBlock>) {
        self.add_body(id, Body::Full(block));
    }

    pub(crate) fn add_notarized_block(&mut self, id: BlockId, block: &Block) {
        if !self.bodies.contains_key(&id) {
            self.add_body(id, Body::Partial(Box::new(block.clone())));
        }
    }

    fn add_body(&mut self, id: BlockId, body: Body) {
        if id.round > self.delivered.round {
            let parent = body.get_block().get_parent_id();
            self.bodies.insert(id, body);
            if self.is_finalized(id) {
                self.mark_finalized(parent);
            }
            self.count_addition();
        }
    }

    pub(crate) fn is_finalized(&self, id: BlockId) -> bool {
        self.finalized.get(&id.round) == Some(&id.digest)
    }

    pub(crate) fn has_full_block(&self, id: BlockId) -> bool {
        matches!(self.bodies.get(&id), Some(Body::Full(_)))
    }

    /// Returns `block` with its batch digests, if every batch is known to be available.
    pub(crate) fn complete_block(
        &self,
        id: BlockId,
        block: &Block,
        batches: &dyn BatchView,
    ) -> Option<Arc<FullBlock>> {
        if let Some(Body::Full(full)) = self.bodies.get(&id) {
            return Some(full.clone());
        }
        Some(Arc::new(FullBlock { block: block.clone(), batches: batches.resolve_batches(block)? }))
    }

    /// Removes from `candidates`, which are ascending, the batches that `tip` and its known
    /// undelivered ancestors include.
    pub fn remove_included(&self, mut tip: BlockId, candidates: &mut Vec<BatchId>) {
        for _ in 0..BATCH_WINDOW_ROUNDS {
            let Some(block) = self.bodies.get(&tip).map(Body::get_block) else { return };
            if candidates.is_empty() {
                return;
            }
            let included: Vec<_> = block.iter_batch_names().collect();
            candidates.retain(|batch| included.binary_search(&batch.name).is_err());
            tip = block.get_parent_id();
        }
    }

    /// Returns `tip` and its ancestors above the delivered block, oldest first. Returns `None` if
    /// one of them is unknown, or if `tip` does not descend from the delivered block.
    pub fn list_branch(&self, mut tip: BlockId) -> Option<Vec<BlockId>> {
        let mut branch = Vec::new();
        while tip.round > self.delivered.round {
            branch.push(tip);
            tip = self.bodies.get(&tip)?.get_block().get_parent_id();
        }
        branch.reverse();
        (tip == self.delivered).then_some(branch)
    }

    /// Returns the undelivered block `id`, if it and its batch digests are known.
    pub fn get_full_block(&self, id: BlockId, batches: &dyn BatchView) -> Option<Arc<FullBlock>> {
        self.complete_block(id, self.bodies.get(&id)?.get_block(), batches)
    }

    /// Returns the next finalized block, in height order.
    pub fn pop_finalized(&mut self, batches: &dyn BatchView) -> Option<Arc<FullBlock>> {
        let round = self.delivered.round + 1;
        let id = BlockId { round, digest: *self.finalized.get(&round)? };
        let block = self.get_full_block(id, batches)?;
        self.delivered = id;
        self.finalized.remove(&round);
        self.bodies = self.bodies.split_off(&BlockId { round: round + 1, digest: Digest::ZERO });
        Some(block)
    }

    /// Returns the finalized block to fetch, with its ancestors, if [`Chain::pop_finalized`] has
    /// returned `None`: the top of the lowest run of blocks that are not known in full.
    pub fn find_missing_block(&self) -> Option<BlockId> {
        let mut ids = self.finalized.iter().map(|(&round, &digest)| BlockId { round, digest });
        let lowest = ids.next()?;
        let run = ids.zip(lowest.round + 1..).take(BATCH_WINDOW_ROUNDS as usize);
        let run = run.take_while(|(id, round)| id.round == *round && !self.has_full_block(*id));
        Some(run.last().map_or(lowest, |(id, _)| id))
    }

    pub(crate) fn set_current_round(&mut self, round: Round) {
        self.current_round = round;
    }

    fn count_addition(&mut self) {
        self.addition_count += 1;
        if self.addition_count == PRUNE_INTERVAL {
            self.addition_count = 0;
            self.prune_gap();
        }
    }

    /// Drops the blocks in the gap, and all but logarithmically many of its finalized digests.
    ///
    /// A run of rounds without certificates can only be verified backwards, from its finalized end.
    /// The lowest digest lets that walk continue, and the others start the short walks that follow
    /// as execution moves forwards.
    fn prune_gap(&mut self) {
        let delivered_round = self.delivered.round;
        let highest_round = self.current_round.max(self.highest_finalized.round);
        let gap = delivered_round + RETAINED_ROUNDS..highest_round.saturating_sub(RETAINED_ROUNDS);
        if gap.is_empty() {
            return;
        }
        self.bodies.retain(|id, _| !gap.contains(&id.round));
        let (finalized_round, mut next_kept_round) = (self.highest_finalized.round, 0);
        self.finalized.retain(|&round, _| {
            if !gap.contains(&round) || round == finalized_round {
                return true;
            }
            let is_kept = round >= next_kept_round;
            if is_kept {
                let stride = ((round - delivered_round) / DIGESTS_PER_DOUBLING).next_power_of_two();
                next_kept_round = (round + 1).next_multiple_of(stride);
            }
            is_kept
        });
    }
}

#[cfg(test)]
mod tests {
    use pelham_crypto::ring::Tag;
    use pelham_types::peer_protocol::MAX_RESPONSE_BLOCKS;

    use super::*;

    struct NoBatches;

    impl BatchView for NoBatches {
        fn list_proposable(&self, _: Round) -> Vec<BatchId> {
            Vec::new()
        }

        fn resolve_batches(&self, block: &Block) -> Option<Vec<BatchId>> {
            block.resolve_batches(|_| std::iter::empty())
        }
    }

    #[test]
    fn long_unfinalized_run_is_delivered_in_bounded_memory() {
        const BLOCK_COUNT: usize = 50_000;
        let mut tip = BlockId { round: 0, digest: Digest::ZERO };
        let (mut chain, mut blocks) = (Chain::new(tip), Vec::new());
        let check_size = |chain: &Chain| assert!(chain.bodies.len() + chain.finalized.len() < 4000);
        for _ in 0..BLOCK_COUNT {
            let block = Arc::new(FullBlock::new(3, tip, Tag([0; 32]), Vec::new()));
            tip = block.block.compute_id();
            chain.set_current_round(tip.round);
            chain.add_full_block(tip, block.clone());
            blocks.push((tip, block));
            check_size(&chain);
        }
        chain.add_finalized(tip);
        let mut fetched_count = 0;
        loop {
            while let Some(block) = chain.pop_finalized(&NoBatches) {
                assert_eq!(block, blocks[chain.get_delivered_round() as usize - 1].1);
            }
            let Some(missing) = chain.find_missing_block() else { break };
            let undelivered = &blocks[chain.get_delivered_round() as usize..missing.round as usize];
            for (id, block) in undelivered.iter().rev().take(MAX_RESPONSE_BLOCKS) {
                assert!(chain.is_finalized(*id), "the walk was interrupted at {}", id.round);
                chain.add_full_block(*id, block.clone());
                fetched_count += 1;
            }
            check_size(&chain);
            assert!(fetched_count < 4 * BLOCK_COUNT);
        }
        assert_eq!(chain.delivered, tip);
    }
}
