//! The model's states and transitions.

use crate::{Rules, Scope};

/// The most rounds that a state can hold.
pub const MAX_ROUND_COUNT: u8 = 4;
const HONEST_COUNT: usize = 5;
const BYZANTINE_COUNT: usize = 1;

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
    /// Every vote that it has sent.
    votes: BlockSet,
    finalize_votes: BlockSet,
    /// The votes of its current round that are in its log.
    logged_votes: BlockSet,
    /// After a disk loss, the last round in which it must not sign.
    bound: Option<u8>,
}

impl Validator {
    fn may_sign(&self, block: Block) -> bool {
        self.bound.is_none_or(|bound| get_round(block) > bound)
    }
}

/// The blocks, and everything that the honest validators have sent and logged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// The blocks whose parent is on side 1.
    parent_sides: BlockSet,
    validators: [Validator; HONEST_COUNT],
}

impl State {
    /// Returns one state for each shape of the block tree. Swapping a round's sides gives an
    /// equivalent tree, so block 0 of each round always extends side 0.
    pub(crate) fn list_initial(scope: Scope) -> impl Iterator<Item = Self> {
        let validator =
            Validator { round: 1, votes: 0, finalize_votes: 0, logged_votes: 0, bound: None };
        let free_blocks: BlockSet = (1..scope.round_count).map(|index| 2 << (2 * index)).sum();
        (0..=free_blocks)
            .filter(move |parent_sides| parent_sides & !free_blocks == 0)
            .map(move |parent_sides| Self { parent_sides, validators: [validator; HONEST_COUNT] })
    }

    fn get_parent(&self, block: Block) -> Option<Block> {
        Some((block / 2).checked_sub(1)? * 2 + u8::from(contains(self.parent_sides, block)))
    }

    /// Returns the blocks that have q of the votes that `get_votes` selects.
    fn list_with_quorum(
        &self,
        rules: Rules,
        scope: Scope,
        get_votes: fn(&Validator) -> BlockSet,
    ) -> impl Iterator<Item = Block> + Clone {
        (0..2 * scope.round_count).filter(move |&block| {
            let voters =
                self.validators.iter().filter(|validator| contains(get_votes(validator), block));
            voters.count() + BYZANTINE_COUNT >= rules.quorum
        })
    }

    pub(crate) fn has_fork(&self, rules: Rules, scope: Scope) -> bool {
        let mut finalized =
            self.list_with_quorum(rules, scope, |validator| validator.finalize_votes);
        finalized.any(|finalized| {
            self.list_with_quorum(rules, scope, |validator| validator.votes).any(|notarized| {
                std::iter::successors(Some(notarized), |block| self.get_parent(*block))
                    .any(|ancestor| ancestor == finalized ^ 1)
            })
        })
    }

    pub(crate) fn list_successors(&self, rules: Rules, scope: Scope) -> Vec<Self> {
        let notarized: BlockSet = self
            .list_with_quorum(rules, scope, |validator| validator.votes)
            .map(|block| 1 << block)
            .sum();
        let mut successors = Vec::new();
        for (index, validator) in self.validators.iter().enumerate() {
            let blocks = 0..2 * scope.round_count;
            let votes =
                blocks.clone().filter_map(|block| self.cast_vote(*validator, block, notarized));
            let exits = blocks
                .filter(|block| contains(notarized, *block))
                .filter_map(|block| leave_round(*validator, block, rules));
            let disk_loss = self.lose_disk(index, rules).filter(|_| scope.has_disk_loss);
            successors.extend(votes.chain(exits).chain(disk_loss).map(|changed| {
                let mut next = *self;
                next.validators[index] = changed;
                next.validators.sort_unstable();
                next
            }));
        }
        successors
    }

    fn cast_vote(
        &self,
        validator: Validator,
        block: Block,
        notarized: BlockSet,
    ) -> Option<Validator> {
        let is_allowed = get_round(block) == validator.round
            && validator.may_sign(block)
            && self.get_parent(block).is_none_or(|parent| contains(notarized, parent));
        is_allowed.then_some(Validator {
            votes: validator.votes | 1 << block,
            logged_votes: validator.logged_votes | 1 << block,
            ..validator
        })
    }

    /// Peers' rounds only rise, so answers at the moment of the loss give the lowest bound.
    fn lose_disk(&self, index: usize, rules: Rules) -> Option<Validator> {
        if self.validators.iter().any(|validator| validator.bound.is_some()) {
            return None;
        }
        // The validators are sorted by round.
        let peers =
            (0..HONEST_COUNT).filter(|peer| *peer != index).map(|peer| self.validators[peer]);
        let round = peers.take(rules.answer_count - BYZANTINE_COUNT).last()?.round;
        let bound = Some(round - 1 + rules.bound_margin);
        Some(Validator { round, logged_votes: 0, bound, ..self.validators[index] })
    }
}

fn leave_round(validator: Validator, notarized: Block, rules: Rules) -> Option<Validator> {
    let has_other_vote = rules.has_finalize_rule && contains(validator.logged_votes, notarized ^ 1);
    let is_finalizing = validator.may_sign(notarized) && !has_other_vote;
    (get_round(notarized) >= validator.round).then_some(Validator {
        round: get_round(notarized) + 1,
        finalize_votes: validator.finalize_votes | u8::from(is_finalizing) << notarized,
        logged_votes: 0,
        ..validator
    })
}
