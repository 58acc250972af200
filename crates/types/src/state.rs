//! What a header's `balances_root` commits to.
//!
//! The tree has one leaf for each account: the Borsh list of its balances. That is all in a
//! *version 1* header. A *version 2* header has one more leaf, with the digest of the
//! [`LedgerState`]. That leaf is also a list of integers, so clients of 0.1.0 verify both versions.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_crypto::{
    Digest, hash_value,
    merkle::{MerkleTree, RangeProof, hash_leaf},
};
use serde::{Deserialize, Serialize};

use crate::{
    AccountId, Configuration, FIRST_RULE_VERSION, Header, HeaderProof, Height, Network, ProofError,
    RULE_VERSION_5, RuleVersion, wire,
};

/// The start of the state's leaf. A client of 0.1.0 reads it as a member's balances in its up to 256 currencies.
const STATE_LEAF_PADDING: [i64; 256] = [0; 256];
/// The integer before the digest. No balance is negative, so no account has such a leaf.
const STATE_LEAF_MARKER: i64 = -2;

/// The state after a block, other than the balances. It covers all blocks from height 1.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LedgerState {
    /// The number of entries.
    pub entry_count: u64,
    /// The number of batches that the blocks list.
    pub batch_count: u64,
    /// The end of a hash chain over every entry's transfer ID, in ledger order.
    pub id_digest: Digest,
    /// The digest of the network's configuration.
    pub configuration_digest: Digest,
    /// Indexed by [`AccountActivity::get_index`]. Empty if `rules` has its root instead.
    pub activity: Vec<AccountActivity>,
    /// Absent before the first block of version 4.
    pub rules: Option<RuleCommitment>,
}

/// What a header says about the state that only rule versions from 4 have.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RuleCommitment {
    /// The rules that executed the block.
    pub rule_version: RuleVersion,
    /// The digest of that state, apart from the accounts.
    pub digest: Digest,
    /// The Merkle root of each account's [`AccountState`](crate::AccountState).
    pub accounts_root: Digest,
    /// The Merkle root of each account's [`AccountActivity`].
    pub activity_root: Digest,
    /// The digest of the [`BucketCounts`](crate::BucketCounts) of each account that is busy in this block.
    /// Under rule version 4 it is empty, and not encoded.
    pub bucket_digests: Vec<(AccountId, Digest)>,
    /// The heights at which a reset has lowered ledger time, in ascending order.
    pub time_decrease_heights: Vec<Height>,
    /// Whether a reset may still lower ledger time, to readings that were taken since that reset.
    pub is_time_reset_pending: bool,
}

/// The entries in which an account, while it existed, was the debtor or the creditor.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountActivity {
    /// The number of those entries.
    pub entry_count: u64,
    /// The height of the last one, or 0.
    pub last_height: Height,
}

/// One account's activity, with its path to [`RuleCommitment::activity_root`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ActivityProof {
    /// The activity.
    pub activity: AccountActivity,
    /// The path.
    pub merkle_path: RangeProof,
}

/// The state that a version 2 header commits to, with its Merkle path.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StateProof {
    /// The state.
    pub state: LedgerState,
    /// The number of leaves before that of the state.
    pub account_count: u32,
    /// The path from the state's leaf to `balances_root`.
    pub merkle_path: RangeProof,
}

/// All members' balances after a certified block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CertifiedBalances {
    /// Minor units, by member and then by the genesis order of the currencies.
    pub balances: Vec<Vec<i64>>,
    /// The digest of the [`LedgerState`], or `None` if the header has version 1.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub state_digest: Option<Digest>,
    /// The block's header and its certificate.
    pub proof: HeaderProof,
}

impl LedgerState {
    /// Marks the encoded `entry_count` of a state that ends with `rules`. Other states keep their digests.
    const RULES_FLAG: u64 = 1 << 63;

    /// Returns the version of the rules that executed the block, or 3 for any earlier release's.
    pub fn get_rule_version(&self) -> RuleVersion {
        self.rules.as_ref().map_or(FIRST_RULE_VERSION - 1, |rules| rules.rule_version)
    }

    /// Returns the digest that the state's leaf holds.
    pub fn compute_digest(&self) -> Digest {
        hash_value("pelham/state", self)
    }

    /// Returns the hash of the state's leaf.
    pub fn hash_leaf(&self) -> Digest {
        hash_row(&encode_state_row(self.compute_digest()))
    }
}

impl BorshSerialize for LedgerState {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { entry_count, batch_count, id_digest, configuration_digest, activity, rules } =
            self;
        let flagged_count = rules.as_ref().map_or(*entry_count, |_| entry_count | Self::RULES_FLAG);
        let fields = (flagged_count, batch_count, id_digest, configuration_digest, activity);
        BorshSerialize::serialize(&fields, writer)?;
        rules.iter().try_for_each(|rules| rules.serialize(writer))
    }
}

impl BorshDeserialize for LedgerState {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (flagged_count, batch_count, id_digest, configuration_digest, activity): (
            u64,
            _,
            _,
            _,
            _,
        ) = BorshDeserialize::deserialize_reader(reader)?;
        let entry_count = flagged_count & !Self::RULES_FLAG;
        let rules =
            (entry_count != flagged_count).then(|| RuleCommitment::deserialize_reader(reader));
        let rules = rules.transpose()?;
        Ok(Self { entry_count, batch_count, id_digest, configuration_digest, activity, rules })
    }
}

impl BorshSerialize for RuleCommitment {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self {
            rule_version,
            digest,
            accounts_root,
            activity_root,
            bucket_digests,
            time_decrease_heights,
            is_time_reset_pending,
        } = self;
        BorshSerialize::serialize(&(rule_version, digest, accounts_root, activity_root), writer)?;
        BorshSerialize::serialize(&(time_decrease_heights, is_time_reset_pending), writer)?;
        match *rule_version >= RULE_VERSION_5 {
            true => BorshSerialize::serialize(bucket_digests, writer),
            false => Ok(()),
        }
    }
}

