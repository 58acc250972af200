//! The entries that a stream asks for, and the certified counts which prove that it has got all.
//!
//! The state counts each account's entries so far, but no subset of them. So it also has the digest of
//! the [`BucketCounts`] of each account that is *busy* in its block. Any other account's entries are
//! few enough to send whole. See `journal/stream-partitions.md`.

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_crypto::{Digest, hash_value, merkle::RangeProof};

use crate::{AccountActivity, AccountId, Entry, Partition, StateProof};

/// An account with fewer entries in a block is not busy. Their counts would be longer than a tenth of them.
const MIN_BUSY_ENTRIES: usize = 128;
/// Nor is one with less than this fraction of the entries. So a block has at most 128 busy accounts.
const BUSY_SHARE_DIVISOR: usize = 64;
const BUCKET_COUNT: usize = Partition::BUCKET_COUNT as usize;

/// Some of one account's entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EntrySelection {
    /// The account.
    pub account: AccountId,
    /// The buckets of the entries' ids.
    pub partition: Partition,
    /// Whether to select the entries of which the account is only the debtor.
    pub include_outgoing: bool,
}

/// The number of an account's entries in one block, by bucket.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BucketCounts {
    /// Those of which it is the creditor.
    pub incoming: [u32; BUCKET_COUNT],
    /// Those of which it is only the debtor.
    pub outgoing: [u32; BUCKET_COUNT],
}

/// A busy account's counts, with the state of their block.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct BucketProof {
    /// The counts.
    pub counts: BucketCounts,
    /// The state that has their digest.
    pub state: StateProof,
}

/// Any entries of one block, with one Merkle proof.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EntrySet {
    /// The position of each entry, in ascending order.
    pub positions: Vec<u32>,
    /// The entries.
    pub entries: Vec<Entry>,
    /// The proof for a [`SparseTree`](pelham_crypto::merkle::SparseTree).
    pub merkle_proof: RangeProof,
}

/// Selects all of the account's entries.
impl From<AccountId> for EntrySelection {
    fn from(account: AccountId) -> Self {
        Self { account, partition: Partition::ALL, include_outgoing: true }
    }
}

impl EntrySelection {
    /// Returns whether `entry` is selected.
    pub fn contains_entry(&self, Entry { debtor, instruction, .. }: &Entry) -> bool {
        (instruction.creditor == self.account || (self.include_outgoing && *debtor == self.account))
            && self.partition.contains_id(instruction.id)
    }
}

impl BucketCounts {
    const ZERO: Self = Self { incoming: [0; BUCKET_COUNT], outgoing: [0; BUCKET_COUNT] };

    /// Counts `entries`, to all of which `account` is a party.
    pub fn new<'a>(account: AccountId, entries: impl Iterator<Item = &'a Entry>) -> Self {
        let mut counts = Self::ZERO;
        entries.for_each(|entry| counts.add_entry(account, entry));
        counts
    }

    /// Returns [`RuleCommitment::bucket_digests`](crate::RuleCommitment::bucket_digests) for the block
    /// with `entries`, after which `member_count` members exist.
    pub fn hash_busy_accounts(entries: &[Entry], member_count: usize) -> Vec<(AccountId, Digest)> {
        if entries.len() < MIN_BUSY_ENTRIES {
            return Vec::new();
        }
        // The parties take a small part of an entry's bytes, so the second pass reads only these.
        let parties =
            Vec::from_iter(entries.iter().map(|Entry { debtor, instruction, .. }| {
                (*debtor, instruction.creditor, Partition::get_bucket(instruction.id) as u8)
            }));
        let mut totals = vec![0; member_count + 1];
        for &(debtor, creditor, _) in &parties {
            for (account, count) in [(creditor, 1), (debtor, usize::from(debtor != creditor))] {
                totals
                    .get_mut(AccountActivity::get_index(account))
                    .into_iter()
                    .for_each(|x| *x += count);
            }
        }
        let min_count = MIN_BUSY_ENTRIES.max(entries.len().div_ceil(BUSY_SHARE_DIVISOR));
        let create_row = |total| (total >= min_count).then(|| Box::new(Self::ZERO));
        let mut rows = Vec::from_iter(totals.into_iter().map(create_row));
        for (debtor, creditor, bucket) in parties {
            if let Some(Some(row)) = rows.get_mut(AccountActivity::get_index(creditor)) {
                row.incoming[usize::from(bucket)] += 1;
            }
            if let Some(Some(row)) = rows.get_mut(AccountActivity::get_index(debtor)) {
                row.outgoing[usize::from(bucket)] += u32::from(debtor != creditor);
            }
        }
        let hash_row = |(index, row): (usize, Option<Box<Self>>)| {
            row.map(|row| (AccountId((index as u16).wrapping_sub(1)), row.compute_digest()))
        };
        rows.into_iter().enumerate().filter_map(hash_row).collect()
    }

    fn add_entry(&mut self, account: AccountId, Entry { instruction, .. }: &Entry) {
        let is_incoming = instruction.creditor == account;
        let counts = if is_incoming { &mut self.incoming } else { &mut self.outgoing };
        counts[Partition::get_bucket(instruction.id) as usize] += 1;
    }

    fn compute_digest(&self) -> Digest {
        hash_value("pelham/bucket-counts", self)
    }

    /// Returns the number of the counted entries that `selection` contains.
    pub fn count_selected(&self, selection: EntrySelection) -> u64 {
        let count_bucket = |bucket: u32| {
            let outgoing_count = u64::from(self.outgoing[bucket as usize]);
            u64::from(self.incoming[bucket as usize])
                + u64::from(selection.include_outgoing) * outgoing_count
        };
        selection.partition.iter_buckets().map(count_bucket).sum()
    }
}

