//! Decides which headers a validator signs.
//!
//! A share needs a *header* that is correct for its block, and a *reason* to sign for that block.
//!
//! - A header is correct if this validator computed it, tentatively or not, or if f + 1 validators
//!   signed or sent it, because one of them is honest. Without the second source, certificates would stop
//!   whenever the attacker swaps a current validator for one that is behind on execution.
//! - The reason for a [`ShareKind::Final`] share is that the block is known to be finalized. The
//!   reason for a [`ShareKind::Early`] share is this validator's own finalize vote for the block.
//!   Peers' early shares are never a reason.
//!
//! So q shares either include an honest final one, or q - f honest finalize votes, which rule out
//! any other notarization in the round. In both cases the block is on the final chain.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use pelham_types::{BlockId, Digest, Header, Height, frame::ShareKind};

/// After a burst of blocks only the newest are signed. A later certificate covers the others.
const MAX_SHARES_PER_FRAME: usize = 4;
/// Bounds the headers kept for comparison. The executor also compares every certified header.
const MAX_KNOWN_BLOCKS: usize = 256;

/// What a validator knows and has signed about one block.
#[derive(Default)]
struct BlockState {
    header: Option<Header>,
    has_finalize_vote: bool,
    is_finalized: bool,
    sent_kind: Option<ShareKind>,
}

/// The signing state of the most recent blocks. Abandoned blocks have their own entries, so their
/// headers never conflict with those of the final chain.
#[derive(Default)]
pub(crate) struct SigningState {
    blocks: BTreeMap<BlockId, BlockState>,
    /// The keys of `blocks`, oldest first. After a stall the newest may be far below the others.
    insertion_order: VecDeque<BlockId>,
    /// The keys of `blocks` with an unsent share, so that a poll need not scan the others.
    unsent: BTreeSet<BlockId>,
    /// A height at which one block has two different headers.
    pub diverged_height: Option<Height>,
}

impl BlockState {
    fn get_allowed_kind(&self) -> Option<ShareKind> {
        let early = self.has_finalize_vote.then_some(ShareKind::Early);
        self.is_finalized.then_some(ShareKind::Final).or(early)
    }

    /// Returns the share that may be sent, unless it has been. A final share follows an early one,
    /// so that peers that missed the finalize votes can co-sign.
    fn get_unsent_share(&self) -> Option<(Header, ShareKind)> {
        let kind = self.get_allowed_kind().filter(|kind| Some(*kind) > self.sent_kind)?;
        Some((self.header?, kind))
    }
}

impl SigningState {
    /// Records a header that an honest validator has computed for its block.
    pub fn add_header(&mut self, header: Header) {
        let block = header.get_block_id();
        if self.update_state(block, |state| *state.header.get_or_insert(header) != header) {
            self.diverged_height = Some(header.height);
        }
    }

    /// Records this validator's finalize vote. No share may be sent before that vote.
    pub fn add_finalize_vote(&mut self, block: BlockId) {
        self.update_state(block, |state| state.has_finalize_vote = true);
    }

    pub fn add_finalized(&mut self, block: BlockId) {
        self.update_state(block, |state| state.is_finalized = true);
    }

    fn update_state<T>(&mut self, block: BlockId, update: impl FnOnce(&mut BlockState) -> T) -> T {
        if !self.blocks.contains_key(&block) {
            if self.blocks.len() == MAX_KNOWN_BLOCKS
                && let Some(oldest) = self.insertion_order.pop_front()
            {
                self.blocks.remove(&oldest);
                self.unsent.remove(&oldest);
            }
            self.insertion_order.push_back(block);
        }
        let state = self.blocks.entry(block).or_default();
        let result = update(state);
        if state.get_unsent_share().is_some() {
            self.unsent.insert(block);
        }
        result
    }

    pub fn has_header(&self, block: BlockId) -> bool {
        self.blocks.get(&block).is_some_and(|state| state.header.is_some())
    }

