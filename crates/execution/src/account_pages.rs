//! One account's entries over a range of heights, at a cost in proportion to their number.
//!
//! The state of each height counts the account's entries so far. That finds its next block in a
//! logarithmic number of reads, and proves that a page omits nothing. Within a block, a bitmap
//! names the groups of the entry table to read.

use pelham_crypto::merkle::{PartialTree, SparseTree};
use pelham_types::{
    AccountActivity, AccountId, BucketCounts, BucketProof, Entry, EntrySelection, EntrySet, Height,
    StateProof,
    client_protocol::{
        AccountBlock, AccountPage, CertifiedState, MAX_PAGE_BLOCKS, MAX_PAGE_ENTRIES,
    },
};

use crate::{
    Store,
    error::Result,
    history::{BlockSummary, GROUP_ENTRIES, RECORDS_NAME, create_damage_error},
};

/// The most entries that share a proof. A client that keeps one of them keeps all.
const MAX_SET_ENTRIES: usize = 64;
/// One read includes up to this many entries of groups that are not needed.
const MAX_READ_GAP: u32 = 4 * GROUP_ENTRIES;
/// The most bytes in a page's blocks. The proofs of its two ends fit in the rest of a message.
const MAX_PAGE_BYTES: usize = 2 << 20;
/// The same for a page of one block, which the client would otherwise read whole.
const MAX_BLOCK_BYTES: usize = 2 * MAX_PAGE_BYTES;

impl Store {
    /// Returns the entries of `selection` from `first_height` up to the certified height, the page limits
    /// or the first block after which `is_time_up` holds.
    ///
    /// Returns `None` if the first block must be read whole: it is not certified, its parent has
    /// header version 1, it creates the account, or it exceeds the limits.
    pub fn read_account_page(
        &self,
        selection: impl Into<EntrySelection>,
        first_height: Height,
        is_time_up: impl Fn() -> bool,
    ) -> Result<Option<AccountPage>> {
        let selection @ EntrySelection { account, .. } = selection.into();
        let page = self.read_if_certified(first_height, || {
            let Some(state) = self.load_state((first_height - 1).max(1), account)? else {
                return Ok(None);
            };
            let start = (first_height > 1).then_some(state);
            let configuration = &self.network.genesis_configuration;
            let mut count =
                AccountPage::count_earlier_entries(start.as_ref(), configuration, account)
                    .map_err(|_| create_damage_error(RECORDS_NAME, first_height - 1))?;
            let (mut blocks, mut last_height, mut size_bytes) = (Vec::new(), first_height - 1, 0);
            let certified_height = self.get_certified_height();
            while blocks.is_empty() || (blocks.len() < MAX_PAGE_BLOCKS && !is_time_up()) {
                let (height, next_count) =
                    self.find_next_change(account, count, last_height, certified_height)?;
                last_height = height - 1;
                if next_count.zip(count).is_none_or(|(next, count)| next == count) {
                    break;
                }
                let summary = self.history.read_summary(height)?;
                let Some(block) = self.read_account_block(&summary, selection)? else { break };
                size_bytes += borsh::object_length(&block).unwrap_or(MAX_BLOCK_BYTES);
                if size_bytes > if blocks.is_empty() { MAX_BLOCK_BYTES } else { MAX_PAGE_BYTES } {
                    break;
                }
                blocks.push(block);
                (last_height, count) = (height, next_count);
            }
            if last_height < first_height {
                return Ok(None);
            }
            Ok(self.load_state(last_height, account)?.map(|end| AccountPage { start, blocks, end }))
        });
        Ok(page?.flatten())
    }

    fn load_state(&self, height: Height, account: AccountId) -> Result<Option<CertifiedState>> {
        let (summary, block) = (self.history.read_summary(height)?, self.get_cached_block(height));
        let (state, table) = match block.as_ref().and_then(|block| block.accounts.as_ref()) {
            Some(accounts) => (accounts.state_proof.clone(), Some(accounts.activity.clone())),
            None => (self.history.read_state_proof(&summary)?, None),
        };
        let Some(state) = state else { return Ok(None) };
        let table = match table.filter(|_| state.state.rules.is_some()) {
            None => self.history.read_activity_table(height, &state)?,
            cached => cached,
        };
        let activity = table.and_then(|table| table.prove_account(account));
        Ok(Some(CertifiedState { state, activity, proof: self.load_header_proof(summary.header)? }))
    }

    /// Returns the activity of `account` after `height`, or `None` if it does not exist yet.
    fn load_activity(&self, height: Height, account: AccountId) -> Result<Option<AccountActivity>> {
        match self.get_cached_block(height).as_ref().and_then(|block| block.accounts.as_ref()) {
            Some(accounts) => Ok(accounts.activity.get_account(account)),
            None => Ok(self.history.read_activity(height, account)?),
        }
    }