impl BucketProof {
    /// Returns whether `state` has these counts for `account`. The caller verifies `state`.
    pub fn is_committed(&self, account: AccountId) -> bool {
        let item = (account, self.counts.compute_digest());
        self.state.state.rules.as_ref().is_some_and(|rules| rules.bucket_digests.contains(&item))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{CurrencyCode, Instruction, OPERATOR, Outcome, TransferId};

    fn build_entries(debtor: AccountId, creditor: AccountId, count: u128) -> Vec<Entry> {
        let build_entry = |id| {
            let (id, currency) = (TransferId::from_u128(id), CurrencyCode(*b"EUR"));
            let instruction = Instruction::new(id, creditor, currency, 1, &[]);
            Entry { debtor, instruction, outcome: Outcome::Settled }
        };
        (0..count).map(build_entry).collect()
    }

    #[test]
    fn block_commits_to_the_counts_of_exactly_its_busy_accounts() {
        let [first, second, third, absent] = [0, 1, 2, 3].map(AccountId);
        let cases = [
            (vec![(first, second, 127)], vec![]),
            (vec![(first, first, 127), (second, third, 128)], vec![second, third]),
            (vec![(first, first, 100), (OPERATOR, first, 128)], vec![OPERATOR, first]),
            (vec![(first, absent, 12_800), (second, third, 200)], vec![first]),
        ];
        for (runs, busy_accounts) in cases {
            let entries = Vec::from_iter(runs.iter().flat_map(|x| build_entries(x.0, x.1, x.2)));
            let hash_account = |&account: &AccountId| {
                let own_entries = entries.iter().filter(|entry| entry.has_party(account));
                (account, BucketCounts::new(account, own_entries).compute_digest())
            };
            let expected = Vec::from_iter(busy_accounts.iter().map(hash_account));
            assert_eq!(BucketCounts::hash_busy_accounts(&entries, 3), expected, "{runs:?}");
        }
    }

    #[test]
    fn counts_give_the_size_of_every_selection() {
        let (account, other) = (AccountId(0), AccountId(1));
        let runs = [(account, other, 70), (other, account, 301), (account, account, 9)];
        let entries = Vec::from_iter(runs.iter().flat_map(|x| build_entries(x.0, x.1, x.2)));
        let counts = BucketCounts::new(account, entries.iter());
        for (index, count, include_outgoing) in
            [(0, 1, true), (0, 1, false), (2, 5, true), (7, 64, false)]
        {
            let partition = Partition::new(index, count).unwrap();
            let selection = EntrySelection { account, partition, include_outgoing };
            let expected = entries.iter().filter(|entry| selection.contains_entry(entry)).count();
            assert_eq!(counts.count_selected(selection), expected as u64, "{selection:?}");
        }
    }
}