impl BorshDeserialize for RuleCommitment {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let rule_version = RuleVersion::deserialize_reader(reader)?;
        Ok(Self {
            rule_version,
            digest: BorshDeserialize::deserialize_reader(reader)?,
            accounts_root: BorshDeserialize::deserialize_reader(reader)?,
            activity_root: BorshDeserialize::deserialize_reader(reader)?,
            time_decrease_heights: BorshDeserialize::deserialize_reader(reader)?,
            is_time_reset_pending: BorshDeserialize::deserialize_reader(reader)?,
            bucket_digests: match rule_version >= RULE_VERSION_5 {
                true => BorshDeserialize::deserialize_reader(reader)?,
                false => Vec::new(),
            },
        })
    }
}

impl AccountActivity {
    /// Returns the index of `account` in [`LedgerState::activity`]. The operator's is 0.
    #[inline]
    pub fn get_index(account: AccountId) -> usize {
        account.0.wrapping_add(1).into()
    }
}

impl StateProof {
    /// Returns the activity of `account`, or `None` if that does not exist. From the first block of
    /// version 4, that takes `proof`.
    pub fn verify_activity(
        &self,
        account: AccountId,
        proof: Option<&ActivityProof>,
    ) -> Result<Option<AccountActivity>, ProofError> {
        let (index, row_count) =
            (AccountActivity::get_index(account), self.account_count as usize + 1);
        let Some(rules) = self.state.rules.as_ref().filter(|_| index < row_count) else {
            return Ok(self.state.activity.get(index).copied());
        };
        let is_valid = |proof: &&ActivityProof| {
            compute_row_root(&[proof.activity], index, row_count, &proof.merkle_path)
                == Some(rules.activity_root)
        };
        proof
            .filter(is_valid)
            .map(|proof| Some(proof.activity))
            .ok_or(ProofError::BalancesRootMismatch)
    }

    /// Verifies that `header` commits to the state. The caller verifies `header`.
    pub fn verify(&self, header: &Header) -> Result<(), ProofError> {
        let index = self.account_count as usize;
        let root = self.merkle_path.compute_root(index + 1, index, &[self.state.hash_leaf()]);
        (root == Some(header.balances_root)).then_some(()).ok_or(ProofError::BalancesRootMismatch)
    }
}

impl CertifiedBalances {
    /// Returns `account`'s balance in each currency of `configuration`. It is zero if the account
    /// or the currency was added after this height.
    pub fn list_balances(&self, configuration: &Configuration, account: AccountId) -> Vec<i64> {
        let mut balances = self.balances.get(usize::from(account)).cloned().unwrap_or_default();
        balances.resize(configuration.currencies.len(), 0);
        balances
    }

    /// Returns the `balances_root` of a header, which has version 1 if `state_digest` is `None`.
    pub fn compute_root<'a>(
        balances_by_member: impl Iterator<Item = &'a [i64]>,
        state_digest: Option<Digest>,
    ) -> Digest {
        let state_leaf = state_digest.map(|digest| hash_row(&encode_state_row(digest)));
        MerkleTree::new(balances_by_member.map(hash_row).chain(state_leaf).collect()).get_root()
    }

    /// Verifies the Merkle root, but not the header.
    pub fn verify_root(&self) -> Result<(), ProofError> {
        let root = Self::compute_root(self.balances.iter().map(Vec::as_slice), self.state_digest);
        let is_valid = root == self.proof.header.balances_root;
        is_valid.then_some(()).ok_or(ProofError::BalancesRootMismatch)
    }

    /// Verifies the Merkle root, the header chain and the certificate.
    pub fn verify(&self, network: &Network) -> Result<(), ProofError> {
        self.verify_root()?;
        self.proof.verify(network)
    }
}

/// The encoding lists all leaves, as in 0.1.0.
impl BorshSerialize for CertifiedBalances {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let state_row = self.state_digest.map(encode_state_row);
        let rows = Vec::from_iter(self.balances.iter().chain(&state_row));
        BorshSerialize::serialize(&(rows, &self.proof), writer)
    }
}

impl BorshDeserialize for CertifiedBalances {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (mut balances, proof): (Vec<Vec<i64>>, _) =
            BorshDeserialize::deserialize_reader(reader)?;
        let state_digest = balances.last().and_then(|row| decode_state_row(row));
        balances.pop_if(|_| state_digest.is_some());
        Ok(Self { balances, state_digest, proof })
    }
}

fn hash_row<T: BorshSerialize>(row: &[T]) -> Digest {
    hash_leaf(&wire::to_bytes(row))
}

/// Returns the root of a table of `row_count` rows that has `row` at `index`.
pub(crate) fn compute_row_root<T: BorshSerialize>(
    row: &[T],
    index: usize,
    row_count: usize,
    path: &RangeProof,
) -> Option<Digest> {
    path.compute_root(row_count, index, &[hash_row(row)])
}

fn encode_state_row(digest: Digest) -> Vec<i64> {
    let words = digest.0.as_chunks().0.iter().copied().map(i64::from_le_bytes);
    STATE_LEAF_PADDING.into_iter().chain([STATE_LEAF_MARKER]).chain(words).collect()
}

fn decode_state_row(row: &[i64]) -> Option<Digest> {
    let words = row.strip_prefix(&STATE_LEAF_PADDING)?.strip_prefix(&[STATE_LEAF_MARKER])?;
    Vec::from_iter(words.iter().flat_map(|word| word.to_le_bytes())).try_into().ok().map(Digest)
}