    /// Returns whether the header of the finalized block at `height` is known.
    pub fn has_final_header(&self, height: Height) -> bool {
        let states = self.blocks.range(get_first_id(height)..get_first_id(height + 1));
        states.into_iter().any(|(_, state)| state.is_finalized && state.header.is_some())
    }

    pub fn has_unsent_share(&self, certified_height: Height) -> bool {
        self.iter_unsent_states(certified_height).next().is_some()
    }

    /// Returns whether a header has become known after its block's finalize vote was sent.
    pub fn has_late_share(&self, certified_height: Height) -> bool {
        self.iter_unsent_states(certified_height)
            .any(|state| state.has_finalize_vote && state.sent_kind.is_none())
    }

    /// Returns the newest shares to send above `certified_height`, and marks all as sent.
    pub fn take_unsent_shares(&mut self, certified_height: Height) -> Vec<(Header, ShareKind)> {
        let mut shares = Vec::new();
        for block in self.unsent.extract_if(get_first_id(certified_height + 1).., |_| true) {
            if let Some(state) = self.blocks.get_mut(&block)
                && let Some((header, kind)) = state.get_unsent_share()
            {
                state.sent_kind = Some(kind);
                shares.push((header, kind));
            }
        }
        shares.split_off(shares.len().saturating_sub(MAX_SHARES_PER_FRAME))
    }

    fn iter_unsent_states(&self, certified_height: Height) -> impl Iterator<Item = &BlockState> {
        self.unsent.range(get_first_id(certified_height + 1)..).map(|block| &self.blocks[block])
    }
}

fn get_first_id(height: Height) -> BlockId {
    BlockId { round: height, digest: Digest::ZERO }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_header(height: Height, block_byte: u8) -> Header {
        Header {
            height,
            previous_header: Digest::ZERO,
            block_digest: Digest([block_byte; 32]),
            time_ms: 0,
            entry_count: 0,
            outcomes_root: Digest::ZERO,
            balances_root: Digest::ZERO,
        }
    }

    #[test]
    fn share_needs_a_finalize_vote_or_a_finalization_of_its_own_block() {
        let (mut state, header) = (SigningState::default(), create_header(5, 1));
        state.add_header(header);
        state.add_finalize_vote(create_header(5, 2).get_block_id());
        state.add_finalize_vote(create_header(6, 1).get_block_id());
        assert_eq!(state.take_unsent_shares(0), []);
        state.add_finalize_vote(header.get_block_id());
        assert_eq!(state.take_unsent_shares(0), [(header, ShareKind::Early)]);
        assert_eq!(state.take_unsent_shares(0), []);
        state.add_finalized(header.get_block_id());
        assert!(!state.has_unsent_share(5));
        assert_eq!(state.take_unsent_shares(4), [(header, ShareKind::Final)]);
    }

    #[test]
    fn share_is_late_until_it_is_sent_or_its_height_is_certified() {
        let (mut state, header) = (SigningState::default(), create_header(5, 1));
        state.add_finalize_vote(header.get_block_id());
        assert!(!state.has_late_share(4));
        state.add_header(header);
        assert!(state.has_late_share(4) && !state.has_late_share(5));
        state.take_unsent_shares(4);
        state.add_finalized(header.get_block_id());
        assert!(!state.has_late_share(4));
    }

    #[test]
    fn block_far_below_the_known_ones_is_signed() {
        let (mut state, header) = (SigningState::default(), create_header(5, 1));
        for height in 1000..2000 {
            state.add_finalize_vote(create_header(height, 1).get_block_id());
        }
        state.add_header(header);
        state.add_finalized(header.get_block_id());
        assert_eq!(state.take_unsent_shares(0), [(header, ShareKind::Final)]);
    }

    #[test]
    fn only_two_headers_of_one_block_are_a_divergence() {
        let mut state = SigningState::default();
        state.add_header(create_header(5, 1));
        state.add_header(create_header(5, 2));
        assert_eq!(state.diverged_height, None);
        state.add_header(Header { entry_count: 1, ..create_header(5, 2) });
        assert_eq!(state.diverged_height, Some(5));
    }
}