    /// Returns the first height after `unchanged_height` at which `account`'s entry count differs
    /// from `count`, with the new count, or else `last_height + 1` and `count`. The count of an
    /// account that does not exist is `None`.
    fn find_next_change(
        &self,
        account: AccountId,
        count: Option<u64>,
        mut unchanged_height: Height,
        last_height: Height,
    ) -> Result<(Height, Option<u64>)> {
        let (mut change, mut step) = ((last_height + 1, count), 1);
        while unchanged_height + 1 < change.0 {
            let remaining_count = change.0 - unchanged_height;
            let max_step =
                if change.1 == count { remaining_count - 1 } else { remaining_count / 2 };
            let height = unchanged_height + max_step.min(step);
            step = step.saturating_mul(4);
            match self.load_activity(height, account)? {
                Some(activity) if Some(activity.entry_count) != count => {
                    // A single new entry is at `last_height`, and several are at or below it.
                    let height = count.map_or(height, |_| activity.last_height);
                    change = (height, Some(activity.entry_count));
                    if count.is_some_and(|count| count + 1 == activity.entry_count) {
                        break;
                    }
                }
                _ => unchanged_height = height,
            }
        }
        Ok(change)
    }

    /// Returns the account's entries in one block, if it has a table and they fit in a page.
    fn read_account_block(
        &self,
        summary: &BlockSummary,
        selection: EntrySelection,
    ) -> Result<Option<AccountBlock>> {
        let is_own = |(_, entry): &(u32, &Entry)| entry.has_party(selection.account);
        let cached = self.get_cached_block(summary.header.height);
        let proved = if let Some((block, accounts)) =
            cached.as_ref().and_then(|block| Some((block, block.accounts.as_ref()?)))
        {
            let own_entries = (0..).zip(&block.entries).filter(is_own).collect();
            let state = accounts.state_proof.clone();
            prove_selection(selection, own_entries, state, |_| block.tree.get_nodes())
        } else {
            let record = self.history.read_record(summary)?;
            let first_positions = record.list_first_positions(&summary.header, selection.account);
            let is_joined =
                |first: &u32, second: &u32| second - first <= GROUP_ENTRIES + MAX_READ_GAP;
            let mut spans = Vec::new();
            for span in first_positions.chunk_by(is_joined) {
                let groups =
                    self.history.read_entry_groups(summary, span[0]..=span[span.len() - 1])?;
                let Some(groups) = groups else { return Ok(None) };
                spans.push((span[0], groups));
            }
            let own_entries =
                spans.iter().flat_map(|x| x.1.iter_entries()).filter(is_own).collect();
            let get_tree = |position| {
                let (_, groups) = &spans[spans.partition_point(|span| span.0 <= position) - 1];
                groups.find_tree(position).expect("the position is from these groups")
            };
            // A block with entries changes the state, so its record has that.
            prove_selection(selection, own_entries, record.state_proof, get_tree)
        };
        let Some((sets, buckets)) = proved else { return Ok(None) };
        Ok(Some(AccountBlock { proof: self.load_header_proof(summary.header)?, sets, buckets }))
    }
}

/// Proves the selected ones of an account's `entries` in a block if the block's `state` certifies their
/// number, and otherwise all. Returns `None` if those are too many for a page.
fn prove_selection<'a>(
    selection: EntrySelection,
    mut entries: Vec<(u32, &Entry)>,
    state: Option<StateProof>,
    get_tree: impl Fn(u32) -> &'a PartialTree,
) -> Option<(Vec<EntrySet>, Option<Box<BucketProof>>)> {
    let is_selected = |(_, entry): &(u32, &Entry)| selection.contains_entry(entry);
    let build_proof = |state| {
        let counts = BucketCounts::new(selection.account, entries.iter().map(|(_, entry)| *entry));
        Box::new(BucketProof { counts, state })
    };
    let buckets = state.filter(|_| !entries.iter().all(is_selected)).map(build_proof);
    let buckets = buckets.filter(|proof| proof.is_committed(selection.account));
    if buckets.is_some() {
        entries.retain(is_selected);
    }
    let build_set = |set: &[(u32, &Entry)]| {
        let (positions, entries): (Vec<_>, _) = set.iter().map(|&(x, entry)| (x, *entry)).unzip();
        EntrySet {
            merkle_proof: SparseTree::prove_leaves(&positions, &get_tree),
            positions,
            entries,
        }
    };
    (entries.len() <= MAX_PAGE_ENTRIES)
        .then(|| (entries.chunks(MAX_SET_ENTRIES).map(build_set).collect(), buckets))
}
