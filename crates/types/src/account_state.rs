//! What the ledger holds for an account besides its booked balances, and the proof of it.

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_crypto::merkle::RangeProof;

use crate::{
    AccountId, Control, CurrencyCode, HeaderProof, Instruction, Kind, NO_LIMIT, Network, OPERATOR,
    ProofError, StateProof, Turnover, WindowLimit, state::compute_row_root,
};

/// An account's controls, reserved amounts and totals of the open business day.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountState {
    /// See [`Control::Freeze`].
    pub is_frozen: bool,
    /// See [`Control::SignOff`].
    pub is_signed_off: bool,
    /// See [`Control::Acceptance`].
    pub acceptance_timeout_ms: Option<u32>,
    /// The number of reserved and queued payments of which the account is the debtor.
    pub open_payment_count: u32,
    /// In the order of their currency codes. A currency that is absent has the initial values.
    pub positions: Vec<Position>,
    /// In the order of their currency codes and creditors.
    pub window_limits: Vec<WindowLimit>,
}

/// The part of an [`AccountState`] for one currency.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Position {
    /// The currency.
    pub currency: CurrencyCode,
    /// The part of the booked balance that open reservations hold. The rest is *available*.
    pub reserved: i64,
    /// The number of payments in the queue.
    pub queued_count: u32,
    /// See [`Control::PaymentLimit`].
    pub payment_limit: i64,
    /// See [`Control::BalanceFloor`].
    pub balance_floor: i64,
    /// See [`Control::LowBalanceAlert`].
    pub alert_threshold: i64,
    /// The value of the last [`Kind::BalanceAlert`].
    pub is_low: bool,
    /// The postings of the open business day. Zero in a network without a cut-over.
    pub day_totals: Turnover,
}

/// One account after a certified block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedAccount {
    /// The account.
    pub account: AccountId,
    /// Its booked balances, in the configuration's order of the currencies.
    pub balances: Vec<i64>,
    /// The path from `balances` to the header's `balances_root`.
    pub balances_path: RangeProof,
    /// Its other state.
    pub state: AccountState,
    /// The path from `state` to [`RuleCommitment::accounts_root`](crate::RuleCommitment::accounts_root).
    pub state_path: RangeProof,
    /// The ledger's state, which holds that root.
    pub state_proof: StateProof,
    /// The block's header and its certificate.
    pub proof: HeaderProof,
}

impl Position {
    /// Returns the position of an account that has never used `currency`.
    pub fn new(currency: CurrencyCode) -> Self {
        Self {
            currency,
            reserved: 0,
            queued_count: 0,
            payment_limit: NO_LIMIT,
            balance_floor: 0,
            alert_threshold: 0,
            is_low: false,
            day_totals: Turnover::default(),
        }
    }
}

impl AccountState {
    /// Returns the position in `currency`.
    #[inline]
    pub fn get_position(&self, currency: CurrencyCode) -> Position {
        self.find_position(currency).map_or_else(|_| Position::new(currency), |x| self.positions[x])
    }

    #[inline]
    fn find_position(&self, currency: CurrencyCode) -> Result<usize, usize> {
        // Without a branch or a dependent load for each position.
        let index = self.positions.iter().filter(|position| position.currency < currency).count();
        let is_found = self.positions.get(index).is_some_and(|x| x.currency == currency);
        if is_found { Ok(index) } else { Err(index) }
    }

    /// Returns the position in `currency`, which it adds if it is absent.
    #[inline]
    pub fn get_position_mut(&mut self, currency: CurrencyCode) -> &mut Position {
        let index = self.find_position(currency).unwrap_or_else(|index| {
            self.positions.insert(index, Position::new(currency));
            index
        });
        &mut self.positions[index]
    }

    /// Returns the index of the bilateral limit toward `creditor`, or without one that of the outflow
    /// limit. If it is absent, the error is the index that keeps the order.
    #[inline]
    pub fn find_window_limit(
        &self,
        currency: CurrencyCode,
        creditor: Option<AccountId>,
    ) -> Result<usize, usize> {
        self.window_limits.binary_search_by_key(&(currency, creditor), |x| (x.currency, x.creditor))
    }

    /// Returns whether `instruction` sets a control that needs the administrators' approvals.
    pub fn is_loosened_by(&self, instruction: &Instruction) -> bool {
        let &Instruction { kind: Kind::SetControl { control }, creditor, currency, amount, .. } =
            instruction
        else {
            return false;
        };
        match control {
            Control::PaymentLimit => amount > self.get_position(currency).payment_limit,
            Control::BalanceFloor => amount < self.get_position(currency).balance_floor,
            Control::OutflowLimit { window_ms } | Control::BilateralLimit { window_ms } => {
                let index =
                    self.find_window_limit(currency, (creditor != OPERATOR).then_some(creditor));
                let limit = index.map(|index| &self.window_limits[index]);
                limit.is_ok_and(|limit| amount > limit.amount || window_ms < limit.window_ms)
            }
            Control::Freeze { is_frozen } => self.is_frozen && !is_frozen,
            Control::LowBalanceAlert | Control::Acceptance { .. } | Control::SignOff { .. } => {
                false
            }
        }
    }
}

impl CertifiedAccount {
    /// Verifies that the header commits to the account, but not the header itself.
    pub fn verify_commitment(&self) -> Result<(), ProofError> {
        let header = &self.proof.header;
        self.state_proof.verify(header)?;
        let (index, count) = (usize::from(self.account), self.state_proof.account_count as usize);
        let accounts_root = self.state_proof.state.rules.as_ref().map(|rules| rules.accounts_root);
        let state_row = std::slice::from_ref(&self.state);
        let is_valid = compute_row_root(&self.balances, index, count + 1, &self.balances_path)
            == Some(header.balances_root)
            && compute_row_root(state_row, index, count, &self.state_path)
                .is_some_and(|root| Some(root) == accounts_root);
        is_valid.then_some(()).ok_or(ProofError::BalancesRootMismatch)
    }

    /// Verifies the commitment, the header chain and the certificate.
    pub fn verify(&self, network: &Network) -> Result<(), ProofError> {
        self.verify_commitment()?;
        self.proof.verify(network)
    }
}
