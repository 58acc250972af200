//! The model's states and transitions.

use crate::{Rules, Scope};

/// The most rounds that a state can hold.
pub const MAX_ROUND_COUNT: u8 = 4;
const MAX_BLOCK_COUNT: usize = 2 * MAX_ROUND_COUNT as usize;
const HONEST_COUNT: usize = 5;
const BYZANTINE_COUNT: u8 = 1;

/// Block `2 * (round - 1) + side`, where `side` is 0 or 1.
type Block = u8;
/// One bit for each block.
type BlockSet = u8;

fn get_round(block: Block) -> u8 {
    block / 2 + 1
}

fn contains(set: BlockSet, block: Block) -> bool {
    set >> block & 1 == 1
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Validator {
    round: u8,
    /// The votes of its current round that are in its log.
    logged_votes: BlockSet,
    /// After a disk loss, the last round in which it must not sign.
    bound: u8,
    /// Whether this is the one validator that may lose its disk, and so repeat a vote.
    has_unreliable_disk: bool,
}

/// The senders of one kind of vote, for each block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Tally {
    /// The number of senders, up to q.
    counts: [u8; MAX_BLOCK_COUNT],
    /// The blocks for which the validator with the unreliable disk is among the senders.
    unreliable_votes: BlockSet,
}

impl Tally {
    fn add_vote(&mut self, sender: Validator, block: Block, rules: Rules) {
        let is_repeat = sender.has_unreliable_disk && contains(self.unreliable_votes, block);
        if !is_repeat && !self.has_quorum(block, rules) {
            self.counts[usize::from(block)] += 1;
            self.unreliable_votes |= u8::from(sender.has_unreliable_disk) << block;
        }
        if self.has_quorum(block, rules) {
            self.unreliable_votes &= !(1 << block);
        }
    }

    fn has_quorum(&self, block: Block, rules: Rules) -> bool {
        self.counts[usize::from(block)] == rules.quorum
    }
}

/// The blocks, the votes that have been sent, and the honest validators' logs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// The blocks whose parent is on side 1.
    parent_sides: BlockSet,
    votes: Tally,
    finalize_votes: Tally,
    validators: [Validator; HONEST_COUNT],
}

impl State {
    /// Returns one state for each shape of the block tree. Swapping a round's sides gives an
    /// equivalent tree, so side 0 of each round always extends side 0.
    pub(crate) fn list_initial(scope: Scope) -> impl Iterator<Item = Self> {
        let validator =
            Validator { round: 1, logged_votes: 0, bound: 0, has_unreliable_disk: false };
        let mut validators = [validator; HONEST_COUNT];
        validators[HONEST_COUNT - 1].has_unreliable_disk = scope.has_disk_loss;
        let votes = Tally { counts: [BYZANTINE_COUNT; MAX_BLOCK_COUNT], unreliable_votes: 0 };
        let free_blocks: BlockSet = (1..scope.round_count).map(|index| 2 << (2 * index)).sum();
        (0..=free_blocks).filter(move |parent_sides| parent_sides & !free_blocks == 0).map(
            move |parent_sides| Self { parent_sides, votes, finalize_votes: votes, validators },
        )
    }

    fn get_parent(&self, block: Block) -> Option<Block> {
        Some((block / 2).checked_sub(1)? * 2 + u8::from(contains(self.parent_sides, block)))
    }

    pub(crate) fn has_fork(&self, rules: Rules, scope: Scope) -> bool {
        let notarized =
            (0..2 * scope.round_count).filter(|block| self.votes.has_quorum(*block, rules));
        notarized
            .flat_map(|block| std::iter::successors(Some(block), |block| self.get_parent(*block)))
            .any(|ancestor| self.is_certifiable(ancestor ^ 1, rules))
    }

    /// Returns whether `block` is finalized, or every honest validator may co-sign its header.
    fn is_certifiable(&self, block: Block, rules: Rules) -> bool {
        self.finalize_votes.counts[usize::from(block)]
            >= rules.quorum.min(rules.cosigning_threshold)
    }

    pub(crate) fn iter_successors(self, rules: Rules, scope: Scope) -> impl Iterator<Item = Self> {
        let successors = (0..HONEST_COUNT).flat_map(move |index| {
            let steps = (0..2 * scope.round_count).flat_map(move |block| {
                [self.cast_vote(index, block, rules), self.leave_round(index, block, rules)]
            });
            steps.chain([self.lose_disk(index, rules)]).flatten()
        });
        successors.map(|mut state| {
            state.validators.sort_unstable();
            state
        })
    }

    fn cast_vote(mut self, index: usize, block: Block, rules: Rules) -> Option<Self> {
        let validator = self.validators[index];
        let is_allowed = get_round(block) == validator.round
            && validator.round > validator.bound
            && !contains(validator.logged_votes, block)
            && self.get_parent(block).is_none_or(|parent| self.votes.has_quorum(parent, rules));
        is_allowed.then(|| {
            self.votes.add_vote(validator, block, rules);
            self.validators[index].logged_votes |= 1 << block;
            self
        })
    }

    fn leave_round(mut self, index: usize, block: Block, rules: Rules) -> Option<Self> {
        let (validator, round) = (self.validators[index], get_round(block));
        if round < validator.round || !self.votes.has_quorum(block, rules) {
            return None;
        }
        let has_other_vote = rules.has_finalize_rule && contains(validator.logged_votes, block ^ 1);
        if round > validator.bound && !has_other_vote {
            self.finalize_votes.add_vote(validator, block, rules);
        }
        self.validators[index] = Validator { round: round + 1, logged_votes: 0, ..validator };
        Some(self)
    }

    /// Peers' rounds only rise, so answers at the moment of the loss give the lowest bound.
    fn lose_disk(mut self, index: usize, rules: Rules) -> Option<Self> {
        let validator =
            Some(self.validators[index]).filter(|validator| validator.has_unreliable_disk)?;
        // The validators are sorted by round.
        let peers = self.validators.into_iter().filter(|peer| !peer.has_unreliable_disk);
        let round = peers.take(usize::from(rules.answer_count - BYZANTINE_COUNT)).last()?.round;
        let bound = round - 1 + rules.bound_margin;
        self.validators[index] = Validator { round, logged_votes: 0, bound, ..validator };
        Some(self)
    }
}
