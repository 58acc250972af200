//! Each account's [`AccountState`], and the reads that prove it.

use std::sync::LazyLock;

use pelham_types::{AccountId, AccountState, CertifiedAccount, HeaderProof, StateProof};

use super::{ActivityTable, Balances, MerkleTable, Shared};

static INITIAL_STATE: LazyLock<Shared<AccountState>> = LazyLock::new(Shared::default);

/// A row for each member from the first block of version 4, and none before.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct AccountTable(pub MerkleTable<Shared<AccountState>>);

/// All accounts after one block.
#[derive(Clone, Debug)]
pub struct Accounts {
    /// The booked balances.
    pub balances: Balances,
    /// The number of each account's entries.
    pub activity: ActivityTable,
    /// The state that the block's header commits to, or `None` if it has version 1.
    pub state_proof: Option<StateProof>,
    pub(crate) states: AccountTable,
}

impl AccountTable {
    /// Returns the initial state for an account without a row, such as the operator.
    #[inline]
    pub fn get_account(&self, account: AccountId) -> &AccountState {
        self.0.get_row(account.into()).map_or_else(|| &*INITIAL_STATE, |row| &row[0])
    }

    /// # Panics
    /// If `member` has no row.
    #[inline]
    pub fn get_account_mut(&mut self, member: AccountId) -> &mut AccountState {
        Shared::make_mut(&mut self.0.get_row_mut(member.into()).expect("the member exists")[0])
    }

    pub fn extend_to(&mut self, member_count: usize) {
        self.0.extend_to(member_count, &INITIAL_STATE);
    }
}

impl Accounts {
    /// Returns the state of `account`, which is the initial one if it does not exist.
    pub fn get_state(&self, account: AccountId) -> &AccountState {
        self.states.get_account(account)
    }

    /// Proves `account` under `proof`, which is that of the block's header. Returns `None` if the
    /// account does not exist, or the block precedes the first of version 4.
    pub fn prove_account(
        &self,
        account: AccountId,
        proof: HeaderProof,
    ) -> Option<CertifiedAccount> {
        let state = AccountState::clone(&self.states.0.get_row(account.into())?[0]);
        let state_proof = self.state_proof.clone()?;
        Some(CertifiedAccount {
            account,
            balances: self.balances.get_member(account).to_vec(),
            balances_path: self.balances.prove_leaf(account.into(), &state_proof.state),
            state,
            state_path: self.states.0.prove_leaf(account.into(), None),
            state_proof,
            proof,
        })
    }
}
