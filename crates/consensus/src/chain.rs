//! Orders finalized blocks, and says which ones must be fetched.

use std::{collections::BTreeMap, sync::Arc};

use pelham_types::{BATCH_WINDOW_ROUNDS, BatchId, Block, BlockId, Digest, FullBlock, Round};

use crate::BatchView;

/// A validator that is far behind keeps this many rounds after the delivered block, and as many
/// before its current round. It fetches those in between when it gets there.
const RETAINED_ROUNDS: u64 = 1024;

/// A block that has been voted for by an honest validator.
enum Body {
    /// Its batch digests are not known yet.
    Partial(Block),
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
    delivered: BlockId,
    highest_finalized: BlockId,
    /// The known finalized blocks. Whenever a body is known, its parent is listed too.
    finalized: BTreeMap<Round, Digest>,
    bodies: BTreeMap<BlockId, Body>,
}

impl Chain {
    pub(crate) fn new(delivered: BlockId) -> Self {
        let (finalized, bodies) = Default::default();
        Self { delivered, highest_finalized: delivered, finalized, bodies }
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
    /// # Panics
    /// If another block of that round is finalized, which takes more than f Byzantine validators.
    pub fn add_finalized(&mut self, mut id: BlockId) {
        self.highest_finalized = self.highest_finalized.max(id);
        while id.round > self.delivered.round {
            if let Some(known) = self.finalized.insert(id.round, id.digest) {
                assert_eq!(known, id.digest, "two blocks are finalized in round {}", id.round);
                return;
            }
            let Some(body) = self.bodies.get(&id) else { return };
            id = body.get_block().get_parent_id();
        }
        let is_consistent = id.round < self.delivered.round || id == self.delivered;
        assert!(is_consistent, "two blocks are finalized in round {}", id.round);
    }

    /// Adds a block whose batches are known to be available.
    pub(crate) fn add_full_block(&mut self, id: BlockId, block: Arc<FullBlock>) {
        self.add_body(id, Body::Full(block));
    }

    pub(crate) fn add_notarized_block(&mut self, id: BlockId, block: &Block) {
        if !self.bodies.contains_key(&id) {
            self.add_body(id, Body::Partial(block.clone()));
        }
    }

    fn add_body(&mut self, id: BlockId, body: Body) {
        if id.round > self.delivered.round {
            let parent = body.get_block().get_parent_id();
            self.bodies.insert(id, body);
            if self.is_finalized(id) {
                self.add_finalized(parent);
            }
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
        let find_batch = |name| Some(BatchId { name, digest: batches.get_available_digest(name)? });
        let batches: Vec<_> = block.iter_batch_names().map(find_batch).collect::<Option<_>>()?;
        let is_matching = Block::hash_batches(&batches) == block.batches_digest;
        is_matching.then(|| Arc::new(FullBlock { block: block.clone(), batches }))
    }

    /// Removes from `candidates`, which are ascending, the batches that `tip` and its known
    /// undelivered ancestors include.
    pub(crate) fn remove_included(&self, mut tip: BlockId, candidates: &mut Vec<BatchId>) {
        for _ in 0..BATCH_WINDOW_ROUNDS {
            let Some(block) = self.bodies.get(&tip).map(Body::get_block) else { return };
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

    /// Bounds memory while `current_round` is far ahead of the delivered block.
    pub(crate) fn prune_gap(&mut self, current_round: Round) {
        let gap =
            self.delivered.round + RETAINED_ROUNDS..current_round.saturating_sub(RETAINED_ROUNDS);
        // Blocks that are being fetched backwards must stay, so only the newest end is pruned.
        if !gap.is_empty() {
            let newest = gap.end - 1;
            let start = BlockId { round: newest, digest: Digest::ZERO };
            while let Some((&id, _)) =
                self.bodies.range(start..).next().filter(|(id, _)| id.round == newest)
            {
                self.bodies.remove(&id);
            }
            if newest < self.highest_finalized.round {
                self.finalized.remove(&newest);
            }
        }
    }
}
